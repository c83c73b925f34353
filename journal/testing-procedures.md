# Independent tests of procedures, the command line and the upgrade

The tester wrote none of the product. It added checks for the promises that no test checked under load, and
ran the fault test as changes arrived. [Independent tests of fast commits](testing-fast-commits.md) has the previous round.

## What no test checked

| Gap | Change |
| --- | --- |
| No run removed a server with `--lost`, added or changed a site, enrolled a laptop, or stopped a peer with SIGTERM. | `--procedures`. The default faults are unchanged, so earlier seeds keep their schedules. |
| The injector restarts crashed servers before anything requires progress without them. Only the audit did, once in a run. | The procedure `crash-during-drain` |
| No recorded call went through the command line, whose retries decide between exit codes 5 and 7. | The `command-line` workload |
| The upgrade had been tested once, by a script, on an idle drive. | `--upgrade-from`, under load |
| The fixtures held one server, but no laptop's pin, unsaved edit or base version. Nothing ran the examples of 0.1.0. | `tests/upgrade` |
| No fault lasted over 25 s, so no peer missed the collection of a record. | The procedures `long-absence` and `restore-old-disks` |
| A history had to begin at version 1. | It must be contiguous, and each omitted version must be able to have expired when the reply arrived. |

The fault test already joined, drained and removed servers during slow uploads, shared hosts, flipped bits and read the disks at each
clean status. The applications' test already paused and killed mounts under SQLite, GDAL and editors.

## Runs during development

All builds are optimized. The last two digits of a seed select its [configuration](#configurations). These are all runs since bb886dc.
The logs of earlier runs were lost. Those had found faults A and B.

| Build | Machine | Seeds | Result |
| --- | --- | --- | --- |
| bb886dc | 6 cores | 3000 and 3001, planned for 30 min | **Both ended on a timeout, after 9 and 13 minutes: D.** |
| bb886dc | 4 cores | 2003, 3003 | **Both ended on a timeout: D.** |
| bb886dc | 8 cores | 2003, which had shown fault B, for 5 min | Passed: 11,585 versions |
| bb886dc | 4 cores | 3002, 3014 | Both ended when the disk check's copies filled the 8 GB of memory that held the data. |
| bb886dc | 6 cores | 3014, with its data on a disk | Passed: 9,933 versions |
| bb886dc | 8 cores | 3100 and 3101, with 64 KiB chunks, for 5 and 4 min | Passed: 14,994 and 10,166 versions |
| bb886dc | 4 cores | 3102, with 64 KiB chunks; 3004; 3006, for fault A | Passed: 16,831, 21,801 and 5,005 versions. Seed 3004 reached only the first 8 procedures in 12 minutes. |
| bb886dc | 4 cores | 3005, for 8 min | **Visibility: E.** |
| bb886dc | 4 cores | 3007 to 3012, 3015, 3016 and 3109, for 3 to 5 min | All 9 passed. |
| bb886dc | 4 and 6 cores | 3013, 3113 | **MonotonicReads, 10 and 13 times: C.** |
| bb886dc | 8 one-core machines | Power loss, 3028 | Passed: 10,404 versions through 16 losses of power, 11 of them on all machines |
| bb886dc | | Simulator, 140,563 seeds from 20,000 | **Seed 134222: error 1.** |
| bb886dc | | 106 mutations | All detected, by seed 5,398 at the latest |
| Record collection, before it landed | 32 shared cores | 3217 to 3219, for 6 min | All 3 passed: 33,788 versions |

| | Fault of the product | State |
| --- | --- | --- |
| A | Two crashes during a drain left a shard without a quorum. | Fixed: a handover waits for its last acceptors. |
| B | A server that was wiped and then cut off omitted an old file from a listing. | Fixed by bb886dc |
| C | A new `meshdrive get` against a peer that still ran 0.1.0 reported an existing file as `not_found`, because that peer lacks a route. | Fixed by d853d87 |
| D | With large files in 4 KiB chunks, the load average was 50 to 70 on 4 to 6 cores. A peer was not ready within 120 s, or a removal did not finish within 300 s. Servers grew to 1.0 to 1.3 GB and about 250 threads. Until then the records violate no rule. | Not fixed. With 64 KiB chunks the same load has a load average of 7 to 10 on 8 cores, so later runs use those. |
| E | On undeclared links at 15 to 100% of their class's rates, visibility had a p99 of 8.1 s. Of 88 slow probes on peers without a fault, 85 were at the one geostationary site. | Open. [The next round](testing-release.md) measured that the load exceeds the uplink of that site. |

| | Error of the test | Change |
| --- | --- | --- |
| 1 | A slow disk delayed the answer with a fast vote until the slot was decided and the voter had released its delta. The simulator reported VotersHoldContent. A first guess, an empty append, was wrong: the seed still failed. | A missing delta is accepted if its slot is decided and 3 disks have synced its whole tree. With that the same schedule passes. |

One earlier run of the applications ended by SIGHUP. It did not recur. The test stops mounts in its own process group, and the kernel sends SIGHUP
to such a group when it is orphaned, so the shell that started the run may have exited. That is not confirmed.

## Synchronized directories

A script outside the repository ran `sync` on 3 laptops with 6 servers on loopback. Each user made about 2 changes a second: appends, rewrites in place and
by rename up to 1.5 s after the read, creates, deletes, moves of files and directories, and `sqlite3` inserts in both journal modes. Half of the text edits went to 4 files.
Every 4 to 5 s it killed or paused a `sync` or its peer, gave that peer an old or empty disk, or killed 2 or all servers. At the end the trees had to be identical,
each edit's token in some file, and each database intact. Before `sync` landed, 4 runs of 40 s and 6 of 200 s passed, with 7,230 edits and 241 faults.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| The simulator's history check begins at the log's horizon. | As strict: the new rule NeededRecordsAreKept checks each horizon. |
| Schedules that outlast records make no retries. | A key holds only for the retention period. So no random schedule races a retry with a collection. |

## Configurations

`FIELD` stands for `--profile field --sites 6 --servers 12 --laptops 8`, and `UNDECLARED` for `--undeclared-links --min-link-share 0.3 --link-change-period 20s --link-outage 300ms`.
`LIGHT` is `directories,pins,pinned-writes,restores,command-line,webdav`, `SMALL` adds `slow-uploads`, and `ALL` is every workload. `PROCEDURES` is the first ten procedures.

| Seed ends in | Command |
| --- | --- |
| 00 | `faults --profile fibre --sites 4 --servers 8 --laptops 8 --rate 25 --cache-quota 1MB --retention 60s --workloads ALL` |
| 01 | `faults FIELD --rate 15 --cache-quota 1MB --retention 60s --workloads ALL` |
| 02 | `faults --profile fibre --servers 8 --rate 10 --cache-quota 1MB --retention 60s --procedures PROCEDURES --workloads ALL` |
| 03 | `faults --profile fibre --servers 8 --rate 15 --cache-quota 1MB --retention 20s --max-fault-duration 8s --workloads ALL` |
| 04 | `faults FIELD --rate 10 --cache-quota 1MB --retention 60s --procedures PROCEDURES --workloads SMALL` |
| 05 | `faults FIELD UNDECLARED --rate 15 --cache-quota 1MB --workloads directories,pins,webdav` |
| 06 | `faults --profile fibre --rate 15 --cache-quota 1MB --procedures crash-during-drain --workloads directories` |
| 07 | `mount-faults run --profile fibre --rate 10` |
| 08 | `mount-faults run --profile field --sites 6 --servers 8 --laptops 6 --rate 5` |
| 09 | `mount-faults applications --profile fibre --laptops 4 --rate 3` |
| 10 | `mount-faults applications --profile field --laptops 4 --rate 3 --max-fault-duration 8s` |
| 11 | `faults --rate 100 --max-fault-duration 2s --only kill,crash-loop,pause,wipe,old-disk,restart-all,throttle-all --workloads directories,webdav` |
| 12 | `faults --profile fibre --sites 5 --servers 10 --laptops 10 --rate 40 --max-fault-duration 4s --only kill,pause,wipe,old-disk,isolate-site,one-way-partition,remove-members --watcher-stride 4 --workloads directories` |
| 13 | `faults --profile fibre --rate 20 --cache-quota 1MB --max-fault-duration 8s --upgrade-from meshdrive-0.1.0 --workloads directories,pins,restores,command-line,small-edits` |
| 14 | `faults --profile fibre --sites 5 --servers 10 --rate 25 --set chunk_size=1048576 --cache-quota 8MB --max-fault-duration 8s --workloads large-files,pins,webdav,small-edits` |
| 15 | `faults --profile field --sites 6 --servers 12 --shared-hosts 3 --rate 10 --cache-quota 1MB --only retire-servers,bit-flip,drain,replace-server,wipe --workloads slow-uploads` |
| 16 | `faults --profile fibre --rate 25 --cache-quota 1MB --max-fault-duration 4s --only bit-flip,wipe,restart-all,kill --workloads pins,small-edits` |
| 17 | `faults --profile fibre --servers 7 --rate 15 --cache-quota 1MB --retention 20s --procedures restore-old-disks,long-absence --workloads LIGHT` |
| 18 | `faults --profile fibre --servers 7 --rate 15 --cache-quota 1MB --retention 20s --set repair_delay=900 --procedures long-absence,restore-old-disks --workloads LIGHT` |
| 19 | `faults --profile fibre --servers 7 --rate 15 --cache-quota 1MB --retention 10s --max-fault-duration 8s --workloads LIGHT` |
| 20 | `faults FIELD UNDECLARED --rate 5 --set chunk_size=65536 --workloads webdav` |
| 28 | `faults --inventory FILE --rate 30 --workloads directories,pins,large-files,small-edits,webdav`, on 8 servers and 8 laptops |
