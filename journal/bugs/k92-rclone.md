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
| After a listing, a seek in an open file of `rclone mount` reads the newer version. | It is the same request as the first read of a new descriptor. Refusing it would fail new reads until one starts at byte 0. |
| An edit with the size and the second of the drive's version is skipped. | rclone sends nothing. It compares checksums only if the times differ, or with `--checksum`. A time that never matches would upload every file in every run. |
| Without a vendor, an edit of equal size is skipped. | rclone then compares only sizes. Refusing its uploads would stop every such remote. |

## What it can detect

A range that begins where the last one ended, but would come from another version, gets 412 (`range_does_not_continue_one_of_another_version_after_a_listing`). Serving the old version would mix versions for a new parallel download.

Only the highest offset counts, because independent testing showed that the ranges of a completed parallel download otherwise refuse the next one.

**An attempt that was undone.** An upload in the second of its modification was stored with the previous second, so that rclone uploaded it once more. That found 8 of 8 edits within that second. But model-run independent
testing showed that the false time can equal that of the version before, so that a colleague's download skips the new one, and that `rclone copy --immutable` fails for an unchanged file.
