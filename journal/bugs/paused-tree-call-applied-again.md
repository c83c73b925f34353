# The first call of a keyed tree request went on after its retry had succeeded

**Found by** model-run independent testing, with a laptop that was paused during the call and a retry through another peer.

| Symptom | Cause | Fix |
| --- | --- | --- |
| It deleted a directory that a colleague had moved to the path since. | It was paused while it planned. Its note lost against the retry's, which it did not notice. | It reads the note back, and continues as a retry if that is another call's. |
| It created files again that a colleague had deleted since. | It was paused while it wrote. No etag guards the creation of a path. | Each creation has an idempotency key that all calls of the request derive alike. |

**Rejected.** Reading the note before each write leaves the writes that are already in progress. The etag of a tombstone does not exist for a name that is new to its directory.

**Cost.** One more quorum read for each keyed request. Its creations are keyed writes, as those of `restore -r` already were.

**Tests.** `tests/cluster/api_tree_retries.rs`.
