# Commits were stored nowhere after a replacement on the same mount

Model-run independent testing found it. `rsync` replaced a database that a connection had open in WAL mode, and each later commit succeeded.

**Cause.** The changes of a deleted or replaced file are never saved, and that is no error. SQLite notices the replacement only when it creates a journal.

**Fix.** A connection's commit to such a file fails, in every journal mode.

**Cost.** A program cannot go on writing a database that it has deleted, which a local disk allows without a journal file.

**Test.** `commit_fails_after_another_program_has_replaced_the_database`.
