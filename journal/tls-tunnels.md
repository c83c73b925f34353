# Tunnels over TCP port 443

Behind a router that forwards only TCP port 443, a laptop reached no server, and `status` advised removing the servers with `--lost`.

| Option | Verdict |
| --- | --- |
| `iroh-relay` 1.7 | Judged from its manifest, not built. Its server brings a second QUIC stack, WebSockets and an ACME client, and our servers relay already |
| A second transport, with streams multiplexed over TLS | Not built. Priorities, budgets, stall detection and guests all rest on QUIC, and would exist twice |
| QUIC's packets inside TLS, through one socket that wraps UDP and all tunnels | Not built. Every UDP packet would pay a lookup, and tunnels would need invented addresses |
| QUIC's packets inside TLS, with one quinn endpoint for each tunnel | Chosen. `tokio-rustls` and quinn's socket trait do the work, and the UDP socket is untouched |

The outer handshake uses the same pinned raw keys as the inner one, so no certificate is needed. That rules out proxies that decrypt TLS.

| Risk | Rule |
| --- | --- |
| Every peer dials TCP to each server that is merely down | Only a peer without any UDP route tries a tunnel |
| When an outage ends, TCP's retransmission may come before QUIC's | A TCP connection starts a new UDP dial too, which is one round trip ahead |
| TCP's slow start looks like a queue on the site's uplink | Tunnels do not feed the uplink's estimate, and are not paced by it |
| Idle TCP connections use up the handshake slots | A new handshake replaces the oldest of 256 |
| A local drive takes, or dials, port 443 of the user's machine | Loopback has no tunnels |

`status` now mentions `--lost` only if most servers are reachable, and each unreachable one has a reachable one at its site.

Throughput and latency through a tunnel were not measured. The tests move 8 MiB each way, on links without delay or loss.

## A wrong guess

The first test of a site behind such a router failed: its laptop opened tunnels although it had a server on its LAN. With `bridge-nf-call-iptables`
set, bridged packets pass the router's `forward` hook too, so the test's firewall had dropped the LAN's UDP as well.
