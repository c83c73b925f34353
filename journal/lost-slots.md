# What a writer does after it loses a slot

## Problem

- On 2,400 peers, the benchmark's preload sends 240 concurrent creates below the same missing directories. Twice one ended `outcome_unknown`.
- On 42 peers, appends that overlapped another save were most of the office load's slowest 1%.

Both were measured on virtual time, with 10 sites 60 ms apart. `crates/sim/src/scenarios/contention.rs` keeps smaller versions as tests.
The slowest of 240 creates took up to 119 round trips: each loser of a directory's slot queued for a turn, only to learn that the directory existed.

## Changes

Each row includes those above it. Append times are of the slowest writer in ms, over 8 choices of sites.

| Change | Slowest create, round trips | Appends 5 ms apart | 40 ms apart | At 0, 20 and 50 ms |
| --- | --- | --- | --- | --- |
| Before* | 24-119 | 149-245 | 123-245 | 321-490 |
| A round ends when the winner's record arrives; 4 fast attempts instead of 2* | 26-54 | 122-151 | 83-253 | 197-257 |
| A creation names its base, so a refused one takes no turn; a local head proves a parent directory | 21-25 | 148-151 | 83-85 | 197-201 |
| An assembler collects votes for 4 records of a slot; a turn ends at its target slot | 21-25 | 118-120 | 83-85 | 196-401 |
| Losers retry in their original order | | 119-121 | 96-98 | 171-175 |

\* Some peers had no cache in these runs, which costs their appends a round trip. Compare the lower ends.

The assembler used to keep only a slot's first record. At the loser's site that is the loser's, so the winner's certificate came half a round trip late.

## What failed

- **Retrying at once** made all losers retry at the same moment and split the votes. Four writers took up to 905 ms, against 602 before and 306 with the spacing.
  The spacing costs a single loser up to 18 ms, in the cases that were fastest.
- **The first four changes did not end the failure.** On 120 two-core machines one preload of three failed again, and the other two had saves of 10 to 12 s.
  About 60 saves were stuck, which matches the busiest directory's share. Neither 42 simulated bursts with jitter nor 90 real servers on one machine reproduced that stall,
  so its cause is not known.

These changes then removed each wait that could explain it. They were measured only together.

| Wait | Change |
| --- | --- |
| A proposed directory went on to another ballot after its slot was lost. | Its commit ends there. |
| A creator waited for its turn although its peer had the directory. | It checks every 100 ms. |
| A save gave up when its directory's commit outlasted the timeout. | It asks a quorum for the intent's outcome. |
| The wait for a turn counted as the acceptors' delay, which lengthens turns and grace periods. | A round that meets another's vote gives no sample. |
| A turn of up to 5 s stayed open at an acceptor that already had the record. | A ballot that follows a failed one is always abandoned explicitly. |

In 7 preloads on four-core machines no save failed. The slowest of the first 240 took under 2.5 s in five, and 4 and 7 s in the others. With 5faf64b it takes 7.5 to 8 s.
Two-core machines were not run again.

## Not built

An append that builds on its predecessor's undecided proposal would take one round trip. It needs votes for a slot whose predecessor is open, which changes recovery.
