# sync renamed a colleague's new directory

**Found by** model-run independent testing.

**How it showed.** An offline rename of `job` was applied to a new `job` that a colleague had begun after moving the old one.

**Cause.** Any new version of a directory counted as the recorded directory.

**Fix.** A directory with a new version is the recorded one only if a child has its recorded `file_id`. Local changes follow the recorded directory to its new name, and an edit is never rebased onto a file of another directory. Following a single child without checking the others made the property test loop (seed 338).

**Cost.** An empty directory whose attributes a colleague had changed survived a concurrent deletion, until [a later fix](client-regressions.md).

**Test.** `changes_follow_a_renamed_directory_and_spare_a_new_one_of_its_name` in `tests/cli/sync_passes.rs`.
