# `restore -r` without a time restored another directory

**Found by** two model-run independent testers of 77a53e7. Exit code 0, and the path then held another job's files.

**Cause.** The command derived a time from the deletions, and resolved the whole path at that time. A directory on the path had been moved there during the run of
deletions, or after it.

**Fix.** The run of deletions ends at the last move onto the path or above it. If the path led to another log at the resulting time, the command refuses and says what to do.

**Later.** [The plan no longer uses a time](undelete-restored-part-of-tree.md), so it follows the moved directory.

**Test.** `deleted_tree_is_never_restored_from_another_directory_of_its_path`.
