# Spreading a large file to 1,500 peers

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

Not built:

- **Push along striped trees.** It needs agreed membership, and does not serve readers of a range or late readers. Trees
  ordered by hash need no agreement, but with 64 stripes a peer's load has a standard deviation of 12.5%, so the busiest of
  1,500 would send about 1.4 copies. That is a calculation, not a measurement.
- **TCP for bulk data on a LAN.** In a microbenchmark TLS over TCP cost 0.68 CPU seconds a GB and QUIC 3.0 to 3.3. At
  50 MB/s that is a sixth of a core, and the real-size run reached 1.07 over QUIC. It would raise only the uncapped rate.

## From 100 peers to 1,500

| Version | Pinned | Unpinned |
| --- | --- | --- |
| First chains, 35 receivers, real size, 60 machines | 1.07 | 0.95 |
| The same, 1,500 receivers, scaled | 1.52 | reads failed |
| Index pages at interactive priority | unfinished after 110 s | |
| Bounded hedging ([bugs-swarm.md](bugs-swarm.md)), on 120 machines | 1.44 | 1.50 |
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
  readers, though on differently laid-out machines. The cause is not established. That site's servers also push each small save to 30 sites, which is costly at
  scaled rates. At real size the ratio was 1.17, before these changes.
- A scaled chunk costs about 0.9 ms of CPU with a flat profile, so 1,500 peers do not fit on one 32-core machine.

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

For each GB a writer spends 0.08 s on AES-GCM and 0.14 s on BLAKE3, and QUIC costs about 3 s for both ends, so the
transport is the roofline: 525 to 636 MB/s with one thread at each end. A save reaches 435 MB/s and a read 475 MB/s. In a
profile of the whole cluster, copies were 9% of the time, so decoding objects without a copy was not built.
