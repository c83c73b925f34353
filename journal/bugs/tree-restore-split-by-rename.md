# A rename split a tree restore between two directories

**Found by** model-run independent testing. A colleague renamed `job` during its restore. The remaining files went to a new `job`, and the report had no failure.

**Cause.** Each file was written by path, which creates missing parents.

**Fix.** Each restore names the ID of the parent that the plan has listed or restored, and fails if the path leads elsewhere. It also fails if its parent could not be restored. WebDAV's copy over a directory uses the same steps.
Following the directory was rejected: a repetition would look at the old path again.

**Cost.** After the failure of a directory, the files below it wait for the repetition. The parent of the root, and a directory that an undeletion finds existing, are not bound.

**Test.** `restore_fails_instead_of_creating_a_directory_that_is_moved_away_meanwhile`.
