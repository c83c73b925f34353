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

## The target

The first table's machines ran out of CPU time, and the simulator shows that [contention alone](busiest-file.md) fails no save. So the next questions are: with twice the machines, do
10,000 peers take 500 office saves a second without a failure? How does p99 compare with that of 42 and 2,400 peers on the same machines, also during faults? How long does a fan-out in chunks of 1 MiB take?

One machine cannot answer: 10,000 peers need about 120 GB, and 120 servers about 80 cores at that rate. The smallest fleet that may is two machines of 8 cores for each site, since one was too little.

### The first run, of 7a0090e

The 30 sites were in 6 groups, with an emulated 60 ms between groups and none within one. The build had no link-time optimization. Sizes were capped at 1 MiB, and at 500 saves a second a fifth was read, because one machine
made all calls. Each row is one run.

| 10,000 peers, p50 / p90 / p99 in ms | Saved | Then visible | Then read | Save-to-read | Failed |
| --- | --- | --- | --- | --- | --- |
| 50 saves a second | 100 / 164 / 351 | 20 / 45 / 183 | 9 / 36 / 128 | 135 / 245 / 468 | 0 of 1,005 |
| 500 | 98 / 234 / 1,005 | 35 / 64 / 228 | 67 / 115 / 261 | 202 / 405 / 1,168 | 0 of 10,108 |
| 500; one site loses power, another with its home is cut off, and a member is removed, all after 15 of 45 s | | | | 1,142 / failed | **3,171 of 22,467** |
| 500, with those 2 sites still down | | | | Not finished | At least 142 |

- Above 200 saves a second there are no direct votes, and above 300 no pushes. So "visible" and "read" each gain a crossing of the WAN.
- Of the slowest 1% at 500, 11 of 17 were appends that overlapped another save of their file.
- **With the faults, half of the failures were on 8 files** ([busiest-file.md](busiest-file.md)). The median save took 7 to 10 s for 15 s. Meanwhile the 165 laptops of a machine went from 0.7 to 3 cores, when each got the
  rotation's record with 10,000 grants. Machines had 3 to 6 busy cores, and up to 3.8 stolen.
- **The preload failed twice.** 240 concurrent creates from 120 servers below the same missing directories left one save without an answer for 10 s. With 32 at once none failed, and the rows above used that. In the simulator the
  slowest of such 240 took 2.6 to 5.9 s, with at most 5 slots in each directory's log, and none failed.
- **A fan-out** of 400 MB in chunks of 1 MiB to 1,500 laptops at 10 MB/s ended after 91 s, 2.3 times one copy; the median took 1.33 times. The writer sent 1.00 copies, and all 1,501 were verified. The median machine had 5.1 busy cores,
  and a tenth of them lost over 2.3 to other tenants, so the first guess was that the slowest machines set that time.

### The second run

The same fleet repeats the questions with access lists, the gateway's attributes and [refusals without a ballot](busiest-file.md#decision), and adds what the first run lacked: 42 and 2,400 peers on the same machines, each fault
by itself, and a fan-out at a rate that the machines can carry.

It ran af12ed7, without link-time optimization. **Its hosts were much busier than the first run's:** at 50 saves a second, the median machine computed on 1.2 cores and had another 1.1 to 1.5 stolen, and the worst 4.8.
So 42 peers took twice as long as on one quiet machine, and the ratios below compare noise more than fleets.

| p50 / p90 / p99 in ms | Saved | Then visible | Then read | Save-to-read | Failed |
| --- | --- | --- | --- | --- | --- |
| 42 peers, 50 saves a second | 141 / 227 / 363 | 18 / 66 / 125 | 21 / 80 / 161 | 201 / 333 / 482 | 0 of 1,008 |
| | 116 / 218 / 378 | 8 / 52 / 114 | 10 / 63 / 154 | 160 / 286 / 517 | 0 of 1,023 |
| 2,400 peers | 115 / 213 / 381 | 17 / 63 / 150 | 15 / 57 / 151 | 162 / 304 / 492 | 0 of 1,008 |
| | 104 / 202 / 460 | 11 / 50 / 174 | 11 / 53 / 158 | 144 / 288 / 700 | 0 of 1,023 |
| 2,400 peers with faults | 120 / 236 / 503 | 12 / 48 / 136 | 12 / 52 / 161 | 163 / 306 / 652 | 0 of 3,041 |
| 10,000 peers, 500 a second | 943 | 160 | 141 | 2,060 / failed | **1,771 of 10,108** |
| The same with 7a0090e, 4 minutes later | 340 | 81 | 109 | 716 / failed | **1,035 of 10,108** |

- **The faults:** a site with one of 3 homes was cut off after 18 s, another lost power after 28 s, and a member was removed after 38 s. The p99 of each 10 s was 454, 462, 462, 1,115, 643 and 510 ms. The removal
  ended as not confirmed after 13 s, as documented for a cut-off home. The two sites' peers got no calls, and no load ran in the homes.
- **The target failed without any fault,** and both runs broke P4: 69 of 1,661 versions took over 5 s to be visible with af12ed7. The median machine had 4.0 busy and 1.6 stolen cores, against 3.3 and 0.4 in the first run.
  The older commit, which had passed there, failed too, so the machines explain the failure. It failed less, though, and one pair of runs cannot rule out a regression.
  The target has no slack: a server needs about 0.9 cores for it, and the busiest files' logs are full even on fast machines.
- **The preload failed again,** with only 32 concurrent creates. The server that failed also took 6 s for its other saves, so its machine was probably starved. That is not proven.
- **A fan-out** of 200 MB at 5 MB/s ended after 120 s, 3.0 times one copy. The save itself took 1.34 times, and the median laptop 1.58. The writer sent 1.00 copies, and all 1,501 were verified.
  Half the rate gave a worse ratio than in the first run, which speaks against its guess that CPU time set the limit. Two other causes are likely, and were not separated. With 191 chunks, each hop of a tree costs 0.5% of the time,
  against 0.05% in the earlier runs with 2,000. And a laptop sends 0.97 copies at the median, so its uplink has no slack with which to catch up after a stall.

## Real programs' saves and crowds

### The question

The earlier tables had no shapefile parts and no crowds, which the `office` load now has. On one machine, 120 servers and 2,280 laptops lack CPU time, so a crowd's
waiting cannot be told from the machine's. The question for more machines is therefore: at full size, where does the time of these saves go, how many messages and disk bytes does a save cost,
and what gives way at 500 saves a second and with 2,400 watchers? It is asked of 6a77c4d9, and again after the changes to contention and admission.
The smallest fleet is again one machine for each of the 30 sites, and one for the load.

### Before: 6a77c4d9

The method is that of the first table: 120 servers and 2,280 laptops on 30 virtual machines of 8 cores, 60 ms apart, and one run for each row. The median machine had 3% of its CPU time stolen, and the worst 21%.
The office load made 50 saves a second for 30 s on 400 files. Of 1,322 saves of up to 1 MiB, none failed. **The limit** is again 72 ms for the median save, and 114 for 1 MiB.

| Phase, ms | 50% | 90% | 99% | Last | Tail: 90% to last |
| --- | --- | --- | --- | --- | --- |
| Saved | 85 | 157 | 800 | 1,386 | 1,229 |
| Then visible | 8 | 14 | 34 | 174 | 160 |
| Then read | 6 | 15 | 32 | 111 | 96 |
| **Save-to-read** | **102** | **195** | **818** | **1,397** | **1,202** |
| Of the 153 shapefile parts | 469 | 809 | 1,161 | 1,397 | |
| Of the 482 overwrites | 99 | 131 | 192 | 284 | |

| The 30 machines meanwhile | 50% | 90% | Last |
| --- | --- | --- | --- |
| Computing, % of 8 cores | 18 | 22 | 24 |
| Cores of the 4 servers; the 76 laptops | 0.9; 0.2 | 1.0; 0.3 | 1.1; 0.3 |
| Disk busy, %; written, MB/s | 5; 8.2 | 10; 9.5 | 13; 10.9 |
| Sent, MB/s (of 125) | 5.8 | 8.2 | 12.1 |
| One sync, ms | 1.8 | 4.0 | 38 |

The median takes 1.4 times its limit, and the slowest 1% at least 7.2 times. **The last were last because they waited for each other:** 13 of the slowest 14 were small shapefile parts, and the other an append in a crowd of 6.
They spent 95% of their time before the reply, on idle machines.

| Traffic | Result | Computing, % |
| --- | --- | --- |
| New files of 64 KiB | 105 / 210 ms (p50 / p99). About 530 requests for a save and its two reads, above those of the idle fleet. | |
| 240 laptops create a file below the same 4 missing directories | 2,993 / 3,472 ms; none failed | |
| 600 laptops append to one file | **262 `outcome_unknown`** after 10 s; the others took 8.7 s at the median | |
| Office load, and all 2,400 peers watch one directory | **32 of 562 saves failed**, P4 broke, and for most versions some watcher had no event 5 s after the load. A laptop sent 28 requests a second, and 76 laptops used 3.7 cores. | 72 |
| 500 office saves a second on 400 files | 325 / 11,933 ms; 29 of 6,191 failed, none as `overloaded`, and 1,900 were refused as stale | 56 |
| 10 other saves a second beside that | p99 of 8.6 and 10.2 s, against 0.17 s afterwards | |

So the work goes to the waits at one log first (shapefiles, directories, appends), and beside that to the cost of a save and of a watcher, and to admission.

### After: 9865c5f1

It has [parts in one round trip](shapefile-parts.md), [shared directories](split-votes.md), [early forwarding of appends](hot-file-appends.md), [admission](admission.md), and fewer [messages](messages-of-a-save.md), [disk writes](disk-writes-of-a-save.md) and [requests of watchers](watcher-requests.md).
The loads and seeds were the same, but **the machines were others, and quieter:** the median had 2% of its CPU time stolen, and the worst 13%. Each preload created 240 files at once, and none failed. Of 1,319 office saves, none failed.

| Phase, ms | 50% | 90% | 99% | Last | Tail: 90% to last |
| --- | --- | --- | --- | --- | --- |
| Saved | 83 | 136 | 392 | 906 | 770 |
| Then visible | 9 | 13 | 21 | 35 | 22 |
| Then read | 6 | 14 | 38 | 86 | 72 |
| **Save-to-read** | **100** | **158** | **407** | **920** | **762** |
| Of the 153 shapefile parts | 164 | | 870 | 920 | |

| The 30 machines meanwhile | 50% | 90% | Last |
| --- | --- | --- | --- |
| Computing, % of 8 cores | 15 | 18 | 24 |
| Cores of the 4 servers; the 76 laptops | 0.7; 0.2 | 0.8; 0.2 | 1.1; 0.3 |
| Disk busy, %; written, MB/s | 6; 4.2 | 10; 5.9 | 14; 6.2 |
| Sent, MB/s (of 125) | 5.7 | 8.7 | 10.5 |
| One sync, ms | 1.6 | 3.2 | 14 |

The slowest 1% now take at least 3.6 times the limit. They still wait for each other: 11 of the slowest 14 were appends, of which 10 overlapped another save of their file, and 3 were parts of one shapefile.

| Traffic | 6a77c4d9 | 9865c5f1 | Goal |
| --- | --- | --- | --- |
| New files of 64 KiB, p50 / p99 in ms | 105 / 210 | 99 / 126 | No worse |
| 240 creates below the same 4 missing directories, p99 of the save | 3.3 s | **2.6 s**; in three repeats on the warm fleet 1.8, 1.3 and 1.4 s | 0.4 s |
| 600 appends to one file | 262 unknown after 10 s | All saved, the last after **2.7 s**; 2.2 s in a repeat | 1.5 s |
| 500 office saves a second on 400 files, p50 / p99 | 325 / 11,933 ms; 29 failed otherwise | 198 / 1,083 ms; 16 of 6,603 `overloaded` after up to 2.4 s, and no other failure | Saved, stale or `overloaded` |
| 10 other saves a second beside that, p99 of each 10 s | 685; 8,583; 10,243 ms | **797**; 255; 234 ms, and 105 afterwards | Twice the quiet p99 |
| All 2,400 peers watch one directory | 32 of 562 failed; P4 broke; machines 72% busy | **18 of 622 failed**; P4 held; 45% busy | None fails |
| Power fails on all 30 machines during a fault test | Not run; about 90 s at 7a0090e5 | All 2,400 peers were ready **44 s** after their start. The audit of 1,356 versions found no violation. | 20 s |

- **All 18 failed saves of the watchers' run were at one site,** whose machine was 88% busy: its 76 laptops used 4.7 cores, against 2.0 elsewhere. It is not known why they used more.
  For at least half of the versions, some watcher had no event 5 s after the load. The testbed reports only the last watcher, so this run does not show the delay at the other 29 sites.
- **The count of requests did not confirm the simulator's fall** from 480 to 274 messages of gossip. A server's median fell from 204 to 168 requests a second in the office load, and from 873 to 602 at 500 saves a second.
  But the fleet's total for the new files of 64 KiB rose from 612,000 to 720,000 in about 25 s. That fleet's servers also sent 10,000 requests a second between loads, against 2,100, and two of them logged a move of shards. The cause was not found.

### Both builds on the same machines

Those two tables come from different machines, and the second leaves a question that needs 120 servers: did the changes raise an idle fleet's requests, or those of a save? So one more fleet ran both builds in turn.

The median machine had under 1% of its CPU time stolen, and the worst 14%. Each cell is one run.

| | 6a77c4d9 | 820c1b17 |
| --- | --- | --- |
| Office load, save-to-read p50 / p99 in ms | 95 / 783 | 94 / 278 |
| Its shapefile parts | 451 / 819 | 158 / 295 |
| Its one crowd of 6 appends | 365 / 837 | **732 / 980** |
| New files of 64 KiB | 95 / 209 | 96 / 121 |
| The median server's requests a second, in the office load; with the new files | 203; 133 | 158; 103 |
| The median machine in the office load: cores of 4 servers; MB/s written | 0.78; 6.4 | 0.69; 3.9 |
| Cores of 4 servers while idle, with a scrape of every peer's metrics | 0.11 | **0.26** |
| 240 creates below the same 4 missing directories, p99 of the save | Not run | **2.2 s** |
| All 2,400 peers watch one directory | Not run | 1 of 646 saves failed. The last watcher had an event after **4.5 s** at the median, and 10.9 s at p99. |

The fleet's totals of this run were lost, because the output was cut. By reading, the surplus requests came from the measurement itself: since the [fix of `meshdrive_ready`](bugs/ready-with-full-disks.md), each scrape of any peer began a survey of all servers. Laptops no longer do that.

### What stands in the way

[Performance](../docs/performance.md) has three alternating runs on one quiet machine.

| Goal | Result | The measurement that shows the obstacle |
| --- | --- | --- |
| Office p99 of 130 ms; parts' median of 100 | 184 to 227 ms; 118 ms | A part waits for the rest of the `.shp`'s commit ([simulated](shapefile-parts.md): 61, 103, 83 and 63 ms, before the 18 ms that a real plain save adds). Overlapping saves of one file take 2 to 5 round trips. |
| 240 creates in 0.4 s | 1.6 to 1.8 s | The simulator, with no CPU time, gives 371 ms. In a [real trace](split-votes.md) the second attempts were classic, probably because busy acceptors were suspect. The rest is unexplained. |
| 600 appends in 1.5 s | 2.3 to 2.7 s | The simulator gives 1.1 s. One batcher verifies all appends and sends [about 20 MB of replies](hot-file-appends.md); its share of the time was not measured. |
| The last of 2,400 watchers in 1 s | 10.9 s | 76 laptops on one machine use 1.9 cores, and up to 3.5. A watcher still sends [2.7 polls and a lookup](watcher-requests.md) for a save. Which of those sets the tail is not known. |
| 200 messages for a save | 274, simulated | One round trip to every server [needs 206](messages-of-a-save.md). |
| 10,000 peers at 500 saves a second | Not run | With 2,400 peers, the p99 at 500 a second was 2.7 times that at 50. |
