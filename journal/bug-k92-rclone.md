# rclone deleted files, skipped edits and mixed versions

Found by model-run independent testing.

**Symptom.** Files were deleted after a change of letter case, a failed upload or an outage. `sync` skipped an edit of equal size. A resumed download had two versions.

**Cause.** rclone assumes that names are case-sensitive, deletes the destination after a failed `PUT`, removes a directory recursively after listing it as empty, and sends ranges without a validator. Without a vendor it compares only sizes.

**Fix.** The peer recognizes its `User-Agent`, hides other spellings, and remembers what it last listed for each path. No reply can make rclone compare times, so the documented remote now has `vendor=owncloud`, and `PUT` accepts `X-OC-Mtime`.

**Cost.** rclone must spell paths as the drive does. Up to 131,072 entries in memory. Two rclone processes of one user name can still hide a change from each other.

**Test.** `tests/webdav/rclone.rs`, `rclone_syncs_an_edit_of_equal_size_and_survives_a_change_of_case`.

## What the server cannot detect

| Find | Why no fix was made |
| --- | --- |
| A listing moves the ranges of an open `rclone mount` read to a newer version. | The next range of the old descriptor and a range of a new one are the same request. Serving the old version to a range that continues an earlier one would mix versions for a parallel download with the same boundaries. Refusing it would fail new reads, and neither covers a seek. |
| An edit with the size and the second of a colleague's save is skipped. | rclone sends nothing. It compares checksums only if the times differ, or with `--checksum`. |
