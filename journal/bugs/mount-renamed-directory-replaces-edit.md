# `rm -r job; mv new job` replaced a colleague's edit with no conflict copy

Model-run independent testing noted it as a lead. With `cp -r` in place of `mv`, the same steps left a copy.

**Cause.** A removal is judged when the file is created again, and the rename of a directory creates no file.

**Fix.** Before such a rename, each file whose new path the mount has vacated is judged as a creation there. Its conflict copy is saved in the renamed directory first, so a failure loses nothing. A shapefile is copied whole. Git's own files get no copy, which git would take for a broken reference.

**A regression of the fix.** A later rename to the same path judged the same removals again, and left copies. A rename now ends them, and only the bases of the removed file itself select it.

**Limit.** The mount knows its last 65,536 removals, and none from before its start. A file that the new directory lacks is only deleted.

**Cost.** About 13 round trips for each removed file of which the user knows another version, for 64 files at a time, and a save for each copy. The mount's other changes wait meanwhile. One at a time, 40 files took 37 s with a round trip of 60 ms.

**Test.** `stale_directory_that_is_renamed_to_a_removed_one_gets_conflict_copies`. `directory_that_returns_to_its_path_gets_no_copy_of_an_earlier_removal` shows the regression.

**Regressions that are kept**, found by independent testing: each copy blocks the mount's other writes for 0.4 s at a round trip of 60 ms, and an unchanged file of over 8 MiB gets a copy too
(`mount_directory_rename_with_copies_blocks_all_writes.py`, `mount_directory_rename_copies_identical_large_files.py`). The old fault replaced a colleague's edit with no copy.

A current edit in a copied directory can leave a copy too (`mount_directory_rename_copies_base_of_current_edit.py`).

**Still open.** The first form of the fix covered a colleague who had replaced the directory too. It left copies of long-replaced files, and its repair lost that case
(`mount_directory_replacement_in_turns_loses_edit.py`). A directory that is renamed away and then deleted is not judged; that had no attempt (`mount_directory_exchange_loses_edit.py`).
