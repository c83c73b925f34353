# Calls on the mount failed, or reached another directory, during a colleague's rename

Model-run independent testing found it. `chmod` gave `ENOENT`, `open` and `rename` gave `ESTALE`, and empty directories appeared under the old name. A rename could replace a file in the directory that took that name.
The applications' fault test then found that GDAL could not open the next part of a shapefile.

**Cause.** The mount checked a directory's path and then wrote by path. It corrected a misplaced entry afterwards, and relied on the kernel's one repetition. The edit of a shapefile was found by its old path.

**Fix.** `Meshdrive-Parent-Id` makes the directory a precondition, so nothing is misplaced and the corrections are gone. The mount repeats a refused call at the new path, up to 4 times. An edit is also found by its new path.

**Open.** An `open` of a shapefile for writing still fails if the rename falls between its lease and the lookups of its parts, which go by path. Nothing is changed then.

**Cost.** One more request header. An older peer ignores it.

**Test.** `no_call_fails_or_reaches_a_replacement_during_a_colleagues_renames`, `edit_of_a_shapefile_opens_its_next_part_after_the_rename`, and `tests/audit/applications/disruptions.rs`.
