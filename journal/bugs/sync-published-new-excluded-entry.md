# An excluded path was saved if it was created after a rename above it

**Found by** model-run independent testing.

**How it showed.** With `--exclude job/pay`, a colleague renamed `job`, and a new `done/pay` was saved.

**Cause.** The parent was recorded only together with an existing entry.

**Fix.** Each directory above an excluded path is recorded when it is scanned.

**Cost.** None.

**Test.** `excluded_path_that_is_created_after_a_rename_above_it_stays_private` in `tests/cli/sync_safeguards.rs`.
