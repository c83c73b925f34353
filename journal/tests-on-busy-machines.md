# Tests on busy machines

Five tests had failed under load. All runs were model-run on 32 cores at load averages of 45 to 150, with data in memory.
"One core with N loops" confines a whole fleet to a core that N busy loops share.

| Test | What the runs showed | Change |
| --- | --- | --- |
| `status_names_a_server_and_a_laptop_that_run_twice` | 34 runs passed. But when all 6 other servers were asked in 6 release fleets, some never named the duplicate in any fleet, and in one fleet none did. Both processes send a heartbeat each second, and samples every 500 ms can miss one of them each time. Servers without its heartbeats saw less still. | Liveness counts the boot ID of every message, and each server's report names the duplicates. The test now asks every server, and passed 10 of 10 runs. |
| `one_of_two_concurrent_appends_with_one_key_is_saved` | It failed 2 of 2 on one core with 40 loops, and 1 of 22 with random pauses. The answers were right: 300 appends queue at one log, and some timed out. | An append that has timed out is retried while others finish. A first version required the whole timeout and still failed: a queued append gives up after three quarters. The second was not run. |
| `passes_after_appends_use_cpu.py` | On one core with 20 loops, 188 of 5,000 appends exceeded the default timeout. | The appends have 80 s. |
| `laptop_avoids_a_slow_gateway_until_it_recovers` | It passed on one core with 8 loops, and failed 1 of 4 at idle priority. | An attempt counts as a failure only if the other gateway was prompt. **Open:** it still failed 1 of 3 at idle priority. A gateway that is slow all the time was rejected: that version passed without the product's rule, probably because stalled links are avoided too. |
| `replication_chains_…` | It passed on 2 cores with 8 loops, and failed on one core with 12, with "2 more servers are needed". | None. A failed save is also a symptom of the deadlock, so a retry would weaken the test. |

## Two drives with one port

The gateway's tests once failed with `Address already in use`. Three pytest workers share a network namespace, and each probed 10 random ports of the same 1,000 before it bound any. Each worker now has its own range.
