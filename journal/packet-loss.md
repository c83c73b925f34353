# Packet loss in a fast commit

## Problem

At 0.5% loss, save-to-read p99 was 173 to 222 ms, against a goal of 150 and 194 to 197 ms with classic commits. A copy of 64 KiB has 47 packets, so
21% of the copies lose one. A fast commit needs 4 of 5 copies, so 28% of the commits wait for a retransmission. Above 1% of the saves then meet a
second loss, in the retransmission, the fallback or the reader's fetch. Those shares are calculated.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Earlier tail-loss probes | Each urgent message already has one. A retransmission takes a round trip however early it starts. |
| Sending each copy twice | It doubles the bytes, and both still lose a packet 4% of the time. |
| More paths for the reader | Two servers of each site get the push already. The writer's commit is the part that waits. |
| Erasure-coded content | It changes what a receipt means, and helps only saves. |
| Reed-Solomon over datagrams | A second transport beside the streams, with its own flow control, priorities and relaying. |
| An XOR parity at the end of the stream | Chosen. quinn reads a stream out of order, so the receiver knows which bytes are missing. Retransmission stays as the fallback, and no layer above changes. |

The parity is interleaved by offset and not by packet, because the sender does not know where QUIC cuts packets. For 64 KiB it has 6,000 bytes. Two
losses share a column about half the time, and the header's packet is not covered, which leaves about 1.7% of the copies to a retransmission (calculated).

It is off until the peer has lost a packet, so a clean link pays one byte for each long message. The signal covers all of a peer's WAN connections: one
connection of the benchmark loses a packet only every few seconds, and would learn too late.

## Result

One run of 1,008 saves, on a host that withheld about a fifth of the CPU time, had a p50 of 79 ms and a p99 of 127 ms.
Three later runs, with [the other changes](save-latency.md#runs), had p99s of 93, 86 and 106 ms.
