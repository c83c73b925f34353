# One slow server

## Problem

A paused server costs its site nothing. One that runs 2 ms in every 500 gave the site's laptops a save-to-read p99 of 14 to 33 s in a model-run probe of fd01d72
(loopback, a loaded machine). `benchmarks/slow-server.sh` shows the same on an idle one: 2.9 to 4.6 s, against 0.14 s.

Every detector of the drive asked "is it dead?", and each one *adapted* to a slow answer so as not to raise false alarms on an overloaded machine:

| Detector | What the slow server did to it |
| --- | --- |
| The stall margin of the transport | Each stall that ended doubled one margin for all links. Above 400 ms that counts as overload, and delays every other route by up to 12.8 s. |
| The choice of a gateway | By destination ID, and left only during a stall. After each 2 ms of running, the server was the first choice again. |
| The report of a suspect by its site | The timeout is 3 times the slowest recent reply, so the slow server raised it until it was no longer reported. |
| The same, on the slow server | Its own timers fired late, so it reported its healthy neighbor. |

Adapting is right if this peer is overloaded, and wrong if one other peer is. The rule that separates them: **slowness is relative to the other servers.**

## Options

| Option | Result |
| --- | --- |
| Rank gateways by the latency of their replies | Not built. A gateway's reply includes the destination's time, and a long poll or a large message has no meaningful latency. |
| Rank by the duration of recent stalls | Not built. It misses a server that is slow in steps below the stall timeout, and a slow link. |
| A server reports itself, from the lateness of its timers | Not built. It covers only the CPU. |
| **QUIC's smoothed round trip minus its minimum, against the median of all links to servers** | Built. QUIC runs in the remote process, so that includes its scheduling delay and its link's queue. It needs no new message and no new state. |

One predicate, `has_slow_link`, now feeds the choice of relays and of the ends of a site tunnel, and `Liveness::is_suspect`. That was already the input of holders, sources, assemblers and the
fast commit. A link that is avoided gets no samples, so the predicate sends a probe whenever it holds. The margin is kept for each link, and the shared one rises only
when the stalls of different peers alternate.

The threshold includes the link's minimum round trip. Without it, the jitter of a radio link would make a site's servers suspect in turn, and pushes and readers would disagree about the gateway.

## Measured

8 servers and 8 laptops at 4 sites, an emulated 60 ms apart, on tmpfs; 50 new files of 64 KiB a second; four such fleets at once on an idle machine with 32 cores. Old and new alternate.
Each cell is the p99 of save-to-read in ms during 15 s of the fault, in 3 runs. Without a fault it is 141 to 148.

| One server | fd01d72 | 45aba28 |
| --- | --- | --- |
| Runs 2 ms in every 500 | 2,948; 3,134; 4,578 | 148; 199; 197 |
| Runs 5 ms in every 100 | 613; 348; 318 | 147; 168; 145 |
| Takes 400 ms for each sync | 146; 143; 141 | 144; 144; 140 |
| Has a link of 1 Mbit/s | 665; 2,100; 2,489 | 258; 227; **3,091** |

The three changes were measured only together. A slow disk needed none: a commit takes the first 4 of 5 votes and 3 of its receipts.

In the bad run the median rose too, from 135 to 170 ms, which fits two suspects at once. A server with a slow link gets late replies from its healthy neighbor, and reported it. Its timeout now includes the delay that
all of its links have.

| One server, measured again with that change | fd01d72 | 27de591 |
| --- | --- | --- |
| Runs 2 ms in every 500 | 345; 5,122; 2,429 | 145; 147; 226 |
| Runs 5 ms in every 100 | 1,212; 278; 734 | 144; 143; 143 |
| Has a link of 1 Mbit/s | 526; 1,555; 914 | **316; 291; 287** |

No run had seconds of delay, but three runs do not show that the cause is gone. The slow link misses the goal of twice the quiet p99 by 1 to 30 ms.
f92c8ec meets it, with 259, 257 and 263 against 291, 611 and 343 for fd01d72. No change aimed at this fault, so the cause of the gain is not known. The slowest saves are not at the fault's start, but 10 to 15.6 s into it.
Nearly all take one more round trip for the commit and one more for the read, which fits a suspect acceptor and a push that went to it. In two runs, two saves took 416 to 665 ms just as the fault ended.

## Wrong guesses and failures

- Measuring on the shared machine at a load of 100 to 160 showed nothing: the quiet p99 was 0.3 to 1.8 s, and a higher scheduling priority did not help.
- `stall_after_many_false_alarms_causes_no_hedge_and_no_dial` failed, because it produced "overload" by pausing one peer, which is the bug. It now pauses two in turn, with the same assertions.

## What remains

A black-box case runs one of a site's 2 servers for 2 ms in every 500, for 40 s, beside 10 saves a second on loopback. Its p99 is usually below 0.1 s. In 12 runs of each commit, most of them side by side on a busy machine,
it exceeded 5 s in 3 runs of 61e3877 (6.9, 11.1 and 26.4 s) and in 2 of 7a0090e (11.5 and 17.4 s). The first 4 runs of each, 2 against 0, looked like a regression. In the one run that was examined, no save failed.

The cause was not found. A guess: the server's prompt answers in its 2 ms lower its smoothed round trip, so it becomes the gateway again.
