# A server that missed a restore served an undone version

**Found by** model-run independent testing.

**Symptom.** Six of 7 servers were restored, and saved version 2 of a file again. The seventh then started, and its `latest` reads gave its own, undone version 2.

**Cause.** Fingerprints and a quorum's answers name slots, not records. Only laptops compared their records with the acceptors'.

**Fix.** After a quorum of a shard has restarted, a server that was not an acceptor all the time checks its heads as a laptop does. Until then each quorum read, each commit
and each lookup by a laptop checks its own heads first. A slot that is empty at the acceptors leaves the check incomplete, so the server still hands undone saves back.

| Option | Why not |
| --- | --- |
| Look up every head | About 1 GB for each server at 10 million files. One hash for each 288 heads takes about 5 MB. |
| Fingerprints of records instead of slots | Every index must be rebuilt, and peers of the previous release could not reconcile. |

**Cost.** After 3 acceptors of a shard have restarted, each other server and one acceptor read that shard's heads once. Meanwhile that server's calls take one more round trip.
A `local` read on it can get the undone version until the check reaches that head, as it can while the server is cut off.

A server that was only paused had [one more gap](paused-server-served-undone-version.md).

**Tests.** `server_that_missed_the_restore_detects_another_record_in_the_slot_of_its_head`, `server_that_missed_the_restore_hands_back_a_save_whose_slot_is_still_empty`.
