# A stale save in two steps left no conflict copy

**Found by** model-run independent testing.

**How it showed.** A user deleted or renamed a file that had a colleague's save, and copied an older edit in a few seconds later.

**Cause.** The record, with its replaced versions, ended with the saved removal.

**Fix.** Such a record is stored for 30 days. While the removal is the last version of the path, a new file is compared as if it replaced the removed one. Doing the same after a rename was undone: the content cannot tell a stale save from the rotation of a log, which then left a copy each time.

**Cost.** An unrelated new file at the path of a deleted one can leave a copy, as a save over it does. After a rename, the colleague's version stays only until the user deletes the new name.

**Test.** `stale_creation_after_a_saved_removal_leaves_a_copy` in `tests/cli/sync_safeguards.rs`.
