# Fast commits

## Problem

At 6 sites, 60 ms apart, save-to-read p99 was 146-151 ms against etcd's 183-193 (measured on another day, not rerun). The second round trip of a commit was the whole gap to
the floor. The rules come from a design that a separate randomized model had checked in 8,000,000 schedules; docs/fast-commits.md has
them. This entry records where the code departs from that design, and why.

## The structure came first

`Consensus` was one type over 32 files, and a save called back upward through two builder traits and four installed callbacks. It is
now `Proposer`, `Acceptor`, `LogReader` and `Recovery`. A caller alternates `prepare` and `propose`, so a fast attempt is only another
source for the state that `prepare` returns. No caller of a commit had to learn about fast attempts, except the one that names voters
as holders.

Reads used to complete undecided slots with a ballot. Readers may no longer send a Prepare, so the options were a request that asks
an acceptor to complete the slot, or waiting. Acceptors complete an undecided vote after about a second anyway, so every read now
waits, for all roles. That deleted a mode of the proposer, and reads close no slots. It costs up to about 0.5 s more after a
writer's crash (by the constants; not measured).

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How content reaches the voters | Inside the FastAccept; in the existing requests for receipts, beside it | Beside it. The FastAccept stays small and keeps control priority. Carriers, pushes to sites, host and site rules and the replacement of a failed holder needed no second implementation, and the writer gets ordinary receipts for P1 at the same time as the votes. |
| How the fourth vote is awaited | Its own tally, raced against the classic Accept; the existing assembly of signed votes | The assembly. A FastAccept is a Prepare whose answers carry signed votes. Without the race, a fourth vote that comes after the wait is wasted, so the wait includes the estimated extra distance to the fourth acceptor. That was a mistake, and the race [came later](late-votes.md). |
| Fast votes of earlier generations | Ignored; counted like any others | Counted. Two equal ones are safe to choose, and every recovered or classic vote is above them. One rule less. |
| Proof of an intent's outcome | A hash chain from a certified head; the acceptor reads the outcome itself | The acceptor reads it, with the primary's head as a hint. A chain has no bound. |
| The limit of ballot counters | A step above the highest seen (before); a token bucket; a function of the wall clock | The clock. With a bucket, a writer pushes one acceptor far ahead of the others, which then refuse correct proposers for as long as the attack lasted. |

## Failures

- The first fallback skipped the explanation of missing promises whenever fast attempts were left. Without a roster lease they are never
  used up, so a fenced writer retried until its rival's lease had expired. `paused_writer_is_fenced_after_a_takeover` caught it.
- A retry that assembles its record's certificate from the promises now counts those voters as replicas. It is one round trip faster, and
  `waiting_writer_finishes_one_round_trip_after_its_predecessor` expects 4 instead of 5.
- A slow writer sent its Accept to acceptors that had been drained and turned off during its upload: 39 of 40 saves ended with an
  unknown outcome. A commit now prepares again if the generation has changed.

## Round trips in the simulated network

| Case | Round trips |
| --- | --- |
| 5 or 4 acceptors up | 1.0 |
| 3 up | 2.25 |
| Acquire, renew, write, release | 4.0, from 7 |

The classic path's message count is calculated, not measured.

## Measurements

Save-to-read p50/p99 in ms, in 3 alternating runs on a 32-core AMD EPYC virtual machine. journal/earlier-figures.md has the commands.

| Load | Commit | Fast commits | 5faf64b |
| --- | --- | --- | --- |
| 64 KiB | 7afd181 | 76-77/81.1-82.5 | 134-136/138-142 |
| 1 MiB, 10 a second | 7afd181 | 138-148/285-297 | 168-196/257-259 |
| 0.5% loss, p99 | 7afd181 | 167, 221, 230 | 194-199 |
| 1 of only 6 servers killed, p99 | 7afd181 | 403-409 | 570-574 |
| 2 of only 6 paused, p99 | 7afd181 | 758-766 | 773-877 |
| 64 KiB | 2c9c382 | 83/159, 79/149, 77/86 | 138/180, 135/148, 136/142 |
| New directories | 2c9c382 | 175/388, 113/213, 110/122 | 419/680, 510/848, 432/700 |
| 1 MiB, 10 a second | 2c9c382 | 153/229, 153/231, 149/224 | 173/265, 168/256, 170/259 |
| Range edits | 2c9c382 | 78/82, 78/85, 78/83 | 257/405, 257/405, 257/407 |
| Office, up to 1 MiB | 2c9c382 | 76/164, 76/166, 76/190 | 135/273, 136/296, 133/266 |
| Office, any size | 2c9c382 | 76/442, 76/517, 76/477 | 135/575, 137/543, 134/548 |
| 64 KiB | 4746138 | 78/82.7, 77/83.2, 75/80.9 | 136/142, 136/140, 133/137 |
| 0.5% loss | 4746138 | 79/222, 78/173, 77/186 | 137/196, 137/197, 134/194 |
| 1 of 18 servers killed | 4746138 | 79/89.9, 76/82, 75/84 | 136/141, 136/142, 135/155 |
| 2 of 18 paused | 4746138 | 78/168, 80/171, 76/160 | 136/144, 136/166, 135/143 |
| 1 GB on loopback: save/read, s | 4746138 | 3.2/2.4, 3.2/2.1, 3.2/2.3 | 4.6/2.4, 3.2/2.3, 3.0/2.0 |
| Its highest peak RSS, MB | 4746138 | 141, 233, 196 | 129, 107, 127 |

- The host was busy during the runs of 2c9c382: the virtual CPUs waited 327, 94 and 12 s, and 124, 209 and 52 s in those of 5faf64b.
  In the comparison with 4746138 they waited at most 4 s.
- In the quietest run with new directories, the save returned after 74/85 ms and became visible to the reader 33/37 ms later.
- A file of 1 MiB was saved after 155-176 ms at p99. Reading its bytes took 84-85 ms at p99, against 15-29 at 5faf64b.
