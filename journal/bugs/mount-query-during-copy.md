# A query saved a database that was half copied

Model-run independent testing found it. In WAL mode the query also made the copy fail.

**Cause.** SQLite's `open` made the copier's inode a database, and the `close` of a database commits whatever is pending.

**Fix.** The inode stays an ordinary file, and SQLite's locks fail with `EAGAIN`, while another process has written less than the header states or overwrites it in place through a write-only descriptor.
Refusing whenever another process has unsaved changes was rejected: programs write a temporary database and keep it open while SQLite uses it.

**Test.** `query_saves_no_part_of_a_database_that_is_being_copied`.
