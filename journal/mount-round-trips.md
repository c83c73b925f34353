# Round trips of the mount

Saves through the mount cost 7 to 20 WAN round trips, and `git clone` of 20 files 665. `benchmarks/round-trips.sh` counts
the records that a laptop commits, which do not depend on load, and `strace -T` shows which call waits. The times below are from
debug builds on a machine with a load of 60 or more. At 60, one fast commit took 1.1 to 1.25 round trips of 60 ms.

| Change | Gain by itself |
| --- | --- |
| [Databases as units](file-units.md) | A commit of an open connection: 6.1 records to 1.1. `ogr2ogr -append` to a GeoPackage: 34 to 7. |
| [Fast commits](fast-commits.md) | 2 round trips to 1 for each record. |
| The last save ends the lease | An overwrite and each file of `cp -r`: 3 records to 2. vim: 16 to 13. `git clone`: 291 to 227. |
| Attributes as an edit of no bytes | `chmod` and `utimes`: 130 ms to 70 ms, also for a file of 20 MB. `rsync -a` makes both calls for each file. |
| `rmdir` lists the predicted directory beside its quorum read | 3 round trips to 2. |

With all of them, the medians of one run at a load of 100 to 150 were 2.7 round trips for an overwrite, 5.8 for `sed -i`, 2.9 for a file of `cp -r`,
8.3 for one of `rsync -a`, 1.6 for one of `rm -r`, 1.7 for a commit, 15.4 for `ogr2ogr -append`, and 307 for `git clone`.

## Ending the lease

A write without a lease already ends one, but it takes the next epoch, which the fencing checks forbid while a lease is live. The
new record keeps the epoch, as a release does. It needs no new encoding, only one more case in the acceptors' rule.

A failed `fsync` may have been applied without the release, and its retry at `close` returns that record. So a `close` after a
failure releases separately.

## Rejected by reasoning

| Option | Why not |
| --- | --- |
| No lease for a new file | `O_EXCL` would not hold between machines, and a shell would lose an edit silently: it ignores the error of `close`. |
| Releasing after `close` has returned | A colleague who is told "saved" could still get `EBUSY`. |
| A database's first commit ends its lease | A process with one commit would take 2 round trips instead of 3. But GDAL writes features and counts in separate transactions, and a colleague could come between them. |
| `rm`, `mv` and `put --force` on the command line without their quorum read | One round trip less. But a write resolves directories locally, so just after a colleague replaced a directory they would change the file in the old one. |

## Found on the way

- git tests for symbolic links by replacing a file of its own with one, and removing that. The link did not count as the process's save,
  so the removal was refused as stale, and git left the link in `.git` without a word. A warning in the benchmark's output showed it.
- The mount told the last `close` from that of a duplicate by the path in `/proc`. During a rename the kernel still has the old path, so
  a child's `exec` saved a partial file and ended the lease. A test failed twice under load. It now compares inode numbers too.
- Two overlapping QGIS edit sessions leave a GeoPackage's stored feature count at 6 for 7 features on a local disk as well, in each of
  three orders of their commits. It is GDAL's cache, not the mount's.
- The kernel keeps a directory's `flock` by inode and sends no request. With one inode for all spellings it skips a rename that changes only letter
  case, and reports success. A lookup does not say which call it is for, so the mount reads that from `/proc`, and gives a rename a second inode.
  Under Yama that file is unreadable, every spelling got its own inode, and `flock` was granted once for each. Now the `open` of a second inode fails with `ESTALE` while another is
  open, and the repeated lookup gets that one. `ESTALE` from the lookup or from `getattr` would also cover a working directory, but would use up the one repetition that opening a file below needs.
- The test of that working directory failed once beside other fleets: `.` was opened and locked although another spelling was locked. The probable cause is that the parser rejected a line
  of `/proc/locks` ([fault 15](testing-release.md#final-check-of-36635d4)), so the mount now searches the text. That file is also no snapshot. While the locks of 400 other files kept changing, 1,633 reads omitted 0.7% of 100 held locks, and one lock at most 3 times in a row. The mount now
  reads it 10 times, checks every open spelling, and refuses the `open` if the query fails. That makes the fault rare, not impossible.

## Creations in one directory

The kernel holds a directory's lock during a create request, which waited for the lease. So a directory took one new file for each round trip, and each
creation delayed the lookups there.

| Option | Verdict |
| --- | --- |
| Reply before the lease arrives | `O_EXCL` would not hold, and `open` could not refuse offline. |
| Decline create requests, so that the kernel sends `mknod` and then `open` | It does that for the whole mount, and `mknod` has no flags, which the units need. |
| **Fail with `ESTALE`, and delay the kernel's second walk of the path** | Chosen. That walk holds no lock. The kernel repeats only once, so a thread that has had `ESTALE` waits as before. |

With this and fast commits, the median save-to-read of 50 files a second in one directory fell from 1,855 to 161 ms. We did not measure this change by itself on a quiet
machine. The measurement ran seven drives side by side to save time, which was a mistake: p99 with 30 directories ranged from 216 to 1,091 ms, in the order of the time that
the host withheld (2, 32 and 93 CPU seconds), and `du` did not finish.

## Sequential calls of the front ends

`ROUND_TRIP_MS=200 benchmarks/round-trips.sh` works three directories below the root, and `RUST_LOG=meshdrive_client=trace` shows each call with its duration. These are
single runs of debug builds at a load of 40 to 120 unless stated, in elapsed round trips. They predate path claims, so each write has one more round trip, to confirm its path.
The last column counts the commits' own round trips in the trace.

| Task | Before | After | Change | Sequential, without confirmations (goal) |
| --- | --- | --- | --- | --- |
| `sync`: a new file, until a colleague has it | 7.3 | 2.5 | Its directory was located by 5 quorum reads in sequence, one for each level. The write's `parent_id` now checks it. | 1 |
| `rsync -a`, each file | 12.4 | 8.8 | The rename saves the mode and the time. | 4 (4) |
| `cp -r`, each file | 4.6 | 3.3 at a load of 300 | The next lease is acquired beside the save. | 1.1 (1.2) |
| `mkdir`, `symlink`, a directory's `chmod` | 3.1 | 2.1 to 2.4 | No quorum read first: `parent_id` or the etag ties the write to the directory. | 1 |
| `put --force`, `rm` | 3.2 | 2.5, 2.4 | The write uses this peer's version, and only a refusal asks a quorum. Writes confirm their paths now, so the objection above has gone. | 1 |
| `mv` | 4.2 | 3.6 | The same | 2 |
| `git clone` of 100 files | 805 | 875 at a load of 300 to 440 | The changes for `mkdir` and `cp` | About 370 (367) |
| Overwrite | 4.5 | | None: a lease and a save | 2 (2) |
| `sed -i` | 8.1 | | None: a lease, a save and a move | 4 (4) |
| `rm -r`, each file | 2.4 | | None | 1, and its `rmdir` (1) |
| A commit of an open SQLite connection | 2.4 | | None | 1 (1.5) |
| WebDAV: save, `MKCOL`, `DELETE`; `MOVE` | 2.2 to 2.3; 3.3 | | None | 1; 2 |

**A wrong guess.** The search of a file's history before the first overwrite looked like another round trip. The site's server answers it: a colleague's unread file took 4.4, as did one after a colleague's turn.

### `cp -r`

The lead was to take no lease for a creation without `O_EXCL`. But `strace` shows that GNU `cp` creates with `O_EXCL`, as do `rsync`, `sed` and git.

| Option | Verdict |
| --- | --- |
| No lease without `O_EXCL` | It gains nothing for those programs. `echo >> new` on two machines would both succeed, and one line would end as an unsaved edit. |
| No lease in a directory that the process has just created | `O_EXCL` would not hold there. |
| A timed delegation of a new directory | It would also halve git's checkout. Every other peer's creation there would have to wait for its end, or recall it. Not built. |
| **Acquire the next file's lease early** | Chosen. The source is the descriptor with the same name, and the first file shows the order: by inode, as listed, or by name. The lease is real, so safety does not rest on the guess. |

A wrong guess refuses that name to others for 3 s. So the mount predicts only in a directory that the thread has created: after `cp a b drive/`, a lease of `c` would refuse a colleague's turn.
A copy within the mount, `tar` and git's checkout have no such source, and take 2 round trips for each file.

### Attributes

`chmod` and `utimes` return before their commit only for a hidden file that the process has created with `O_EXCL`. For any other file, a script may tell a colleague to run what it has just made executable.
A history took two parts of a transaction for a move if their sizes and times were equal, and now also if their content is. A move that sets the time of an empty file, or that meets a new drive key, shows as a deletion and a creation.

### What remains

`git clone` misses its goal of 22 s by its local work: 370 round trips are 22.2 s. Before these changes it made 176 lease calls, 157 saves and deletions, 18 moves, 18 `mkdir`s, 2 changes of attributes and 19 quorum reads, in sequence except for some renewals. The reads have gone, and 13 leases of hooks overlap. 200 of them are the checkout,
where each `open` has `O_EXCL` and each `close` is a save. Only a delegation or write-back would remove them. Clone locally into a synchronized directory.

## With path claims

One run of `benchmarks/round-trips.sh` on f5c89c7, release build, at 60 ms. The figures are elapsed times divided by that round trip, so they include local work.

| Task | Round trips | Goal |
| --- | --- | --- |
| Overwrite a small file | 2.4 | 2 |
| `cp -r`, each file | 1.3 | 1.2 |
| `sed -i` | 4.8 | 4 |
| `rsync -a`, each file | 4.9 | 4 |
| `rm -r`, each file | 1.3 | 1 |
| A commit of an open SQLite connection | 1.4 | 1.5 |
| `git clone` of 100 files | 435 (26 s) | 22 s |

## Published figures

These were in `docs/mount-speed.md` until 5aff9559, and were not measured again.

`benchmarks/interfaces.sh` saves at one site and reads at another, with one process (`curl`, `meshdrive` or `cp`) for
each operation. These are milliseconds, as the median (and the worst) of 3 runs, with 6 servers on the loopback and the
one disk of an otherwise idle 32-core AMD EPYC virtual machine. There is no network delay. They predate fast commits and streaming reads.

| Interface | Save 10 KB | Read 10 KB | Save 512 MiB | Read 512 MiB |
| --- | --- | --- | --- | --- |
| HTTP | 17 (19) | 11 (12) | 2,872 (3,949) | 1,591 (2,354) |
| Command line | 13 (16) | 9 (11) | 1,589 (1,904) | 1,451 (1,461) |
| Mount | 16 (19) | 4 (5) | 2,371 (2,661) | 669 (2,396) |
| WebDAV | 17 (19) | 12 (14) | 2,897 (2,963) | 1,517 (1,570) |

`benchmarks/mount-reads.sh` with 5,000 files, release builds and no WAN, in 3 alternating runs on an otherwise idle machine:

| | fd01d72 | 5d165ad1 |
| --- | --- | --- |
| First `ls -l`, ms | 1,422 to 2,039 | 610 to 789 |
| `get -r`, s | 4.7 to 6.6 | 1.7 to 2.0 |
| `cp -r`, s | 20.1 to 29.0 | 15.1 to 18.4 |
| 20 point samples of a GeoTIFF that touch 26 chunks, MiB fetched | 56 to 59 | 26 |
| `cp` of 170 MiB within the drive, ms | 1,368 and 2,816; one run timed out | 29 to 46 |

### Measured on an emulated WAN

```sh
cargo build --release --workspace --bins --examples && sudo benchmarks/mount.sh
```

This runs seven drives side by side on one 32-core AMD EPYC virtual machine, so they compete for its cores and its disk. Sites are 60 ms
apart, and every result is checked. A cell is the median of 3 alternating runs of commits 5faf64b and 6a77c71, with the range in parentheses. The slowest
run lost the most processor time to other tenants of the host. The first two tables show elapsed time divided by 60 ms, which includes local work and the program's start.

| Task on the mount | 5faf64b | Now | Goal |
| --- | --- | --- | --- |
| Overwrite a small file | 6.5 | 2.4 (2.4-2.4) | 2 |
| `sed -i` | 13.4 | 5.4 (5.1-6.0) | 4 |
| `cp -r`, each file | 6.6 | 2.9 (2.6-3.1) | 2 |
| `rsync -a`, each file | 19.8 | 8.2 (7.5-8.8) | 6 |
| `rm -r`, each file | 2.3 | 1.3 (1.3-1.4) | 1 |
| A commit of an open SQLite connection | 13.1 | 1.8 (1.6-2.1) | 2 |
| A `sqlite3` process with one commit | 17.9 | 3.9 (3.9-4.2) | |
| `ogr2ogr -append` of 10 points to a GeoPackage | 75.0 | 14.7 (12.9-17.1) | 15 |
| The same to a shapefile | 20.1 | 7.2 (5.8-7.3) | |
| vim, from start to exit | 34.3 | 16.9 (16.4-17.3) | |
| `git clone` of 100 files | Stopped at the limit of 70 s | 487 (462-528), or 29 s | |

| Task | WebDAV at 5faf64b | Now | Command line at 5faf64b | Now |
| --- | --- | --- | --- | --- |
| Overwrite (`put --force`) | 2.5 | 1.4 (1.4-1.5) | 3.8 | 2.8 (2.5-3.4) |
| New file | 2.5 | 1.8 (1.6-1.9) | 2.5 | 1.7 (1.6-2.4) |
| New directory | 2.5 | 1.7 (1.5-1.7) | 2.3 | 1.5 (1.5-1.5) |
| Rename | 5.8 | 2.8 (2.6-2.9) | 6.6 | 3.7 (3.5-3.9) |
| Delete | 2.5 | 1.7 (1.6-1.8) | 3.4 | 2.4 (2.4-2.5) |

For save-to-read, the mounts of 6 laptops at 6 sites create 50 files of 64 KiB a second for 15 s, in an open loop. After each `close`, another mount polls
until it has read the file. The case with 30 directories runs first, while the other drives are busiest.

| Milliseconds | 5faf64b | Now |
| --- | --- | --- |
| 30 directories, median | 413 (400-452) | 205 (166-373) |
| 30 directories, p99 | 539 (517-630) | 499 (216-**1,091**) |
| One directory, median | 1,855 (1,821-1,912) | 161 (155-176) |
| One directory, p99 | 4,469 (3,970-5,055) | 203 (170-290) |

The scans have no WAN, and both the drive and the local directory are on tmpfs.

| `ls -l` of 20,000 files, ms | Local directory | 5faf64b | Now |
| --- | --- | --- | --- |
| First run | 156 (135-174) | 5,592 (5,241-6,073) | 5,859 (5,305-6,023) |
| Second run | 156 (125-173) | 2,493 (2,335-2,690) | 136 (131-153) |

In one run of `benchmarks/scans.sh` at commit bb886dc, on a shared machine, `du` of 100,000 files took 40 s at first. The next three took 1.0, 1.2 and 1.3 s,
which is 5 to 6 times the 0.2 s of a local directory (goal: 5).
