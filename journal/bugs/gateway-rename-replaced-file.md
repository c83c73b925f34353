# Two SMB renames to one new name both succeeded

Found by model-run independent testing.

**Symptom.** Without `ReplaceIfExists`, the second rename replaced a colleague's file, which was then at no path.

**Cause.** Samba calls `stat` and then a plain `rename`. The drive refused the move, the mount returned `ESTALE`, and the kernel's repetition found the file and replaced it.

**Fix.** A gateway's rename of a file replaces only a target that the thread has found in two consecutive lookups: Samba's check, and the kernel's for the
rename (`is_unexpected_target`, called by `handle_rename`). Otherwise an existing target gives `EEXIST`.

**Rejected.** `EEXIST` in place of `ESTALE` alone misses a file that becomes visible between Samba's two calls. `RENAME_NOREPLACE` would skip the edit of a shapefile.

**Cost.** A table of at most 4,096 paths for each user. A client that allows a replacement also gets a collision if the target appears between the two calls.

**Test.** `test_rename_replaces_only_a_file_that_samba_has_found` and `test_concurrent_renames_to_one_name_replace_nothing`.
