# Leads that nobody has reproduced or ruled out

Model-run independent testers noted these at the named builds. Later commits may have fixed some.

## 77a53e7, core

- A replay of a saved file set, in a tree whose directories were being moved, got 400 "idempotency key was used with another method or body" (once). Probably K73, with
  a new error: `namespace/transactions.rs`, `acknowledge_transaction`.

## 77a53e7, operator's tools

- After a recovery from one server, a lost server that returned did not report `removed` within 8 s (with two survivors it did within 15 s). A laptop's `status` then advises `recover --lost`, not the documented `join`.
- `put -r --force` over 10 lost files took 120 s: each lost file waits for several timeouts.
- After the upgrade, offline, `ls` of the mount's root gave `EIO` although two pins lie below it, and both pins said `complete: false` while every pinned file was readable.
- After the upgrade, a new `meshdrive status` against a running old peer exits with 2 (invalid arguments).
- `settings --retention 0s --force` is accepted.
- An unsaved edit with missing ranges whose source version was undone, and whose number is used again.

## a8fb97d, paths and receipts

- Seen once: a mover on a 600 ms link was killed during a directory move. Appends below that directory stalled for up to 3.8 s (old: 0.1 s). G4 says that it blocks nobody.
- From the code: lease renewals use `resolve_at_quorum`, so writes_refused_while_ancestor_attributes_change should also end a slow peer's leases.
- From the code: keyed writes need a quorum for the shard of each former directory. Not tested with more than 8 servers.

## f064528, sync and command line

- Needless conflict copies that a8fb97d does not make: a 22 B file that ben replaced by 900 KB of random bytes, read and rewritten by ana; `sed -i` of a new `today.csv` after ben renamed the previous one away.
- Swapping two local directories gives conflict copies of the files with equal names (several times; not compared with an older build).

## f064528, membership

- `get_history_id` (io/node/src/administration.rs:45) loses its suffix when a drive with a 2-of-4 recovery is upgraded from 77a53e7, so stored bases change their history.
- 77a53e7 may reject a partial `Remove` that a non-admin server writes (state/rules.rs:81) during a rolling upgrade.
- `purge` fails if an older version of equal size is unavailable.

## f064528, storage and pins

- Not run: EIO and the probe of 61e6215; the reply limiter and the save window of ac419cc; slow sites (5457c55); pins after `recover`.

## 7e1bf71

- Core: five `offline` reads with `prefer_pinned` and `timeout_ms=1500` gave 503 on a complete pin while a server was cut off. After `mv f f.bak` and a new `f`, one pinned laptop listed the old content under both names.
- Core: an edit of 1,500 ranges to a fragmented file of 9 MB got no reply within 30 s under load (`copy_parts` decodes a whole chunk for each short run).
- Operator: `rm -r` of a directory with lost files exits with 3, as if stale. A nightly `get -r` fails for ever once a file has become a directory.
- Operator, by reading: a restore of most servers writes no recovery record, so a lost part blocks the rest of its file set (seen once). The upgrade does not build table 71, which orphan recovery reads.
- Mount: `git checkout` by two users in turns leaves conflict copies in the work tree.
- Reproduced: `rclone bisync` aborts at a conflict, since its rename of the colleague's version is refused as stale. Nothing is lost.

## 9a3ad99

- By reading: the first start in format 4 reads all packs without a rate limit.
- By reading: a version without a path for 15 s ends every event stream of its peer.
- `sync`: `rm a`, a pass, and `ln -s keep a` leave a conflict copy. After a deliberate `umount d; rmdir d`, every pass exits with 3.
- `restore -r` without `--at`, within a minute of one that changed an entry's kind, brings back temporary names.
- Mount: a single user got a conflict copy of her own version after `mv db da; mkdir db; echo >> db/fb`. A stale `cp` passes after a colleague renames the file and swaps in a copy of its directory.

## e9fcda0 and 55dc76b

- Reproduced, not fixed: the retry of a keyed `PUT /v1/dirs` of an existing directory gets 400 through a peer of 7e1bf71.

## d17f4ca

- In 2 fault runs that lacked CPU time, and not in a later one that had it, a drain stopped nearly all saves for 2 minutes ([seed 38](bugs/k59-old-fault-seeds.md)). In one, `content_unavailable` appeared for 30 s after a partition.
- Core, once each: after a pinned directory and a file swapped names, the name gave 503 offline.
- Core, by reading: the keyed retry of a tree restore refuses a `(replaced version ...)` file that its first call left, and that of an undeletion which stored no report gets 400. A server's cache index is not synced at a read.
- Operator: a live `cp` of `state/` sometimes counts as corrupt.
- Operator: after a lossy recovery, a few lost files answer "the outcome of a move or file set is unknown" until they are removed. By reading, `directory_moves.rs` fails if a recovery has lost the slot before a pending move.
- Mount: `cp -b` of a stale shapefile leaves three copies, two of them mixtures. The mount and `get` share no bases.
- By reading: when `sync` reverts the exchange of a unit, its own block makes the fetched file seem open, so that stays as a needless conflict copy.

## 9133ec1 and ea4ee39

- An admission rule of the roster that a release tightens can block the roster log in a rolling upgrade, if old acceptors have voted for an entry that it refuses.
- Mount: a program that prints and then reopens its output as a pipe saves two versions under `sh -c`. Just after `tar xf` of only a `.dbf`, a `latest` read had the old table.
- Mount: renaming a WAL database after an own commit, and then a current `cp`, leaves a copy of the user's own version.

## e47add5

- Mount: an `rsync` that is terminated during the `.shp` leaves the new `.dbf` beside the old geometry, if the record counts agree.
- The rule for pinned reads in swapped directories accepts 503.

## 9eac810 to 431ba9f

- Seen once: `/v1/info?deleted=true&file_id=X` described another file. A laptop's process exited with nothing in its log, in a run whose harness then failed. A `sync` that was paused across a restart of all servers fetched nothing for 30 s.
- Seen once: `VACUUM` on the mount got a disk I/O error in a run that switched journal modes. A race of vim edits at 9eac810 lacked 29 edits under a loose check, and none under a strict one.
- Seen once: `sync` did not notice an edit through a hard link outside its directory within 20 s. After `recover`, the history of a file whose newest content is lost gave 503.
- `dd of=FILE` on the mount closes the file before it raises Ctrl-C again, so the truncated file is saved. SQLite with `nolock=1`, no journal and `synchronous=OFF` saves no commit while it is open.
- By reading: changes of role, invitations and settings ignore `Idempotency-Key`. A WebDAV `COPY` reads each file's newest version, so it can mix a shapefile. `get` deletes an undone `-wal` whose database was not undone.
- By reading: `purge` cannot name a file of a replaced directory. A directory move whose outcome a restore has lost could leave the directory under two names.
- A stale upload on the web page creates a file again that a colleague has deleted. It replaces nothing.
- The diff library's replacement changed 47 of 3,000 random verdicts, in both directions, and missed 12 more stale edits. No real save showed that.
- With 110 concurrent saves on a slow uplink, 60, 0, 0 and 0 failed at 408cfc8, and 1 and 0 at 9eac810, on a loaded machine. Earlier runs of 9eac810 had 48, 0 and 0 of 100.

## From the checks of path claims and placement

| Lead | State |
| --- | --- |
| Two of the simulator's 20,000 seeds never ended. An upload whose remote holders were all down replaced them by each other without a pause. | It now pauses once it has made an attempt for each server. |
| Seed 16477: a holder released its surplus 1 s after a receipt that its writer still trusted, and the writer was one of the 3 keepers. | Fixed [by a rule](home-content.md#the-keeper-that-is-the-writer). |
| `get` kept needless copies while its peer restarted, because the status of a version now needs live holders. | It waits up to 8 s for the peer, once. |
| `failed_copy_does_not_restart_the_retention_period` failed at its setup. The copy probably found the released objects in a cache. | The test drops fetches during that request. In a model-run review, it still failed without the retention state that precedes a copy. |
| The fault test of `sync` under Wine once left 3 `.meshdrive-partial-` files, at a load average of 200. | Not reproduced under Wine. A file was tried once for each scan, 30 minutes apart, and stayed if it was locked, or left by a later failure. `sync` now tries each one whenever it is idle, and also deletes a read-only one. |
| An uncontended directory move once got "concurrent writes aborted each attempt", at a load average of 230. | Not reproduced. |
| **A panic.** The `field` run of `benchmarks/goals.sh` (seed 62, 88d4f1c) ended with Rust's note on backtraces. The script had deleted the log, so the process is unknown. Such a run also exceeds the script's 90 s, as fd01d72 does when two run at once. | Not reproduced. |
| With placement merged, collecting one file took 58,508 reads at 47,000 chunks in one run. Four runs before that merge took about 600. | Not explained. A clean restart took 363 reads in that run. |
| On the mount, `ogr2ogr` once could not open the `.shx` that it had just created, at a load average of 90. | Not reproduced in 1,400 such creations. By reading, the late release of the closed `.shx` made it count as an ordinary file, which fails the repeated `open`. That race is closed, but it is not shown to be the cause. |

## From tests that had failed once under load

| Test | Result |
| --- | --- |
| `outage_is_not_reported_as_an_expired_version` | The test was wrong: with a retention of 1 s, a slow setup let the servers really expire the version. It failed in 20 of 24 runs, 6 at once on 2 cores. It now runs in the simulator. |
| `outage_is_not_reported_as_corruption` | 12 of 12 runs passed, 4 at once on 2 cores. |
| `replication_chains_…` | They had 90 s in all, whatever the CPU time, and 6 of 6 runs exceeded that on 2 shared cores. They now fail if 45 s move no byte, or at twice the bytes of a copy on every server, and passed once in 108 s. At low priority on such cores, the one with 4 servers still failed in 5 of 5 runs: with 429 or "more servers are needed" in the 3 whose errors were kept. |
| `pin_with_corrupt_or_deleted_packs_…` got one 503 offline | Not reproduced. A cause that fits is fixed: objects were retained in an open pack whose file was deleted, and dropped by the next check. A sync now fails for such a pack. |
| 32 uploads of 4 MiB through 4 servers, on one core with 6 busy loops | **Open.** With a debug build, and a load of 40 to 140 on 32 cores, 8 and 15 failed after minutes with "more servers are needed". That is the symptom of [K56](bugs/k56-uploads-on-starved-cpu.md), whose fix waits a bounded time. It was not run with a release build on a core of its own. |

## Two tests that failed on a loaded machine

| Test | Cause, by reading the code | Change |
| --- | --- | --- |
| `pin_with_corrupt_or_deleted_packs_is_incomplete_until_it_is_downloaded_again`: the pin stayed complete for 60 s | The pause after a check was 1,000 times its elapsed time. The scrub of 3 MB sleeps for 60 ms, so one that ran before the damage postponed the next by a minute, as did any scheduling delay. | The pause follows the bytes that the check has covered. The test is unchanged. |
| `laptop_avoids_a_slow_gateway_until_it_recovers`: the gateway was never avoided | A server is slow at 4 times the others' delay, which load raises. The gateway's smoothed round trip also fell during the 6 counted requests. | A late answer precedes each counted request, and its delay grows from 0.4 to 1.6 s. The other servers' delay must still stay below about a tenth of that. |

## A regression of interrupted uploads

`upload_survives_an_outage_and_the_crashes_of_both_ends_of_its_site_tunnel` requires fewer than 1.3 copies. At d05356d, on a loaded machine, it sent about 1.45 once and passed twice.
The same load on release builds sent 1.22 and 2.57, against 1.11 and 1.16 at dbd171a. Streamed saves, which its files of 5 MB now are, are the first suspect.
The [cause](bugs/streamed-chunks-leave-twice.md) is fixed.
