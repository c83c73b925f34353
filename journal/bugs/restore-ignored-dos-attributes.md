# Tree restores ignored DOS attributes

Found by model-run independent testing.

**Symptom.** `restore -r --at` and `--member` counted a file as unchanged that a gateway's user had made hidden and read-only.

**Cause.** `has_same_attributes` and `convert_version` predated extended attributes.

**Fix.** Both include them. So do the comparison, the restore and the move of a directory, which had the same fault.

**Cost.** None.

**Test.** `test_tree_restore_restores_attributes`.
