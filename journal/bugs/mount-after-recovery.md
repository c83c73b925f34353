# After a recovery, the mount could not read a file whose last save was undone

Model-run independent testing found it. `open` waited 10 s and gave `EIO`, also after a remount.

**Cause.** The mount never shows a version below the highest that the user has seen, and a recovery lowers that number.

**Fix.** Before it waits for that version, the mount asks a quorum. A lower answer removes the undone etags. Storing the bases by history ID was rejected: a running mount would miss the change, and forgotten bases let a stale save pass.

**Test.** `undone_version_sets_no_minimum_and_leaves_the_reader_stale`.
