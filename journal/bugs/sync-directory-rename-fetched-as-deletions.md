# A running sync deleted the files of a renamed directory

**Found by** model-run independent testing.

**How it showed.** After a colleague's rename of a directory, its local files were deleted and fetched again. With one file open, the others stayed missing.

**Cause.** The deletion event of the directory delayed only its own key, so the pulls of its files began before the new name was known.

**Fix.** The delay of a directory that has changed on the drive applies to everything below it, and so does the wait for unlisted directories. If the event of the new name is over 1 s late, the files are still fetched again; none is lost.

**Cost.** The deletion of a directory is fetched 1 s later.

**Test.** `entries_of_a_directory_that_left_the_drive_wait_for_its_delay` in `frontends/client/tests/sync_convergence.rs`.
