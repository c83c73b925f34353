# The first two servers, restored from early backups, denied saved files

**Found by** model-run independent testing.

**Symptom.** Both were restored from a time when the drive had only them. Until another server reached them, `latest` reads gave 404.

**Cause.** They were all acceptors of their old generation. The rule for a restored founder covered only one server.

**Fix.** No read is answered until a shard has had 3 acceptors, before which it can have no file.

An `invite` on such servers needed [another fix](restored-founder-forks-roster.md).

**Cost.** A new drive of 2 servers answers `unavailable` instead of an empty listing.

**Test.** `first_two_servers_answer_no_read_since_they_may_be_restored_backups`.
