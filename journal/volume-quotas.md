# Quotas of volumes

**Problem.** One project could fill the disks that all projects share. A quota must add no round trip to a save, must work on servers that lack the volume's key, and must never refuse a deletion.

**Decision.** A volume's entries carry their size in the clear, in blocks of 4 KiB. Every server sums its heads. The writer refuses growth, and only on a server's current total.

## Who checks

| Option | Result |
| --- | --- |
| Acceptors | Rejected by reasoning. Their totals differ, so a record could get some votes and no completion, which blocks its slot. |
| A counter log for each volume | Rejected by reasoning. Each save would be a transaction with one hot log, which admits about 8 a second. |
| The catalog, which `du` uses | Rejected. It needs the key, lags by 10 s, and only 3 servers have it. |
| The writer, with totals from its polls | Chosen. A modified laptop can exceed the quota, as can several writers at once. |

## What the writer knows

The design had the writer refuse on the polled total alone. Reasoning through it showed two wrong answers, since a poll is held for 3 s:

- An import overshoots by all that it saves in 3 s.
- A user who deletes a file to make room is still refused for 3 s.

So the polled total only *admits*. The writer adds its own writes in progress and those of the last 5 to 10 s, which it may count twice. If that upper estimate has no room, it asks a
server, which first syncs the volume's scope with a quorum. Only that answer refuses. A write that fits unless the writer's other writes succeed waits for them, for half its timeout.

Replying to a poll whenever a total changes was rejected: each save would wake every laptop. A reply that is sent anyway has the totals that have changed since the laptop's cursor, and one byte if there are none.

## Details that the obvious rule gets wrong

| Case | Obvious rule | Rule |
| --- | --- | --- |
| A rename in a full volume | The destination grows, so it is refused | A transaction is checked by the sum of its parts |
| The total after a rename | The source counts until its intent is settled, up to 5 s later | An intent counts as committed. An aborted one is wrong until its settlement. |
| A retry of the save that filled the volume | Refused, although it was saved | The check is part of the draft, which a decided request never builds |
| A large upload | Refused after the last byte | A known length is reserved first |
| Batched appends | The batcher refuses, and the author can only report `outcome_unknown` | An author without certain room commits the append itself |
| Orphans, and saves that a restore has undone | Refused, which loses a confirmed save | Exempt |

The sums are stored for each volume and shard, in the batch of the head and under the shard's lock. So a crash, an old disk or a new epoch cannot separate them from the heads.

## Simulated results

`testing/sim/src/scenarios/quotas.rs`, with 5 servers and sites 60 ms apart:

| Test | Result |
| --- | --- |
| Saves with room | No request for the usage, and under 1.5 round trips |
| 50 concurrent saves of one laptop into room for 20 | Exactly 20 saved |
| An old disk, an empty disk, and a restore of all servers | All servers report the same, right total |

With real processes on loopback, `put -r` of 400 files of 3,000 bytes into a quota of 1 MB saved 244, which is all that fit, and failed within 0.9 s (one run).

Not measured: the overshoot of many writers at once. By reasoning it is at most what the others save in 3 s, more at a slow site that has only hints of an import.
