# The pause missed overwrites that kept size and modification time

**Found by** model-run independent testing.

**How it showed.** 30 of 30 such files were saved.

**Cause.** Only a new size or time counted, since a change of permissions is no overwrite.

**Fix.** A push that finds new content under the old size and time records that and saves nothing. Once the other candidates are read, the next plan counts them all.

**Cost.** Such a file is read once more.

**Test.** `overwrites_that_keep_size_and_time_pause_but_new_permissions_do_not` in `tests/cli/sync_safeguards.rs`.
