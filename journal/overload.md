# Congestion collapse

All runs used `taskset` on a shared 32-core machine whose load average was between 30 and 350. Other programs could use the
same cores, so counts are more reliable than times.

## Starting a fleet

120 servers on 12 cores were not ready after 120 s. **Wrong guess: resends were the main cause.** The profile was flat, but one
server's log showed 531 dials that timed out in 34 s. All 14,280 handshakes began at once, each queued for longer than the
3 s timeout, and was abandoned after its cost had been paid. Requests meanwhile went through the few connected hubs.

120 servers on loopback and 6 cores, one run each, cumulative. Counts are means for one server.

| Change | Ready after | Dials | Requests | Relayed |
| --- | --- | --- | --- | --- |
| None | not in 34 s | 743 | 6,770 | 1,968 |
| A window of 16 dials in cyclic order, timeouts that follow the handshakes, no relay before the first dial | 11.9 s | 84 | 2,368 | 43 |
| The shards of a quorum sync resend together | 24.2 s; on 3 cores not in 43 s | 84 | 2,610 | 143 |
| The first quorum sync waits for the server's own catch-up; fewer heartbeats to silent servers | 22.8 s; on 3 cores 38.0 s | 81 | 1,481 | 31 |
| Catch-ups resend together | 20.3 s | 83 | 1,321 | 30 |

Aligned resends alone gained nothing here: the polling still delayed the catch-ups that it waited for. In the fourth row the
fleet used 121 CPU-seconds on 6 cores and 108 on 3, so the work no longer grows as the machine gets slower.

The simulated fleet of `crates/gossip/tests/gossip/start.rs` separates the last changes. Requests of one of 100 servers:

| Switched off | Until ready, with 1 s of delay each way | In 20 s without any reply |
| --- | --- | --- |
| Nothing | 606 | 1,067 |
| Fewer heartbeats | 684 | 2,646 |
| Also the wait for the catch-up | 1,451 | 3,287 |
| Also aligned resends | 1,833 | 3,450 |

Commits 9dd63f7 and 46c901b, 3 alternating runs on 6 cores:

| | Old | New |
| --- | --- | --- |
| Ready after | not in 41 s, when the runs were stopped | 14.0, 15.3, 17.4 s |
| Dials | 561, 693, 625 | 82, 82, 82 |
| Requests | 7,902, 7,801, 8,195 | 1,138, 1,151, 1,267 |

The cost, by arithmetic: one restarted server needs 8 round trips instead of 1 to dial 119 others, and its quorum sync follows its
catch-up instead of overlapping it. Letting only the lower ID dial was not built, because a restarted server would wait for the others to notice.

## After a load that the machine cannot carry

120 servers and 480 laptops on 12 cores failed most saves at 25 writes a second. Long after the load had ended, each server
still sent 312 requests a second. Counting by method on a smaller fleet showed a cycle:

1. Heartbeats and polls timed out, so views changed and laptops moved to other servers.
2. Each changed view starts a repair pass with its quorum reads, and each new laptop a quorum sync. Those two methods were most of the traffic.
3. Their rounds resent each second. Only Accepts measure queueing, and these servers sent none.
4. Half of all messages were copies through relays, and each server dialled 2 to 5 times a second.

The acknowledgement margin already measures overload, so its part above 400 ms now lengthens the round trip that the transport
reports, and delays hedges and redials. Every layer derives its timers from that round trip, and the heartbeat timeout now does too. Below
400 ms the transport is unchanged. The parts were not timed apart, and a separate estimate in each layer was not built.

```sh
MESHDRIVE_THREADS=1 taskset -c 0-5 meshdrive-testbed bench --profile fibre --sites 20 --servers 80 --laptops 160 \
  --files 20 --rate 50 --warmup 1s --duration 10s --idle 15s
```

4 alternating runs, each stopped after at most 100 s, with temporary counters:

| | Before | After |
| --- | --- | --- |
| Runs that returned to the idle rate of about 16 requests a second | 1; the others stayed near 300 | 4, within 50 s of the load's start |
| Dials of one server, rounded down to tens | 190, 70, 250, 360 | 50, 60, 60, 60 |

**Saves still fail during such a load**: 179 of 526 in the one new run that printed its report in time, and 396 in the one old run. Until
the margin has grown, pings, receipts and Prepares are still duplicated, and nothing admits saves for a whole fleet. In one more run of the
600 peers, 31 of 667 saves failed instead of 448, save-to-read took 3.2 s at the median, and idle servers sent 15 requests a second.

Failover is no slower. Save-to-read during the fault of `bench --profile fibre --fault pause --duration 18s --warmup 2s --files 200`, p50 / p99 ms, in
alternating runs. The later builds also have the reports of suspected servers ([gossip](../docs/design/gossip.md)).

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 9dd63f7 | 156 / 303 | 153 / 287 | 152 / 264 |
| With the changes for the start | 149 / 293 | 149 / 312 | 138 / 241 |
| With those for overload too | 148 / 243 | 143 / 267 | 139 / 223 |

After the fault, the last build's p99 was 232, 677 and 215 ms, against 201, 287 and 360 ms. The outlier was not explained.

## The checker during an overload

The benchmark's checker failed in overloaded runs. With 600 peers its two violations were both Progress. With 80 servers on 6 cores at
50 writes a second it reported one violation, whose text was not read. A third of those saves failed, so Progress is likely but not confirmed.

## Refusing the excess early

The window of saves kept the servers busy, but the saves behind it waited for their whole timeout and then failed. That was wrong both ways: under overload every admitted save had waited
10 s, and a burst on a slow link failed although saves were succeeding.

| Option | Result |
| --- | --- |
| A short wait whenever the queue has stood for a while, as in CoDel | Not built: a client with 32 saves in progress on a slow link has a standing queue and no overload. |
| Refusing when the predicted wait exceeds the timeout | Not built: at twice the capacity that takes a whole timeout to begin. |
| Refusing once the queue has grown for 5 periods while saves succeed | Chosen. Otherwise a waiting save's timeout restarts with each success. |

12 peers on 8 cores, saves of 4 KiB, release build, 3 runs. The second 10 s of each, with a wait of 200 ms and the usual target of 250 ms:

| Offered a second | Successful a second | Their p50 / p99, ms | Failed reads |
| --- | --- | --- | --- |
| 1,000 | 568, 561, 588 | 580 / 1,130; 577 / 3,374; 612 / 1,423 | 0 |
| 1,500 | 540, 545, 573 | 749 / 4,434; 622 / 1,221; 606 / 1,154 | 0 |
| 3,000 | 479, 563, 549 | 694 / 1,283; 761 / 1,376; 707 / 1,325 | 0 |

The first 10 s had 640 to 873 a second. The rate without any overload was not measured. Since p99 missed 1 s, the wait became 100 ms and the target 125 ms during an overload. In the
virtual-time test that alone cut goodput to 87%, because the window oscillated; changing it only with every fourth sample brought it back above 90%.

Nothing admits saves for a whole fleet yet: thousands of peers with up to 4 saves each never fill a window.
