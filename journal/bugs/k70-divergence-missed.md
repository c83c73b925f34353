# A laptop missed a restore of its servers, or acted before it noticed

**Found by** model-run independent testing.

**Symptom.** After a restore of most servers, a laptop that had read 30 other files never reported `history_diverged`. Another replaced its pinned copy, the only one of an
undone save. A third wrote on its undone version 4, which replaced a version 2 that a colleague had saved after the restore.

**Cause.** The detector kept 48 samples and polled each second. Nothing waited for it, and acceptors adopt any certified head with a higher slot.

**Fix.** After a quorum of a shard has restarted, the laptop looks up every head of it. Until then each quorum read and commit looks up its own head first, and no fast
proposal is sent. A successor must name the head's hash, and a head that a later record skips over is kept until it has been looked up. A diverged laptop has its own
`history_id`, so versions that its user has seen through a server do not block the offline copy.

| Option | Why not |
| --- | --- |
| Refuse every record that skips slots until the acceptors confirm the head | The laptops of a site that is cut off would stop following its server. They accept it after 3 s, and detect a loss later. |
| A roster record after each cold start | The roster forks too, and a record names it only by number. |

**Cost.** About 110 bytes for each head of each laptop after 3 acceptors have restarted, also in a rolling upgrade, and one more round trip for each call during that check.
A `local` read in the second before the check can still get the undone version.

**Tests.** `protocol/consensus/tests/membership_changes/divergence.rs`.
