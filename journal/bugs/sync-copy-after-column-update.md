# An update of a whole column left a needless conflict copy

**Found by** model-run independent testing.

**How it showed.** A colleague added rows, and the next turn set one column in all rows.

**Cause.** Rows were compared whole, so each of the colleague's seemed undone.

**Fix.** A database is compared again without the columns that are new, or that have new values in most rows, if the others still identify the rows. A `.dbf` whose `.shp` is unchanged has the colleague's features, and is stale only if it restores a removed record. Comparing single values would take two similar insertions for one.

**Cost.** A second comparison before a conflict copy.

**Test.** `turns_that_update_one_row_or_a_whole_column_leave_no_copy`, `new_attributes_of_all_features_leave_no_copy` and `older_database_with_a_recalculated_column_leaves_a_copy` in `tests/cli/sync_datasets.rs`.
