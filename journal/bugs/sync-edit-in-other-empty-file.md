# sync saved an edit into another renamed file

**Found by** model-run independent testing.

**How it showed.** A colleague renamed two empty files with one modification time. An offline edit of one was saved into the other.

**Cause.** A rename was inferred from content and time alone.

**Fix.** That only proposes a rename. The drive's history confirms it, or names the real destination for the next plan.

**Cost.** One read of a history for each fetched rename of a file.

**Test.** `edit_follows_the_rename_of_its_own_file_among_equal_ones` in `tests/cli/sync_passes.rs`.
