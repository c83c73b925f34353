# A dry run omitted the deletion of a spatial index

**Found by** model-run independent testing, as a lead.

**How it showed.** `put -r --dry-run` of a changed `.shp` did not list the `.qix` that the real run deletes.

**Cause.** Only the save looked for outdated indexes.

**Fix.** The dry run uses the same function. A first attempt shared only the lookup, and listed a deletion after a mere `chmod`.

**Test.** `spatial_index_stays_beside_no_other_geometry` in `tests/cli/trees.rs`.
