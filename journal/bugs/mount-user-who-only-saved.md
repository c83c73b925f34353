# A second `cp` of a master copy replaced a colleague's edit

Model-run independent testing found it. The user had saved a GeoPackage, or a file over 8 MiB, and never read it.

**Cause.** A comparison that proved nothing left a copy only if one process made both saves.

**Fix.** It now does if the user has not read the file since their save. Refusing was rejected, because a user who has never read a file may replace it. Content with a NUL byte is not text.

[Later fixes](mount-stale-copies.md) cover partial reads and added lines.

**Cost.** Users who overwrite one binary file in turns, without reading it, leave conflict copies.

**Test.** `second_copy_by_a_user_who_has_only_saved_leaves_a_conflict_copy`.
