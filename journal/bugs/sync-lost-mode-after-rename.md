# `sync` did not fetch a `chmod` that followed a rename

**Found by** model-run independent testing.

**Symptom.** A colleague renamed a script and made it executable. Other directories got the name, but never the mode.

**Cause.** The local rename took the newest version as its base, so no pull followed.

**Fix.** The record keeps the old mode, and a mode that differs from the drive's needs a pull. That also holds if both users have renamed the file, and after a kill.

**Test.** `execute_permission_that_changes_after_a_rename_is_fetched`.

**A regression that is kept.** If a second user renames the same file at once, it stays under both names (`sync_duplicates_file_renamed_on_both_sides_after_chmod.py`, found by independent testing).
That needs all that the old fault needed, and a concurrent rename.
