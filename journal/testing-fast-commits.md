# Independent tests of fast commits and patches

Fast commits, parent intents, compression, patches, deltas and new replica accounting arrived within an hour. The tester wrote none
of that code. It compared the checker's rules with the promises, added what was missing, and ran the fault test as the changes arrived.

## What the rules missed

| Gap | Change |
| --- | --- |
| All content was new and incompressible, so no run made a patch or a compressed chunk. | The `small-edits` workload. Its cells may share their last 45 bytes, and still encode their write. |
| Replication counted names. Acceptors now give the receipts, and they may share a host or site. | The record has each server's host and site, and the rule checks both. |
| A conflict copy was checked by size, and only if a subscriber saw it. | The audit lists and reads every copy after it has destroyed two hosts. |

## Review of the earlier corrections

The numbers are those of [Checking disks and real programs](disk-and-application-faults.md#corrections-of-the-tests).

| Correction | Verdict |
| --- | --- |
| 1: a removal ends a lease | Strict enough. Fencing is still checked across the removal. |
| 2: `EROFS` | Too weak: any call could return it at any time. Now only the `open` of an edit may, during or within 5 s of a fault. |
| 5: conflict copies | Too weak; see above. |
| 7: a missing text | Too weak: it was accepted in turns, and after any failed program. Now only vim, `install`, `mv` and `cp -f` explain it, and never in turns. |
| 8: a partial import | Too weak: any failure excused it. Now GDAL must report `no transaction is active`. |
| Pins after flipped bits | Excusing failed reads until the audit is right, since damage can be found at any later time. It also excused a pin that went backward, and no longer does. |

A first version of the rule for partial imports required a fault, and was wrong. In seed 209 two imports raced with no fault. The loser
got `disk I/O error`, as documented, on a statement whose result GDAL ignores, and then committed its 20 rows one by one.

The changed tests in `bad_environment.rs`, `database.rs`, `mount_rules.rs`, `webdav/saves.rs`, `commits.rs`, `api_files.rs` and
`deadline_tests.rs` are as strict as the promises. The offline edit that left `mount_rules.rs` is in `mount_offline.rs`. A WebDAV save by a
user who has read both versions now succeeds with a conflict copy, as the rule for base versions says, and the test compares its bytes.

## Runs

All builds are debug builds. Each run had its own 8-core virtual machine, with its data in memory. The last two digits of a seed select
its configuration, which is [listed below](#configurations). Runs took 3 minutes unless stated. These are all runs.

| Build | Seeds | Result |
| --- | --- | --- |
| f5fd39b | 100 to 115 | All 16 failed Replication, 1,051 times in all: fault A. Seed 110 also met errors 1 and 2. |
| e9ef80f | 200 to 215 | 8 passed. **6 lost a peer: fault B.** Seed 209 met the wrong rule above, and seed 210 error 3. |
| e9ef80f | Power loss, 228; upgrade | Both failed: fault B. |
| 36597ba, with fault B fixed | 300 to 315 | 14 passed. **Seed 314 failed Replication 3 times: fault C.** Seed 310 met error 2. |
| The same | Power loss, 328; upgrade | Both passed: 15,027 versions through 17 losses of power, 9 of them on all machines. |
| 821ac5d | 400 to 415 | 13 passed. **Seed 414 failed Replication 8 times: fault C. Seed 409 hung: fault D.** Seed 415 met error 3. |
| d916a2b | 500 to 515; 314 again; 531, as 510; CI's runs but the mount's | All 24 passed. |
| d916a2b | Power loss, 528, with large files, 15 to 25 ms of delay and 1,000 disk operations a second | Passed: 7,707 versions through 9 losses of power on all machines. |
| 4746138 | For 2 minutes: 600 to 615 but 602, 603 and 608; 629, 630 and 631, as 609, 610 and 607 | All 16 passed. |
| 4746138 | 700 to 715, and power loss, 728 | 15 passed. **Seed 712: fault E. Seed 706: error 4.** See the [figures](#figures-of-4746138). |
| 4746138 | 314 again; CI's 7 runs; upgrade | All passed. |
| 0d80932 | For 2 minutes: 800 to 802, 804 to 806, 809 to 811, 814, 815, and 830 as 812. For 1 minute: 831 as 807. | All 13 passed. |

The upgrade test was a script. It filled a drive of 12 peers with 5faf64b: 279 versions from overwrites, appends, patches, deletes and moves, a moved directory,
a pin and a removal. It upgraded the servers, 3 of them after a SIGKILL, and then the laptops. Every version read back on 4 peers, and the pin read offline. In
300 more writes, 333 of 343 fast proposals committed fast. Two earlier attempts on f5fd39b failed through errors of the script.

| | Fault of the product | Fixed by |
| --- | --- | --- |
| A | A retry through another server named 2 `replicas`, since one of its receipts came from the author. | 2d6021b |
| B | Two changes chose table 102. A long save on a peer with a pin ended it as corrupt, again after each restart. | 420c5d6 |
| C | Fault A remained when the retry had staged the same tree. Only runs with 1 MiB chunks showed it. | d916a2b |
| D | On the mount of a removed peer each lookup waited 10 s, so `sqlite3` ran for over 300 s. | 4991b96 |
| E | `status` reported `under_replicated` for one version until the audit gave up after 5 minutes. All 10 servers were up, and their disks had each object of the 17,892 recorded versions 3 times. Seed 302, below, may have the same cause. | [Replica accounting](replica-accounting.md#faults-that-a-check-of-the-status-found) |

| | Error of the test | Change |
| --- | --- | --- |
| 1 | The audit waited for a clean status, but a drive on 3 `field` sites always reports `single_inbound_site`. | That problem is ignored. |
| 2 | A mount was killed between a program's removal of a text and its new file, before any edit was confirmed. The text stayed missing, so Progress failed. | The user restores it. |
| 3 | The audit destroyed every server that accepts inbound connections, and then reached no quorum. | It spares one of them. |
| 4 | The status was requested at 47.985 s. A server at the same site dropped a replica with a flipped bit at 47.996 s, and the disks were copied by 48.112 s. That it answered before the drop is inferred from the LAN's round trip. | A check is discarded if a damaged server has logged a drop since just before the request. |

## Observed and not changed

- In seed 302, with a retention of 20 s, three servers still held 715 expired versions 5 minutes after a restart of all peers, and `status` reported
  `under_replicated` until they were collected. The likely cause was the pause after a pass, 4 times a duration that included timeouts. It is now bounded by the pass's work.
- Under these faults 30 to 90% of fast proposals commit in one round trip. The share is lowest with 100 writes a second and a fault every 2 s.
- Retiring half or all of the servers under every workload took 2 to 3 minutes on a saturated machine, during which no other fault is injected.
- One `rename` on the mount failed with `EEXIST` (seed 408), which the mount's page does not list.
- Exporting the unsaved edits after a mount run on `field` takes the test several minutes.

## Figures of 4746138

These runs used a debug build of 4746138, and took 5 minutes unless stated. Each had an 8-core virtual machine, with its data in memory.
Those with large files saturated it. Every run of `faults` except the first two had `small-edits`.

| Run | Profile | Peers | Seed | Faults | Versions checked | Visibility, p99 | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Every kind of fault | `fibre` | 12 | 700 | 30 | 15,987 | 235 ms | Passed |
| The same | `field` | 20 | 701 | 30 | 9,892 | 585 ms | Passed |
| All workloads and `--retention 20s`, 4 min | `fibre` | 15 | 702 | 32 | 10,492 | 258 ms | Passed |
| All workloads and `--retention 30s`, 4 min | `field` | 21 | 703 | 23 | 9,403 | 434 ms | Passed |
| `retire-servers` with `slow-uploads` and `large-files` | `fibre` | 13 | 704 | 7 | 7,242 | 232 ms | Passed |
| Shared hosts, with `directories` | `fibre` | 14 | 705 | 48 | 13,058 | 238 ms | Passed |
| `bit-flip,wipe,restart-all,kill` with `pins` | `fibre` | 12 | 706 | 110 | 11,384 | 249 ms | **CleanStatus** |
| Mounts, with 5,136 saved edits | `fibre` | 12 | 707 | 21 | 4,434 | 382 ms | Passed |
| Mounts, with 1,638 saved edits, 90 s | `field` | 14 | 708 | 5 | 738 | 344 ms | Passed |
| Applications, 2,486 operations | `fibre` | 10 | 709 | 26 | 1,628 | 188 ms | Passed |
| Applications, 2,362 operations | `field` | 10 | 710 | 53 | 1,511 | 233 ms | Passed |
| Crashes, pauses and lost disks of up to 2 s, at `--rate 100` | `loopback` | 12 | 711 | 171 | 35,510 | 78 ms | Passed |
| Partitions, crashes, old disks and removals, at 5 sites | `fibre` | 20 | 712 | 104 | 16,862 | 299 ms | **No clean status** |
| Drains, replacements and lost disks, with `large-files`, `restores` and `--retention 15s` | `fibre` | 18 | 713 | 58 | 6,684 | 380 ms | Passed |
| Chunks of 1 MiB, with `large-files`, `pins` and `webdav` | `fibre` | 16 | 714 | 52 | 12,313 | 257 ms | Passed |
| Membership and disk faults on shared hosts, with `slow-uploads`, 4 min | `field` | 19 | 715 | 13 | 5,619 | 357 ms | Passed |
| Power loss on 12 two-core virtual machines, with pins, `directories` and `large-files` | | 24 | 728 | 14, of which 6 hit all machines | 16,556 | | Passed |

- Seed 712 found a defect in the count of replicas, and seed 706 a race in the disk check. Both are fixed. Seed 712 passed at 7e5eef6, and
  seed 706 for 3 minutes at 308994c.
- In each run, 38 to 82% of the fast proposals committed in one round trip.
- Commit 0d80932 passed 13 of these configurations with new seeds, in runs of 1 to 2 minutes.

Power loss was emulated: it killed a machine's processes and dropped its unsynced writes, but tore no 4 KiB block. Those machines had
15 to 25 ms of added delay and 1,000 disk operations a second. Without the redo log's sync, that test reports lost versions.

## Configurations

`ALL` stands for every workload. Seeds 100 to 115 ran before `small-edits` existed.

| Seed ends in | Command |
| --- | --- |
| 00 | `faults --profile fibre` |
| 01 | `faults --profile field --sites 6 --servers 12 --laptops 8 --rate 30` |
| 02 | `faults --profile fibre --servers 8 --rate 15 --cache-quota 1MB --retention 20s --max-fault-duration 8s --workloads ALL` |
| 03 | `faults --profile field --sites 6 --servers 12 --laptops 8 --rate 10 --cache-quota 1MB --retention 30s --workloads ALL` |
| 04 | `faults --profile fibre --rate 10 --cache-quota 1MB --only retire-servers --workloads slow-uploads,large-files,small-edits` |
| 05 | `faults --profile fibre --servers 8 --shared-hosts 2 --rate 25 --cache-quota 1MB --max-fault-duration 8s --workloads directories,small-edits` |
| 06 | `faults --profile fibre --rate 25 --cache-quota 1MB --max-fault-duration 4s --only bit-flip,wipe,restart-all,kill --workloads pins,small-edits` |
| 07 | `mount-faults run --profile fibre --rate 10` |
| 08 | `mount-faults run --profile field --sites 6 --servers 8 --laptops 6 --rate 5` |
| 09 | `mount-faults applications --profile fibre --laptops 4 --rate 3` |
| 10 | `mount-faults applications --profile field --laptops 4 --rate 3 --max-fault-duration 8s` |
| 11 | `faults --rate 100 --max-fault-duration 2s --only kill,crash-loop,pause,wipe,old-disk,restart-all,throttle-all --workloads directories,webdav,small-edits` |
| 12 | `faults --profile fibre --sites 5 --servers 10 --laptops 10 --rate 40 --max-fault-duration 4s --only kill,pause,old-disk,isolate-site,one-way-partition,remove-members --watcher-stride 4 --workloads directories,small-edits` |
| 13 | `faults --profile fibre --sites 4 --servers 12 --rate 10 --cache-quota 1MB --retention 15s --max-fault-duration 5s --only kill,wipe,old-disk,drain,replace-server,pause --workloads large-files,restores,small-edits` |
| 14 | `faults --profile fibre --sites 5 --servers 10 --rate 25 --set chunk_size=1048576 --cache-quota 8MB --max-fault-duration 8s --workloads large-files,pins,webdav,small-edits` |
| 15 | `faults --profile field --sites 6 --servers 12 --shared-hosts 3 --rate 10 --cache-quota 1MB --only retire-servers,bit-flip,drain,replace-server,wipe --workloads slow-uploads,small-edits` |

## Results before these changes

```sh
sudo meshdrive-testbed faults --profile fibre --sites 10 --servers 20 --laptops 44 --cache-quota 32MB --duration 30m --seed 31
```

| Run, at commit 032d40a | Seed | Faults | Versions checked | Visibility, p99 | Violations |
| --- | --- | --- | --- | --- | --- |
| That command | 31 | 252 | 93,164 | 204 ms | 0 |
| The same on `field` | 32 | 236 | 88,265 | 381 ms | 0 |
| All workloads but `pinned-writes`, and `--retention 60s`: 20 peers on `fibre`, 6 min | 33 | 46 | 18,178 | 563 ms | 0 |
| The same with 24 peers on `field` | 34 | 42 | 17,645 | 1.5 s | 0 |
| The same for 8 min | 38 | 50 | 23,974 | 4.6 s | 0 |
| The same for 5 min, with `pinned-writes` and `--watcher-stride 4` | 56 | 43 | 17,047 | 3.3 s | 0 |
| `pinned-writes` with `--rate-scale 0.004 --only isolate-site`: 20 peers on `fibre`, 3 min | 54 | 18 | 506 | | 0 |
| 12 mounts on `fibre`, 5 min | 35 | 48 | 4,199 | 145 ms | 0 |
| 20 mounts on `field`, 5 min | 36 | 41 | 2,466 | 483 ms | 0 |
| Power loss with both pin workloads: 24 peers on 12 one-core virtual machines, 5 min | 41 | 17, of which 6 hit all machines | 17,822 | | 0 |
| Overload: 240 peers confined to 6 cores, 10 s | 4 | 4 | 360 | **5.8 s** | **Visibility, and Progress**: 185 of 482 writes succeeded |

Except for power loss, the runs shared one 32-core virtual machine, with their data in memory. Seeds 33, 34 and 38 together
nearly saturated it. The two long runs checked 779,424 events, with 223 omissions that faults justify. The mounts also saved
3,100 and 4,942 edits. Power loss was emulated: it killed a machine's processes and dropped its unsynced writes, but tore no
4 KiB block. Without the redo log's sync, that test reports lost versions.

```sh
sudo meshdrive-testbed faults --profile fibre --servers 8 --shared-hosts 2 --rate 10 --duration 3m --max-fault-duration 8s \
  --cache-quota 1MB --retention 20s --workloads directories,pins,restores,webdav,pinned-writes,slow-uploads --seed 52
```

A debug build of 7962484, before fast commits were enabled, passed that run with every kind of fault: 4,393 versions and 28 disk
checks. It also passed two runs of the [applications](../docs/testing/testbed.md#applications) for 80 s, with 1,199 operations in all.
