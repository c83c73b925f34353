# sync applied an outdated log and erased commits

**Found by** model-run independent testing.

**How it showed.** A `-wal` stayed on the drive while its database got later commits. `sync` fetched both, let SQLite apply the log, and saved the reverted database.

**Cause.** Every fetched journal or log counted as what a killed program had left.

**Fix.** A pull checks a stored journal or log with the mount's `is_outdated_log`. An outdated one is kept under the name of a conflict, which SQLite ignores, and is deleted at its own. It is kept because a log does not name its base, so only times decide.

**Cost.** One read of the previous version's metadata for each stored log.

**Test.** `stored_log_of_an_older_version_is_not_applied` in `tests/cli/sync_passes.rs`.
