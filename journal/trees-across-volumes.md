# Copies, moves and synchronization across volumes

## Problem

No transaction crosses a volume, so an existing tree could not enter a home. With 21 slow sites some home is always unreachable, and in a prototype a `sync` of the root with one pending edit there stalled for 28 to 40 s.

## `cp` and `mv`

**Invariant:** a source is deleted only by the etag that was copied, and only after this run has saved its whole unit at the destination. `delete_sources` takes a value that only `copy_unit` returns.

| Option | Result |
| --- | --- |
| Copy the whole tree, then delete it | Not built. Every edit during a move of hours would be refused at the end. A deletion follows its unit's copy at once. |
| A resumed move skips files that the destination has | Rejected by reasoning. Two opposite moves would each find the content at the destination and delete their source. A move saves each unit again, without content, which invalidates the other move's etag. |
| Delete a source whose content is in the destination's history | Rejected. The only current copy of that content would go. It is refused. |
| Replace a destination whose content and time are those of an earlier version of the source | Chosen, for moves only. That is what a run leaves if the source was edited between the copy and the deletion. |
| A journal of the move on the drive | Not built. Two listings give the rest. |

`mv a b` moves into `b` if that is a directory, so a repetition would have nested the tree. A local record of the unfinished move, keyed by the source's directory ID, keeps the destination. `-T` does so from another machine.

**Found by trying it:** after a key rotation, a repeated `cp -r` refused every file. The copy is encrypted again, and its content ID came from the new root object. It now carries the original's ID, as a purge's version does.
Comparing the bytes instead would have sent the whole tree through the laptop at each repetition.

## `sync`

The first design was one engine for each scope. That needs a store, a scanner and a watcher for each, a migration of the records, and a protocol between engines for local moves. Instead the one engine's global waits became waits of one volume:

| Wait | Now |
| --- | --- |
| No job starts during an outage | Only in that volume. Its queued jobs are dropped, and planned again later. |
| Nothing is planned until every directory was tried | By volume |
| A remote deletion waits while any directory is unlisted, since it may be a move | Only for directories of its volume |
| Nothing is planned below an unlisted root | A volume's root is final, so it needs no parent. If the root cannot be listed, the homes come from the status. |
| `--confirm` waits for a complete listing | It does not wait for volumes whose listing has failed. |

A directory counts as a volume by the ID that the drive has shown, never by a record. So after a restart an unseen volume is below an unlisted root, and cannot look deleted.

A local move between volumes is planned as creations and deletions. The existing rule that holds a deletion while its file is unsaved elsewhere keeps the source until the destination is reachable. Such files do not count as a mass deletion.
The rename of a volume's own directory stays a move and fails, since copying would silently take a crew's files out of their home.

Left out: such a move uploads the content again, although `copy_version` could avoid that.

## `get -r` and `put -r`

One listing error used to turn off the check for torn file sets in the whole tree; now only below that directory. Unavailable files are fetched last, because 100 consecutive failures end a batch.
A `local` listing of a cut-off home succeeds with old versions, so `get -r /` also asks the status, and exits with 5.

`put -r /` skips what the status shows as cut off. It then deletes nothing, since a missing file may have been moved into that home. A home that is cut off after the start still ends the run, after 100 failures.
