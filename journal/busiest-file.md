# The busiest file at the target

## Problem

The office load sends about 8% of its saves to one file. At 500 saves a second that file gets 40: 29 overwrites with a base, 10 short appends and one of over 256 KiB.
On 2,400 peers, such appends took up to 5.9 s at 200 saves a second ([where-the-time-goes.md](where-the-time-goes.md)), but those machines were also short of CPU time.
The simulator separates the two causes, since its peers compute in no time.

## Method

`testing/sim/src/scenarios/busy_file.rs` has the load: 60 laptops at 10 sites, 60 ms apart. Each cell is one run of 40 s, and has the save-to-read of short appends in round trips, as
p50 / p90 / last. The file's rates of 4, 16 and 40 saves a second stand for 50, 200 and 500 in the drive. No save failed in any run.

| Variant | Seed | 4 a second | 16 | 40 | A refusal at 4, p50 |
| --- | --- | --- | --- | --- | --- |
| 7a0090e | 1 | 1.1 / 1.8 / 3 | 2.0 / 8.6 / 19 | 11.1 / 19.4 / 31 | 1.8 |
| | 2 | 1.1 / 1.4 / 2 | 2.0 / 6.9 / 21 | 9.5 / 16.3 / 27 | 1.6 |
| A. A write whose base the local head refutes reads a quorum, and takes no ballot | 1 | The same | 1.9 / 6.1 / 14 | 8.5 / 16.3 / 38 | **2.8** |
| B. It does so only after a rejected ballot | 2 | The same | 2.0 / 7.3 / 19 | 8.1 / 16.0 / 27 | 1.6 |
| C. An append goes to the batcher after 3 round trips instead of 6 | 1 | The same | 1.6 / 8.1 / 14 | 8.8 / 14.8 / 28 | 1.8 |
| B, C and 2 fast attempts instead of 4 | 2 | The same | 2.1 / 8.8 / 15 | 5.9 / 9.6 / 21 | 1.6 |

A costs a round trip, because a read carries no attestation, so the path must be confirmed after it.

## A wrong guess

Tails of 15 round trips looked like exclusive periods that nobody ended, which last 11. A trace at 16 saves a second had only one gap of over 400 ms between two slots.
The log is simply full: a slot takes 1 to 2.5 round trips, and the losers of a fast slot all compete for the next.

## With faults

At first none of these was kept, since none came near the goal of about 5 round trips. Then saves [failed at the target](where-the-time-goes.md#the-target) while 2 sites were down, most of them on the 8 busiest
files. The simulator shows that too, once messages vary in their delay. These runs of 30 s have 40 saves a second, 2 acceptors down, a key rotation and up to 50 ms of jitter; seeds 2, 3 and 4:

| Variant | Failed saves of 1,200 | A refusal, p50 | A short append, p50 |
| --- | --- | --- | --- |
| 7a0090e | 13, 149, 0 | 36, 145, 23 | 55, 70, 49 |
| B | 0, 58, 0 | 14, 69, 11 | 38, 54, 36 |
| A | 0, 0, 1 | 7, 7, 7 | 32, 30, 35 |

With 2 acceptors down every vote is needed, so each stale write's ballot can preempt the one that is committing. The retries then add further ballots.

## Decision

A stale write reads instead of taking a ballot **if the head is classic, or a ballot of its own was rejected**. That is A under contention and faults, and unchanged for a lone stale save after a fast
commit. C and fewer fast attempts were not kept: they undo what [4 fast attempts](lost-slots.md) gained for a few overlapping saves.

With 2 acceptors down and 180 ms of jitter, some saves still timed out. I guessed that the remedy was to send every write of a contended file to its batcher, overwrites included.

## Contended logs

That guess was wrong: the overwrites were harmless. **The one long append a second filled the log**, since under those faults its turn takes about a second. These runs of 30 s have seed 1, and give the time
of the save alone, in round trips of 60 ms. [hot-file-appends.md](hot-file-appends.md#crowds) describes the acceptors' refusal.

| With 2 acceptors down and 180 ms of jitter | Failed saves of 1,200 | A short append, p50 / last |
| --- | --- | --- |
| 6a77c4d9 | 131 | 58 / 196 |
| Acceptors refuse competing appends | 124 | 66 / 153 |
| Appends of up to 1 MiB are forwarded, instead of 256 KiB | 0 | 52 / 87 |
| Both | 0 | 45 / 73 |

Seeds 2 and 3 had no failure either, nor did runs with deletions or with overwrites alone. A long append is forwarded only from an idle, fast uplink, and if another peer has just saved the file. Otherwise it keeps
the ordinary route, which has admission and waits for its upload. So **a steady stream of appends over 1 MiB can still fill a log**, and those then time out instead of getting `overloaded`.

### Whom the acceptors count and refuse

703aa4ba counted every writer of a slot, and also refused a ballot with a stale base, whose writer then read a quorum. Without faults, as p50 / p99 of short appends:

| Variant | 4 saves a second | 16 | 40 | A refusal, with 40 overwrites a second alone |
| --- | --- | --- | --- | --- |
| No refusals, and no long appends forwarded | 1.0 / 3.0 | 1.7 / 13.1 | 7.2 / over 14 | 1.9 / 5.3 |
| 703aa4ba | 1.0 / 5.4 | 5.1 / 8.8 | 5.2 / 7.8 | 3.9 / 7.9 |
| Only appends are counted and refused, and a batch of 4 marks the log | 1.0 / 3.0 | 1.9 / 13.2 | 5.4 / 13.7 | 1.9 / 5.3 |
| **The same with a batch of 2, as kept** | 1.0 / 2.0 | 1.8 / 12.7 | 5.3 / 12.1 | Not run |

The runs took 30 to 500 s, so compare the p99 only roughly; the last two rows both have 2.0 in the same 300 s. Refusing stale ballots gained nothing under faults, and doubled the time of a refusal. Counting overwrites
shortens the tail at the highest rate, but triples the median at 16 a second and lengthens the tail at 4, which is the rate that the drive is for. Overwrites that compete for one slot are all stale after it, so
they are no queue.

At 4 a second, 90% of the busiest file's appends take at most 1.7 round trips. One that overlaps another save takes 2 to 4.5, which misses a goal of 130 ms for those saves, but they are about 2 in 1,000 of the drive's.

With laptops 700 ms from every server and 10 saves a second, 6 of 80 short appends ended as `outcome_unknown` before, and none does now. The slowest still takes 9 s, and long appends up to 13 s.
