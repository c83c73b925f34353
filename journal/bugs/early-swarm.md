# Bugs found in content transfer

| Found by | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- |
| Fan-out to 1,500 laptops | Reads and small saves failed with no fault, and pins stalled. | Busy gateways answered pings late. Every laptop then hedged to the holders and searched all 120 servers, through those gateways. | A laptop bypasses its gateways only after they fail, and leaves searches to them. At most 3 sources are hedged, and late replies raise the ping timeout. | `laptops_do_not_bypass_gateways_that_are_merely_busy` |
| Benchmark on `field` | With uplinks half full, 2% of saves and 178 reads failed. | A queued ping replaced the carrier, and a timeout or a rebuilt append sent the objects again. Each copy delayed more pings. | The other holders watch the carrier over the backbone. A running export counts as progress, and is remembered across attempts. | `congested_slow_uplink_still_carries_one_copy` |
| Review after that run | A large append could pass through another slow site's uplink. | The replication chain kept the order of the base's holders. | Slow holders come last. | `large_append_does_not_pass_through_a_slow_holders_uplink` |
| Benchmark on `field` | 3 reads at the geostationary site still timed out. | Probably chunks that took over 10 s, since progress shows only for whole chunks. | A slow site waits longer while a holder confirms the content. | `read_at_a_slow_site_outlasts_a_slow_chunk_but_not_a_partition` |
| Review | A corrupt local chunk could cut a 200 reply short. | Chunks that were already stored were verified only while the body was streamed. | They are verified before the status line. | `corrupt_local_chunk_fails_the_fetch_and_not_the_later_stream` |
| Cluster test of the metrics | Small saves did not count as sent bytes. | A refactoring dropped the call, and the crate's tests had only upper bounds. | Restored, with lower bounds. | `small_save_leaves_a_slow_site_once` |
| A flaky unit test | One server sent over 1.1 copies on its LAN in some runs. | A slow site's supplier fetched from its own site's gateways, which so sent their share twice. Chunk IDs are random, so that share varied around a half. The bound was first replaced by one on the sum of all servers, which hid the imbalance. | The supplier joins its site's chain, usually at the idle end. The bound for each peer is restored unchanged. | `concurrent_readers_share_the_load_and_each_chunk_enters_a_site_once` |
| Review of allocations | A stored length could abort the peer. | `read_extent` allocated the length in an index row before reading. | The extent must lie within its pack file. | `extent_beyond_the_file_is_an_error_and_not_an_allocation` |
| The same | 6 index pages that each list one child 64 times made a read or a pin list 69 billion chunks. | Neither traversal noticed a repeated page. | A read refuses such a tree. Pins use `TreeWalk`, which visits an object once. | `six_pages_that_describe_billions_of_chunks_are_refused` |
| Fault run with re-encryption, `field`, seed 38 | With 8 concurrent 40 MB saves on each of 4 servers, all 32 hung on an idle machine. | A holder replies after it has forwarded a chunk. First hops filled the 32 MiB of each connection, and the forwards waited behind them, in a cycle. | Requests with 1 and with 2 further holders each get 12 MiB for a receiver. All 32 then take 22 s in a development build, and one 300 MB save at 50 MB/s takes 6.3 to 6.4 s as before. Senders that share a relay's connection were not bounded together, so [budgets in the transport](../chain-budgets.md) replaced this. | `replication_chains_in_different_orders_do_not_deadlock` |
| Benchmark with a site's only server killed | Each read at that site took 1.57 s, until liveness dropped the server. | A laptop bypassed its last gateway only after the bulk timeout. | A short read at a well-connected site with 1 or 2 servers hedges after one ping timeout. | `small_read_bypasses_the_paused_gateways_of_a_small_site_at_once` |
| Fault run with large files, `field`, seed 38 | Reads of 8 to 10 MB took over 40 s. | A source allowed each requester 8 replies, whatever their size: 0.8 MB/s with chunks of 4 KiB and 40 ms. | Between well-connected sites the bound is 8 MiB, in up to 256 replies. Nothing changes with chunks of 1 MiB. | `small_chunks_get_more_replies_only_on_a_fast_wan` |
| Review of the deadlock's fix | 120 saves on 5 servers that share one relay hung or failed. | Each sender bounded only its own first hops, and together they filled the relay's connections. | [A budget for each chain position](../chain-budgets.md) on every link. | `replication_chains_that_share_a_relay_do_not_deadlock` |
| A test of pins | A large save failed while pins filled `download_limit`. | Its 1-byte replies waited in the download limiter behind the requested chunks. | Payloads of up to 32 bytes rank as control messages there. | `upload_does_not_wait_for_pins_that_fill_the_download_limit` |
| Uploads on a saturated CPU | Saves that were progressing failed with "1 more server is needed". | A chunk's retry deadline counted from the time at which it was queued, so one late ping ended the save. | It counts from the chunk's first failure or the upload's last progress. | `chunk_that_was_queued_for_longer_than_the_timeout_is_retried`, `chunk_is_retried_repeatedly_while_its_upload_progresses` |

## The allocation of 436 GB

One early run of this crate's tests aborted on that allocation, with an unfinished chunk store whose threads raced with
virtual time. It never recurred, and left no backtrace. A vector that grows by doubling would have exhausted memory long
before, so one number sized it. These allocations take their size from decoded or stored input:

| Allocation | Bound |
| --- | --- |
| Decoded sequences and byte strings | The length of the input; serde reserves at most 1 MiB for a declared length. |
| A message's buffer | 16 MiB, checked before. |
| A chunk's buffer during a save | `chunk_size` |
| An object read from a pack | None until the fix above. |

So `read_extent` is the only candidate in today's code. That it caused the abort is an inference, not a reproduction.

## Receipts that never arrived

- A lost request to a server that still answered pings held its save for the 120 s of the transit allowance, and a batch of appends held
  its log for as long (3 of 3,293 simulated schedules). The request is now repeated after 4 s plus its transfer time at 4 kB/s, unless
  the uplink is busy.
- `slow_saves_survive_the_removal_of_the_servers_that_they_began_with` failed once with "1 more server is needed". By the code, a receiver
  of an export that began to drain left the placement but not the export, whose end the other servers' requests wait for. It now leaves both.
