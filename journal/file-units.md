# Databases and shapefiles as units

The mount saved each file apart. A writer that slept with a WAL database open corrupted a colleague's commit, a viewer's `-shm` lease
blocked all other readers, and shapefile readers saw parts of different states. Unless a result is given, an option below was rejected
by reasoning and not built.

## What the drive stores of a database

| Option | Verdict |
| --- | --- |
| All four files in one file set | Every reader needs a writable `-shm`, and `get` of the main file gives an old or torn database. |
| Checkpoint after each commit | The mount cannot make the program's SQLite do that, and local readers of older snapshots forbid it. |
| **Only the main file, with the frames applied by the mount** | Chosen. A commit is one edit of its pages. |

SQLite's own view of the main file must not advance before its checkpoint. So an inode with a log has two drafts: one that is saved, and
one that SQLite reads and checkpoints into.

## Recognizing a database and its commits

Names are not enough: `trip-journal` beside `trip` is a user's file. The mount now implements `fcntl` locks, which it needed anyway for
locks across versions and spellings. A lock on SQLite's lock bytes marks a database, also an encrypted one. The locks also give the only
commit signal of `journal_mode=MEMORY` with `synchronous=OFF`, and tell which of two open versions a thread means by `db-wal`.

Wrong guesses, each found by a test:

- A refused commit in `DELETE` mode succeeded. The `unlink` of the journal failed with `ESTALE`, and the kernel repeats a path call after
  that error. The repetition found nothing left to save. It now fails with `EIO`.
- Without a journal, a failed write in mid-commit was followed by an unlock, which the mount took for a commit of the partial pages. A failed
  read or write now abandons such a transaction.

## Open connections

| Option | Verdict |
| --- | --- |
| Lease from `open` | SQLite opens for writing to read, so a viewer blocks everyone. |
| Lease from the first write until `close` | A program that keeps the layer open after a commit blocks its colleagues all day. |
| No lease, only the etag | One commit less, but two programs with several transactions each can both fail halfway. |
| **Lease per transaction, kept for 2 s** | Chosen. |

Releasing the lease helps only if the idle connection can follow the colleague's commit. Without a log, SQLite notices by the change
counter. With one, the mount resets the log with new salts and zeroes the header of the `-shm` in the kernel's page, so that every connection
recovers and drops its cache. A database that was replaced as a whole can repeat the schema cookie, so the mount compares the schema pages
and otherwise leaves the connection on its version.

A GeoPackage's feature count can be one short when two QGIS edit sessions overlap, as on a local disk: we saw 6 for 7 features, with all features present.

On loopback, 4 writers and 2 readers on two mounts ran for 12 s on each of 4 databases (both journal modes, with and without reconnecting,
`synchronous=OFF`). No acknowledged row was missing, no refused row was present, and none of 3,069 reads failed its integrity check or went
backward. Two loops of `ogr2ogr -append` beside two readers left exactly the acknowledged features, and none of 23 GeoPackage and 35 shapefile
reads failed or was torn.

## Shapefiles

GDAL repacks by unlinking and renaming the parts one at a time, with none open at the end, and `cp` closes each part before the next. "The last
`close`" alone would publish a mixed state for both. The mount therefore compares the three headers, and holds a mismatching part back for
up to 2 s, as a durable unsaved edit.

Two states can have the same headers, so the arguments of known copying programs count too. `rsync` was left out at first, because it skips unchanged files, and so its `.dbf`
was saved before the `.shp` arrived. Nothing that it does on the mount shows what it will skip. Its parts now wait until it exits, and past the 2 s while it has a temporary file
of another part. The price is that an `rsync` of only the `.dbf` exits just before the save. The test for `mv` across file systems found that it, like `tar`, deletes each
part first, and that the deletion was saved by itself.

Failing the writes was not enough for QGIS 3.22, which still reported success: GDAL's records sit in the C library's buffer, and it ignores the
errors of the flush. The library sizes that buffer by `st_blksize`, so the mount reports 16 bytes for an existing part during an edit. The cost is
one FUSE request for each record. New shapefiles keep the large buffer.

## The loser of a race

The first design let a stale transaction take its lock and failed its first write. SQLite rolls back after an I/O error. GDAL ignores the
errors of its `DROP TRIGGER` statements, so it went on outside any transaction and committed each feature by itself. A transaction that had
waited for the lease failed too, so `busy_timeout` was of no use.

| Option | Verdict |
| --- | --- |
| Take the lease when a transaction first reads | Both appends would succeed, but every viewer would block writers or wait for them. |
| **Refuse the lock** | Chosen. `SQLITE_BUSY` leaves the transaction open, and SQLite itself retries only one that has read nothing. |

The fear that a waiting GDAL would write an old feature count was wrong for `ogr2ogr` 3.6: it has read by then, so it never waits. In 39 races at 60 ms,
with offsets of 0 to 0.6 s, each run added 10 features or none, and the stored count was right. Three Python writers on two mounts committed 45 of 45
transactions in each journal mode.

## Leases that nobody releases

In one run of the applications test, no GeoPackage edit succeeded for 25 s. A mount had been killed with the lease. That lasts 10 s, but an acceptor that
restarts times it anew, and one restarted every few seconds.

| Option | Verdict |
| --- | --- |
| The peer ends a client's leases with its connection | Needs a session in the API, and does not survive the peer's restart. |
| A new mount ends every lease of its peer | It would end those of `meshdrive lock` and of other mounts. |
| **A record of each acquisition on the mount's disk** | Chosen. It is written before the request, so an interrupted acquisition is found by its idempotency key. |

## GDAL replaces what it cannot open

Another run lost five confirmed imports from the current version. `ogr2ogr -append` had evidently found no file while its mount was down, and then deleted and
created the GeoPackage on the next mount. An outage that ends between its `open` and its `unlink` would do the same. A rule for all programs would refuse a
script that polls a file through an outage and then deletes it, so the mount refuses only processes that have loaded GDAL.

## A journal that reached the drive

A run of the applications test (seed 4009) left the newest version of a GeoPackage corrupt. A mount that resumed from a pause of 16 s had saved the journal of a transaction on version 316
as an ordinary file, and another mount rolled it back onto version 320. By the code, not by a trace: the pause used up the timeout of a query of `/proc`, and the unidentified caller then had no open database.

| Change | What it rules out |
| --- | --- |
| That timeout passes in 20 steps | A pause makes a caller unknown. |
| The database that the thread used last counts too | An unknown caller's journal becomes an ordinary file. |
| A stored journal is ignored if the database's change counter is more than 1 above that of its first page | Most outdated journals, whoever stored them. One commit by someone else looks like the journal's own, and a journal without that page shows nothing. |

### A journal that is one commit old

The change counter left two cases, both reproduced with `sqlite3`: a journal one commit old, and one without page 1. `sync` had no check at all. It fetched any
stored journal, let SQLite roll it back and saved the result. The cause is that content cannot decide. A crash just before the journal's deletion leaves the same two
files as a finished commit beside its old journal, and only the first may be rolled back. So the version must say how it was saved.

| Option | Verdict |
| --- | --- |
| Compare the two save times or version orders | A copy stores the files in either order, and the stale journal of seed 4009 came last too. |
| Require the same peer for both files | One user can store both, and a colleague's `chmod` would discard a hot journal. |
| Roll back only if `integrity_check` fails | It reads the whole database, and a half-written transaction can pass it. |
| A field in the manifest | The right design, but it changes the sealed format, the API and every client just before a release. |
| A mode bit, or constant digits in the time | `get` and `put` preserve them. After a power loss a half-written copy can still have its old time, and would lose its journal. |
| **A checksum of path and version in the time's last six digits** | Built in 1478078, and reverted. It discarded a real hot journal that arrived apart from its database ([fault 12](testing-release.md#final-check-of-36635d4)). |

So both cases remain, and `sync` has no check. The next step is for `put -r` to save a database and its sidecars as one file set, and then the field in the manifest.

The rule does not extend to a `-wal`. A log rightly applies to a committed version: a user fetches it, commits to the log, crashes, and copies back an unchanged
database with the log. Ignoring that log would lose commits, and its header does not name its base. A stale stored log is therefore still applied: with `sqlite3`, one that was a commit old replaced that commit's row.
A [later fix](bugs/k13-mount-stored-log.md) compares times and leaves a conflict copy.
