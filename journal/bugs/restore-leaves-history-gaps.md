# After a restore of most servers, histories were unreadable and `peer remove` never ended

**Found by** model-run independent testing.

**Symptom.** 5 of 6 servers were restored from backups. The history of 13 of 40 files, each saved twice since, gave 503 for good. `checking_replicas` stayed, and `peer remove` timed out.

**Cause.** A server that is no acceptor of a shard hands back only heads, so no acceptor had the slots below them. A reader omitted such versions only if the roster named a `recover`, and a restore leaves no mark there.

**Fix.** The reader relies on the proof alone. Every record below a decided one is in the history of a quorum. So a record is lost if a caught-up quorum has the head, and
then no acceptor returns the record. A second quorum read confirms that the generation has lasted, because replaced acceptors delete their history.

**Cost.** Each read across such a gap takes about 4 round trips, and needs all acceptors of the shard.

**Tests.** `history_omits_the_versions_that_a_restore_has_lost`. `history_omits_no_version_that_an_unreachable_acceptor_has` shows that an outage omits nothing.

**Still open.** `log` fails if the newest content of a much-saved file is lost: 4 of 32 files, and 7 of 32 at 9eac810 (`history_fails_if_restore_lost_newest_content.py`). The cause was not traced.
