# A stale save in two steps left no conflict copy

**Found by** model-run independent testing.

**How it showed.** A user deleted or renamed a file that had a colleague's save, and copied an older edit in a few seconds later.

**Cause.** The record, with its replaced versions, ended with the saved removal.

**Fix.** Such a record is stored for 30 days. While the removal is the last version of the path, a new file is compared as if it replaced the removed one. No copy is needed while the file exists under another name, as after the rotation of a log, which the content cannot tell from a stale save.

**Cost.** An unrelated new file at the path of a deleted one can leave a copy, as a save over it does. The rename of a whole directory is not covered, and keeps the colleague's version under the new name.

**Test.** `stale_creation_after_a_saved_removal_leaves_a_copy` in `tests/cli/sync_safeguards.rs`.
