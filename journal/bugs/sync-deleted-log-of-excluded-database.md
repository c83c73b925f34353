# `sync --exclude` deleted the log of a database that appeared later

**Found by** model-run testing of [the fix for exclusions of units](k121-database-move-and-sync-exclusion.md).

**How it showed.** A running `sync --exclude points.db` fetched the `-wal` of a database that a colleague saved later, and then deleted it on the drive, with its commits.
Offline, `sync` also waited 10 s at its start for each exclusion.

**Cause.** One lookup at the start decided whether an exclusion was a unit. A fetched log is a sidecar to the scanner and no file, so its record looked like a deletion.

**Fix.** The invariant: no action touches a part of an excluded unit, whenever it appears. The lookups are gone.
- `Roots::new` excludes all names of a shapefile's parts.
- `perform_action`, which runs each action on the drive, first asks `exclude_sidecars`. A file with the name of a sidecar of an exclusion is left alone if it is beside a local database, or has a sidecar's first bytes on either side. It then stays excluded until the process ends.

**Options.** Names alone would silently skip a text such as `field-journal`. Concurrent lookups would end the delay and keep the loss. A lookup of the database at each event would miss a log whose event comes first.

**Cost.** One read of 8 bytes for each action on such a name. An excluded `table.dbf` without a `.shp` now covers `table.cpg` too. An empty file with such a name is transferred if the directory lacks the database.

**Tests.** `fixed/running_sync_deletes_log_of_excluded_database.py` and `fixed/offline_sync_waits_for_each_exclusion.py`.
