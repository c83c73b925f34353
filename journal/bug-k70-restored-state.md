# A restored `state/` was trusted

Found by model-run independent testing.

**Symptom.** After all servers were restored from backups, a laptop's `latest` reads gave other bytes than the servers for one version. The `state/` of another drive
stalled a shard, or failed with an error that named no remedy.

**Cause.** Heads compare by slot, and the servers had decided the same slots again. The database did not name its owner.

**Fix.** A laptop keeps the slots and signatures of its last 48 file records and of its roster head. Once a quorum of a record's acceptors has new boot IDs, it
asks them for that slot. If a quorum has another record or none, the laptop disconnects and reports `history_diverged`. The database names its drive and peer.

| Option | Why not |
| --- | --- |
| Servers detect their own restore, by a marker or an inode number | A snapshot defeats both, and moving a data directory would stop the drive. |
| The laptop discards its records, as after a recovery | Its pins may be the only copies of the undone saves, and no admin has asked for it. |
| Compare every head | Each rolling upgrade would cost every laptop megabytes. |

The check runs each second and for each `status`, so a read in the first second after the servers return can still get the old bytes. A laptop whose last 48
records all predate the backups is not detected. Cost: one request to each acceptor after 3 of them have restarted.

**Tests.** `tests/membership/restored_servers.rs`.
