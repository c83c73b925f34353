# `put` and `get` left an outdated spatial index

**Found by** model-run independent testing.

**How it showed.** GDAL deletes the `.qix` when it moves a feature. The other side kept its index, and spatial queries missed that feature.

**Cause.** Transfers delete nothing, except for the sidecars of SQLite.

**Fix.** A transfer of a changed `.shp` removes the indexes that its source lacks, on the drive in the same transaction.

**Cost.** Three lookups for each replaced `.shp`.

**Test.** `spatial_index_stays_beside_no_other_geometry` in `tests/cli/trees.rs`.
