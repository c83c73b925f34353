# `prefer_pinned` showed a version that was not local, if its file set deleted a file

**Found by** model-run independent testing.

**Symptom.** On a slow link, a listing switched to the 8 MB part of a file set while the pin had 3 bytes of it.

**Cause.** Only a file was preferred to a file. The set's tombstone passed, and raised the read watermarks of all parts.

**Fix.** While another part of its transaction has an older pinned version, the deleted file's pinned version is preferred to the tombstone too.

**Cost.** None.

**Test.** `listing_shows_a_file_set_with_a_deletion_only_when_it_is_local`.
