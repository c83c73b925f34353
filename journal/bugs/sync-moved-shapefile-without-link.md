# `sync` recorded no move of a shapefile

**Found by** model-run testing.

**How it showed.** A colleague edited a shapefile and moved it within a synchronized directory. A stale save at the new path, on the mount or by WebDAV, replaced the edit without a copy.

**Cause.** `sync` uploaded the parts again and deleted the old ones in a second transaction, so no history led from the new files to the versions that the user had read.

**Fix.** `move_remote_shapefile` copies and deletes all parts in one file set, which the drive [links as moves](k136-guessed-moves.md). The records follow, as for one file, so the next push saves an edit that came with the move.
The old keys are busy meanwhile. Linking only unchanged content, as the path for full volumes does, would have missed a shapefile that was edited and moved between two passes.

**Cost.** One transaction instead of two, and no upload. A colleague's lease on the old path now delays the whole move.

**Not covered.** The parts are matched by their local identity. A shapefile is still uploaded if a part was added, removed or saved by rename together with the move, or if it takes the place of a removed one that needs a comparison.

**Tests.** `fixed/stale_save_after_sync_renames_shapefile.py`, and `cases/stale_save_after_sync_moves_rewritten_shapefile.py` for what stays open.
