# Saves on shards that two crashes could destroy

Found by model-run independent testing.

**Symptom.** Just after growth from one server, the loss of the founder made 36 of 40 saved files unreadable. On a drive of 4, or one drained to 4 (K6), the
loss of 2 servers stopped the drive, and `peer remove --lost` was refused. A drive of 2 that lost one server could not grow.

**Cause.** A commit counted the copies of its record, but not the acceptors, which alone keep history and can hand a shard over. The roster log moved
last. A set of 4 or 2 has no majority after the loss of half, although the other half meets every quorum.

**Fix.** A file commit waits until every active set of its shard and of the roster log has 3 acceptors, and `ready` is false until all shards do. The roster log
moves first. `peer remove --lost` commits a recovery if at most 2 acceptors are lost and they were no quorum of the roster log.
Smaller read quorums for even sets were not built: the roster log would still need a decision without a majority, which is what a recovery is.
If the lost servers were no quorum of any shard, nothing is undone, so laptops keep their records and clients their base versions.
Cost: the first saves of a grown drive wait some seconds.

**Tests.** `save_waits_until_its_shard_and_the_roster_have_three_acceptors`, and `membership_changes/lost_servers.rs` in `protocol/consensus/tests`.
