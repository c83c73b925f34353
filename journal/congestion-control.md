# Congestion control

## Problem

A save sends up to 1 MiB on a connection that was idle. Its floor is one round trip plus serialization: 69 ms at 60 ms
and 1 Gbit/s. Control messages share slow, lossy uplinks with bulk transfers of other processes. The plan was quinn's
BBR, because Cubic collapses under random loss.

quinn 0.11's source showed why that would not do. quinn paces at 1.25 windows per round trip and ignores BBR's pacing
rate, so the window of twice the bandwidth-delay product fills the queue. ProbeRTT starts at the first burst after 10 s.

## Options

All three remain selectable through `CongestionControl`. `transport_benchmark`, emulated links, an idle 32-core machine,
median of 3 runs at 2b4f39f:

| | Cubic | BBR | Delay-based (chosen) |
| --- | --- | --- | --- |
| 64 KiB on an idle connection, p50 / max, ms | 102 / 243 | 64 / 78 | 61 / 62 |
| 1 MiB, p50 / max, ms | 120 / 504 | 116 / 420 | 71 / 74 |
| One upload on fibre, Mbit/s | 958 | 958 | 947 |
| Starlink / LTE / geo, Mbit/s | 3.4 / 2.3 / 0.6 | 14.3 / 9.5 / 2.9 | 13.9 / 9.3 / 2.8 |
| Another peer's control requests meanwhile, fibre, p50 / p90, ms | 135 / 137 | 135 / 137 | 49 / 66 |
| The same on Starlink | 66 / 67 | 166 / 452 | 74 / 89 |
| The same on Starlink with 16 uploads | 160 / 165 | 166 / 555 | 84 / 110 |
| The same on geo with 16 uploads | 792 / 1,357 | 799 / 3,819 | 691 / 796 |

What it costs, from single runs on a shared machine, on a 50 Mbit/s link that the roster calls fibre:

| | Cubic | BBR | Delay-based |
| --- | --- | --- | --- |
| 1 MiB on an idle connection, p50 / max, ms | 236 / 500 | 298 / 375 | 247 / 416 |
| One upload, Mbit/s | 45 | 48 | 47 |
| The same beside TCP Cubic | 25 | 48 | 4.9 |

It yields to TCP that fills the queue. It also mistakes scheduling delay for a queue: at a load average between 90 and
317 one Starlink upload reached 4.2 Mbit/s.

## Steps

Single runs on a shared machine unless stated.

1. **The first version (d4dfb30) doubled its increase in each round without a queue.** Feedback lags by two rounds, so
   the window overshot to 3 times nominal and overflowed geo's queue: control p90 1,568 ms, 2.4 Mbit/s. Limiting an
   increase to half the target delay gave 757 ms and 2.8 Mbit/s.
2. **An upload starved a download**, whose acknowledgements wait in the same queue: 29 Mbit/s for both on Starlink, of
   120. Letting a connection with a small share tolerate 2.5 times the delay gave 38, measured together with step 1
   (BBR: 50; on separate connections: 66). It cost 16 ms of control latency beside 16 fibre uploads. A download now also
   tolerates 25 ms more; that was measured only together with the urgent window, in [field-profile.md](field-profile.md).
3. **Tail probes.** A lost single-packet message cost two more round trips, one for QUIC's timeout and one for its
   probe. A probe an eighth of a round trip after each urgent message on a radio path cut p99.5 on Starlink from 205-207
   to 146-147 ms (3 runs each).
4. **MTU discovery up to 6,500 bytes** instead of 1,452: loopback went from 322, 593 and 491 to 1,224, 1,053 and
   1,504 MB/s (alternating). Ten packets must fit in one 64 KiB system call, which rules out 9,000.
5. **Three downloads into a geo site** reached 14.4 and 14.7 of 20 Mbit/s, because 2.5 times its target delay exceeds the
   queue. Scaling only the 12 ms minimum gave 15.8 and 14.9, which is close to noise. Each connection still starts at the
   whole link's window, and rounds take 670 ms. A 100 MB fan-out into a geo site reached only 40% of the link before
   this change, and was not repeated.
6. **The window became the whole bandwidth-delay product**, from 0.8 of it, and 0.64 for urgent messages. The smaller one
   paced at exactly the link's rate, but idled for a fifth of each round trip. Opening that fifth at once would queue for 134 ms
   on a geostationary path, so an unused window opens by 30 ms in each round. The tolerated queue now grows with the unused
   share of the link, in both directions, which replaces both rules of step 2. A 100 MB fan-out into the geo site went from
   2.0 times its bound to 1.18, measured together with step 7 and the end of hedges on a moving queue.
7. **One acknowledgement for 10 packets** instead of 2, still within 4 ms. It changed no fan-out time (Starlink 1.21 without and
   1.25 with). The most bytes into a site fell from 1.17 to 1.12 copies.

## Published figures

These were in `docs/design/network.md` until 5aff9559, and were not measured again.

```sh
cargo run --release -p meshdrive-net --example transport_benchmark -- SCENARIO   # as root
```

The links are emulated, and each peer is one thread. Each figure is from one run on 12 cores of a shared 32-core AMD EPYC
virtual machine.

| Scenario | Case | Result |
| --- | --- | --- |
| `latency` | Request of 100 B / 64 KiB / 1 MiB, 60 ms round trip, 1 Gbit/s, p50 | 61.1 / 61.5 / 70.1 ms |
| | The same from laptop to laptop, through 2 relays | 61.2 / 61.6 / 71.7 ms |
| `failover` | First request after the gateway pauses, p50 | 85 ms |
| | First request after the destination restarts, p50 | 157 ms |
| `loss` | Starlink, 65 ms round trip, p99.5 | 146 ms |
| `loopback` | 1 MiB requests; 100 B requests with 256 in flight, which the batching delay bounds | 1,240 MB/s; 12,300 a second |
| `idle` | Server with 119 connections | 12 MiB, 0.2% of a core |
| | Laptop with 4 connections, both ends' memory | 0.4 MiB, 0.007% of a core |

`contention` saturates a site's uplink and times control requests from another peer of that site:

| Uplink | Idle round trip, ms | 1 upload, Mbit/s | Control p50 / p90, ms | 16 uploads, Mbit/s | Control p50 / p90, ms |
| --- | --- | --- | --- | --- | --- |
| Fibre, 1,000 Mbit/s | 40 | 924 | 51 / 65 | 941 | 66 / 73 |
| Starlink, 15 | 65 | 13.6 | 73 / 86 | 13.7 | 74 / 87 |
| LTE, 10 | 90 | 9.2 | 99 / 112 | 9.1 | 98 / 112 |
| Geostationary, 3 | 670 | 2.6 | 694 / 756 | 2.7 | 690 / 761 |

After a [link probe](link-probes.md) had changed a site's class, moving the acceptors took 3 s among 10 sites at 60 ms, and 35 s where some were behind geostationary links.
