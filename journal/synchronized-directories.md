# Synchronized directories

## Problem

An offline laptop could not save, and Windows had no safe interface. Programs must work on ordinary files, so nothing can refuse
their `open` or `write`. Every promise has to be kept afterwards, by a process that can be killed at any moment.

## Decisions

The alternatives were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Structure | A planner without I/O over three states of each path. It visits only unsettled paths, and jobs lock their paths. | Whole passes: one large file would delay every small save. |
| State | Outside the directory, with the root's file ID | A marker inside: it is copied with the tree, and `put -r` would save it. |
| A save with an unknown outcome | Its hash is stored first, and a fetched version with that hash becomes the base. | Repeating the idempotency key needs the old bytes. |
| Conflicts | Copy all parts, then replace | Renaming them: a crash between two renames splits a shapefile. |
| Replacing a file | Exchange, check the displaced file, and exchange back if it is in use | A check before a rename leaves a window that a pause makes arbitrarily long. |
| Databases | Saved when closed; SQLite itself applies a leftover log. | A snapshot of each commit takes locks in the program's database. The cost is that colleagues wait for the close. |
| Others' leases | Hints on the event stream, then a quorum query | Polling listings grows with the tree. |
| Editors that keep an old version in memory | The shared comparison, presuming a current edit unless access times disagree | Presuming a stale one leaves a copy at every turn on a compressed format. |

## What the property test found

The end-to-end tests and the fault test had passed while these remained. The model drops a fifth of all record updates.

| Fault | Rule now |
| --- | --- |
| A shapefile was fetched into a deleted directory, or over a directory with a part's name. | A pull needs its directory, and such a part first loses its record. |
| Moves into directories that had left the other side waited forever. | They become copies and deletions. |
| A directory move carried the record of an unrecorded deletion to the new path, where it deleted the file. | Such records are removed before the move. |
| After an unrecorded deletion, an unrelated new file followed a rename and replaced the renamed file, in either direction. | An edit follows a rename only with the recorded file ID. A file that a colleague has changed is not renamed. |
| After an unrecorded rename, a file that the user moved back matched its old record, and was deleted. | A deletion on the drive removes only a file with unchanged metadata. |

The wrong guess was that a record always describes the file that is at its path now.

## Figures

docs/sync.md has them. The median from save to read was 88 ms, of which 10 ms are the wait after a close. The first save of 100,000 files of a
few bytes took 98 s. The start with those files missed its goal. Without any change for speed, it took 4.8, 4.5 and 4.5 s on a fleet of 8 peers
instead of 18, so the two figures do not compare. `ls -r` of the tree took 4.0 s there. The peer's listings dominate, and overlapping
them with the local scan would gain little.

## Open

- A kill between a rename on the drive and its record can still turn a save by rename, or an edit of a shapefile, into a conflict copy.
- Intents are not synced. After a power loss, an unrecorded save can look like a colleague's.
- A file that a power loss has truncated while it was being written is saved like any edit.

## Published figures

These were in `docs/sync.md` until 5aff9559, and were not measured again.

`benchmarks/sync.sh target/release 50000` ran once on a shared 32-core machine, with 18 peers on one disk and an emulated round trip of 60 ms.

| Figure | Goal | Measured |
| --- | --- | --- |
| A new file of 64 KiB until a colleague has read it, p99 at 50 a second | 250 ms | 107, 101, 97 ms |
| 2,000 photos, scaled down to 50 KB | 1.5 times `put -r` | 12.1, 10.4, 11.9 s; `put -r`: 10.1, 11.5, 11.6 s |
| 100,000 files in 1,000 directories: start until current, with a running peer | 5 s | **6.9, 6.3, 6.3 s** |
| The same with 8 peers at 3 sites | 5 s | 4.8, 4.5, 4.5 s |
| With 18 peers, idle for 30 s: CPU of the `sync` process, which has 115 MB | 0.2% | 0.17% |
