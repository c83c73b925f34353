# Where the time of save-to-read goes at full size

## The question

With 42 peers on one machine, a small save is read at another site after 79 ms, and the office load has a p99 of 153 to 211 ms. One machine
cannot run 120 servers, each of which verifies every record, beside 2,280 laptops: 240 peers already kept 19 to 23 of its 32 cores busy
([large-fleet.md](large-fleet.md)). So only more machines can answer this: at 2,400 peers and 30 sites, how far is save-to-read from its
limit, which phase has the tail, and what gives way first as the load rises?

The smallest fleet that answers it has one machine for each site, since that gives every pair of sites its delay, and one for the load.

## Method

dbd171a ran at full size: 120 servers and 2,280 laptops at 30 sites. Each site was one virtual machine of 8 cores, with 4 servers and 76 laptops on
one disk, 1 Gbit/s, and an emulated round trip of 60 ms to every other. Each peer could send 50 MB/s. One further machine made all calls.

- Packets passed user-space tunnels with an MTU of 60,000, which understates the cost of packets. The measured round trip was 63.8 ms (90%: 75).
  A call from the load generator took 2.4 ms (90%: 5.7), and a trial makes three.
- **The machines' hosts were oversubscribed.** The median machine had 8% of its CPU time stolen, and the worst 53%. That makes this a test of
  slow machines, and its times are not those of dedicated servers.
- Each row is one run. `benchmarks/fleet/sample_host.py` sampled every machine once a second, and `tabulate_run.py` made the tables.

## The first table

The office load: 50 saves a second for 40 s on 10,000 files, 1,888 saves of up to 1 MiB. None failed, and the checker found no violation.

**The limit** is 72 ms for the median save: one measured round trip (63.8), one sync (0.9) and the three calls (7.2). For 1 MiB it is 114, with 21 ms on
the writer's link and 21 on the last hop. The median takes **1.8 times** its limit, and the slowest 1% at least **3.3 times**.

| Phase, ms | 50% | 90% | 99% | Last | Tail: 90% to last |
| --- | --- | --- | --- | --- | --- |
| Saved | 97 | 170 | 276 | 560 | 390 |
| Then visible at the reader | 12 | 35 | 81 | 148 | 113 |
| Then read | 11 | 40 | 109 | 464 | 424 |
| **Save-to-read** | **130** | **231** | **381** | **736** | **505** |
| Of up to 16 KiB | 120 | 193 | 284 | 459 | |
| Of 256 KiB to 1 MiB | 245 | 368 | 631 | 736 | |
| Of 1 to 4 MiB (47 further saves) | 406 | 597 | | 1,176 | |
| From the fleet's start until a peer is ready, s | 15.4 | 16.3 | | 18.1 | 1.8 |

| The 30 machines meanwhile | 50% | 90% | Last |
| --- | --- | --- | --- |
| Computing, % of 8 cores | 20 | 24 | 26 |
| Cores of the 4 servers; the 76 laptops; the tunnel and sampler | 0.9; 0.2; 0.5 | 1.2; 0.3; 0.7 | 1.3; 0.4; 0.7 |
| Runnable but stolen, % | 8 | 39 | 53 |
| Sending, % of the link | 6 | 7 | 7 |
| Disk busy, % | 7 | 13 | 16 |
| One sync, ms (1,199 probes) | 0.9 | 4.8 | 46 |

So machines were mostly idle, and a save mostly waited for the network. To measure that share, new files of 64 KiB ran with and without the delay:
151 and 69 ms at the median. The 69 are computing, waking up, syncing and the tunnels, in which a round trip still took 4 ms.

**Why the last were last.** Of the 19 slowest saves, 13 had over 256 KiB, and only one overlapped another save of its file. For the small ones it was a slower
machine, at the writer's or the reader's site, where no quorum helps:

| Saves of up to 64 KiB; over 10% of CPU time stolen at | Count | Saved | Visible | Read | Save-to-read |
| --- | --- | --- | --- | --- | --- |
| Neither site | 324 | 84 / 161 | 10 / 30 | 8 / 31 | **104 / 179** |
| The reader's | 380 | 84 / 166 | 18 / 114 | 13 / 82 | 125 / 277 |
| The writer's | 402 | 104 / 257 | 9 / 29 | 7 / 25 | 124 / 276 |
| Both | 358 | 106 / 262 | 16 / 81 | 13 / 73 | 146 / 361 |

## What gives way

| Load | Save-to-read, 50% / 90% | Failed saves | CPU busy; cores of 4 servers | What stood in the way |
| --- | --- | --- | --- | --- |
| 50 new files of 64 KiB a second | 151 / 238 | 0 of 987 | 18%; 0.8 | Pushes load few servers: the median sent 39 KB/s, and the busiest 13,548. |
| 2 photos of 9 MB a second | 916 / 1,128 | 0 of 49 | 8%; 0.2 | Waiting: 588 ms to save, and only then 295 to read. The limit is about 250. |
| Office, 200 a second on 400 files | 202 / 1,741 | 47 of 3,113 | 45%; 2.2 | Appends to the busiest files took 332 / 5,905 ms. 47 versions were visible only after over 5 s, which **breaks P4**. |
| Office, 500 a second on 2,000 files | 3,768 / failed | About 1,500 of 7,496 | 60%; 2.8 | CPU time, and 3 servers aborted. |
| 500 new files of 4 KiB a second | 354 / 13,514 | About 220 of 7,400 | 48%; 2.6 | CPU time: a machine needed 4.3 cores, and the slowest had 4. Between unaffected sites: 207 / 377. 2 servers aborted. |
| Office, and all 2,400 peers watch one directory | 337 / 2,774 | 7 of 856 | 47%; 1.5 | Each laptop sent 32 requests a second for 4 events. The last watcher had an event after 6.2 s at the median. |
| 240 concurrent creates in 100 new directories | | The first failure ended it | | Not examined |

- **Overload aborted servers.** Repair sorted servers by their measured round trip, which changed during the sort, and Rust's sort panics on an order that is not total.
  It takes more than 20 servers, so no smaller fleet could show it, and it probably is the panic that a `field` run with 30 servers once had. Clippy now refuses
  `sort_by_key` everywhere, and `sort_by_cached_key` evaluates each key once.
- **Every server pays for every save:** 4.5 ms at 50 a second, with its idle cost, and 1.3 ms at 500. That is 540 and 155 ms of the fleet. At 500 a second, the profile of 8 servers was
  33% kernel (mostly waking threads), 17% Ed25519, 14% QUIC, 8% the runtime, 6% maps, 5% the allocator and 4% SQLite. A further server adds no capacity.
- Under overload, 30 saves were refused because "a directory above was moved", although none was.

## After batches, streamed saves and homes

The next question for the same fleet: do servers survive the loads that aborted them, what has become of the limits above, and what does a save cost
in a home when 30 sites read it? One machine can run neither 120 servers nor 30 sites of 4 with their laptops at a useful speed.

That run has not been made.
