# The WAN emulator

## Problem

Fault tests and benchmarks need delay, loss, shared site links, NAT and partitions between unmodified processes. The
test kernel has no netem, and several tests must run at once.

## Design

Each site is an anonymous network namespace, held by a descriptor, with one TUN device. Nothing has a name on the host,
so emulators cannot collide and `kill -9` leaves nothing behind. Named namespaces with veth pairs would need both unique
names and a cleanup, and a UDP proxy would not show real source addresses to the peers. Neither was built.

Each site has an uplink and a downlink thread. Departure times are computed from the time at which a packet was read, so
a late wake-up delays packets without lowering the bandwidth. Queues are drop-tail, 100 ms long. NAT filters by flow,
forgets a flow after 30 s and permits no hole punching.

## Its own error

`cargo run --release -p meshdrive-wan --example accuracy`, 32 cores shared with other work (load average 4 to 16),
packets of 1,428 bytes. The error is the one-way delay above the model's, and includes the scheduling of the measuring
threads. Cores include those threads too. Two runs, 30 sites:

| Packets/s | Cores | Error p50, ms | p99, ms | Maximum, ms | Lost |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 2.1, 2.0 | 0.48, 0.44 | 2.7, 2.3 | 8, 6 | 0 |
| 100,000 | 7.5, 8.1 | 0.42, 0.51 | 2.8, 3.4 | 9, 9 | 0 |
| 300,000 | 10.6, 10.6 | 0.50, 0.52 | 3.4, 3.4 | 9, 12 | 0 |
| 600,000 | 12.9, 14.6 | 0.77, 0.43 | 14.9, 3.2 | 77, 19 | 0 |

| Link | Up / down delivered, Mbit/s | Nominal | Loss at half load, up / down | Nominal |
| --- | --- | --- | --- | --- |
| fibre | 998.9 / 999.5 | 1,000 / 1,000 | 0 / 0 | 0 |
| starlink | 14.92 / 104.44 | 15 / 105 | 0.34% / 0.51% | 0.5% |
| lte | 9.95 / 39.82 | 10 / 40 | 0.57% / 0.41% | 0.5% |
| geo | 2.98 / 19.80 | 3 / 20 | 0.57% / 1.28% | 1% |

The loss samples have 526 to 18,379 packets.

## Not modelled

Jitter, loss in bursts, changing bandwidth, address rewriting, and any limit on traffic inside a site. Real satellite
links have the first three, and a delay-based congestion controller is sensitive to them.
