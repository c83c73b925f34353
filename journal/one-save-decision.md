# One decision for every save

## Problem

44 of 70 known-issue scripts concerned the front ends. Each had got another heuristic, and 30 of the last 54 bugs in changed code were regressions of such patches.
The mount, WebDAV, `put`, `sync` and the page each combined their evidence in their own way. Several heuristics removed doubt: text that a user had saved but not read
was replaced unless a diff objected, and `put` took the exact bytes of an older version for a restore.

The invariant: a colleague's saved edit stays in the file or in a conflict copy, unless the user who replaces it has read it, or has never had any version of that file.

## Options

Figures marked (p) are those of a prototype on fd01d72. The cost is measured by 216 saves of two users in turns, in 18 workflows; fd01d72 has 20 copies and 8 errors (p).

| Option | Result |
| --- | --- |
| A visible copy unless there is a proof | Up to 114 copies (p). Compressed formats have no proof. |
| Keep every replaced version of a colleague below a hidden `/.replaced`, and delete the heuristics | 8 copies, no error, and 114 hidden files (p). A change of writer took 8.3 round trips instead of 5.7, and 600 people would keep 5.5 TB a year (p). 16 tests lost a refusal or a visible copy. It alerts nobody, and the history has those versions already. |
| Every writer's `close` saves, as on NFS | Fixed 1 script, broke 11 tests and published partial output (p). |
| **One pure function over evidence, and the base in the manifest** | Chosen. A version records its base with no request. |

`decide_save` sees, for each older version that the saver has had, a likelihood and the result of a comparison. Seeded tests of 20,000 cases each check that less evidence for the
newest version, or more for an older one, never gives a less careful result, and that no comparison causes or prevents a refusal.

The first table failed that property on paper: with a loaded document, "the colleague's added lines are missing" left a copy, and the stronger "they are rewritten" did not.
A load now clears both.

**Result.** The 216 saves leave 16 copies and no error (`turns_leave_few_conflict_copies.py`). Eight come from generating a file again unread. The other eight are saves by rename between two runs of
`sync --once`, where [nothing shows the read](sync-evidence.md). The goal of 8 would need that lack of evidence to remove doubt.

## A base that cannot be read

A version that had expired or was purged gave the same result as incomparable bytes, which raise no doubt once the newest version is read. So a stale `put` left a copy while its base
was readable, and none afterwards. `sync` took a missing base for an empty file, and so overlooked an undone deletion. The invariant, now a fifth property test: *losing a version that the saver has had
never gives a less careful result.*

| Option | Verdict |
| --- | --- |
| Compare the new content with the newest version alone | An edit that adds a row equals a stale one that brings back a deleted row. |
| Keep the older bytes on the saver's machine | It stores every file twice, and defeats `purge`. |
| Raise doubt only after a purge | An old local copy outlasts `retention`. |
| **`Comparison::Unreadable` raises doubt** | Chosen. It costs one needless copy when a user edits a file whose previous version of theirs has expired. |

Two kinds of evidence against the base do not depend on its bytes, and still count: the program has loaded the newest version as a document, or no program has opened the
synchronized file. Without the second, every first edit of a file that a colleague changed a month ago would leave a copy.

## What was deleted, and what it costs

| Rule | Cost of its removal |
| --- | --- |
| Unread text is replaced unless a diff objects | Users who generate a text again in turns, and never read it, get a copy at each turn, as for binary files. Those are the calls of the commonest stale save. |
| `put` of an earlier base's exact bytes needs no copy | A deliberate undo leaves a copy, unless it uses `restore` or `--base`. An editor that saves an unchanged old buffer makes the same file. |
| A rename over a doubtful file is a save and then a deletion | None. The copy is now made by reference, so all three are one transaction, and no content is sent. |

**A wrong guess.** Keeping the user's previous save as an unlikely base made the delayed WebDAV save below leave a copy, so its expected failure passed. But so would every deliberate undo by one
editor. It is kept only if another program made that save.

## Listing conflicts

| Option | Verdict |
| --- | --- |
| Names alone | They lack the other author for `sync`'s and the peer's own copies, whose writer is the copy's author. A change of the copy would change the answer. |
| A mark in the manifest alone | It misses copies of earlier releases, and an editor's save by rename drops it. |
| An index of the drive | It needs another log in each transaction. A walk costs as much as `find`. |
| **The mark, and otherwise a name with a member's label** | Chosen. |

The manifest's optional fields follow its fixed ones. Format 4 has a bare fingerprint of 16 bytes there, so the new list is padded if it has that length.

## WebDAV in the client simulator

Schedules of 1,000 that lost an unread edit, with the new decision and the old evidence: 222 if each program has its own `User-Agent`, and 7 if all share one. Now none of 1,500 in either mode has a violation. The causes:

| Cause | Rule now |
| --- | --- |
| A `MOVE` counted as the user's save of the destination, whatever they had read | It does only if they had the moved content, and no older one. |
| A user without a row had "never had the file" | Their rows under its earlier names and directories count, and so does any file that they had in a replaced directory. That causes a copy, never a refusal. |
| `DELETE job; MOVE new job` judged no file | Each file is judged as the successor of the one with its relative path. |

The second costs one history request for the file and two requests for each directory above it, concurrently, when a user first replaces a file that they have not read.

A first attempt used the whole trace to carry bases through a rename too. It then inherited those of a later file at the old name, and refused the deletion of a backup in 13 of 500 schedules.

The simulator also found current saves that were refused:

| Cause | Rule now |
| --- | --- |
| An outage prevented the comparison of two versions with equal bytes, and that counted as "older" | The request fails with the outage's error. This applies to the mount too. |
| A creation with an unknown outcome was pending only in its path's row, which the file's row hid | Both rows count. A repetition keeps the nanoseconds that identify the save. |
| The rows that one move of a directory left behind replaced newer ones in the move back | They are not copied. |

**Shapefiles.** A client saves one part in each request, and only a later part may show the doubt. A copy of the current parts would then have the client's new `.shx` with the colleague's `.dbf`.
The peer keeps the parts from before the first request in memory, and copies those once. Deciding at the first part would leave a copy after every current edit, since the other parts cannot be compared yet.

## What is inherent

Each row has two histories that need different answers, and that look the same to the drive. The docs state each as a limit.

| A fault | The right history with the same requests |
| --- | --- |
| `get; get;` an editor saves the first version in an unknown compression; `put` | `get; get;` an edit of the second; `put`. The bytes are unrelated to both versions in each. |
| Two people with one WebDAV name and address: `GET, GET, PUT, PUT` | One editor reads twice, saves, and replaces its own change. |
| A peer's file system is rolled back between a client's `GET` and its stale `PUT` | The peer was off meanwhile, and the client has never read the file. Every byte and time on the peer is equal. |
| A proxy delays a `PUT` past the client's next one | The user undoes their last change. |
| rclone skips an edit with the size and the second of the drive's version | There is no edit. rclone sends only the listing in both. `rsync -a` skips it on a local disk too. |
| `rclone mount` seeks in an open file after a listing, and gets the newer version | A new descriptor reads at that offset. |
| A new rclone reads from where an earlier one stopped, and gets 412 | The earlier one continues after a listing, and would mix two versions. A resumed download also opens a new connection. |
| The journal of a finished commit is stored after its database, and is applied | A crash just before the journal's deletion leaves the same two files. A local disk gives the same result. |
| A user generates a file again unread, and gets a needless copy | They save a stale local copy. |
| A user renames a file away and creates it again, both unread, and gets a needless copy | They save a stale local copy with a backup, which they delete next. The calls up to the creation are equal. |
| Ana has had the lines 1 to 30, and appends them again. Ben and then Ana delete the first line, and she gets a needless copy. | She puts the lines 3 to 30 before her old copy. The reads and the bytes are equal. |
| A database that `cp` has stored with its `-wal` gets a needless copy when the log is replayed | The log is that of [an earlier state](bugs/k13-mount-stored-log.md), and the replay undoes a commit. |
| An SQLite connection cannot commit after its directory is renamed | None is needed: a local disk gives "attempt to write a readonly database" too. |

## Needless copies that a rule has removed

| Case | Rule |
| --- | --- |
| WebDAV: a new file at the path of one that was read, and then archived with its directory | The mount's rule, which is now `Evidence::record_archiving`: only bytes that undo the colleague's change raise doubt. |
| An `UPDATE` of the newest GeoPackage, by a user who had read two versions | A commit moves rows within their page, so blocks proved nothing. Without a change of the schema, rows are now compared one by one. The change counter and the pages must also fit, since two users can make the same change. |

`sync`'s kernel leases [stay](sync-local-rules.md), and fail some opens with `O_NONBLOCK`. Nothing else finds every writer, and nothing else keeps a reader from two states of a shapefile.
