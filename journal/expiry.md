# A file's log decides the expiry of its versions

## Problem

Each holder released a superseded version on its own uptime, and told nobody. A reader fetched until its timeout, compared the
writers' clocks with the *present* `retention`, and then needed "I have none" from every named holder. Model-run testing of fd01d72 found:

| Steps | Result |
| --- | --- |
| Create a name whose deleted version has expired, by WebDAV or on the mount | 10 s; with one holder down, or after `retention` was raised, it failed for good |
| `purge` after 32 expired versions of the same size | 40 s, in which the version stayed readable |
| `purge` after a removal and a longer `retention` | Exit code 5, and the version stayed readable |
| `restore --dry-run` | Offered purged and expired versions |

The broken invariant: *content is released only after a decision that every reader can learn from metadata, and that nothing takes back.*

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Readers compare `saved_ns` with a cutoff time in the roster | A writer whose clock is a month behind destroys the version that it replaces. |
| One horizon for the drive, in roster versions, with a roster record as each tick | No record for each file. But a writer chooses the roster version that its record names, a tick needs the roster's quorum, which a cut-off site lacks, and a `retention` of seconds needs a record each second on every peer. |
| A horizon in each shard's control log | The logs of a shard have no common order, so nothing says which versions precede it. |
| A holder keeps a row "released", and any one such answer counts | No commit. But the rows leave with their servers, one modified server can claim it, and a listing needs a round trip for each version. |
| Each acceptor checks an expiry against its own clock before it votes | The others must be able to complete a minority's vote, and a new acceptor would block that slot for a retention period. |
| Acceptors drive the expiry | A timed row for each save on 5 servers, which a handover resets. The holders have those timers already. |
| **The first holder whose timer has run out commits a no-op with `expired version = v`, signed by a second server** | Chosen. Every record repeats the value, so the head that a read needs anyway has it. |

The value is a third variant of the encoding of `lease`, so older records keep their hashes. It is a watermark: if `v` has been superseded for the period, so
have all earlier versions. It belongs to one log, so it needs no other shard, and a later collection of records can use it as each log's lower bound.

## The witness

Without a second signature, one modified server could make all history unreadable. Two further rules close the ways around it:

- The sender of a repair copy states how long the version has been idle. It could create a witness that way, so the receiver counts from the copy's arrival.
- A holder may be the last one, as after the upgrade, when the others have released the version already. It then asks the acceptors, which count from that request.

Both can delay a release by one more retention period. Neither can bring one forward.

## What has no record

- **Versions that 0.1.0 or fd01d72 collected.** No holder is left to propose their expiry, and a scan would commit a record for each deleted name of the drive.
  A read that has waited 0.5 s applies the old rule, but tolerates two silent holders.
- **Lost content.** A lost version does not imply that earlier ones are lost, so it cannot raise the watermark. A read or copy of a superseded version that has
  failed is `not_found` if every server that is not declared lost answers that it has no replica. So the name of a lost file can be used again.
  While a server is silent, "lost" and "only that server has it" look the same, and the answer stays `unavailable`.
- **An expiry that a restore from backups has undone.** Restored holders propose it again. Otherwise the version counts as lost. A holder whose version no longer
  names its tree searches the history again, so it cannot expire a later save that has the same number.

## Cost

One classic commit, one witness request to each other holder, and one record for each file and pass in which a version of it expires. A file that is overwritten once
therefore gets two records instead of one. A file that is saved all day gets at most one for each holder and hour. A save and a read of the newest version cost nothing more.
An expired version is no longer readable from a cache, unless a pin keeps it.

## Evidence

One run of a debug build, on loopback with 6 servers and a `retention` of 3 s: the creation with a holder down took under 0.1 s, `purge` after 32 expired versions
0.1 s, and `purge` after a longer `retention` succeeded. In the simulator, `HoldersKeepContent` now binds each holder until the decided expiry, and `ExpiryIsDecided`
checks its time. 3,000 schedules decided 909 expiries, with no violation. The mutation `release-without-expiry` is the old design.

## Expiries competed with saves

Seed 14476 failed at cf16e14: at a one-way delay of 351 ms and a `retention` of 1 s, queued appends to one file had not finished 120 s after the faults.
Each append made another version due, and 5 holders proposed its expiry, each with its own exclusive period. 18 of the 55 records were expiries.

The rule: a holder proposes no expiry while a replica reference of the file became idle within the last 20 quorum read durations, unless a version has been due
for 60 s. The timer can only keep a version longer. With it, the schedule is the same for its first 38 s, has 2 expiries, and its last append returns 95 s
after the faults. 2,254 schedules from seed 14,000 passed, which is too few to show a rate.

| Option | Verdict |
| --- | --- |
| Delay every expiry by a fixed time | Not built. It also delays idle files. |
| Let the next save carry the expiry | Not built. Writers would need the signatures of two servers. |
| Wait while the log is busy, for a bounded time | Chosen. A busy file keeps a version for 60 s more, or until the next pass. |

**Wrong guess:** the [upload window](upload-admission.md). 94 of the 124 unknown outcomes came before the faults ended.

Still open: competing appends on such links take about 2 s each, so a longer backlog can still exceed 120 s.
