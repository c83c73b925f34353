# `purge` removes overwritten bytes from the newest version

## Problem

A patch keeps its base, and a partly overwritten chunk stays whole. So after `purge`, the newest version of a file from 4 KiB still referred to the purged
bytes, and a member with modified code could decrypt them. The documented remedy needed a key rotation, a new upload of the whole file, and knowledge of
every copy. [Storing no patches](bugs/k45-overwritten-bytes.md) was tried earlier, and breaks the promise that a save sends only what changed.

The invariant: *after a purge, each retained version whose objects hold bytes of the purged version that the newest does not show is named in the reply, and the newest is none of them.*

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is saved again | The chunks of the newest version that are patched or trimmed and share an object with the purged tree. The cost follows the change. | The whole file: 2 GB down and up for one changed row. |
| The purged tree is collected already | Every patched or trimmed chunk | Doing nothing, which leaves the bytes of every expired version. |
| The replaced newest version | Purged too. Its successor has the same content, so nothing is lost. | Serving it from its successor's tree needs a second kind of roster record and an indirection in each read. |
| Versions between the two | Named | Purging them destroys history that the admin did not name, and they cannot be changed in place. |
| Other files | Named; `purge --overwritten` rewrites one | Rewriting them too would save versions of files that the admin has not looked at. |
| How they are found | Each server that retains one of the objects reads the index pages of its replica references, 8,192 for each request | An index from objects to trees costs every save a row for each object. Searching the directory misses moves and copies. |
| Order | The named version first, so it is unreadable whatever fails later. A repetition can still read it from the servers for an hour. | Comparing first left it readable when one earlier version was unavailable. |

A peer forgets its candidates for delta references at each purge. Otherwise a temporary file could refer to an old tree, and its rename would bring the bytes back.

## Copies of the replaced version

At first every edit of the replaced version was refused as stale, and open files on the mount failed: the purge had removed the bytes by which front ends prove two versions equal.
The invariant: *a version that changes no byte makes no copy stale.*

| Option | Verdict |
| --- | --- |
| The old etag stays a valid base, as for a repeated `.shp` | It helps only the commit. `sync`, databases on the mount and restores compare `content_id`. |
| The peer serves the purged version from its successor | `cat --version` would return a version that `purge` has reported as purged. |
| **The new manifest keeps the `content_id`** | Chosen. Every front end already takes equal IDs as a proof. A reader that was opened before the purge continues on the next version with that ID, at 2 more requests for each range. |

## Cost and limits

The search reads a server's share of the drive, and only on servers that have the bytes. Without a purge, overwritten bytes still outlive their version's expiry: servers have no key with which to remove them.

## Evidence

`purge_leaves_overwritten_bytes_only_in_the_versions_that_it_names` checks the invariant on 24 generated histories of patches, whole saves and copies.
