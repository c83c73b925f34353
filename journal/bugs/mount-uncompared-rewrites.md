# Stale rewrites in place were not compared with the older version

Model-run independent testing found it. LibreOffice's fallback after a refusal replaced a colleague's text with no copy. So did a rewrite through an `a+` descriptor, and a stale GeoPackage that was copied back after one own commit.

**Cause.** The save of a truncation erased the older bases. Writes after `ftruncate` counted as appends. A comparison in blocks proves nothing for a database.

**Fix.** A truncation is a change in place, and if it empties the file, the next save is compared with the version before it. A database whose change counter is not higher, or which has an older page, is no edit of the newest one.
A new process that opens an emptied file for updating has read it; it had been refused on every attempt.

**Test.** `rewrite_after_a_saved_truncation_is_compared_with_the_colleagues_version`, `new_process_updates_an_emptied_file_and_a_rewrite_in_append_mode_is_compared` and `stale_copy_of_a_database_leaves_a_conflict_copy_after_the_users_own_commit`.
