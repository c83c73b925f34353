# Independent check of the release

The tester wrote none of the product. [Independent tests of procedures](testing-procedures.md) has the previous round, and the
configuration that the last two digits of a seed select. All builds are optimized. Runs had one virtual machine each, with the WAN
emulated and the data in memory. Configurations 00 to 03 used 64 KiB chunks. Two configurations are new:

| Seed ends in | Command |
| --- | --- |
| 21, 22 | Those of 00 and 01, with `--set chunk_size=65536 --workloads LIGHT,small-edits` |

## Faults of the product

| | Found by | Fault | State |
| --- | --- | --- | --- |
| 1 | A review of ca1fc03, then a script | `sync` replaced a colleague's edit without a conflict copy, if the stale edit resembled it. A version that the user had saved counted as never read. | Fixed by f9d3a4b |
| 2 | Seeds 3005 and 4020 | With undeclared links, 3 of 12 cold starts had no server ready after 120 s. The geostationary site was an acceptor, and its repeated catch-up requests queued behind their originals. | **Partly fixed** by 0fd283e. Seed 3005 then started 5 times of 5. Seed 4020 failed again, with 36 shards left instead of 213. |
| 3 | A script that followed [Disasters](../docs/disasters.md) | After `recover --lost`, `sync` deleted and `get` overwrote the only copies of the undone saves, also in the nightly backup. | Fixed by 315aa92 |
| 4 | `sync-faults`, 3 minutes, seeds 41 and 42 | A rename of a large directory paused as a mass deletion. Partial downloads stayed in a renamed directory. After a kill, a directory came back under its old name, with up to 99 duplicates. | Fixed. Five later runs had 0 or 1 needless copies. |
| 5 | Applications, seed 4009 | The newest version of a GeoPackage was corrupt; see below. | Fixed by 5034514. [Some stored journals and logs](file-units.md#a-journal-that-is-one-commit-old) are still applied. |
| 6 | Simulator, seed 2194692 | A pin was complete without a file that a listing had hidden as the new name of an incomplete file set. | Fixed by 4e41cc4 |
| 7 | Simulator, seed 4304137 | A laptop acknowledged a directory's move and crashed 18 ms later. After its restart, a listing omitted the new name while the other part was missing. That violates P4. | [Fixed](bugs/early-gossip.md#a-listing-omitted-an-acknowledged-move) |
| 8 | Simulator, seed 2966824 | Two servers crashed during a handover. A third acceptor could not catch up in the new generation, so the shard had no quorum. | [Fixed](bugs/early-membership.md#two-crashes-at-the-end-of-a-handover-left-a-shard-without-a-quorum). Saves still stall for about 20 s. |
| 9 | Simulator, seeds 759090 (at 3f2afc8), 2892767, 3217005 and 3543114 | With a retention of 1 s, an append did not end within 120 s. Meanwhile collectors kept deciding no-ops. | [Fixed](repair-and-collection.md#appends-that-did-not-finish-at-a-retention-of-1-s) for the last three seeds. The first is of another build. |
| 10 | Simulator, seeds 2261872 and 3213632 | At one-way delays of 379 and 293 ms, a peer's queue of appends was still draining after 120 s. | **Open** |
| 11 | Seed 3005 | Visibility on an overloaded uplink; see below. | **Open** |

**Fault 5.** The history had the file `survey.gpkg-journal`, saved by a mount at the moment that it resumed from a pause of 16 s. Another mount,
4 commits later, took it for a stored journal and saved the rollback: page 1 and the length of version 316 over version 320. By the code, a
lookup of the caller in `/proc` had timed out, so the journal was not recognized as a sidecar. 25 random pauses did not reproduce that step.
Putting an old journal on the drive reproduced the second step each time.

**Fault 11.** The geostationary site has 1.84 Mbit/s up, of which the changing link leaves 1.33 on average. Its clients wrote 0.24 Mbit/s, in
3.8 writes a second, and made about twice as many reads. The rest of its traffic was not split by message type.

| Seed 3005 at 3667f56, 4 cores | Offered to that uplink, Mbit/s | Packets dropped by its queues | Visibility, p99 |
| --- | --- | --- | --- |
| Unchanged, 8 min | 1.66 | 87,495 | **8.4 s** |
| With 1 MiB chunks; a restart of all peers then met fault 2 | 1.40 | 35,076 | **6.1 s** |
| With declared links | 1.48 | 49,158 | 3.9 s |
| Only pauses of up to 1 s, 4 min | 1.56 | 35,394 | 1.2 s |
| The same at `--rate 3` and without `--workloads`, 2 min | 0.43 | 24 | 1.0 s |
| Unchanged at f59f50c, 8 cores | 1.81 | 158,640 | **Over 1% of the probes failed** |

So neither the chunk size nor the missing declaration is the cause. The load saturates the link, and the traffic of faults then delays visibility.
The last run, after 0fd283e, was the worst; one run cannot tell whether that commit is the reason.

## Errors of the tests

| Reported | Cause | Change |
| --- | --- | --- |
| `sync-faults`, seed 42 at f59f50c: an edit is lost | If its file changes after the read, `vim -es` asks whether to write, and exits with 0 at the end of its input. In a stress test 9 of 2,831 edits vanished so, and 0 of 4,619 with an answer. | The test answers, so the stale save happens. Seeds 42, 53 and 54 then passed. |
| Simulator, seed 3273152: CountedHoldersHaveContent | After a move away and back, an expired version had the newest one's root and other holders. | Such a version is not judged as the newest. The two mutations that this rule had detected are still detected. |
| `recovered-vote-stays-fast` did not compile | A type had moved. CI checks only that a patch applies. | The path |
| `single-round-cold-start` was not detected | Its scenario relied on the resend of a pending request. | It delays the request. |
| `ignore-vote-without-new-prepare` was not detected, nor by 23,499 seeds | The scenario gave the proposer the decided record, which now ends its round. | The proposer gets only the roster and the cutover. |

## Runs before f59f50c

| Build | Seeds | Result |
| --- | --- | --- |
| 3667f56 | 4100 and 4101, planned for 30 min | **Both exhausted the 24 GB of memory for data, after 23 and 27 minutes.** The disk check copies every replica. |
| 93c4edd | 4002, planned for 14 min on 4 cores | **Out of memory after 12 minutes** and all 10 procedures. The record has no violation. |
| 93c4edd | 4007, 4010, 4013 | Passed |
| ca77a8d | 4121 and 4122, 30 min | Passed: 98,691 and 78,014 versions |
| ca77a8d | 4012, 4016, 4017 | Passed |
| ca77a8d | 4011, on 4 cores | **Overloaded, at a load average of 55: Visibility, Progress, and a server was not ready in 120 s.** |
| 3f2afc8 | 109,767 schedules; `sync-faults`, seeds 41 to 44 | **Fault 9**; passed |
| 5034514 | 99,756 schedules; 4009 and 4109 | Passed |

The records of 4100 and 4101 have no audit, and the checker reports 4 and 17 violations for them. All but 10 concern calls of their last 6 s,
whose writes were never recorded or met the full disk. Those 10 concern two moves with unknown outcomes, whose sources only an audit would have read.
The later runs of 30 minutes leave out `large-files` and `slow-uploads`, whose data grows without bound. Those have shorter runs.

## Use by hand

Scripts on a loopback drive found no other fault in these:

- `restore -r` and its undo, `get -r --at`, `log`, `find`, `check` and `ls --deleted`, after swaps, moves, changes of kind and a killed restore. Bytes, modes and times were equal.
- The web page in Chromium: invalid names, a delete or rename that races a colleague, and 5,000 files. Its other cases were left to its own tests.
- `purge`, tickets, `settings`, `audit` and the recovery key.
- Old versions after four rotations, on peers that were off, wiped or new.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| 6a85664: the command line may report an older peer | Weaker, since any peer could. Now only one that runs another binary may. |
| ca1fc03: an edit may be in a conflict copy | Weaker, since any of the user's files could hold it. Now a file has only its own edits, in order. |
| ca1fc03: a descriptor stays open around vim | It hid fault 1, and is removed. |
| The test of the gauge of under-replication | As strict for the new behaviour |
| Forwarded appends on virtual time | The same assertions and limits |
| Under Wine, a new port after a kill, and a GeoPackage in WAL mode | The same checks. No test has a GeoPackage with a rollback journal on Windows. |

## Final check of 36635d4

A second tester, who also wrote none of the product, used one machine with 32 cores, an emulated WAN and the data in memory. The first five runs
overlapped, at a load average of 50 to 73; in two samples over 40% of the CPU was idle. `COMMON` is `--cache-quota 1MB --set chunk_size=65536`.

| Seed | Command | Minutes | Result |
| --- | --- | --- | --- |
| 6021 | `faults --profile fibre --sites 4 --servers 8 --laptops 8 --rate 25 COMMON --retention 10s --workloads LIGHT,small-edits` | 8 | Passed: 26,221 versions, visibility p99 254 ms |
| 6022 | `faults FIELD --rate 15 COMMON --retention 20s --workloads LIGHT,small-edits` | 8 | Passed: 20,291 versions, 701 ms |
| 6002 | `faults --profile fibre --servers 8 --rate 10 COMMON --retention 20s --procedures PROCEDURES --workloads LIGHT,small-edits`, with `crash-during-drain` first | 8 | Passed: 25 procedures, 19,071 versions, 263 ms |
| 6009 | `mount-faults applications --profile fibre --laptops 4 --rate 3` | 5 | Passed: 2,580 operations, 1,591 versions |
| 6001 | `sync-faults` | 3 | **No convergence within 180 s: fault 13.** One replay, to obtain the logs, did not reproduce it: 71 faults, 1,104 shared edits. |
| 6030 | `faults --profile fibre --servers 8 --rate 15 COMMON --retention 10s --max-fault-duration 4s --only remove-members,drain,replace-server,kill,pause --workloads small-edits` | 4 | Passed: 9 removals, 6,381 versions |
| 6031 | `bench --profile fibre --workload hot-append --rate 20 --fault kill` | 1 | **Stopped, when the testbed had 40 GB of memory. Its record violates Visibility, in 115 of 1,300 versions.** Without `--size` the file grew to 238 MB, and a whole read follows each append. |
| 6032 | The same with `--size 200` | 1 | Passed: 1,172 appends, save-to-read p99 419 ms |
| From 6,000,000 | `meshdrive-sim run --time-limit 8m --threads 22` | 8 | 103,760 schedules passed |

| | Found by | Fault | State |
| --- | --- | --- | --- |
| 12 | A review of 1478078, then a script | A hot journal is deleted without a rollback if `sync` sees it beside a marked version. `put -r --force` of a crashed 4 MB database over a marked one exited with 0, and left 192 rows of an uncommitted update of 199, which `integrity_check` accepts. `sync` also marks a crashed database that is copied in without its journal, so a later `put` of that journal is discarded. `put --atomic` is safe, and the history keeps the journal. | The mark is reverted. **Open:** `put -r` still saves a database and its journal apart. |
| 13 | `sync-faults`, seed 6001 | A directory of 963 files stayed paused for 21 overwrites and 0 deletions. A pause lasts while any overwrite is pending, also after its deleted files are back: move 130 files out, edit another file, and move them back. The run's trigger is unknown, since its logs were deleted. A rename of a large directory is likely, as in fault 4, but 190 scripted renames caused no pause. | The reproduction is fixed: a pause lasts only while a file that caused it has a change. One real deletion during the pause still keeps it. |
| 14 | The script for fault 12 | `sync` blocks for 45 s, and ignores SIGTERM, when it fetches a database with a stored journal. `replace_files` holds a kernel lease on the new journal, and `check_sidecars` then opens it. The result is correct. f59f50c has the same call. | Fixed |
| 15 | CI: `lock_of_a_directory_excludes_other_spellings_without_ptrace` | Without ptrace, a directory's `flock` is granted twice while any process waits to break a kernel lease: 20 of 20 attempts, against 1 of 40 before and after. `has_kernel_lock` returns false on any error, and `/proc/locks` then has a line with `<none>:0`. The script for fault 12 met fault 14 during that CI run, and probably caused its failure. | Fixed |

A review found no wrong result or loss in 4e41cc4, 29759bf, 5108b00, fca1581 and 4d3689e.

| Changed test | Verdict |
| --- | --- |
| `new_name_of_a_partial_transaction_is_listed_only_for_a_pin` | As strict for the new rule. A second test has the old setup, with the opposite expectation. |
| `rotate_key` in `roster_lease.rs` | Only its visibility changed. |
| 8a990e8: vim gets an answer | As strict. The stale save now happens, and must be found. |
| 42ea43c: `site_learns_its_undeclared_rate_*` | Weaker. One good window of 3 rounds within 30 s suffices, instead of the 6 rounds after the first 2. A slow or oscillating estimate passes. The earlier test is restored. |
| 42ea43c: `a_long_history_is_paged_oldest_first` | The same assertions on paging. It waits for no condition: each append's timeout rose from 10 to 60 s, so shorter stalls pass. |

At aac23de, `recovery_replaces_the_records_of_lost_servers_that_lacked_the_roster_quorum` failed once, because a server's data directory was locked at its first start.
The test had just opened that directory itself. By the code, a child that another test was forking still shared the lock. The lock is now released explicitly.

## Check of aac23de

A third tester found faults 14 and 15 gone. `sync-faults` passed for 3 minutes with each of seeds 6001, 7001 and 7002 (210 faults, 3,254 shared edits), and `faults --profile fibre` for 4
with seed 7021. The applications run with seed 7009 failed, because the tester's shell ended and two stopped mounts got SIGHUP. Its replay passed, with 2,012 operations.

The first fix of fault 13 kept a pause by the kind of change. So files that were deleted and returned from an old backup overwrote the drive's without an answer, even with `--restore`.
A pause now records its files. Only its regression test and CI have checked that change.

## Published results of the fault test

These were in `docs/testing/testbed.md` until 5aff9559, and were not measured again.

These runs used a release build of f59f50c. Each had an 8-core virtual machine, with the WAN emulated and its data in memory.

| Run | Profile | Minutes | Seed | Faults or procedures | Versions checked | Visibility, p99 | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Every kind of fault, and every workload but `large-files` and `slow-uploads` | `fibre` | 30 | 5021 | 158 | 98,664 | 279 ms | Passed |
| The same | `field` | 30 | 5022 | 88 | 78,111 | 819 ms | Passed |
| Every workload | `fibre` | 8 | 5000 | 45 | 28,082 | 264 ms | Passed |
| The same | `field` | 7 | 5001 | 29 | 19,896 | 676 ms | Passed |
| The first ten procedures | `fibre` | 9 | 5002 | 15 | 23,759 | 243 ms | Passed |
| The same | `field` | 12 | 5004 | 16 | 27,604 | 553 ms | Passed |
| `restore-old-disks,long-absence` | `fibre` | 6 | 5017 | 2 | 13,830 | 238 ms | Passed |
| The upgrade from 0.1.0, then faults | `fibre` | 4 | 5013 | 28 | 10,605 | 252 ms | Passed |
| Short faults at `--rate 100` | `loopback` | 2 | 5011 | 88 | 13,613 | 128 ms | Passed |
| Partitions, old disks and removals at 5 sites | `fibre` | 4 | 5012 | 111 | 12,479 | 267 ms | Passed |
| Membership and disk faults on shared hosts | `field` | 4 | 5015 | 14 | 4,468 | 677 ms | Passed |
| Mounts | `fibre` | 3 | 5007 | 18 | 2,465 | 214 ms | Passed |
| The same | `field` | 2 | 5008 | 4 | 1,011 | 679 ms | Passed |
| Applications, 2,520 operations | `fibre` | 5 | 5009 | 32 | 1,503 | 226 ms | Passed |
| Applications, 1,943 operations | `field` | 4 | 5010 | 56 | 1,167 | 426 ms | Passed |
| Undeclared links at 15 to 100% of their rates, `--rate 5` | `field` | 5 | 5020 | 24 | 3,166 | 2.6 s | Passed |
| The same | `field` | | 4020 | | | | **The drive was not ready 120 s after its first start** |
| The same at `--rate 15`, with more workloads | `field` | 8 | 3005 | 29 | 13,075 | Over 5 s | **Visibility** |
| Power loss on 8 one-core virtual machines | | 5 | 5028 | 17, of which 9 hit all machines | 15,068 | | Passed |

In seed 3005 a geostationary site offers 1.8 Mbit/s to an uplink of 1.3, and 125 of 4,366 probes took over 5 s or failed.

Power loss was emulated: it killed a machine's processes and dropped its unsynced writes, but tore no 4 KiB block. Without the redo
log's sync, that test reports lost versions.

Overload breaks Visibility and Progress. At 032d40a, with 240 peers confined to 6 cores, the p99 was 5.8 s and 185 of 482 writes succeeded.

## Published results of the simulator

These were in `docs/testing/simulation.md` until 5aff9559, and were not measured again.

Of 1,729,472 schedules at f59f50c and just after it, none lost a saved write or decided a slot twice. 9 failed. One was an error of the
checker and six are fixed. Seeds 2261872 and 3213632 still fail: on the slowest links, competing appends take over 120 s.

`mutate` last ran in full at f59f50c, where seeds from 0 detected the 88 without a scenario, all within 8,300 schedules.
