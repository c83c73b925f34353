# A failed WebDAV `MOVE` deleted its destination (K20)

Found by model-run independent testing.

**Symptom.** A `MOVE` over a directory deleted it, and then failed: for a lease on the source, for a lease on one member of the destination, or in an outage.

**Cause.** The destination was deleted first, file by file, as RFC 4918 describes.

**First fix.** A quorum confirmed the source's version and lease before the deletion. That left the other two triggers, and a test even expected 20 deleted files after a refused `MOVE`.

**Second fix.** The leases and bases of all members were checked before the first deletion. An outage during the deletion still left the destination partly deleted.

**An attempt that was undone (ef91385).** The destination was renamed aside, and deleted after the transfer. Model-run independent testing showed worse results: colleagues' working directories followed the rename, so a save
during a `COPY` was deleted with the old directory, later saves went to the temporary name, and the histories moved there.

**Fix.** One transaction gives the destination's name to the source, and marks the replaced directory in its move log (`namespace/replaced_trees.rs`). No path leads to the old entries then, so nothing
follows them. The mover deletes them, or else the recovery of orphans does. An entry that is newer than all listed ones goes to `lost+found`. With a wrong clock it is deleted instead, which is a valid order,
since its save overlapped the move. A `COPY` over the other kind builds its result under another name and then makes the same move.

A `COPY` of a directory over a directory uses the plan of `restore -r`: it overwrites the members, each unit as one, and deletes the others only when all are copied.

| Option | Why not |
| --- | --- |
| All deletions in the transaction | It has at most 64 parts. |
| A stored intent that the peer completes or undoes later | Readers see the partial tree for the whole outage. |
| Every `COPY` ends with the move | Landed and undone. Independent testing showed that the new directory ID pauses `sync` and restarts the histories after each successful request. |
| A file retains the ID of the directory that it replaces | Independent testing showed that a `mkdir` then revives the entries which a crashed mover has left. It retains a new ID. |

**Cost.** One quorum read for each member, and a second listing. The deletions have no path, so after 15 s they end the event streams that cover the destination.
An interrupted `COPY` can leave its incomplete result, or old files beside new ones. A server of an earlier release moves the remaining old entries to `lost+found`.

**Tests.** `tests/webdav/replacements.rs`, and in the simulator `directory_is_replaced_whole_or_not_at_all_whenever_its_mover_stops` and `save_during_the_replacement_of_its_directory_is_recovered`.
