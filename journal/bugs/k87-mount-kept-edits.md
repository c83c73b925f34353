# Unsaved edits were lost, damaged or wrong

Model-run independent testing found it. On a full disk no edit was kept. `retry --force` exited with 0 and replaced nothing. A flipped bit was published, and a damaged record blocked all edits and the mount.
A refused deletion kept an unrelated file.

**Cause.** Keeping made a second copy. The forced retry reused the key of a save that had been applied. The content had no checksum, and one bad record failed the list. Any file that the process had
created last passed for its temporary file.

**Fix.** On a full disk, `close` moves the draft block by block from its end, and a reserve file makes room for the record. A retry on another base has a new key. The record has a SHA-256 hash of the content,
and damaged records are reported separately. Only a file with a temporary or related name is kept.

**Cost.** 256 KiB of disk for each drive, and one more read of each kept edit.

**Test.** `moved_draft_frees_its_file_and_stays_readable`, `damaged_content_is_refused_and_a_damaged_record_hides_no_other_edit`,
`forced_retry_replaces_a_later_version_although_the_failed_save_was_applied` and `refused_deletion_keeps_no_unrelated_file`.
