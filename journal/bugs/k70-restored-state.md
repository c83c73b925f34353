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

## A later report of an adopted `state/`

A model-written script reported that a server adopts another drive's `state/` and catches up for ever. Its log shows that `serve` refuses that `state/`, and that the drive
then works. The script's second round deleted the `state/` of *every* peer of a drive that had a confirmed save, and expected an empty drive. Such a drive
[waits for a backup](empty-drive-after-all-states-lost.md) by design, since its `roster` files show that it has run. `tests/known_issues/fixed/state_of_other_drive_is_refused.py`
founds the drive anew for each round, and also checks that the packs of the refused `state/` are unchanged.
