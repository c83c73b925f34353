# Fast commits on a busy machine

## Problem

With several fleets side by side, commit 0a68cbd had a worse p99 than 5faf64b under packet loss and faults ([figures](earlier-figures.md#42-peers-at-commit-0a68cbd)).
No regression showed on a quiet machine: new files of 64 KiB took 75/81 ms (p50/p99), and the median server used 19% of a core, against 18% with 5faf64b.

## Method

The load was 50 new files of 64 KiB a second on 42 peers, beside 96 busy loops on the 32 cores of an otherwise idle AMD EPYC virtual machine. That made timers 12 to 26 ms late at p99.
In a first run 5faf64b took 149/207 ms, and the current build 103/282. A scratch build had a switch for each suspect and counted events.

Each row has two runs of about 640 saves. All but the first include the larger window that is described below.

| Variant | Save-to-read p50/p99, ms | The save's p97, ms | Fast proposals without 4 timely votes | Prepares |
| --- | --- | --- | --- | --- |
| Unchanged | 117/334, 102/308 | 285, 253 | 60, 47 | 59, 47 |
| The larger window | 116/342, 107/308 | 276, 260 | 71, 66 | 69, 66 |
| 1 worker thread | 254/1,129, 149/940 | 745, 677 | 202, 187 | 86, 116 |
| 2 worker threads | 124/402, 114/377 | 322, 298 | 95, 101 | 86, 104 |
| One gateway for all of a laptop's requests | 115/371, 102/288 | 280, 241 | 71, 37 | 70, 38 |
| No second push to a site | 101/293, 94/291 | 250, 227 | 89, 41 | 89, 42 |
| A longer wait for the fourth vote, also from suspects | 107/296, 101/303 | 254, 230 | 30, 20 | 29, 20 |
| The same, with later pings and hedges, and no handover after a slow disk call | 110/300, 102/291 | 250, 240 | 32, 30 | 30, 30 |
| No [direct votes](direct-votes.md) | 137/286, 128/227 | 184, 168 | 35, 22 | **0, 0** |

## Cause

The last column showed it. A fallback should need no Prepare, and nearly each one sent one. A late fourth vote still reaches the sites' assemblers, which certify
the record. The acceptors then refuse the writer's classic Accept, and the writer had stopped listening for votes. It learned the result from a Prepare, and
needed another round for its replicas. So a vote that was 20 ms late cost 4 round trips.

## Changes

| Change | Reason | Gain by itself |
| --- | --- | --- |
| The fast round goes on beside the fallback, and its certificate ends the commit. | The cause above | Not timed alone. On virtual time, votes that are half a round trip late end the commit after 1.5. |
| The wait for the fourth vote grows with the round's queueing delay. | A fallback adds its own Accepts and direct votes to the load. | It about halved the fallbacks, in a variant that also waited for suspects. |
| Urgent messages get the nominal window unless bulk messages could use it. | quinn paces a window that just fits a message over most of a round trip. | None beyond the noise. In one run each, the p99 of small saves during a fan-out was 4.8 to 4.9 times the quiet one, against 5.1 to 5.3. |
| A long sample lowers a probed rate to no less than 40%. | On a starved machine, one sample paced a gigabit site at 2.9 MB/s for 4 s. | Not timed. A link that really collapses needs a few more samples of 200 ms. |

With all four, the loaded case took 118/195, 131/287 and 106/181 ms, alternating with 169/314, 159/218 and 153/203 for 5faf64b. Those runs had 300 files and other seeds.
journal/earlier-figures.md has the quiet runs.

## Wrong guesses

- **The window** looked like the cause in traces from a machine at a load of 150 to 230. That machine was simply saturated, and no variant could be told from another.
- **Handovers** after a preempted disk call numbered up to 50,000 in a run. Without them the latency was the same: 337/1,160 against 303/1,005 ms below new directories, beside 64 busy loops.
- **The pacer and the upload limit** might have formed a convoy under late timers. Without both, one run had 110/364 ms against 105/328.
- **Dropping direct votes under load** shortened the tail only because it hid the cause, and costs 25 ms at the median.

## What remains

- A save of 64 KiB takes about 135 messages at 6 sites, counting each hop: 34 direct votes and proposals, 30 announcements, and 7 to 9 each for receipts, FastAccepts, decisions,
  pings, lookups and pushes. The profile is flat; verifying signatures is about a tenth. The announcements and decisions mostly repeat what direct votes have delivered.
- The 5 acceptors of a popular directory handled twice the messages of the other servers, so they queue first.
- In the office load at 30 saves a second, 12 of about 1,000 saves were appends that lost their slot and won the next. Only
  [building on an undecided record](lost-slots.md#not-built) would remove that round trip.
- Above 4 MiB, the chain's three hops, its acknowledgements, the receipts and the Accept add about 280 ms to one copy's time (calculated). Raising the limit to 8 MiB would move the
  cliff and double a save's memory, so it was not done.
- Small saves during a fan-out keep their median, and their p99 is about 5 times the quiet one. Several senders still share no schedule for a downlink.
