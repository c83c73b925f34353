# Relaying and failure detection

## Problem

Laptops and sites behind NAT reach others through servers. A killed or paused relay may add at most a quarter of a
150 ms save, and 2,400 idle peers must fit on one machine.

## Decisions

- **Routes come from the roster.** Every peer computes the same gateways for a laptop, so nothing is published.
- **Relays forward messages, not packets.** A tunnel would encrypt end to end, but needs a handshake for each pair of
  peers on the save path. It was not built. Forwarding while a message arrives makes 2 relays cost 2 ms for 1 MiB.
- **QUIC's acknowledgements are the failure detector.** An application-level acknowledgement from the relay was the
  plan. It costs a message for each request and misses a relay that fails after sending it. QUIC runs in the relay's
  process, so its acknowledgements stop with it. The first request after a pause takes 85 ms instead of 61.
- **Stream priorities emulate FIFO**, with one priority for each message, so that a short message can overtake.

## Wrong guesses and bugs

| What happened | Cause | Fix |
| --- | --- | --- |
| Counting ACK frames would hide a one-way partition. | quinn repeats old ACK frames with new data. Found by reading its source. | Count new acknowledgements, in a wrapper of the congestion controller. |
| A request to a killed peer waited for the idle timeout. | Only requests without any route had a deadline. | Stalled routes get the same 3 s. |
| An idle laptop used 0.43% of a core. | Each 3 s long poll drew 13 probes. | A direct request stops probing once it is acknowledged. |
| Under CPU starvation, half of all requests were duplicates and saves stopped. | Scheduling delays looked like stalls, and the duplicates added load. | The timeout margin doubles with each false alarm. |
| Fan-out at 819 KB/s cost 630 µs of CPU for each 16 KiB chunk. | The rate limiter cut it into ten slices. | Slices have at least 17 KiB, and urgent messages may run ahead. |

`taskset -c 7 transport_benchmark overload` puts 64 peers on one core. In 3 alternating runs, duplicates were 13.8%,
15.1% and 15.8% of requests with the fixed margin, and 0.7%, 0.8% and 0.9% with the adaptive one.
