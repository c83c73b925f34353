# A laptop's heads, a first sync, and an idle slow site

All figures are single runs of unoptimized builds on loopback, on a busy machine.

## Eviction

A laptop kept 1.4 KB for each file that it had listed, and confirmed each at every start.

| Option | Result |
| --- | --- |
| Evict at any time | Rejected on paper. A lookup tells the server which heads the laptop has, so a reply in flight would mark an evicted head as confirmed. Snapshots and streams have the same race. |
| Keep read watermarks with their epochs, and look them up after a restore | Rejected on paper. A restore would cost a lookup for every file ever read. |
| **Evict whole directories at the start, and turn each read watermark into a floor** | Chosen. A floor needs no epoch: it only makes a read ask a quorum if its server is behind, and ends with that answer. |

Evicting by size alone would fetch a large synchronized tree again after each start, hence the 7 idle days. A wrong clock costs only such a fetch.
A directory with cached content stays, because its head is the evidence for saving an undone version again.

The first version evicted nothing: its iterator was consumed inside a disabled log statement.

Left: a laptop that never restarts evicts nothing, and floors stay for good. A directory's heads are still confirmed one by one at each start, not by a fingerprint.

## A new server's first sync

A catch-up pulled all 256 shards at once, with up to 4 requests each. Behind a slow link they timed out together and were sent again, and anti-entropy pulled the same heads
with a timeout of 3 s. All pulls of a peer now share a window of 1,024 heads, and anti-entropy pauses while that is full.

| 6,000 empty files, a new server with `download_limit = "125kB/s"` | Before | Now | Floor |
| --- | ---: | ---: | ---: |
| Received bytes for each file, with packet headers | 9,820 | 1,313 | 870 |
| Seconds until it is ready | 93 | 55 | 42 |

That limit delays reading and drops no packet, so a real link may differ. The goal of 1.2 times the floor is not met at this size. The rest includes each head's ID in the comparison, and
all other traffic of those 55 s, such as 747 queries of shards. It was not broken down by bytes.

Left: a server is ready only when it has every head, so not within a minute in a large drive. Meanwhile its laptops use the servers of other sites. To serve them sooner,
it would have to sync the directories that they ask for first, and track its coverage by directory as a laptop does.

## Idle traffic

11 servers at 6 sites, and 2 laptops at each of two LTE sites, for 60 s. The bytes are whole IP packets in both directions.

| Requests a second over the link of a site with one server | Before | Now |
| --- | ---: | ---: |
| Heartbeats | 3.0 | 1.0 |
| Rounds for the roster lease | 2.5 | 2.5 |
| Anti-entropy | 1.6 | 1.6 |
| Checks of the roster | 0.95 | 0.1 |
| Offers of the lease, and usage | 0.4 | 0.4 |
| GB a month | 9.8 | 6.6 |
| GB a month with two servers | 18.5 | 12.3 |

Payloads are under 80 bytes, but a request costs about 450 in packets and acknowledgements. So only the number of requests matters.
With monitors in turn, a crash stayed in the older reports for 2 s more, which failed a test. A changed report now triggers the other heartbeats at once.

The goal of 5 GB is not met. Left:

- A lease round asks all 5 acceptors. It needs 3, and a site's second server could take offers from the first.
- Anti-entropy could share the heartbeat's packets. Fewer rounds were rejected: they bound the delay after a lost push, and a server does not pass on what it has pulled.
