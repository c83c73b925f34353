# A shapefile's restore took the projection of the next state

Found by model-run independent testing of 9eac810.

**Symptom.** A reprojected shapefile was uploaded in alphabetical order. `restore roads.shp 1` then paired the old geometry with the new `.prj`, and exited with 0.

**Cause.** Where parts were saved one at a time, only the `.shp`, `.shx` and `.dbf` had to have one content during the version's lifetime. Any other part got its last version of that period.

**Fix.** The rule covers the `.prj` and `.cpg` too. A spatial index that was saved alone during the period is left out, since programs work without one.

Independent testing of that fix found two more inputs: a `.prj` or `.cpg` that only the next state has, and one that is saved alone before a transaction of the other parts. Both are refused now.

**Cost.** More restores by version need `--at`, and an index may have to be built again.

**Tests.** `version_never_selects_the_projection_or_index_of_the_next_state`, `part_that_was_saved_alone_before_the_next_state_is_not_restored_with_the_old_one`.

The second rule refused shapefiles that had been uploaded part by part, with the `.prj` last. It now applies only if the version was saved in a transaction, and replaced by a file
(`projection_that_completed_an_upload_of_single_parts_is_restored`). So a version that was saved alone can still get a `.prj` that only the next state had.

**Still open, no attempt.** A `.prj` that is deleted alone before the next transaction is not restored (`restore_omits_projection_deleted_before_next_state.py`).

Independent testing of the last rule ran 350 random histories: against 9eac810, 40 went from wrong to refused, 21 from right to refused, none to wrong, and 8 stayed wrong
(`restore_refuses_shapefile_with_added_projection.py`, `restore_pairs_uploaded_geometry_with_next_projection.py`). The first version of a shapefile that `cp` wrote to the mount is restored without
the parts that followed it (`restore_deletes_projection_of_shapefile_copied_to_mount.py`).
