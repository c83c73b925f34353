# One measured rate and one scheduler for each site

## The problem

Version 0.1.0 was fast only on the links that its fleet file declared. With 30 sites, 50 new files a second and half of them from one
site, save-to-read p99 up to 64 KiB was 250 ms at 1,000 Mbit/s and 370 ms at 400. At 100 Mbit/s it was 21 s, or saves failed.

1. Priorities held only within a connection, and each connection began with a window for 1 Gbit/s. Large saves filled the router's queue.
2. The writer's site sent about 13 copies of each save: 4 for receipts and 9 pushes.

## Options

These are the figures of a prototype on 0.1.0: 12 sites at 100 Mbit/s, p99 in ms up to 64 KiB / 1 MiB, one run each. Unchanged, it took
1,210-3,888 / 5,089-9,209.

| No push | Push from remote holders | No spares | One copy | Cubic | BBR | A shared rate for each window | A shared pacer | All rules |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,184 / 2,548 | 1,201 / 2,781 | 1,753 / 5,515 | 599 / 5,200 | 562 / 5,771 | 5,823 / failed | 938 / 5,189 | 167 / 1,359 | 161 / 453 |

So the pacer fixes short saves, and long ones also need fewer copies. The prototype also timed content alone, as the median ms until 4 holders have 1 MB:

| Writer's Mbit/s | Direct | Erasure code | One relay | Fragments that the holders exchange |
| --- | --- | --- | --- | --- |
| 1,000 | 97 | 78 | 117 | 102 |
| 100 | 397 | 229 | 175 | 175 |
| 100, and the holders too | 398 | 229 | 344 | 182 |
| 15 | 2,295 | 1,179 | 650 | 649 |

We chose direct copies up to 10 ms a copy, and fragments above. Fragments are ordinary messages, so the transport needs no multicast and a failed
relay costs only its share. As short messages they would have overtaken whole small saves, so they have their own priority.

## What was measured

All runs used debug builds on a 32-core machine at a load average of 70 to 400, so the times show only large effects. One run each.

8 sites at an undeclared 100 Mbit/s, 40 saves a second, half of them from one site:

| Build | p99 up to 64 KiB / 1 MiB, ms | That site's uplink bytes for each saved byte | Most packets dropped by one link |
| --- | --- | --- | --- |
| 0.1.0, a release build | 1,493 / 2,520 | 11.3 | 94,040 |
| The pacer alone, at 30 saves a second | 687 / 1,248 | 7.0 | 882 |
| With fragments and the rules for pushes | 528 / 1,038 | 3.0 | 570 |
| With fast commits and the median of samples | 234 / 483 | 3.0 | 431 |
| With probing only in full use, and later duplicates | 124 / 482 | 3.4 | 0 |

Seeds that were not used for tuning gave 129 / 517 ms there, and 137 / 480 ms on 10 sites with rates drawn from 100 to 1,000 Mbit/s that change every 7 s. On starved
cores, with timers 35 ms late, that second run had a median of 2.5 s and refused 3% of the saves. It was not repeated under that load after the allowance for timers was doubled.

The other copies are direct ones of short saves, which use spare capacity: a site whose saves took 43% of its 30 Mbit/s sent 1.3 bytes for each, and none failed.

On `field` at a third of its rates (8 sites, 6 saves a second) no save failed, and the estimates were within 10% of the true rates. Starlink sites sent 1.6 bytes for each
saved byte at the median, LTE sites 1.4 and the geostationary site 2.9.

## Wrong guesses

| Guess | What happened | Rule |
| --- | --- | --- |
| One sample of 40 ms is the rate. | Estimates of a 12.1 MB/s link ranged from 3.5 to 13.8. | The median of 5, and at least what was provably delivered. |
| The estimate may grow whenever the pacer waits and there is no queue. | Short bursts never test it, and the next long save queued for 80 ms. | It grows only while 85% of it is delivered. |
| Any growth of the delay is congestion. | Under CPU load such samples measured the pacer, and the estimate fell to 8.4 of 12.1 MB/s. | The growth must exceed the noise. |
| The delay of the last timers is that noise. | With timers 35 ms late, links of 6 MB/s and more were estimated at 1.3 to 9.8. | Twice the timers' recent peak. |
| A queue on all connections is at the uplink. | Acknowledgements also wait at the downlink. Estimates of 1 to 3 MB/s links fell to 20 KB/s. | Headers carry the sender's clock, and inbound delay counts as noise. |
| Laptops send through their site's servers. | With fewer than 3 of those, they sent straight to their remote gateways, past the pacer. | Content takes a server on the LAN. |
| Only the writer's link matters. | Pushes and copies for votes filled the downlinks of slow sites. | Sites announce their rates, and others avoid the slow ones. |
| One announcement is enough. | It was sent into the queue that had just overflowed. | It is repeated at doubling intervals. |
| Holders should report a silent relay at once. | At 1 Mbit/s, false reports repeated whole exports and 4 of 205 saves failed. | Only for exports of up to 250 ms. Then none failed. |

## What was still wrong

[Link probes](link-probes.md) followed from this list, and have the later runs.

- Ten fibre sites with true rates drawn from 10 to 1,000 Mbit/s, changing by half every 7 s, behind queues of 500 ms, at 30 saves a second: 45% of the
  saves failed before sites announced their rates, 33% with that alone, and 1% to 12% in four runs with the later rules. The failures are at slow sites, as `overloaded`. Downlinks have
  no scheduler, and a slow site stays an acceptor, because the roster knows only link classes.
- On `field` with rates drawn down to a tenth, outages and queues of 300 ms, no save failed, but p99 was 5 times its floor. Starlink sites sent 9 bytes
  for each saved byte at the median. That fleet had only 2 fibre sites, so slow sites were acceptors and holders.
- During a fan-out of 150 MB to 6 sites at 100 Mbit/s, the p99 of small saves was 3.8 times the quiet value at the writer's site and 4.9 times elsewhere. The probable
  cause is the queue at downlinks, which several senders fill at once.
- Every server still receives every record, so an idle slow site's traffic grows with the drive's saves.
- Sharing a link with TCP, and routers with token buckets, were considered in the estimator's rules but not measured.

## A queue that grows slowly

Beside an upload through the web page at 5 Mbit/s, a colleague's saves had a p99 of 493 to 702 ms, against 191 to 245 before it. The times at which each message was sent and handled showed the one-way delay
rise from 33 to 120 ms within 10 s, and stay there. The pacer sent 1% or 2% more than the link carries. A sample needs 4%, and after a second the queue counted as another program's, beside which the estimate grows.

| Rule | p99 of saves; of renewals, during / before, in ms |
| --- | --- |
| None | 555 / 449; 321 / 292 |
| A queue that stands for 300 ms is drained once, if the estimate is in full use | 557 / 279; 491 / 180 |
| The same for the last *measured* rate, and again after each 1.5 s | 330 / 199; 295 / 168 |

These are single runs of debug builds on a shared machine, whose load fell from the first row to the last. The first rule never fired, because the estimate grows until it is no longer in full use.

## Short messages on a full uplink

A file of 10 KB took 18.2 KB of a 2 Mbit/s uplink. The trace had 13.7 KB of payload: the fragment, 4 proposals of 518 bytes, 4 requests for receipts of 160, and the announcement. The rest was packets: each
message had its own, a tail probe, and acknowledgements of its reply. At 0.5 Mbit/s, 21 heartbeats, lease rounds and comparisons a second cost a tenth of the link in that way.

Short requests now take the site tunnel while they crowd a full uplink. That costs them one more hop.

| `copies`, `time`; one run each | Before | After |
| --- | --- | --- |
| 300 files of 10 KB at 2 Mbit/s | 1.42, 1.91 | 1.31, 1.77 |
| 8 files of 300 KB at 0.5 Mbit/s | 1.26, 1.38 | 1.24, 1.29 |

## The remaining misses

One run each of a debug build on a shared machine, with the fragments' arrivals from the trace. Only the attempts above were built.

| Row | `copies`, `time` | Profile | Next step |
| --- | --- | --- | --- |
| 10 KB at 2 Mbit/s | 1.31, 1.77 | The link is full. A file takes 17.1 KB: 10 of content, 3.7 of messages, and 3.4 of headers and acknowledgements. | The tunnel could send the 3 repetitions of a proposal and of a request as hashes, for 1.9 KB less. `time` cannot reach 1.25: the 4 KB that a file may add are already 1.4. |
| 300 KB at 0.5 Mbit/s | 1.24, 1.29 | The link is full. Besides the site's own 21 periodic requests a second, it answers 8 from other sites on their direct routes. | Longer periods on a slow site. That delays the detection of its failures, and it has acceptors in this row. |
| 15, then 1 Mbit/s | 1.17, 1.28 | The estimate follows the fall in 3 samples and 1.1 s. Content then flows at about 105 of 125 kB/s, so the rest is the same periodic traffic and the pacer's margin of 5%. | As above |
| 15 and 3 Mbit/s in turn | 1.08, 1.32 | Content flows at 92% of each rate, but needs about 2 s to rise after each of 3 increases. What is left over then waits for a slow period. | Faster growth after a rise. The rule above for standing queues would have to drain it. |
| 8 Mbit/s with faults | 1.14, 1.35 | Content flows at 93%. It stops for 4 s in the outage of 4 s, 3.6 s after the crash of the tunnel's far end, and 0.8 s after that of the site's server. Without those it would take 1.16. | A relay counts as failed only after three timeouts of over 1 s in a row, which keep an outage from repeating the export. |
