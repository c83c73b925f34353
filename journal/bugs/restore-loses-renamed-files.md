# After a restore of their holders, files renamed since the backup were collected

**Found by** model-run independent testing.

**Symptom.** Six servers were restored, and two others still had the renames. After the retention period, 40 of 40 files were lost although the backups had their content.

**Cause.** The restored holders had replica references only for the old names, whose versions were superseded.

**Fix.** A server that a new head names as a holder under an earlier boot, and that retains the tree without a replica reference for that file, takes one.

**Cost.** One lookup for each such head.

**Test.** `restarted_holder_without_its_reference_adopts_the_tree_of_a_new_head`.
