# An edit through one hard link left the other name old

**Found by** model-run independent testing.

**How it showed.** `status` said "0 pending", and the drive had the old content under the second name for 30 minutes.

**Cause.** A notification names only the path that was opened.

**Fix.** A change of a file with several links refreshes every entry with its file number. The stamp has the number of links, so that the deletion of one name does not make the other look edited, and a colleague's deletion of it a conflict.

**Cost.** One pass over the tree in memory for such a change. An edit through a link outside the directory is still found only by the next scan.

**Test.** `edit_through_one_hard_link_is_saved_under_both_names` in `tests/cli/sync_processes.rs`, and `deletion_of_two_hard_links_is_no_conflict` in `tests/cli/sync_safeguards.rs`.
