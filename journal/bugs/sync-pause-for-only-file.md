# A save of the only file paused the directory

**Found by** model-run independent testing.

**How it showed.** A workload without deletions paused with "would delete 1 file". So did a save that renames the only file to a backup name first.

**Cause.** The directory looked empty between two steps, and that pause lasts until the files are back unchanged.

**Fix.** An empty directory pauses only after the delay in which a vanished entry may reappear. Nothing is done meanwhile.

**Cost.** That pause begins 1 s later.

**Test.** `save_that_renames_the_only_file_away_causes_no_pause` in `tests/cli/sync_processes.rs`.
