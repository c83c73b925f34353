# `unsaved retry` deleted a part that it had not saved

Model-run independent testing found it. Release 0.1.0 had kept a `.shp` and a `.dbf`, and the save of the `.shp` had been applied. The retry exited with 0 and deleted both edits.

**Cause.** The file set was sent with the key of the first file's save, and the refusal of that key was taken as proof that all were applied.

**Fix.** Files that were kept separately are sent with a new key. A newest version with an edit's size and modification time is a valid base for it.

**Test.** `retry_saves_all_files_of_a_unit_although_the_separate_save_of_one_was_applied`.
