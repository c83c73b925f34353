# The last version of a deleted shapefile was restored without its table

Found by model-run independent testing of 9eac810.

**Symptom.** After `rm roads.*` on the mount, `restore roads.shp N` with the last version brought back no `.dbf`, and exited with 0.

**Cause.** The mount adds a version of the `.shp` to the deletion of each other part. A state without a `.shx` or `.dbf` was refused only if that part existed now.

**Fix.** It is also refused if the part is deleted. An earlier version, or a time, restores all parts.

**Cost.** One more lookup for each missing part. A shapefile that has lost its table on purpose needs `--at`, as independent testing showed (`restore_refused_after_earlier_deletion_of_part.py`). That is kept: a refusal is better than a missing table.

**Test.** `version_never_selects_a_half_deleted_state`.
