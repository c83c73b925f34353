# A moved file was deleted before it was saved under its new name

**Found by** model-run independent testing.

**How it showed.** After `mv` of shapefiles, over an existing file, or to a name that collides or is not Unicode, the drive had the content under neither name until the upload ended, or for as long as it was refused.

**Cause.** Such a rename is a save and a deletion, and the planner did not order them.

**Fix.** A deletion waits while the same local file is unsaved under another path. Entries whose names cannot be saved have no node, so they are searched before a deletion.

**Cost.** The old name stays for the length of the upload.

**Test.** `moved_files_are_deleted_only_after_their_save` and `files_that_move_to_a_name_which_cannot_be_saved_stay_on_the_drive` in `tests/cli/sync_safeguards.rs`.
