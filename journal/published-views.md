# Published views

## The problem

A peer showed the newest head of each log, and checked at read time whether the other parts of its transactions were known. If they were not, the
previous entry was gone, and the code guessed: `is_new_name` from an in-memory map of 4,096 absences, `partial_moves.rs` from equal content IDs and
times, and otherwise it refused the listing. Each guess had been added for one case. Four rows of the known issues remained: a moved file under two
names or none on a cut-off server, refused listings, files lost between two pages, and first reads that failed on slow links. Event streams ordered a
version and the move of its directory by their writers' clocks, with three tolerances.

The simulator did not see any of it, because its listings had one page, it followed only one link from a listed version, and its streams had no prefix.
It now checks three invariants, with two new profiles:

| Invariant | Failures of the old code in 3,000 schedules | Now |
| --- | ---: | ---: |
| Some state with whole transactions has exactly the names of a listing | 10 | 0 |
| No page has a version that was saved after the first entries were returned | 138 | 0 |
| An open stream has each version that was saved below its prefix | 28 | 0 |

One further schedule listed the entry of an undecided intent, as unavailable. With the rules, seeds below 700 detect each of nine mutations. Four others
have a scenario. One of them, a server that withholds a version from a laptop, had gone undetected in 3,855 schedules.

## The rules

1. A peer publishes a version only with its closure. Until then it keeps the previous entry.
2. Servers compute long closures for laptops, which store minimums for the logs that they do not have.
3. A cursor names a snapshot.
4. A version names the logs of its directories.

They come from a design with a seeded model (5 logs, one laptop, no content). In that model, a closure that stops at unstored logs split a transaction in
4,589 of 200,000 schedules, and one without minimums in 4,165. Those figures are the model's.

## Options for the view

| Option | Result |
| --- | --- |
| Use the read watermarks as the view, and close them at read time | Rejected on paper. A server that has never read a file has no watermark, so it has no previous entry when it is cut off. |
| Store the closed version of every log with a part | Rejected on paper. It needs a migration that scans all heads, and a row for each moved file for ever. |
| Write the previous entry from the existing write hook or observer | Rejected on paper. The hook's batch is written after it returns, so it races with a publication. The observer runs after the write, so a crash or a reader can fall between. |
| **A row only while a log is held, in the head's batch and under the view's lock** | Chosen. A log without a row is published, so old databases need no migration, and the steady state stores nothing. |

A closure is tried twice. The least one is finite, so a hot pair of logs cannot starve it. But a link skips a part that a later transaction
supersedes in every log, so a peer may lack a part that the least closure names. The closure of the newest stored versions covers that.

A held entry may come from an old disk. So a row records whether its log was published after the catch-up, and only then may a `local` read use it.
Otherwise the listing fails. It used to show such a name as unavailable, which could be a file's second name.

A part that a quorum lacks is lost. That needs no comparison of roster versions, and it also ends a false minimum from a modified server.

The directories above a part are now dependencies like any other, named by the part itself. That deleted a search by directory ID which could end in a quorum
sync of all shards. Parts from before this release name no directories, and are published without that check.

## Options for cursors

| Option | Result |
| --- | --- |
| Fail a cursor if its directory has changed | A busy directory could never be listed. |
| Copy the directory at the first page | Memory and the first page's time grow with the directory. |
| Freeze only the transactions | A copy and a deletion between two pages still lose the file. |
| A snapshot on the laptop's server | The laptop's first page would come sooner. But its own saves can be ahead of that snapshot, every page would need that one server, and the entries that replace newer heads would be unsigned. Not built. |
| **Keep what the first later change of each log replaces** | Chosen. Taking a snapshot costs nothing, and listings of an unchanged directory share one. |

The price is that a laptop stores all heads of a directory before its first entries. The whole listing takes as long as before.

One changed file gives every page a new cursor, and so a new `ETag`, which broke the web page's revalidation of unchanged pages. An `ETag` without the cursor would
let a program continue an old snapshot after a 304. So a second validator covers only the entries, and the 304 carries the new cursor.

An unknown cursor is `path_conflict`, which programs already had to handle for a replaced directory.

Content adds a second cut: a file whose content is unavailable falls back to its read watermark. Within one page, a fallback is dropped if another entry depends on the
transaction that it precedes. A later page cannot change an earlier one, so with several pages only a pinned file falls back across a transaction.

## Events

A version is owed to a stream if the path that its write resolved has the prefix. A log's folded name never changes, so the logs give that path at any later time.
A write that overlaps the move of its directory counts as before the move.

Such an event could have ended the stream, as before. It is delivered instead, under the path at which it was saved. The exception is a path that another
directory has taken: a consumer would apply the event, perhaps a deletion, to the wrong file. That still ends the stream.

## Content

A history, and a read of an earlier version, resolved the newest version through the content check. After a restore had lost that content, `log` failed,
and `cat --version` answered only after its timeout. They now need no content but what they return, which deleted a second path for superseded versions.

An `offline` read of a pinned file prefers the version at the read watermark, which only the pin or a client advances. Two stronger forms were rejected:

| Option | Result |
| --- | --- |
| Prefer the pinned version even below the read watermark | Built. A connected peer then went backward after an event, which `only_a_delivered_event_supersedes_the_pinned_version` forbids. |
| Prefer any cached version | Rejected on paper. Nothing would advance it, so `offline` reads of a connected peer would stay old for ever. |

The design also had pins key their fallbacks by path, so that no move needs tracing. That was not built: a file that is moved to another pin and changed is
readable offline under its *new* name today, and that takes the trace. The trace now follows a series of moves, which closed the last such row of the known issues.

## File sets

Every part named every other, so 64 files took 64 records of 2.3 KB more, sent to 5 acceptors. Beyond 6 parts, a secondary now names only the primary.
Smaller sets keep all links, because a laptop that reads a secondary would otherwise need a further lookup, and shapefiles are such sets.

That alone was not linear: the laptop sent 426 KB for 16 files and 2,269 KB for 64, in the simulator. The no-op that settles each intent carried the primary's record
as its proof. A large primary is now left to gossip, which gives 332 KB and 1,344 KB.

## Inherent limits

| Former known issue | Two histories that look the same |
| --- | --- |
| A pinned file is unreadable offline after a look into the directory that replaced its own | The client has seen the new directory, and the laptop has none of its bytes. Whether or not the client relies on what it saw, the only answer with content goes backward. |
| The same after a lease renewal has named a newer version | As above: the reply has shown that version. |
| A directory that is filled file by file ends the pinned one early | A directory with one file that is complete, and one whose second file comes later, have the same records so far. |
| Ranges with only `version` mix two files across peers | The second peer gets the same request from a client that continues the old file and from one that begins the new file. |
| After the upgrade from 0.1.0: a keyed retry can apply twice, expired leases revive once, an unused ticket is not listed, and the directories above a pin need a connection | That release stored no note of the call, no expiry, no ticket and no listing. Its disks are the same with and without them. These are in the changelog. |

## Cost

| | Cost |
| --- | --- |
| A save | No further message, round trip or sync: the simulator's counts of round trips are unchanged. Its entry grows by 3 bytes and 19 for each directory above it, or 36 for one that was moved: about 80 bytes on 870 at a depth of 4. |
| Each arriving head | One more point read, and a lock that all shards share for the time of a write to memory |
| An intent or a part | One row with the previous entry, until the log is published and settled. The row for each returned transaction is gone, and one for each of its logs remains. |
| A laptop's first read after 300 saves by rename | Under 25 KB. It used to fetch 300 heads and 300 parts. At 60 KB/s, 16 laptops read a file with 360 such saves in 0.1 s each, where reads had failed. |
| A laptop's first read of a file whose former name has earlier moves | One more request to its server, since the closure is now transitive |
| A server with an empty disk | It fetches the earlier parts of every file in the background, not at the first read |
| A listing with several pages | At most about 10 MB for all snapshots of a peer. The command line and `sync` hold one directory's entries in memory. |
