# History epochs

A restore of most servers from backups reuses slots. Peers compared heads by slot, and a detector disconnected those that had
diverged. After one such restore, a single acceptor's old disk could replace a confirmed save on every server.

**Decision.** A shard without a ready quorum continues only in a new epoch, whether the cause was a restore, `recover` or a power
loss. [The design](../docs/design/epochs.md) has the rules. The detector, the pause checks, the laptops' restart after `recover` and
the manual procedure for laptops are deleted.

## Measurements

The simulator got schedules with repeated restores first. All figures are from virtual time.

| Code | Schedules | Restores | Failed |
| --- | --- | --- | --- |
| With the detector | 1,000 | 4,813 | 511: 480 never converged, 24 lost a save that was confirmed after the last restore, 7 dropped an undone head silently |
| With epochs, and the changes below | 6,250 | About 30,000 | 0. Of those, 5,000 had seeds that no earlier failure came from. |

A cold start of 256 shards takes 11 round trips, where it took under 6. That includes the renewal for fast commits, which was a later step.

Restore schedules with seeds below 25,000 detected the removal of each of 15 checks.

## Options

| Option | Result |
| --- | --- |
| A counter as the epoch | Rejected by a model: backups restore it, and it repeats. |
| One branch point for the drive | Rejected by reasoning: each log has its own. |
| Never reusing version numbers | Rejected by reasoning: acceptors cannot tell a restore from a power loss, after which versions must rise by 1. |
| An epoch stamp on every message of the transport | Rejected. Epochs differ by shard, and a stamp says nothing about a head that was read before it changed. Requests name the roster position, and pulls the epoch of each shard. |
| Stopping every shard of the scope | Rejected. One shard's cold start would stop the others, and make every laptop look up all heads. The record names only the shards that wait. |
| Each participant pulls from all live servers before it stores the record, as in the model | Rejected. It moves heads between states whose epochs are not settled. Servers with other heads become participants instead, so there is one merge rule. |
| Changing the roster branch inside the running process | Rejected. Every service caches keys and generations by number. The peer restarts itself. |
| An admin command for two branches without a quorum | Rejected where all acceptors answer: either choice may undo saves, and those are saved again. A status problem remains for the rest. |

## Failures on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| An epoch named a stale boot ID | The survey was older than the planner's promises. | Survey again after the promises, and suspend the planner's readiness. |
| `--lost` did not end a cold start | The second survey did not know the lost servers. | Each survey has them. |
| A first start sent 2,759 messages | Each shard checked its handover alone. | Those checks share batches: under 512. |
| No restart with one site on a slow link | The catch-ups and quorum syncs of 256 shards polled for a quorum that could not come, and filled that link. Slower retries alone did not help. | A catch-up ends once two answers rule the quorum out, and it and the sync then wait for the epoch. At 50 KB/s, the start takes 40 s where 120 s did not suffice. |
| A head with a key of a discarded branch entered the history | Its epoch began before the fork, so its certificate verified on both branches. | Votes also sign the roster record that the record names. |
| A move's source accepted no further record | Its intent named a slot whose predecessor a restore had undone. | Such an intent is aborted, as it was only after `recover`. |
| A shard never started after two restores | All its acceptors had left a roster branch, so none supplied heads. | They then merge the heads whose certificates verify on the new branch. |
| A laptop waited for good for a version that it had read | The version was an intent, and the restore undid only the record that had committed it. | An aborted intent clears its read watermark. |
| A laptop dropped an undone head silently | A later row of its epoch counted as proof, but came from an older state's undone history. | Only a record from which the head descends is proof. |

The first guess was that the epoch ID alone identifies a history. The fifth row shows that a fork of the roster needs no new epoch in a shard.

## Cost

- Every cold start needs the roster's acceptors. A missing one of those delays all shards, not only its own.
- Restored servers do not know a peer that joined after their backup. Their first epoch forks the roster, which that peer could hand back at any time before.
- A cold start adds a roster record, and a generation to each shard in it.
- After a cold start, reads wait until the peer has looked up its heads of that shard.
- A paused peer answers `local` reads from the undone history until it hears from a server. That is inherent: until then it receives
  the same messages as in a partition, in which `local` reads must work.
