# A complete pin listed files that had left it

**Found by** model-run independent testing.

**Symptom.** After a move out of the pin and the deletion of the destination directory, an offline listing showed the old names as unavailable.

**Cause.** The pin only peeked at the move's tombstone. The visibility filter checked it again at each read, which needs a quorum once the other directory looks removed.

**Fix.** The pin records such a tombstone as returned, unless a pin still has to download another part, which then does so.

**Cost.** A few rows for each move.

**Test.** `file_that_has_moved_out_of_a_pin_into_a_deleted_directory_is_not_listed_offline`.
