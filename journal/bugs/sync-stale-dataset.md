# An older dataset that was copied back replaced a colleague's save

**Found by** model-run independent testing.

**How it showed.** `cp` of an edited older GeoPackage or shapefile into a synchronized directory removed the colleague's features, with no conflict copy.

**Cause.** Units and databases with an unchanged inode were never compared.

**Fix.** Their rows are compared, and a stale save keeps a copy of the whole unit in its transaction. Bytes cannot decide, since both edits change the same pages and headers. Access times alone fail as soon as any program has read the newest version.

**Cost.** The first save after a colleague's reads the older and the newest version into temporary files. An edit that undoes just the colleague's rows leaves a copy.

**Test.** `older_dataset_that_is_copied_back_leaves_a_copy_of_the_whole_unit` in `tests/cli/sync_passes.rs`, and the test in `src/sync/executor/reversion.rs`.
