# The log of a `.shp` orders all parts

## Problem

`cp`, rclone and WebDAV clients save a shapefile one file at a time. Only the writers' clocks then related the parts' histories, and one version of the `.shp` could have lived with
several states of the others. `restore` guessed, with a rule for each reported history. Model-run testing left five that it got wrong or refused: it dropped a `.prj`, took the next
state's, or refused because a part had once been deleted. A WebDAV client that lost its peer after one `MOVE` left the parts in two directories.

The invariant: *while a `.shp` exists, each change of another part is in one transaction with exactly one version of it.*

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| More rules on times and contents | The last round of that turned 21 right restores into refusals, and left 8 wrong. |
| Each part's manifest lists the versions of the others | No extra version and no transaction. But it needs 7 quorum reads for each save, two concurrent saves do not see each other, and the lease of the `.shp` fences nothing. |
| Each client adds the `.shp` to its save | The mount does. A plain `PUT` cannot. |
| **The peer repeats the `.shp` in the transaction** | Chosen. It covers every interface, and needs no new stored format. |

A repetition would make a client's own etag of the `.shp` stale in the middle of its upload, which programs written for fd01d72 do not expect. So it keeps the 8 bytes of its
predecessor's salt that the etag shows, and a base with that salt and an earlier number is accepted. Each part still has its own etag, so no change of content goes unnoticed.

## What a version restores

The exact state at a version was the first plan. It fails the commonest history: after `cp a.shp a.shx a.dbf a.prj`, version 1 has no `.prj`, or not even a `.dbf`. So a restore also takes
the parts that were added next, until the first replacement or deletion. The generated test found a mistake in the first code: a set of two other parts extended a `.shp` version's state.

Two things remain that no order can decide:

- A part that is added after an upload of single files may complete that upload or begin the next. The requests are the same. It counts as completing.
- A state from the middle of an upload is exact, but useless. It is refused if the headers, or the length in the `.shx`, show that. Content only makes the restore more careful.

Changes from earlier releases, and those made while no `.shp` existed, are placed by their times between the linked ones. A version in the middle of such an upload is refused, as before.

## Moves

The first WebDAV `MOVE` of a `.shp`, `.shx` or `.dbf` to another directory moves all parts in one file set, and the later ones succeed because the history shows that they are done. A rename moves one
part: `a.dbf` to `backup.dbf` must not rename the shapefile, and editors save by rename. `/v1/moves` and `mv` also move one, because scripts move the parts in a loop and would fail at the second.

The page moved the selected parts one at a time, after checking leases, etags and destinations, so an outage split them too. It now calls WebDAV's code (`ShapefileMove`), and deletes a selection as one file set.
The transaction makes those checks, so the page's own are gone. A file set of only the selected parts would have needed no route, but it leaves behind a part that was added after the listing.

## Cost

A save of another part looks up the `.shp` on its own site's server. If there is one, the save takes a round trip for the receipts of the `.shp` and one for its intent, and leaves two more records.
One peer saves the parts of one shapefile in turn. After a key rotation, the first such save encrypts the `.shp` again. If the `.shp` is unavailable, the part is saved without it after a timeout.
A restore reads the whole history of all 8 names.

## Memory of a restore after a rotation

Only single copies took one of the 4 permits for long encryptions, so `restore -r` of 160 shapefiles of 12 MB took 1.6 GB. The permit now belongs to the encryption itself, which covers
file sets, moves and changes of attributes. The same restore then took 171 MiB, in one run of a debug build.
