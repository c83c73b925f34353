# Spreading a large file to 1,500 peers

The sections up to [Rotating trees](#rotating-trees) describe the chains that those replaced.

## Problem

Every peer's uplink equals the writer's, and every laptop needs one copy. So to finish near the floor, one copy's time,
nearly every uplink must be busy nearly all the time: a site of 50 laptops has only its 4 servers to spare.

All figures are single runs, as multiples of the floor. "Scaled" means 16 KiB chunks at 819 KB/s, which keeps a chunk's
transfer time at 20 ms but makes every control message 64 times as expensive.

## Shape

Downloaders pull, and a tracker gives each one a parent for each chunk. Commit 0540b43 has a switch for the shape.
71 unpinned readers at 3 sites, 500 scaled chunks, on one heavily loaded machine:

| Shape | Last reader | Most copies sent by a laptop | By a server |
| --- | --- | --- | --- |
| Star: everyone fetches from the site's servers | 6.58 | 0 | 6.7 |
| Binary tree in order of arrival | 1.81 | 1.65 | 1.31 |
| Chains | 1.31 | 1.02 | 0.88 |

Chains win because they are balanced by construction. Their depth costs a fixed delay, here 3 s of a 10 s floor. Short
transfers and index pages use the tree, where only delay counts.

## From 100 peers to 1,500

| Version | Pinned | Unpinned |
| --- | --- | --- |
| First chains, 35 receivers, real size, 60 machines | 1.07 | 0.95 |
| The same, 1,500 receivers, scaled | 1.52 | reads failed |
| Index pages at interactive priority | unfinished after 110 s | |
| Bounded hedging ([bugs/early-swarm.md](bugs/early-swarm.md)), on 120 machines | 1.44 | 1.50 |
| Stable order of each chain | 1.45 (median peer 1.19, from 1.24) | |
| Initial window of 128 chunks instead of 16 | 1.22 (median 1.16) | 1.39 |

- Wrong guess: the 1.52 came from 50 laptops syncing to one slow disk. With state in memory it was still 1.44.
- Wrong guess: the order in a chain would settle by itself, since a child finishes after its parent. Peers ask in groups of
  up to 16 chunks, which is 300 ms, against 20 ms between neighbours, so the order kept changing. Laptops of one site were 100
  chunks apart. With the tracker waiting up to 1 s for a peer's usual predecessor, they are about 5 apart.
- That alone did not help the last peer. At the 30th site a request takes longer than the window's 2 s horizon, so the
  site started at 30 chunks a second instead of 50, and no uplink has the slack to catch up. The large window was not
  measured without the stable order.
- Cost: p99 of small saves at the writer's site rose from 1.9 to 3.7 times the quiet value, and from 6.7 to 14 with unpinned
  readers, though on differently laid-out machines. The next section has the causes.
- A scaled chunk costs about 0.9 ms of CPU with a flat profile, so 1,500 peers do not fit on one 32-core machine.

## The first seconds of a read

`--progress-interval` showed that unpinned readers lost their time at the start: the ends of the chains received nothing for
8 s. A request that found no connection to its neighbour waited 20 ms for the handshake and then used a gateway as a relay.
When 50 laptops dial at once that expires, so whole windows of 128 chunks passed through the servers' uplinks. The chunk
counters omit relayed bytes, so the benchmark now reports all sent bytes too.

140 unpinned readers at 4 emulated sites, floor 15 s, on 12 cores of a loaded machine:

| Change | Last reader, s |
| --- | --- |
| None | 27.1 |
| Bulk requests wait 1 s for the handshake, alone | 18.9 |
| Index pages at bulk priority along the chains, alone | 25.6 |
| Pages at bulk priority, order of arrival, aligned gateways | 25.4 |
| Pages along the chains, order of arrival, aligned gateways | 20.1 |

- Wrong guess: re-sorting a chain from its order of arrival to the order of peer IDs caused the loss. Keeping the order of
  arrival was tried and dropped.
- *Aligned gateways*: a chunk's gateway has the same index at every site, so chunks queue once and not at each of 27 hops. At
  1,500 peers and a floor of 20 s, that and the order of arrival together gave 25.1 s against 25.7 s. Neither was measured alone.
- With the changes that were kept, 1,500 unpinned readers took 1.17, 1.17 and 1.16.

## Small saves at the writer's site

p99 as a multiple of the quiet value, at 1,500 scaled peers:

| Version | Pinned | Unpinned |
| --- | --- | --- |
| Before | 3.7 | 14 |
| No relayed windows, pages along the chains (floor 20 s) | 1.66 | 2.18 |
| A token bucket for each priority, and 8 cores instead of 5 for that site (floor 40 s) | 1.15 to 1.20 | 0.93 to 1.01 |

The changes within a row were not measured apart, so the shares of these causes are not known:

- All 30 sites fetched all 33 index pages from the 12 holders at interactive priority. By calculation that is 0.45 s of each
  holder's scaled uplink, and a third of the holders are at the writer's site.
- The rate limiter had one bucket. An urgent burst first paid for the last bulk slice and found no idle credit: up to 40 ms at each
  hop at the scaled rate.
- 54 peers share one machine, and all start their reads in the same instant.

Pinned runs then took 1.26, 1.13, 1.13 and 1.21. In both slow ones a server sent 1.15 copies in all, against 1.05 in a fast one,
so its uplink was full. The benchmark's 1 KB saves weigh like 64 KB ones at this scale, and the writer's site pushes half of them to 58 servers. That site
now starts one chain instead of two while the upload runs.

## Push along striped trees

Commit 57cda3d has it, and the next one reverts it. A chunk's last holder pushes it down a binary tree of the sites with pins,
and each gateway down one of its subscribers. Messages name the receivers below them, so no agreed membership is needed. The order
rotates with each chunk, which balanced the laptops at 0.965 to 0.967 copies. We had expected 1.4, for trees ordered by hash.

1,500 pinned scaled peers on 30 machines, floor 20 s:

| | Pull | Push |
| --- | --- | --- |
| Median and last peer, s | 23.6, 24.6 | 22.9, 23.2 |
| The same when 10% die or pause during the upload | 24.1, 28.2 | 25.8, 28.6 |
| The same when one laptop a site has a quarter of the uplink | 30.2, 35.5 | 24.5, 32.4 |
| p99 of small saves at the writer's site and elsewhere, times the quiet value | 1.66, 1.05 | 2.07, 1.37 |

The fleet of the third push run had been restarted unevenly and reported missing replicas, so push may do better there.

Pull stays. Push is faster for pins, by 3.5% of a 40 s floor. But it cannot serve unpinned, late or partial readers or slow sites,
and it repairs its own losses by pulling. So it would be a second mechanism, with no flow control, for that gain.

## A laptop with a slow uplink

That comparison exposed a weakness of chains: such a laptop downloads in time, so nobody overtakes it. Now a peer that refuses
more of its neighbours' requests than it answers delays its own. Median and last peer in seconds, with one such laptop a site:

| Run | Floor | Before | Delay of up to 3 s | Also a pause after each overload |
| --- | --- | --- | --- | --- |
| 140 pinned, 4 sites | 15 | 18.4, 24.4 | 17.2, 19.9 | |
| 140 pinned, 14 sites | 20 | 24.1, 29.7 | | 22.9, 24.4 |
| 140 unpinned, 4 sites | 30 | 39.4, 43.5 | 36.3, 45.1 | 34.4, 41.9 |
| 1,500 pinned, 30 sites | 20 | 30.2, 35.5 | 26.1, 43.8 and 25.7, 42.7 | not measured |

The delay alone made the last peer worse, for unpinned readers and from the 11th site on. Probably successors there are more than 3 s
behind and never overtake. Pauses add up, which should cover that, but the last row has to confirm it.

## Verifying every copy

`verify-copies` runs on each host, and fails if a peer fetches a byte during the read. Its first use failed on every host:
the benchmark had removed its pins 100 s before, and the peers had dropped the copies. The pins now stay.

## Slow sites

100 MB on `field` with 8 sites, times each link's bound, on a heavily loaded machine. The transport changed between runs too.

| Version | Starlink | LTE | Geostationary |
| --- | --- | --- | --- |
| Leaves of the WAN chain: a new source for each chunk | 1.75 | 1.56 | 2.60 |
| One fixed supplier for each gateway, and a window that includes the round trip | 1.33 | 1.57 | 4.05 |
| No early hedge to a second gateway; one gateway a file on LTE and geostationary links | 1.71 | 1.29 | 2.00 |

The 4.05 was 1.77 copies: chunks that took over 5 s were requested through a second gateway. What remains on the
geostationary link is congestion control: 1.02 copies of objects take 1.41 copies of packets. The Starlink runs last only
10 s and varied between 1.18 and 1.75.

## One peer's data path

journal/bulk-data-path.md has the roofline, and compares TCP with QUIC.

## After the last changes

With 100 scaled peers at 4 sites on one machine, 7cba5ca gave 1.05 times the floor for pins, 1.10 without, and 1.12 with failures, in
one run each. The table in docs/transfer.md is older; its fleets were not run again.

## Rotating trees

Chains took 2.8 times one copy among 48 sites with one server each. Their depth is never regained, the slowest uplink sets the pace
behind it, and such a drive's unstriped file was taken for a small one, so that every root page came with 1.1 MiB.

A discrete-event model of 1,500 laptops at 30 sites, without congestion control, compared the shapes. Pinned, with 600 chunks:

| Shape | Equal uplinks | Uplinks ±30% | One slow laptop a site | 190 chunks | Unpinned | Unpinned, ±30% |
| --- | --- | --- | --- | --- | --- | --- |
| Chains | 1.29 | 1.69 | 1.78 | 1.91 | 1.34 | 1.76 |
| Two fixed trees for alternate chunks | 1.11 | 1.51 | 1.29 | 1.32 | 1.33 | 1.68 |
| The same, swapping out loaded inner nodes | 1.11 | 1.43 | 1.57 | 1.34 | 1.21 | 1.48 |
| A tree for each chunk, least loaded peers on top (chosen) | 1.15 | 1.25 | 1.37 | 1.43 | 1.18 | 1.44 |
| The same, sending the lowest chunk first (not built) | 1.20 | 1.28 | 1.43 | 1.49 | 1.07 | 1.24 |
| The same with measured rates too (not built) | 1.19 | 1.20 | 1.20 | 1.49 | 1.07 | 1.28 |

Wrong guess: fixed trees with swaps would have both advantages. Probably a slow inner node makes its descendants look loaded too.

The model plans a tree for all members at its first request. A reader of another range would then be a parent that never fetches. So the
tracker places only peers that have asked, and waits up to 700 ms for those that kept pace so far. A lone reader never waits.

The shipped code on virtual time, with FIFO uplinks and 600 chunks (`limited_uplinks.rs`; seeds 2 to 4). The first column predates all changes
of this section, which were not measured apart:

| Case | Chains: pinned; unpinned | Trees |
| --- | --- | --- |
| 24 sites with one server | 1.60-1.61; 4.18-4.81 | 1.19-1.20; 1.15-1.27 |
| 4 sites with 12 laptops | 1.12-1.13; 1.08-1.14 | 1.08; 0.98-1.00 |
| The same, uplinks ±30% | 1.48; 1.31-1.42 | 1.08-1.11; 1.05-1.16 |
| The same, one laptop a site at a quarter | 1.37-1.38; 1.39-1.42 | 1.15-1.17; 1.33-1.39 |
| WAN copies for 5 laptops without a server | 5.03 | at most 1.05 |

- Counting a request that waits for the uplink twice took the unpinned slow case from 1.73 to 1.37 on seed 1. Weights of 4 and 12 made the equal cases worse.
- Groups of 4 chunks report the load more often: unpinned, 1.66 to 1.38 with slow laptops, and 1.07 to 1.00 with uneven ones.
- A second WAN root took pinned sites from 1.14 to 1.71, because the upload uses two holders' uplinks. It is used only after the upload.

Real processes, 64 peers at 8 sites, 750 scaled chunks, one run each on a heavily loaded machine: 1.12 pinned, 1.21 unpinned and 1.17 with
failures. Earlier runs of both shapes gave 1.2 to 5.4, beside compilers and with an earlier uplink estimator. No large fleet has run the trees.

## Trees on real processes

docs/transfer.md has the three quiet runs of commit 8ed2652. Their median peers ended after 16.9 s (pinned), 13.7 to 14.4 s (unpinned), 16.5 to 16.8 s and
14.1 to 14.2 s (uneven), and 17.4 to 20.5 s (24 servers, floor 10 s). Small saves at other sites and at the writer's took 2.05 and 2.06, 3.18 and 1.46, 2.13 and 1.87 times
their quiet p99 beside pins, and 1.87 to 2.00 beside unpinned readers. Two cases with 48 sites did not start, because the emulator has at most 30.

Single runs of debug builds before it, at a load of 65 to 115, with a floor of 15 s:

| Fleet | Save | Last peer |
| --- | --- | --- |
| 64 peers at 8 sites, pinned; unpinned | 1.05; 1.04 | 1.13; 1.08 |
| The same, pinned, after sites began to probe their links | 1.03 | 1.12 |
| The same with uneven laptops | 1.82, for an unknown reason | 1.91 |
| 24 sites with a server and a laptop, each limited to 819 KB/s | 1.37 | 2.27 |
| 24 servers at 24 sites on links of 1.6 MB/s, beside 10 small saves a second | 1.48 | 1.94 |
| The same without the small saves; after sites began to probe | 1.25 and 1.36; 1.94 | 1.81 and 2.02; 2.37 |
| The same rate as each peer's `upload_limit`, on fast links | 1.15 | 1.35 |

- The last two rows differ only in who knows the rate. On the slow links one server's estimate of its uplink fell to between 0.44 and 1.4 MB/s. Probably the queues
  at the receivers' full downlinks count as its own, since they delay all its connections. That is not fixed.
- With one limited server a site, that server sends 2.0 copies and its laptop none. Laptops would have to forward to other sites' servers. That was not built.

## The chains on large fleets

One laptop rewrote a file, with a floor of 40 s, 60 ms between sites and no limit on a site's link.

The table is from commit b301ce4 and earlier, when downloaders formed chains instead of trees.

- **Real size:** 2 GB in 1 MiB chunks at 50 MB/s. 24 servers and 36 laptops at 6 sites, each on its own 3-core machine. One
  pinned and one unpinned run.
- **Scaled:** 2,000 chunks of 16 KiB at 819 KB/s. 120 servers and 1,501 laptops at 30 sites, each site on one 5-core machine (the
  writer's on 8 cores) with its state in memory. 4 pinned and 3 unpinned runs, and one with failures.

| Figure | Goal | Real size | Scaled |
| --- | --- | --- | --- |
| The save, times the floor | 1.1 | 1.02 to 1.05 | 1.02 to 1.08 |
| Start of the save to the last pinned peer | 1.2 | 1.17 | 1.13, 1.13, **1.21, 1.26** |
| Success of the save to the last unpinned reader | 1.3 | 1.00 | 1.16 to 1.17 |
| Copies that the writer sends, in all messages | 1.1 | 1.000 | at most 1.02 |
| Copies into a site over the WAN, in object bytes | 1.1 | 1.001 | at most 1.06 |
| p99 of 1 KB saves at the writer's site, times the quiet value | 1.5 | 1.04 to 1.05 | 0.93 to 1.20 |
| The same at other sites | 1.5 | 1.05 to 1.09 | at most 1.34, but once **1.57** |
| Extra time if, at its success, the writer dies and 10% of the peers die or pause | 25% | | 19% (53.9 s against 45.2 s) |
| Bytes to each peer for an append or an unaligned patch of about one chunk, times its length | about 1 | 1.0 | 1.4, since index pages are not scaled |

Every laptop's copy was read back and compared, except in 2 of the scaled pinned runs. No peer exceeded 150 MiB of memory at real size.

## 48 sites

A fan-out to 48 sites had taken 1.33 times one copy, and the goal is 1.15. That run was not repeated, and **nothing was changed for it.** On virtual time, with 48 single servers, equal uplinks and
600 chunks (`measure_fan_out` in `limited_uplinks.rs`), pins took 1.31 and unpinned readers 1.27.

No parameter helped much: the announcement interval, the size of groups, the number of roots, the tree's degree, the window, the wait for other downloaders, and the resolution and weights of loads gave 1.24 to 1.32
for pins, and 1.23 to 1.45 without. The cause was one server that sent 1.15 copies. It pushed the 54 KB of index pages to most sites, which weighs 64 times as much beside scaled chunks as beside real ones. With that push taking no time:

| Variant | Pinned | Unpinned |
| --- | --- | --- |
| As shipped, seeds 1 to 3 | 1.15, 1.15, 1.15 | 1.21, 1.26, 1.27 |
| Announcements every 60 ms instead of 250 | 1.13 | 1.21 |
| An initial window of 128 chunks | 1.15 | 1.19 |
| Groups of one chunk | 1.15 | 1.19 |
| 3 roots | 1.15 | 1.29 |
| Ignoring the reported loads, which only equal uplinks allow | 1.12 | 1.19 |

The variants are single runs, and the unpinned ones are within the spread of seeds. Unpinned readers lose their time in the first 4 s, when the median has 132 of 200 possible chunks.
Sending the lowest chunk first, which the earlier model favored, needs an order within the transport's bulk priority, and is still not built.

## Published figures

These were in `docs/design/transfer.md` until 5aff9559, and were not measured again.

One peer rewrites a file and all other laptops fetch it, or all other servers in a fleet without laptops. Times are multiples of the floor, which is one copy
on the writer's uplink. They run from the start of the save for pins, and from its success for unpinned readers. Every copy is read back and compared.

These are 3 runs of commit 8ed2652 on one 32-core AMD EPYC virtual machine, with 60 ms emulated between sites. The host withheld up to 10% of the CPU time.

- **Laptops:** 24 servers and 40 laptops at 8 sites, scaled to 750 chunks of 16 KiB, 819 KB/s for each peer and 2 MB/s for each site. The four fleets ran side by side.
- **Servers:** 24 sites with one server each, 130 MB in chunks of 128 KiB, on links of 13 MB/s in each direction that no peer is told of.

| Case | Save (goal: 1.1) | Last peer (goal: 1.2) | Writer's copies (goal: 1.1) |
| --- | --- | --- | --- |
| Laptops, pinned | 1.04 | 1.13, 1.12, 1.13 | 1.03 |
| Laptops, unpinned | 1.04 | 1.03, 1.03, 0.96 | 1.03 to 1.04 |
| Laptops with uplinks of 70% to 130%, pinned | 1.03 | 1.12, 1.12, 1.12 | 1.02 |
| The same, unpinned | 1.03 | 1.06, 1.19, 1.08 | 1.02 |
| Servers, pinned | **1.26 to 1.30** | **1.90, 2.05, 1.74** | 1.00 |

- At most 1.012 copies entered a site. In the first two rows, the p99 of 1 KB saves was **1.5 to 3.2** times the quiet value, and that of lease renewals 1.0 times.
- In the last row no uplink or downlink is spare. On such links a site's [estimate of its uplink](../docs/design/network.md#the-sites-uplink) can fall well below the true rate.
- A site's only server sends one copy to its laptops and one to the next site. If its own upload limit equals the writer's, a fan-out takes at least about twice the floor.

The [earlier figures](earlier-figures.md#2400-peers-with-fast-commits) have a scaled fan-out to 2,279 laptops. A full 2 GB on many machines was measured only
[with chains instead of trees](#the-chains-on-large-fleets).

On virtual time, with 600 chunks and 47 laptops whose uplinks differ by ±30%, the last pinned peer ends at 1.08 to 1.11 times the floor, and
the last unpinned one at 1.05 to 1.16. With one laptop a site at a quarter of the rate, they end at 1.15 to 1.17 and **1.33 to 1.39**
(`protocol/blocks/tests/transfer/limited_uplinks.rs`).

The runs below used the WAN emulator on one 32-core machine under heavy other load, and read back every copy.

| Run | Goal | Result |
| --- | --- | --- |
| `field`, 300 MB, times each link's bound | 1.3 | Fibre 1.20, Starlink 1.20, LTE 1.12, geostationary 1.14 |
| The same with 100 MB in 3 runs, where the start-up of about 1 s weighs more | 1.3 | **Fibre 1.35 to 1.69, Starlink 1.29 to 1.37**, LTE 1.16 to 1.18, geostationary 1.17 to 1.20 |
| `field`, 30 MB from an LTE site: the save, times its uplink's bound, beside 10 small calls a second | | 1.18, 1.19 |
| Meanwhile at that site: p99 of lease renewals and small saves, times the quiet value | 1.5 | **1.65**, 1.13 (168 and 181 ms); 0.92, 1.15 |
| The same with 15 MB from a geostationary site (`--writer 3`): the save; renewals; small saves | | 1.42; 1.10; 1.44 |

Without limits, on loopback, with 6 servers at 3 sites and 3 replicas of 1 GB of random bytes. These are 3 alternating runs on an otherwise idle
32-vCPU AMD EPYC VM. The roofline is one QUIC connection, about 1,100 MB/s ([measured](congestion-control.md#published-figures)), and the goal is 70% of it.

| Figure | Now | 5faf64b |
| --- | --- | --- |
| `put`, state in memory | **1.88 to 2.10 s, 46% of the roofline** | 1.54 to 1.97 s |
| `get`, state in memory | 1.27 to 1.39 s, **68%** | 1.71 to 2.08 s |
| `put`, all peers on one disk | 1.92 to 2.21 s | 2.34 to 2.61 s |
| `get`, all peers on one disk | 1.38 to 1.70 s | 1.71 to 2.20 s |
| `put` of 300 MB on `fibre` | 6.38 s | 6.33 s |
| 2 GB through the API (`scenario large-file`): save; plain `GET` | 4.5 to 4.8 s; 4.1 to 4.6 s | 4.5 to 5.8 s; 4.2 to 5.4 s |
| The highest peak RSS of any peer in that run (goal: 256 MB) | 128 to 172 MB | 121 to 147 MB |
| `put` of 2 GB with caches of 100 MB: the writer's peak RSS | 83 to 90 MB | |

With the state in memory, d8aa210 saves 1 GB at 450 to 460 MB/s for 22 to 25 CPU seconds of all processes, and reads it at 679 to 730 MB/s for 9.1 to 9.5. The goals are 900 MB/s for 10 s, and 1,000 MB/s for 4 s.
A download slows to the rate of the reader's disk.

```sh
# Add --unpinned or --failures. For uneven uplinks, add --upload-limit 819200 --uneven-laptops --no-probes.
meshdrive-testbed fan-out --profile fibre --sites 8 --servers 24 --laptops 40 \
    --set chunk_size=16384 --rate-scale 0.016384 --size 12288000 --floor 15s
meshdrive-testbed fan-out --profile fibre --sites 24 --servers 24 --laptops 0 \
    --set chunk_size=131072 --link-scale 0.104 --size 130000000 --floor 10s --no-probes
meshdrive-testbed fan-out --profile field --sites 8 --servers 24 --laptops 16 --upload-limit 50000000 --size 300MB --floor 6s
meshdrive-testbed fan-out --profile field --sites 4 --servers 12 --laptops 8 --writer 2 --size 30MB --floor 24s
meshdrive-testbed scenario large-file
TMPDIR=/dev/shm meshdrive-testbed scenario --laptops 2 run -- benchmarks/large-file.sh target/release/meshdrive 1000

# On other machines: provision, start `meshdrive serve` for each peer on its host, then run.
meshdrive-testbed provision --hosts HOSTS --output fleet --sites 6 --servers 24 --laptops 36 --upload-limit 50000000
meshdrive-testbed fan-out --inventory fleet/inventory.toml --change-size 1MB --run-id 1 --verified-copies 0
meshdrive-testbed verify-copies --inventory fleet/inventory.toml --run-id 1 --host HOST    # on each host
```
