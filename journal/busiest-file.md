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

Appends to the busiest files are about 3% of the office load, so **they set its p99 at the target, on any hardware: 0.6 to 1.2 s**. With 2 acceptors down and 180 ms of jitter some still time out; that
test is expected to fail. The remedy would be to send every write of a contended file to its batcher, overwrites included, which refuses stale ones without a slot and keeps its ballot between batches.
That would take about 3 round trips. It was not built.
