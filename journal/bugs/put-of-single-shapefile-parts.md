# One `put` for each part mixed two states of a shapefile

**Found by** model-run independent testing of d17f4ca.

**How it showed.** A colleague changed the `.dbf`. A loop of `put` over an older edited copy was refused for the `.dbf`, and saved the `.shp` and `.shx`. Features then had other features' attributes.

**Cause.** Units were formed only from the arguments of one command.

**Fix.** A part is refused while the local copy of another part is stale, as on the mount and in WebDAV. An unedited copy does not count if the saved part was transferred after the colleague's save. That compares two clocks; an error there refuses the save, or joins edits of different parts.

**A regression of the fix.** Concurrent commands refused each other's parts, which were saved before their bases were recorded. A copy with the newest bytes is not stale now.

**Cost.** Up to 5 quorum reads for each saved part.

**Test.** `single_part_of_a_shapefile_is_refused_while_another_is_stale` in `tests/cli/trees.rs`.
