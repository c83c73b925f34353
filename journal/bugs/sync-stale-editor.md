# A stale editor replaced a colleague's save in a synchronized directory

**Found by** model-run independent testing.

**How it showed.** No conflict copy was made if both had created the file, if the colleague had renamed or deleted it and saved a new one, or if another local program had saved in between.

**Cause.** The replaced versions were only in the record of the path. A creation had none, a removal dropped the record, and any local save cleared the list.

**Fix.** A refused creation counts as an empty older version. The versions that a fetched deletion or rename takes from a path are stored for 30 days. A local save keeps them for 16 saves with the weaker presumption, as the mount does.

**Cost.** More comparisons, and a row of state for each removed file.

**Test.** `stale_editor_leaves_a_copy_after_a_creation_rename_deletion_or_other_save` in `tests/cli/sync_passes.rs`.
