# A VPN that drops packets above 1,200 bytes and all ICMP

## Problem

QUIC's first packet has at least 1,200 bytes of UDP payload, or 1,228 with its headers, so no handshake passes such a VPN. The dial fell back to a tunnel on TCP port 443, whose handshake
passed or not by the size of its segments. TCP learns a smaller MTU only from ICMP. In the new test, `join` failed at fd01d72's code after 20 s.

If the VPN starts while a UDP connection is open, the one-byte probes are still acknowledged, so nothing counts as stalled and no other route is tried.

## Options

| Option | Verdict |
| --- | --- |
| Split QUIC's datagrams in a socket wrapper | Not built. It needs no TCP port, but is a new packet format with reassembly, and doubles the effect of loss. |
| Pad the probes to 1,200 bytes | Not built. The acknowledgements of other short packets would still end the stall, and idle laptops would send more. |
| Clamp the segment size on the dialer | Windows has no such socket option. |
| **Clamp it on the listener, to 1,024** | Built. The handshake announces it, so it bounds both directions, for laptops of any system. Headers take 5% instead of 3.6% of a tunnel's bytes. |
| **Close a connection after 12 losses of full packets with none acknowledged** | Built. quinn returns to its minimum size after 4 such losses, so an ordinary fall of the MTU stays below that. A false alarm costs one handshake. |

Losses are counted as events, not bytes: the end of any outage reports many bytes in one event.

## Result

`laptop_saves_on_a_vpn_that_drops_long_packets_and_icmp` joins and transfers 8 MiB each way. With the VPN switched on under open UDP connections, an upload and a download each completed without intervention.
The servers must accept TCP port 443, as for any network without UDP.
