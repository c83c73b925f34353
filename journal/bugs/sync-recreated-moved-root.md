# sync created a moved directory again, and emptied the local one

**Found by** model-run independent testing.

**How it showed.** After a colleague moved `PATH`, a new local file or its lease created `PATH` again. Its listing then counted as the deletion of every file.

**Cause.** Writes create missing parents, and the identity of the root on the drive was never checked.

**Fix.** The `file_id` of a top-level record identifies the root. A listing of another directory pauses. Each creation, lease of a new file and fetched deletion first asks a quorum whether the directory above it is still at its path. The API has no precondition on a parent, so a move within that round trip can still create it again; sync then pauses and deletes nothing.

**Cost.** One quorum read for each new file, rename and fetched deletion.

**Test.** `new_file_does_not_create_a_moved_directory_again` and `other_directory_at_the_path_on_the_drive_pauses` in `tests/cli`.
