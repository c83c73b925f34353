# The outside checker

## Problem

The simulator shares its authors' assumptions and leaves out QUIC, SQLite, HTTP and real scheduling. A second test had
to judge real processes by their replies alone, over some 90,000 writes and 300,000 reads in a run.

## Decisions

None of the rejected options was built; the reasons are estimates.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to check an order | A linearizability search. It is exponential in the number of unknown outcomes, of which a run has thousands. | The API numbers the versions, so the checker attributes one write to each and replays them. |
| How to record bytes | A hash of each read. It cannot tell which unknown write made a version, nor where wrong bytes came from. | 61-byte cells that encode their write and position. A read becomes a list of extents. |
| Who may lose a disk | Any server at any time, which exceeds the fault bound and makes a loss legal. | Two servers, redrawn whenever every `status` says that repair is complete. That tests the status too. |
| How to end the peers | `PR_SET_PDEATHSIG`, which fires when the spawning thread exits. | A shell leads their process group and kills it when its pipe closes. |

## What it found

41 API tests, written from the documentation before the binary existed, all passed at their first run. The fault runs
found these:

| Commit | Run | Failure |
| --- | --- | --- |
| e1f4ec8 | 3 of 8 runs of 7 minutes | A file set sent through two peers with one idempotency key was refused because of its own version. |
| e1f4ec8 | 1 of those 8 | After a partition, a move's target was shown while the directory of its source was still unknown. |
| e1f4ec8 | Both 30-minute runs, at minute 5 | Other jobs took the machine's CPU (load average 230). Saves fell from 2,400 a minute to almost none, half of all requests were hedges, and 50,000 writes got no reply within 40 s. |
| 7a50c7f | 30 minutes on `field`, at minute 26 | A server's removal took over 300 s. Successive ones took 10, 7, 22, 71 and 246 s, as the history grew. |
| 7a50c7f, dd8b357 | 30 minutes on `fibre`, in the audit; 1 of 6 runs of 7 minutes | After a key rotation, an append to a file of 1 to 2 MB never completed. |
| dd8b357, 93f3130 | 1 of those 6; 30 minutes on `fibre` | A body that paused for `timeout_ms` got `invalid_request`, which no client retries. |

No run lost a saved version or returned a wrong byte. The checker itself was wrong four times
([corrections](checker-corrections.md)).

With the overload fixes (3d6e0af), 64 peers confined to one core for 60 s saved 0 to 17% of their writes, and were back
to normal about 10 s after getting their cores back. `throttle-all` now covers this.

## Additional workloads

Collection, pins, directory moves, restores, WebDAV and writes above 2 MiB had no random faults. Changing the main load
would have changed what every seed means, so each became a workload with its own schedule.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which versions may be missing | Trusting a `not_found`, which a wall clock chooses | Those whose successor's write began a retention period earlier |
| How to see an early collection | Only the last pass of the audit, by which every superseded version has expired | A first pass right after the load, and a rule that retries may not outlast the retention |
| How to follow a file through moves | `file_id`, which an unanswered write never learns | One cell for each write and a new name for each move; the final tree must have each once |
| When a pin must be readable | Only in partitions, where the site's servers still help | Always once complete, and in the audit after a restart with all other peers paused |

| Commit | Run | Failure | Fix |
| --- | --- | --- | --- |
| b4444d6 | The first, of 60 s | Every retry of a saved directory move got `invalid_request`. | 28e8c31 |
| b4444d6 | The same | Failed copies of two expired versions restarted each other's retention clocks, so `status` showed `under_replicated` for good. | 03111aa |
| be03501 | 6 minutes | Two concurrent calls with one idempotency key were both applied, on either side of a directory move. | e51a4b8 |
| e51a4b8 | 8 minutes | A server's removal never ended. That build had a known fault in the fencing of receipts. | 61b81a1 |
| 61b81a1 | The same seed | A removal took over 300 s. Repeated with more CPU and debug logs, successive ones took 7, 41, 54 and about 190 s: hopeless copies of expired versions filled an unbounded queue. | daebff2 |

No run lost a retained version or returned a wrong byte. One change to these loads followed a run that passed: large
files are no longer written from geostationary sites, whose uplinks they had saturated.

## Every 30-minute run

| Commit | `fibre` | `field` |
| --- | --- | --- |
| e1f4ec8 | Seed 11 failed: overload | Seed 12 failed: overload |
| 7a50c7f | Seed 11 failed: the append | Seed 12 failed: the removal |
| 93f3130 | Seed 11 failed: one `invalid_request`, whose fix was not in that build | Seed 12 passed |
| 358f5e3 | Seed 31 passed | Seed 32 passed |

The last pair was started while the third still ran, hence the other seeds. Seed 11 was not repeated after the last
fix. Replacing a server took 4 to 73 s in the last four runs. Later commits had only shorter runs, all clean: three of
7 minutes on d92b875, and two of 150 s on 7839d87.

## The repeat after the speed work

About 100 commits, among them direct votes, the redo log, batching and trunks, had had only short runs. Each local fleet
below ran on an 8-core virtual machine. "Workloads" means all five, with `--retention 60s --cache-quota 1MB`.

| Commit | Run | Seed | Faults | Versions | Result |
| --- | --- | --- | --- | --- | --- |
| 9dd63f7 | 64 peers, `fibre`, 30 min | 31 | 238 | 90,487 | Passed |
| 9dd63f7 | 64 peers, `field`, 30 min | 32 | 189 | 85,776 | Passed, with slow repair |
| 9dd63f7 | Workloads, 20 peers, `fibre`, 6 min, sharing a machine with the next | 33 | 36 | 19,452 | Passed, but 16 of 387 large writes succeeded |
| 9dd63f7 | Workloads, 24 peers, `field`, 6 min | 34 | 39 | 18,365 | **Failed**: 3 of OfflineReads |
| 9dd63f7 | Seed 33 alone, 4 min | 33 | 35 | 14,815 | Passed; 50 of 98 large writes succeeded |
| 9dd63f7 | 12 mounts, `fibre`, 5 min | 35 | 48 | 4,237 | Passed |
| 9dd63f7 | 20 mounts, `field`, 5 min | 36 | 41 | 2,468 | Passed |
| 9dd63f7 | Power loss, 24 peers on 12 machines, 8 min | 41 | 24, 8 of all machines | 27,101 | Passed |
| 9dd63f7 | The same with the five workloads and 4 clock jumps of an hour, 6 min | 42 | 16, 5 of all machines | 14,019 | Passed |
| f5b6e1f | 64 peers, `field`, 14 min | 37 | 111 | 41,319 | Passed |
| f5b6e1f | Workloads, 24 peers, `field`, 8 min | 38 | 53 | 27,852 | **Failed**: 2 of OfflineReads, 37 of Progress |
| f5b6e1f, 89fa377 | Only `replace-server`, 8 peers, 3 min | 39 | 12 each | 15,981; 16,071 | Passed |

| Finding | Cause | How it was isolated |
| --- | --- | --- |
| A complete pin could not be read offline. | A subscription raised the floors of files that its prefix filtered out. Fixed in 89fa377. | Only the one laptop with both a pin and a subscription failed. Two laptops with a `download_limit`, one of them watching another prefix, reproduced it. |
| A removal took 278 s, and the refill of a wiped server about 330 s. The test waits 300 s. | Copies were bound by round trips, and daebff2 had halved their concurrency for superseded trees. Raised in 800a72d. | The server received 1 MB/s on a 74% idle machine, with a flat CPU profile. |
| 37 concurrent appends after a key rotation never returned. | A deadlock of replication chains. A holder replies after it has forwarded a chunk, and first hops and forwards shared each connection's budget. | Traffic stopped after 4 s on an idle machine. 32 concurrent uploads of 40 MB through 4 servers hung too, with default settings and no fault. |

No other load had more than a few large uploads in flight at once, so the deadlock had survived every earlier run.

**A control of the power-loss run.** With a preloaded library that skips `fdatasync` on the redo log only, 2 losses of all
machines in 50 s gave 154 violations of 9 rules, 51 of them Durability. So the run does test that sync.

### After those fixes

These shared one 32-core machine, except for power loss. docs/testing.md has the newest run of each kind.

| Commit | Run | Seed | Faults | Versions | Result |
| --- | --- | --- | --- | --- | --- |
| Just after b235c0b | Workloads, `field` | 34 | 42 | 21,227 | Passed |
| The same | Workloads, `field` | 38 | 53 | 27,635 | **Failed**: 1 of MonotonicReads, 31 of OfflineReads, 15 of Durability and Retention |
| 76b87ab | 64 peers, `fibre` and `field`, 30 min | 31, 32 | 231; 208 | 91,541; 85,973 | Passed. The longest removals took 42 and 91 s. |
| 76b87ab | Power loss | 41, 42 | 24; 16 | 27,248; 13,722 | Passed |
| 76b87ab | Workloads, `field`, at a load average of 200 | 34 | 39 | 21,258 | **Failed**: 31 of Progress |
| 76b87ab | The same | 38 | 31 | 18,402 | **Failed**: 1 of Retention, 1 of Visibility |
| 76b87ab | Workloads, `fibre` | 33 | | | Stopped for the next build |
| 7cba5ca | Workloads and mounts, `fibre` | 33, 35 | 49; 48 | 21,814; 4,225 | Passed |
| 7cba5ca | 20 mounts, `field` | 36 | 41 | 2,477 | **Failed**: 1 of UnsavedEdit ([corrections](checker-corrections.md)) |

| Finding | Cause |
| --- | --- |
| A `local` read of an existing file gave 404. | It fell back to an expired version, and got the error meant for `version=N`. |
| A complete pin could not be read offline. | The laptop had acknowledged an overwrite, whose content it did not keep. The first diagnosis blamed the test for all of it. |
| Five large versions could not be read in 40 s. | A source allowed 8 unsent replies for each reader, whatever their size: 0.8 MB/s with 4 KiB chunks and 40 ms. An idle fleet showed the same rate. It probably also caused the slow repair above. |

7cba5ca has their fixes. The two failures at 76b87ab were not isolated. Pack files kept growing during seed 34's
appends, which speaks against a deadlock; both the saturated CPU and the limit on replies slow such transfers.

With b235c0b, 32 to 64 concurrent uploads of 25 to 40 MB all finished in five layouts, including gateways, sites without
servers and Starlink sites. Senders that share a relay were not bounded together until [53195d9](chain-budgets.md); no run made that deadlock.

## Wrong guesses

- `nice` was expected to protect the long runs from other jobs. It has no effect between
  scheduler autogroups.
- The power-loss test ended by cutting all machines and restarting all but two, and expected the rest to recover by
  themselves. By design they wait for the missing acceptors. The audit ran after `peer remove --lost`.
- The first runs, of 90 s, found none of the bugs above.
- The stalled large writes of seed 33 were put down to the saturated CPU, because the run was healthy alone. Retries had
  piled up dozens of uploads, so they may have been the deadlock, which was found 25 minutes later. Progress passed,
  since it needs only one success of each kind of call.

## The repeat at 7cba5ca

Seeds 34 and 38 each ran alone on an 8-core machine, with the reply bound fixed, and met every time limit. Both things changed, so the
cause of their failures at 76b87ab (31 and 2 violations) is not isolated. Seed 38 had 5 failed offline reads after an own append
([audit.md](audit.md)). Seed 36 passed with the corrected mount test. At 76b87ab, seeds 31 and 32 had checked 91,541 and 85,973 versions
under 231 and 208 faults, with no violation.

The results at 7cba5ca, as faults / versions / visibility p99, were 240 / 91,135 / 206 ms (seed 31), 226 / 86,085 / 384 ms (32),
49 / 21,814 / 287 ms (33), 39 / 18,230 / 1.0 s (34), 50 / 24,000 / 471 ms (38), 48 / 4,225 / 151 ms (35) and 41 / 2,478 / 407 ms (36). Power loss
checked 13,736 versions under 14 losses. Seed 42's power-loss run at 76b87ab had also had 4 clock jumps of an hour; it was not repeated.

## Runs with the event and pin rules

[audit.md](audit.md#second-review) has the rules. "Old" is the product at 7cba5ca, and "pin fix" adds [pinned saves](pinned-saves.md).
Other jobs held the 32-core machine's load average between 20 and 240.

| Product | Run | Seed | Versions | Result |
| --- | --- | --- | --- | --- |
| Old | `fibre`, every peer subscribed, 2 min | 50 | 5,744 | Passed |
| Old | Workloads, `field`, `--watcher-stride 3`, 6 min | 51 | 19,055 | Passed |
| Old | `pinned-writes`, `fibre`, 90 s | 52 | 673 | Passed |
| Old; pin fix | `pinned-writes`, `field` with 4 sites, 3 min | 53 | 977; 988 | **Failed**: Visibility; also 1 of OfflineReads. Both were [errors of the test](checker-corrections.md). |
| Pin fix | The same with the corrected test | 53 | 983 | Passed, with too few probes for Visibility |
| Old; pin fix | `pinned-writes` on slow links | 54 | 508; 495 | **Failed**: 5 of OfflineReads, or 25 with hung reads; passed |
| Pin fix | Every workload, `fibre`, `--watcher-stride 2`, 6 min | 55 | 20,590 | Passed |
| Pin fix | Every workload, `field`, 5 min | 56 | 1,134 | **Failed**: Progress, Visibility, and a server was not ready after 120 s, so no audit ran |
| Pin fix | The same on cores 6 to 31 | 56 | 16,404 | Passed |

The first run of seed 56 started together with the overloaded fleet below and a build, at a load average above 160. The second run
was a diagnosis: it avoided that fleet's cores, and the build had ended. That points to CPU starvation, and does not prove it.

At 032d40a, seeds 31 to 36, 38, 53, 54 and 56 each ran once and passed; docs/testing.md has the figures. A build overlapped the first
2 minutes of seeds 33, 34 and 38. Seed 38's visibility p99 was 4.6 s there, against 471 ms alone at 7cba5ca. The load and the product
both differ, so the cause is not isolated; the long runs' p99 did not change. The power-loss record was checked on its cluster and was too
large to fetch, so its row repeats that run's summary.

## The checker under overload

The fleet is that of [overload.md](overload.md): 80 servers and 160 laptops with `MESHDRIVE_THREADS=1` under `taskset -c 0-5`, at 50 writes
a second for 10 s. Other jobs used those cores too, except in the last run. The benchmark has no audit, so two runs used
`faults --only pause --max-fault-duration 1s`.

| Product | Command | Seed | Violations |
| --- | --- | --- | --- |
| Old | `bench` | 1 | Progress: 44 of 537 writes succeeded |
| Pin fix | `bench` | 2, 3 | Progress: 32 of 588 and 42 of 556 writes; 33 of 592 and 172 of 580 reads |
| Pin fix | `faults` | 4 | Progress: 169 of 478 writes. Visibility: 13 of 166 probes. 201 more from an [error of the audit](checker-corrections.md), first mistaken for a product bug. |
| 032d40a | `faults` | 4 | Progress: 185 of 482 writes. Visibility: 2 of 181 probes took 5.8 and 6.1 s. |

None is a wrong answer of the product. The one violation that had gone unread matches seed 1's in number; its own record was not examined.

## A tree that differed once

`a_directory_tree_comes_out_identical_at_another_site` failed once in a full check, at one of 78 files, and in none of the runs of 70 s
beside other load. The error did not say whether the file was missing or different. Its `get -r` used a `local` listing right after the
last save, which P4 lets lag. That is the probable cause, not a confirmed one. The scenario now reads `latest`, and its error has the counts.

## Two more single failures under load

- `restored_founder_never_denies_a_saved_file`: a read gave up after 5 s although its timeout was longer. It now waits for its timeout.
- The applications run, seed 1, failed `Progress` in 1 of 4 full checks: none of 17 GeoPackage edits was confirmed. The cause is open.
