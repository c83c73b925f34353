# Usage reports

`peer list` lacked each peer's version, used space and last contact. `status` lacked each site's WAN bytes, and `df` on the mount showed the
local disk. All of these need a few numbers from every peer, also from a laptop that has been off for weeks.

| Option | Cost at 2,400 peers and 120 servers (computed, not measured) | Verdict |
| --- | --- | --- |
| Ask every peer when the command runs | 2,400 relayed calls for each command, and nothing about peers that are off | No |
| Put the numbers in the roster | A consensus record for each report, kept by every peer | No |
| Extend the repair survey, with each laptop reporting to a server of its site | 120 calls for each `df`, which file managers repeat; a lost server takes its laptops' rows with it | No |
| Every peer reports to the same 3 servers | 8 calls a second at each of them; one call for a total, and 3 for `peer list` | Chosen |

The collectors are the first 3 live servers in one rendezvous order, well-connected ones first. A server that becomes one first copies the
rows of the others. Times travel with the collector's clock and are converted, so a wrong clock does not make old rows win. No decision of the drive rests on a report.

## Choices within it

- **Free space** is not the sum over 3. With hosts of 900, 10, 10 and 10 GB that gives 310 GB, and only 15 GB fit, because the replicas need distinct hosts.
  The figure stays unknown until every live server has reported: a partial sum is 0 at first, and a file manager would refuse to copy.
- **WAN bytes** come from QUIC's packet counters plus 28 bytes a packet, since a provider bills retransmissions and headers too. The payload
  counters would have missed all idle traffic. Through a tunnel or IPv6 the count is somewhat low. Failed dials and guests are not counted.
- **A laptop's bytes** go to the site whose LAN it is on at each sample, every 3 s. Otherwise a hotel download would be billed to the home site's satellite link.
- **`/metrics` asks no other peer.** Deriving it from `status` would run the survey of all servers for each scrape of each server, and
  would be slowest in the outages that the alerts are for. So under-replication is each server's own count, and the alert takes the maximum.

## A failure

The first gauge of under-replication showed 0 on a server that had lost all 3 others. Its test passed twice and then failed 5 times of 5.
A server that reaches no majority runs no pass, so the count was stale. The gauge is now absent in that state, in which `meshdrive_ready` is 0.
