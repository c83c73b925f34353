# Copies of shapefiles were mixed, broken or silently unsaved

Model-run independent testing found each of these.

| How it showed | Cause | Fix |
|---|---|---|
| `cp -f` of a stale copy exited with 0 and saved nothing | Each refused `open` ended the edit, so the last part was saved after `cp` had exited | A refusal fails the edit only if that part is not replaced afterwards, so the last `close` reports the result |
| A refused `.prj` was kept as an edit of the `.shp` | The kept path came from the error, which named the stale part | It is that of the rename's target |
| A stale copy after `mv sites.* old` had no `.shx` | The conflict copy of each removed part took in the new parts, and their names collided | A rename records the whole state, as a deletion does. A removed part's copy takes in no other part. |
| A colleague read a new `.dbf` with the old `.shp` during `rsync` | Another file took more than 2 s between the parts | Parts whose headers disagree wait until the copying program writes outside their directory, or exits |

**Open.** Parts of two states with the same number of records are still saved apart in that case. Making them wait too left every changed table of a long `rsync` unsaved until its exit.

**Cost.** A mismatched part holds the lease for that long.

**Tests.** `refused_copy_fails_and_each_part_is_kept_under_its_own_name`, `stale_copy_is_refused_or_leaves_a_conflict_copy_as_a_whole` and `table_waits_while_rsync_copies_another_file_of_its_directory`.
