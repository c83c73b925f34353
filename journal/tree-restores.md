# Tree restores, and histories across moves

## Problem

After a program had overwritten and renamed 1,000 files, none had an earlier version: a path is a log, so the new name
started a new history. The old logs were intact, but nothing led to them, and a tree had to be restored file by file.

## A restore copies references

| Option | Result |
| --- | --- |
| Repeat the existing restore for each file | Not built. It fetches the old version to the restoring peer and saves it as a new body, with a new modification time. |
| Undo each move with a move | Not built. Moves can form cycles and leave the tree, so they need an order, and an interrupted run needs a record of it. |
| Copy the old manifest's content reference, as a rename does | Chosen. The holders only give new receipts. |

The plan is the difference between two quorum listings, one of them at the past time. It keeps no state, so a repetition does
only the rest. Each write names the etag that the plan saw. Deletions run last, so that an interruption leaves a renamed file
under both names. A failed listing fails the whole plan, because the entries that it lacks would be deleted. The cost: a renamed
directory comes back as a new directory, whose files reach their earlier versions only through `--at`.

Files are compared by `content_id`, not by size and time, which a malicious program can keep. After a key rotation a restored file has a
new `content_id`, and each repetition would encrypt it again. So two versions with equal attributes and different key
versions are compared by their bytes. A deterministic idempotency key would avoid that read, but would not tell a dry run anything.

The operations use only the `Drive` interface. The command line runs them over HTTP, and the peer runs the same code for the web page.

`benchmarks/tree-restore.sh`: 5,000 files of 10 KB, 6 servers and 2 laptops on one 32-core machine, an emulated 60 ms between sites,
three runs each. Other builds and tests ran on the machine: the load average was about 12 in the first series and 26 to 30 in the second.

| Command | First series | Second series | Content sent by all peers |
| --- | --- | --- | --- |
| `put -r`, for comparison (one run) | 7.6 s | 12.4 s | 263 MB |
| Restore after overwrites | 6.1 to 6.5 s | 8.8 to 10.1 s | 0.2 to 0.6 MB, probably the end of the overwrites' own copies |
| Restore after a deletion | 5.8 to 5.9 s | 8.4 to 10.2 s | 0 |
| Restore after overwrites and renames: 10,000 writes | Not run | 13.2 to 13.9 s | 0 |
| A repetition with nothing to do (one run) | 1.5 s | 3.8 s | 0 |

The goal is 10 s. The case with renames missed it under load: its deletions are a second stage of 5,000 commits. Running them beside
the restores was not tried. In the first series `log -r` of 60,000 versions took 1.8 s, `find` 0.2 s and `check` 3.4 s.

## Histories follow the links that moves already have

The two versions of a move name each other's log and version, for the readiness gate. Following those links needs no new stored
field. A file set that deletes one file and saves another has the same shape; it counts as a move only if size and modification
time are equal. A chain ends where it returns to the first log, so pages need no shared state and no clock orders them.

Version numbers belong to one log. A script that passes a number from `log --json` to `restore` would get a wrong version from a
followed history, so JSON and the HTTP API follow only on request. `file_id` addresses a version to which no path leads.

`log -r` and `find` walk the tree, 32 directories at once. An index by time or member was not built; on a drive of millions of files
they need a path.

## The web page

- It loads every page of a directory and renders 500 rows at a time. It polls with `If-None-Match`, so an unchanged page costs
  only headers. An event stream would hold one of the browser's 6 connections for each tab, and carry the events of the whole subtree.
- An `IntersectionObserver` for further rows stalled in the test with 5,000 files: it does not fire again if the end of the table is back in
  view before the next frame. A scroll listener replaced it.
- Playwright 1.66 sends a command that Firefox ESR 153 lacks, so the tests use 1.64. It cannot give Firefox a directory.

## A pin follows its directory

Rewriting the pin's rows under the new path would race with the sweep, which reads them in key order. The new path instead gets its own
pin, while the old one, hidden, keeps the content. Following at once and dropping the old path would unpin a directory that a program
replaces by two renames, so the old pin stays for a minute. The pin of a file does not follow the file's own rename, because editors rename files to backups.

## Published figure

This was in `docs/cli.md` until 5aff9559, and was not measured again. Restoring 5,000 overwritten or deleted files takes about 6 s (`benchmarks/tree-restore.sh`: 8 peers on one 32-core machine, with an emulated 60 ms between sites).
