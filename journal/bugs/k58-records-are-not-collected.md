# Records were never collected (fixed by a setting, except for names)

**Found by** model-run independent testing.

**Symptom.** Each overwrite left about 3.6 KB on its acceptors for ever, and each save by rename about 26 KB on 8 servers.

**Fix.** [Checkpoints in the roster](../record-collection.md) let acceptors delete superseded records after the retention period. No collection could bound that
growth under the earlier guarantees, in which an expired version stayed in the history and a retry found its request ID however late it came. With `min_record_lifetime`, both last for `retention`.

| Case, with a retention of 1 s | Before | After |
| --- | --- | --- |
| 1,000 overwrites on 6 servers, bytes for each | About 3,600 | 118, most of them the roster's records of the test's restarts and checkpoints |
| The same with the default `cache_quota` | | 502 and 578. The index of expired content stays until the cache is full. |
| 300 saves by rename on 8 servers, bytes for each | 26,250 after 30 s, when none is due yet | 7,118 after 70 s |

**Open.** Each deleted name keeps its certified head, 632 bytes, and its index row on every server. An acceptor needs that head to vote in the next slot, and a
new acceptor to verify it. So reducing tombstones only on other servers would still leave about 4,500 bytes on 8 servers. That was not built: every
comparison of heads between servers would need a second form of head.

**Tests.** `tests/known_issues/fixed/min_record_lifetime_collects_metadata.py`, which limits the cache. `cases/metadata_of_overwrites_is_not_collected.py` still fails, with the defaults. `deleted_names_are_collected` in the simulator's scenarios is an expected failure.
