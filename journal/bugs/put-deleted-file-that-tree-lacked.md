# `put -r --delete` deleted a file that the local tree had lacked since its last `get`

**Found by** model-run independent testing.

**How it showed.** After `get -r --at`, a `get -r` of another tree, or the return of an older directory, it deleted a newer file of a colleague with exit code 0.

**Cause.** Any base that the path ever had counted as a deletion by the user.

**Fix.** Such a `get` starts a new lineage of the tree, and records which copies exist. A base allows a deletion only if its file has existed since. A directory that was created anew continues the lineage, since builds do that.

**Cost.** That `get` walks the local tree once, and each transfer writes one more row.

**Test.** `put_deletes_no_file_that_the_tree_has_lacked_since_its_last_get` in `tests/cli/trees.rs`.
