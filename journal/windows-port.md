# The Windows port, and its tests under Wine

## Problem

Surveying software runs on Windows, and no Windows machine was available. Everything below ran under Wine 8.0, on a shared 32-core machine
with a load average between 40 and 300.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| UDP | Tokio's plain socket on Windows | Quinn's own reads `IPV6_V6ONLY` from an IPv4 socket, which fails under Wine with error 10045. A fallback would leave the shipped path untested. |
| Programs in the fault test | The Windows builds of SQLite, Python and GDAL | Wine's share modes do not see Linux programs, so open files would go unnoticed. Wine's `cmd` mishandled a redirected block. |
| Network in the fault test | Wine's server runs in the site's namespace, since it creates all sockets. | Loopback has no partitions. |
| Start at login | One supervisor for the peer and all directories, from the `Run` key or an autostart entry | A Windows service needs an administrator, and runs as another user. |

Cold builds of `meshdrive.exe`, with the standard library, in CPU minutes:

| Profile | Time |
| --- | --- |
| `release` without LTO, at level 1 | 22 |
| `dev` with everything at level 1 | 28 |
| `dev` with dependencies at level 1 and the workspace at 0 (`quick`) | 15 |

## What the fault test found

Its first run of 30 s passed. Four runs of 3 minutes all failed.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 2 | A Linux directory paused for a mass deletion. | A directory's old name was seen to vanish before its new one appeared, and only the directory's own key was delayed. A second rename during the first found no source, because the events of a move arrive before its records. | The delay covers the entries. A busy key stays a source. |
| 3, 4 | The peer could not bind its port after a kill. | Wine's server keeps the socket of a process that is killed during a receive: once in 17 kills under traffic, never in 12 without. | The test gives that peer a new port. |
| 5 | Three new files were never saved. | Wine reports changes in a renamed directory under its old name, as far as the logs show. | Under Wine, such a rename restarts the watch. |
| Not failures | GDAL reported `disk I/O error` for a GeoPackage. | The scanner had the journal open when SQLite deleted it. Wine lets the next transaction open such a file. | On Windows the sidecars of an open database are not opened. The watcher library still opens each new file, so the test uses WAL mode, as QGIS does. |
| Not failures | 28 to 209 duplicates of about 250 files | A kill between a directory's rename and its record, then another rename | `MoveRecords` |

With those changes seeds 2 to 5 passed. `MoveRecords` then made seed 6 fail: a file left its owner's directory, moved by a laptop whose user had never
touched it. That laptop had repeated a colleague's rename and was killed before the record, so the rename looked like its user's. The logs showed
why so much was in flight: on each laptop, 4 to 7 of about 40 renames of directories arrived as one, and the others file by file.

| Cause | Change |
| --- | --- |
| A new directory was created before its listing could show that it was a rename. | It waits for the listing. |
| A rename changes a file's change time, so the file counted as edited, and survived the next rename as a conflict copy. | The record gets the new stamp. |
| Nothing distinguished the two kinds of local rename after a kill. | An intent precedes a repeated one. |
| A download's temporary file stayed in a renamed directory (seed 42, without Wine). | Such files are deleted whenever no job runs. |

These four were measured only together. Seed 2 had 209 duplicates at first, 34 with `MoveRecords`, and 5 with all of them. Seeds 6 and 42 had 0 and 2.

Runs of 3 minutes after that, all passed:

| Seed | Longest fault | Faults | Shared edits | Duplicates | Until identical |
| --- | --- | --- | --- | --- | --- |
| 2 | 8 s | 41 | 729 | 5 | 13 s |
| 6 | 4 s | 78 | 702 | 0 | 9 s |
| 7 | 4 s | 71 | 648 | 2 | 63 s |
| 8 | 20 s | 25 | 661 | 34 | 53 s |
| 9 | 4 s | 68 | 917 | 1 | 5 s |
| 10, release builds | 4 s | 76 | 930 | 0 | 5 s |

In the last run GDAL once failed to open its file, with a sharing violation. The probe for open files causes one if the two opens coincide.

## Open

- A file that is fetched just before a kill has no record. If a colleague renames it before the restart, it is saved again under its old name.
  That is the likely cause of seed 8's duplicates.
- Windows reports no opens, so a program without a lock file gets its lease only with its first write.
