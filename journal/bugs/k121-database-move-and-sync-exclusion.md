# K121: `mv` within a volume and `sync --exclude` split units

**Found by** model-run testing of the [first fix](k121-units-split-by-commands.md).

**How it showed.** `mv --force backup/points.db live/points.db` left the old `-wal`, which SQLite applied to the new database. `mv a.db b.db` left the log with its commits behind.
`sync --exclude points.db` saved the `-wal` alone, and `--exclude roads.dbf` a shapefile without its table.

**Cause.** Both handled one path, and did not ask `trees/units.rs`.

**Fix.**
- `mv` asks `DatabaseMove::plan_move`. If either path has a sidecar by `is_stored_sidecar`, one file set moves the database and its sidecars, and deletes the destination's others. That needs `--force` if the destination has any.
- `sync` passes its exclusions through `add_unit_parts`, as `put` and `get` do, each time it starts. [A later fix](sync-deleted-log-of-excluded-database.md) has replaced that.

**Options.** Refusing the move would leave no way to rename such a database. Excluding every name of a sidecar would need no lookup, and would silently skip a text file such as `field-journal`.

**Cost.** `mv` of a file makes 6 concurrent quorum lookups, which is one more round trip. `sync` makes one lookup at its start for each exclusion that is no local directory or database.

**Not covered.** A rename on the page, WebDAV's `MOVE` and `/v1/moves` change one entry, as on a local disk.

**Tests.** `mv_within_a_volume_takes_the_log_of_a_database_and_deletes_that_of_the_replaced_one`, `sync_excludes_all_parts_of_an_excluded_unit`, and `fixed/move_of_database_keeps_old_log.py`.
That script's log had the content `log`, which is no sidecar to SQLite or to the drive. It now has a real header, with which it still fails before the fix.
