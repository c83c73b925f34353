# `restore -r` without a time restored part of a tree, or refused

**Found by** model-run independent testing. A colleague's change during `rm -r` hid the earlier deletions, with exit code 0. The command refused after the
move of a directory above the tree, and refused to finish its own interrupted run.

**Cause.** It derived one past time, and resolved paths at that time.

**Fix.** It walks the deleted directories by their IDs, and gives each entry the version before its own deletion. Only the deleting member's other changes end the
run of deletions, and not a version with unchanged bytes: independent testing showed that the mount saves one of a `.shp` with each deleted part. A root that a restore has created again has its old modification time, by which a repetition recognizes it and does the rest.

**Cost.** One history request for each deleted entry, as before.

**Tests.** `deletion_is_undone_whole_although_a_colleague_changed_the_tree_meanwhile`. `deleted_tree_is_never_restored_from_another_directory_of_its_path` expected the
refusal, and now expects the right tree.

**A part first.** After `rm -r e; restore -r e/x`, `restore -r e` said "is not deleted", because the first restore had created `e` as a new directory, with the default mode.
It now restores the deleted directories above its root too (`rest_of_a_deletion_is_undone_after_one_of_its_directories`).
The restore of a single deleted file by the command line does so too (`rest_of_a_deletion_is_undone_after_one_of_its_files`).
