# Large file sets failed on slow links

**Found by** CI, which refused a submission for `file_set_on_slow_uplink.py`, and by model-run independent testing.

**How it showed.** 64 files of 1,000 bytes at 0.1 Mbit/s failed with "more servers are needed": in 6 of 30 runs on a loaded machine. The others sent 1.57 to 1.90 MB.
Behind a 620 ms link, a lone writer's second set of the same 32 files often got "concurrent writes aborted each attempt".

## The slow uplink

**Cause.** Nothing paced the content. It only looked paced, because each part waited for the lookup of its head, which queued behind the previous part. After one lookup had timed out, the set
made no more, and 318 requests with content left within 4 s. The laptop then suspected all servers, so it also read all 64 logs at once: 620 requests.
The queue of 64 KB overflowed, and the transport kept it full with hedges, pings and new connections.

**Invariant.** No step of a large transaction has more than about a second of requests outstanding, and a delay that all links share causes no hedge.

| Change | Where |
| --- | --- |
| A window of parts without receipts, sized by their delay | `PartWindow`, in `save_file_set` and `relocate_parts` |
| The reads of a quorum attempt, and the replacement of holders before the reply, are paced too. A build counts until its receipts arrive. | `run_paced`, in `probe_logs`, `collect_part_replicas` and `FileSetPlan` |
| A server that answers a ping late is no longer excluded for good, and counts as no failure | `ReceiptCollector::resume_request` |
| Pings, repeated requests, unbatched copies and new dials wait for the delay that all connections share | `get_congestion_delay`, `get_congestion_allowance` |
| An announcement is hedged later by the writer's queueing delay, and a congested writer sends an intent's certificate once instead of to 5 acceptors too | `relay_records`, `prepare_ballot` |
| Content that names voters is not renewed after 2 s. Each voter checks that it has it. | `get_build`, `hold_content` |
| A large set confirms its claims once. Each part had begun 4 quorum reads, and abandoned them. | `save_file_set` |

| Build | Runs on a loaded machine | Bytes on the link | Pings in one run |
| --- | --- | --- | --- |
| Before | 24 of 30 passed | 1.57 to 1.90 MB | 507 |
| The window, the collector and the announcements | 22 of 23 passed. One stayed congested for 200 s. | 1.18 to 2.50 MB | 815 in that one |
| Also the shared delay | 12 of 12 | 1.06 to 1.30 MB | 20 |

The last build then passed 200 of 200 model-run runs of the unchanged script, 12 at a time on the loaded machine.

**What remains.** The link is busy throughout, so the time is the bytes. One run had 432 KB of content in 5 copies, 229 KB of proposals to 5 acceptors, 151 KB of certificates, 112 KB of other
messages and 246 KB of QUIC. The 5 s of one copy need a server that forwards content and proposals, which a laptop uses for content only on an uplink that it has measured. Loopback counts as a LAN.

**Wrong guesses.**
- That renewed receipts were the burst, as a review had read. A shared future that nobody polls never looks finished, so only about 17 of 64 were renewed.
- That a window of 2 parts bounds the queue. With 14 KB outstanding it stayed at 60 KB, since each false alarm sent more. One new connection on loopback costs 55 KB of probes for the path MTU.
- That parity caused it. Payloads under 4 KiB have none.

Fewer MTU probes were rejected, because they would shorten the packets of ordinary paths.

## Successive sets

**Cause.** Servers settle a large set's intents with no-ops after 5 s. Each changed a head on which the next set had built, and so aborted it. The next attempt read the primary log while
its reads of the secondaries filled that slot, so it aborted too. Its own intents were then settled during the third.

**Fix.** An intent may take the slot after one record without a version (`may_skip_slot`). Receipts are valid for two slots, so that excludes only an unconditional write, which may have
requested them early. Barriers concern the primary, which still needs its exact slot. `probe_logs` reads the primary again if it has advanced.

Settling by the writer was rejected, since it sends 63 more commits over the slow link. A longer delay on the servers only moves the collision.

## Cost

A set of more than 13 files takes one round trip for its claims, and about 2 for the window. Its quorum attempt takes up to 5 more. The interval now includes 2 round trips, so batches no
longer shrink to 1 on a distant link. While all links are delayed, a failed server is replaced up to 10 s later.

**Tests.** In `testing/sim/src/scenarios/file_set_timeouts.rs`: `large_file_set_that_needs_no_lookups_does_not_flood_a_slow_uplink`, `content_stays_in_transit_after_all_servers_have_answered_pings_late`
and `settlement_of_a_file_set_does_not_abort_the_next_one`. The simulator has no shared delay, so only the script covers that.
