# The transport, read against quinn

`crates/net` was compared with the docs and source of quinn 0.11.12 and quinn-proto 0.11.19.

## Fixed

| Mismatch | Effect | Fix |
| --- | --- | --- |
| quinn sends ECN-capable packets, and reports a mark as a congestion event with 0 lost bytes. The controller only summed lost bytes. | Behind a router that marks instead of dropping, it never backed off. | A mark counts as heavy loss. |
| `on_sent` is also called for packets that only acknowledge. | Any received message ended the idle period, so a reduced window recovered late. | A short packet leaves the connection idle. |
| The window limits the bytes in flight as well as the pacing rate. A window of 0.8 of the bandwidth-delay product paces at the link's rate, but then idles for a fifth of each round trip. | Uploads from a radio link began at 80% of it, and urgent ones could fall to 64%. | [congestion-control.md](../congestion-control.md) |
| quinn reads the clock before the socket, so a descheduled thread reports a round trip that is too short. | It became the base round trip, every later one seemed to show a queue, and the window stayed at its minimum for up to 20 s. | The controller reads the clock itself. |

The last one showed as an LTE upload of 1.2 Mbit/s with an empty queue. With 6 copies of `transport_benchmark contention` on 4 cores,
Starlink went from 3.0, 9.2 and 12.5 to 12.7, 12.5 and 12.1 Mbit/s, and LTE from 8.5, 8.0 and 4.2 to 8.6, 8.4 and 8.6. Requiring two
consecutive samples for a new minimum was tried first, and still collapsed in 1 run of 3. quinn exports no constructor for an argument of
`on_ack`, so `early_ack_timestamp_does_not_lower_the_base_round_trip` takes one from a real connection.

## Left as they are

- A connection whose window or pacer blocks its data sends no acknowledgements either, whatever `max_ack_delay` says. On a
  geostationary uplink they then wait for the pacer's next burst, 39 ms at the full rate. With one busy connection for
  each site ([slow-site-trunk.md](../slow-site-trunk.md)), that is within the stall timeout's quarter of a round trip.
- A write returns when the bytes are buffered. So the tail probe follows only messages that fit in one burst.
- The controller ignores the flag for persistent congestion. The same event reports more than 8% loss, which already cuts the
  window to 0.7 of the bytes that arrived, unless at most 3 packets were in flight.
- `min_rtt` never rises. After a route change that adds more than 250 ms, the connection seems stalled until the margin has
  grown or a new dial has replaced it.
- `stopped()` leaves a map entry until the connection ends if the stream is then reset and the peer does not stop it. That
  takes an abandoned notification, so a stall.

Checked and in agreement: 10 segments of 6,500 bytes fit one system call; a dropped `SendStream` finishes unless it is reset;
a migration builds the controller from the same factory, so the acknowledgement counter survives; `send_datagram` drops the
oldest probe when its buffer is full; lost MTU probes are no congestion events.

## Timeouts that counted no progress

`timeout_ms` is the longest wait without progress. Four waits measured something else. The first was the failed save of
each `field` run. The causes of its failed reads had not been recorded, and three runs before any fix showed one in all, so
the others were found by reading the code.

| Wait | Failed when | Now |
| --- | --- | --- |
| For this peer's earlier commit to the log | That commit was uploading 11 MB over a geostationary link. | A streamed upload ends before its commit begins, and the wait is suspended while a commit builds its content. |
| For a chunk | No whole chunk arrived for the timeout, or for 3 timeouts at a slow site: a download limit of 100 KB/s, or a dozen concurrent reads on a geostationary link. | The reader follows its open requests upstream, and arriving bytes count. |
| For the receipts of a small save | The first copies took longer than the timeout under an upload limit. Only slow sites had an allowance. | Objects on their way to a server that answers pings count, for up to 120 s. |
| For a streamed chunk's holders | The 24 MiB window took over 60 s, below 400 KB/s. Healthy holders were replaced, and chunks sent again. | The 60 s count from the previous chunk's reply. |

## A stall of 10 s at the start of a one-way partition

`requests_bypass_one_way_and_partial_partitions` timed out once in a full check, and in 5 of 20 further runs one call took 10.4 s.
A request stopped probing its direct link at the first acknowledgement. That could be one of an earlier packet, still in transit when
the path failed, so only the keep-alive found the stall. Now the acknowledged packet must have been sent after the request began.
In 40 runs no call then took 2 s. The timeout of 30 s itself was not reproduced.

`stall_after_many_false_alarms_causes_no_hedge_and_no_dial` then failed once in a full check, and in 10 of 120 parallel runs. Its last
call lacked the 100 ms in which the earlier calls let a delayed acknowledgement arrive, so the stall began later, with a decayed margin.
With that pause before every call and the same assertion, 200 of 200 runs passed.
A review doubted that cause. Without the pause, the failing run of a further 120 found the stall after 13.5 s, and the others after 2.9 s.
The second guess, that an earlier call's acknowledgement ended the probing, was wrong too. Printing the number of connections showed the cause:
simultaneous dials leave two links to a peer for 10 to 20 s. Only the one with the request stalled, and the peer counted as connected through the other
until the request was hedged onto it, which under overload takes up to 12.8 s. Each of the runs that were read had such a stall of 7.9 s before its last call.
A probe of the best link now also probes the spare ones, and the test has no pause.

## A restored founder never learned the roster

`restored_founder_never_denies_a_saved_file` failed in 1 of 24 runs side by side. The other servers offer their records in a notification. While
they were catching up, 8 or more of their calls to the founder were waiting, so the offer joined a batch, which a peer refuses from a key that
it does not know. A batched call is sent again alone, but a notification is not. We first suspected relays and a swallowed verification error.
Methods that are open to guests are now never batched.
