# A gateway confirmed flushes of a shapefile without storing them

Found by model-run independent testing.

**Symptom.** After a crash of the user's mount, the flushed edit was neither a version nor an unsaved edit.

**Cause.** `sync_file` only checked the lease of a part, because a shapefile is saved when its last part is closed. The close of a part beside an open one stored nothing either.

**Fix.** On a gateway, `store_part` makes a part's draft a provisional edit before the call returns. Its callers are `sync_file`, `flush_part` and
`finish_edit_if_closed`, which also follows a rename into a part. The edit's end removes the copies. After a crash they are one incomplete unit, which is exported and not retried.

**Rejected.** A save at each flush would publish parts that do not match. A retry when the headers agree would rest on a guess from content.

**Cost.** One local copy of the changed ranges, with an `fsync`, for each such flush or close. No messages.

**Test.** `test_flushed_and_closed_parts_of_a_shapefile_outlast_the_mount`.
