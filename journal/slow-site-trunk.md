# One connection for a slow site's content

## Problem

Priorities held only within a connection, and a site's servers have one to every hub. On the geostationary site a read of
33 KB took 5.9 s beside 43 MB of other reads. Each connection started at the whole link's window, and feedback takes two
round trips, 1.3 s.

## Options

| Option | Verdict |
| --- | --- |
| Urgent messages ignore queueing delay, so bulk connections yield to them | Kept for short messages. Alone it needs 2 to 4 round trips, which is most of a save. |
| The site's servers agree on shares of the link | Not built. It needs a protocol on the LAN, and a scheduler outside QUIC. |
| Content passes the site's first server and one hub | Chosen. The existing relays forward while a message arrives, and QUIC's stream priorities then order the whole link. |

Control messages and interactive requests of up to 16 KiB stay direct, because the detour through the hub's site costs 20 ms
each way. The transport cannot know that a short request has a long reply. So the swarm sends a slow site's small reads to
the hub itself, whose site has every pushed save anyway.

## Result

[field-profile.md](field-profile.md) has the gain of each part. The trunk is what cut the LTE class's p99, from 1,457 to 994 ms.

Wrong guess: that it would fix the fan-out. One download already used one connection on LTE and geostationary links, and
without the trunk they finish at 1.14 and 1.18 times their bounds, against 1.16 and 1.17. The geostationary site's fall from
2.0 came with the larger window ([congestion-control.md](congestion-control.md)).

## Costs

- A save above 16 KiB from a slow site takes 20 ms longer unless its carrier is at the hub's site.
- A cold read of content that the hub's site lacks takes one more round trip between fibre sites, 40 ms.
- The site's first server relays all of the site's content, which its rate limits count.
- `fibre` has no trunks. With the other changes of the same step, 24 peers at 6 sites, alternating runs on a shared machine:
  save-to-read p99 299 and 303 ms before, 281 and 293 after.
