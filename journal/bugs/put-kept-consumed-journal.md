# `put` left the inactive journal that its database had consumed

**Found by** model-run independent testing.

**How it showed.** A review found that a test's input had been changed from a zeroed journal to a hot one. With the original input, a stale journal no longer refused the save, and a current one was not deleted.

**Cause.** Every inactive journal on the drive was ignored.

**Fix.** It is ignored unless this directory had it and no longer does.

**Cost.** None.

**Test.** `put_saves_a_database_with_its_journal_and_a_shapefile_as_one` in `tests/cli/trees.rs`, now with both inputs.
