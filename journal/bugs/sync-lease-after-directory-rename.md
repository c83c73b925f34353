# A lease outlived its editor after a rename of the directory

**Found by** model-run independent testing.

**How it showed.** The save reached the drive 7 to 13 s after the close.

**Cause.** The lease had followed the rename, and was released at the old path.

**Fix.** It is released where the file is.

**Cost.** One quorum read before each release.

**Test.** `lease_is_released_after_a_rename_of_its_directory` in `tests/cli/sync_processes.rs`.
