# A moved file was deleted before it was saved under its new name

**Found by** model-run independent testing.

**How it showed.** After `mv` of shapefiles, or over an existing file, the drive had the content under neither name until the upload ended, or for as long as it was refused.

**Cause.** Such a rename is a save and a deletion, and the planner did not order them.

**Fix.** A deletion waits while the same local file is unsaved under another path.

**Cost.** The old name stays for the length of the upload.

**Test.** `moved_files_are_deleted_only_after_their_save` in `tests/cli/sync_safeguards.rs`.
