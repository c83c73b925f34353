# sync saved what an interrupted pull had left

**Found by** model-run independent testing.

**How it showed.** In three ways: files were deleted from the drive when two users renamed one directory, or when sync was stopped during a rename that was undone later; and files got another file's content after an undone exchange of two directories.

**Cause.** A pull had changed the local file but not its record. Its intent was stored by path, and only another pull read it. Once the drive had the recorded version again, or the record had moved, the difference was pushed.

**Fix.** After a failure and at each start, the intents of unfinished pulls go into their records, and move with them. Such a record always leads to a pull, which restores the drive's state or keeps an edit as a conflict. A check in the push alone would have missed moved records.

**Cost.** A deletion by the user just after a failed pull is undone once.

**Test.** `interrupted_pull_is_not_saved_as_a_local_change` in `tests/cli/sync_passes.rs`, and `file_that_an_unfinished_pull_removed_returns_after_two_renames`.
