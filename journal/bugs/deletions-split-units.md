# `put -r --delete` and `rm` deleted some parts of a colleague's dataset

**Found by** model-run independent testing.

**How it showed.** Only the part that the colleague had changed, or the leased `.shp`, was kept.

**Cause.** Each file was judged and deleted alone.

**Fix.** The parts of a shapefile, or a database with its sidecars, are judged together and deleted in one transaction.

**Cost.** A second round trip for each unit.

**Test.** `deletions_keep_a_unit_whole_that_a_colleague_has_changed_or_leased` in `tests/cli/trees.rs`.
