# A restart soon after a restore lost the files that were renamed since the backup

Found by model-run independent testing.

**Symptom.** Five of 6 servers were restored, and restarted while they verified their packs. After the retention period 10 to 51 of 100 renamed files were lost.

**Cause.** A restored holder [adopts](restore-loses-renamed-files.md) the tree that a new head names, in a task that first verifies the objects. The head was stored, but the task was only in memory.

**Fix.** Each start repeats that check for all stored heads, and no sweep begins while the check or an adoption runs. A stored list of pending adoptions would be cheaper,
but would not help a server that an earlier release has left in this state.

**Cost.** A server reads all its heads once after each start, in the background.

**Test.** `holder_that_restarts_before_it_has_adopted_the_tree_of_a_head_keeps_its_objects`.
