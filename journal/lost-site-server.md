# A site that loses its only server

## Problem

With 6 servers at 6 sites, save-to-read p99 was 82 ms, 403 to 409 ms with one server killed, and about 760 ms with two paused. The fault forces one WAN round
trip: the lookup that the LAN used to answer. The causes come from reading the code, and from the slowest trials in the benchmark's records.

| Round trips | Cause | Change |
| --- | --- | --- |
| 1 more for each request | The laptop reached most servers through a gateway at a third site. | It dials them. In a small drive it stays connected. |
| 1 for each directory | Any session that began or ended voided all subscriptions, and so did a lookup that one server left unanswered. | A subscription names the connections that have it, and counts with 2. |
| 1 for each directory | Lookups were concurrent only below an unknown directory, not below one whose subscription had ended. | Both cases share a round trip. |
| 1 for a read | The fetch followed the lookup. | An acceptor is asked for the file's recent content beside the lookup. |
| 1 for a reader elsewhere | The dead server, as an acceptor on the writer's LAN, was the first sender of the push. | A suspect sends no push. |
| About 2 | Nobody reports a site's only server, so it was chosen until heartbeats expired. | A stalled connection makes it suspect. |

The changes were not measured apart.

## Content with the lookup

| Option | Verdict |
| --- | --- |
| Push to the laptops, as to a slow site | Every laptop gets every save of a directory, and the first read of each is still slow. Not built. |
| Content in the lookup's reply | Each of the polled servers would send it, and the laptop must know of the failure before it asks. Not built. |
| A second request, if the LAN has not answered in 20 ms | Chosen. It also covers each laptop's first read after the fault, which takes 20 ms longer. |

## Wrong guesses

- A subscription first counted against all connected servers. A new session that had not synced yet could never confirm it, so reads went back to 3 round trips 3 s after the fault.
- Its slot was the lowest that any server confirmed. One server that had not seen a new head yet then ended it for all.

## Runs

p99 in ms before, during and after the fault, and of the whole run. The debug builds ran once each, beside other work.

| Build | One killed | One paused | Two paused |
| --- | --- | --- | --- |
| Before, debug, load 45 to 70 | 582, 729, 757; 731 | 356, 736, 278; 580 | |
| Dials, subscriptions and prefetch, debug, load 25 | 83, 200, 258; 201 | | 94, 490, 257; 347 |
| All changes, debug, load 137 and 176 | 175, 531, 359; 449 | 205, 699, 446; 621 | |
| 8ed2652, release, seed 1 | 97, 310, 148; 160 | 95, 385, 145; 293 | 99, 344, 224; 321 |
| Seed 2 | 87, 198, 140; 158 | 86, 163, 141; 157 | 86, 511, 232; 474 |
| Seed 3 | 82, 171, 146; 147 | 82, 163, 142; 155 | 83, 409, 285; 384 |

## What remains

- From 3.1 to 3.5 s after the fault, some saves at any site take 280 to 490 ms, often about 250 ms more than a quiet one. At that time the requests to the
  failed server reach their route timeout, and most laptops open a session at another server, which starts a quorum sync. The cause was not found.
- A laptop's first save after the fault may still start its push at the dead server, which costs one reader a round trip.

## One of each mechanism

| Mechanism | State |
| --- | --- |
| Topology | One, in `core`. Routing and gossip keep only orders that they derive from it. |
| Backoff | `Backoff` serves 11 loops. Dials keep their linear steps, transactions wait in proportion to their age, and link probes double their own delays. |
| Hedging | `run_hedged` serves gossip, history reads and downloads. The collectors of receipts and of replicas need several answers, and the transport's loop waits for routes. A roster fetch only limits its wait for a lock. |
| Failure detection | Still four sources. Stalls and reports meet in `Liveness::is_suspect`, and the data plane adds heartbeats and pings in `get_health`. Stalls cannot replace pings yet: they say nothing about a peer behind a relay, and the simulator has none. |
