# A server that was paused during a restore served an undone version

**Found by** model-run independent testing.

**Symptom.** For about a second after it resumed, its `latest` reads gave the version that the restore of the other servers had undone.

**Cause.** A head is trusted unless a quorum of its acceptors has new boot IDs. Liveness counts rounds instead of time, so it shows the old ones until the next heartbeats.

**Fix.** A peer notices a gap of 2 s on either clock. For 10 s after it, each quorum read and classic commit looks up the peer's own head first. With 32 concurrent readers, 7 of 9 runs failed before, and none of 9 after.

| Option | Why not |
| --- | --- |
| Answers that name the head's hash or the boot ID | It changes the wire format of every read. |
| Ask for the head although its slot is known | Each quorum read would carry up to 5 certified records. |
| Check a shard again when the answers have new incarnations | Every renewal of a generation would make each laptop look up all its heads. |

**Cost.** One more round trip for those calls during the 10 s, except on an acceptor of the shard. A restore that takes less than 2 s from its first stop is noticed only at the next heartbeat.

**Open.** Its `local` reads give the undone version, also after it has disconnected, as those of a server that is cut off do. They ask no other peer, and must work offline. `paused_server_serves_undone_version.py` is an expected failure for them.

**Test.** `paused_server_reads_no_undone_head_while_liveness_shows_the_old_boot_ids`.
