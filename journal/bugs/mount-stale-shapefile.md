# A stale copy of a shapefile was saved in part, or left a broken conflict copy

Model-run independent testing found it. `cp` was refused the one part that a colleague had changed, and the others were saved over their shapefile. After `rm` or `ogr2ogr -overwrite`, the conflict copy had parts of two states.

**Cause.** Each part had its own base. And the new parts of a deleted shapefile arrive in several transactions, each of which copied what it found.

**Fix.** The replacement of a part checks the bases of the others. Checking them always was rejected: a user who edits the current `.dbf` would be refused for having once seen older geometry.
The first deletion records the whole state, and the first creation that needs a copy saves all of it.

A part that was read again after the colleague's save is current. The rename of a part checks the lease of the `.shp`.

**Cost.** The record is in memory. After a restart of the mount, or a colleague's deletion, each part gets its own copy.

**Test.** `stale_copy_is_refused_or_leaves_a_conflict_copy_as_a_whole` and `current_table_is_replaced_by_a_user_who_has_read_only_older_geometry`.
