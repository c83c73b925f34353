# `mv` of a database to a long name saved its log as `-shm`

**Found by** model-run testing of [the move of databases](k121-database-move-and-sync-exclusion.md).

**How it showed.** With a new name of 248 to 251 bytes, the `-wal` became the `-shm`, so SQLite did not apply its commits.

**Cause.** `list_part_paths` omits a name that is too long, here `-journal`, and `mv` paired the two lists by index. `cp` compared their lengths, and left the log behind.

**Fix.** `find_part_pairs` pairs the parts by kind, for `mv`, and for `cp` and moves between volumes. It refuses the command if a real sidecar can have no name at the destination.

**Cost.** None for other names.

**Tests.** `log_keeps_its_kind_beside_a_name_that_is_too_long_for_a_journal` and `fixed/move_of_database_renames_log_to_shm.py`.
