# `sync` could not move a shapefile in a full volume

Found by model-run independent testing.

**Symptom.** The quota refused the save at the new path, in every pass.

**Cause.** The drive has no move of several files, so `sync` saves the parts in one file set and deletes the old ones in another.

**Fix.** If the quota refuses the first, and all parts are unchanged files of one shapefile in that volume, `save_with_deletions` saves both as one file set.

**Rejected.** Moves of single parts would let a reader see a split shapefile.

**Cost.** A second upload, only in a full volume. The save of a new shapefile searches the unsettled files once.

**Test.** `sync_moves_a_shapefile_in_a_full_volume`.
