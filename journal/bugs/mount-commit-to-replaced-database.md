# Commits were stored nowhere after a replacement on the same mount

Model-run independent testing found it. `rsync` replaced a database that a connection had open in WAL mode, and each later commit succeeded.

**Cause.** The changes of a deleted or replaced file are never saved, and that is no error. SQLite notices the replacement only when it creates a journal.

**Fix.** A connection's commit to such a file fails, in every journal mode.

**A regression of the fix.** GDAL 3.7 deletes a scratch database and goes on writing it. A file that a process deletes while it has it open is now exempt (`program_writes_a_scratch_database_that_it_has_deleted`).

**Test.** `commit_fails_after_another_program_has_replaced_the_database`.

**Still open.** The exemption for a scratch database belongs to the file, not to the process that deleted it, so another connection's commit is lost (`mount_commit_is_lost_after_other_connection_deletes_database.py`). Independent testing found that too late for a tested fix.
