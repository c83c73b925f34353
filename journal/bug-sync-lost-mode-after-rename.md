# `sync` did not fetch a `chmod` that followed a rename

**Found by** model-run independent testing.

**Symptom.** A colleague renamed a script and made it executable. Other directories got the name, but never the mode.

**Cause.** The local rename took the newest version as its base, so no pull followed.

**Fix.** The record keeps the old mode, and a mode that differs from the drive's needs a pull. That also holds if both users have renamed the file, and after a kill.

**Test.** `execute_permission_that_changes_after_a_rename_is_fetched`.
