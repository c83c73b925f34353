# `cp`, `mv`, `get -r` and `--exclude` split units, and `cp` deleted a file for its name (K121, K122)

**Found by** model-run independent testing.

**How it showed.** `cp --force` of a database left the old `-wal`, which corrupted it, and one of a shapefile left the old `.qix`. `mv` into a volume left the `-wal` behind. `get -r` installed the `.dbf` after the `.shp` had failed.
`put -r --delete --exclude roads.shp` deleted the other parts. `cp -r --force` of a text file `field` deleted the text file `field-journal`.

**Cause.** `TreeCopy` grouped only what a directory's listing had, and by name alone. `get -r` installed each part by itself. An exclusion covered one path.

**Fix.** `trees/units.rs` says which paths can be parts (`list_part_paths`), and whether a stored file is a sidecar (`is_stored_sidecar`): the main file of either side has SQLite's header, and the sidecar one of its own.
- `TreeCopy::plan_copy`, which `cp`, `mv`, WebDAV and the page call, adds the parts of a named main file on both sides. A unit whose headers cannot be read fails as a whole.
- Unless a directory is copied, only a spatial index or a sidecar is deleted. A whole shapefile that lacks another part of the replaced one is refused. Deleting that part was rejected:
  a script that moves the `.prj` before the `.shp` would lose it. A named part that is no main file is still handled alone.
- `get -r` makes every request and download of a unit first, and then installs the parts in one batch.
- `ExcludedPaths::add_unit_parts`, which `put` and `get` call, extends the exclusion of a database, `.shp`, `.shx` or `.dbf` to its unit.

**Cost.** For a named file, 3 concurrent quorum lookups on each side, or 7 for a `.shp`. Two short reads for each name of a sidecar. After a failure, `get -r` fetches the finished parts of that unit again.

**Not changed.** `mv` within a volume renames one entry, and `sync --exclude` covers one path. A kill between the renames of `get -r` leaves parts of two states until the next run.

**Test.** `tests/cli/tree_units.rs`.
