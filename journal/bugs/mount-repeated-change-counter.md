# Open connections stayed on an old version, and got `database is locked`

Model-run independent testing found two triggers: a colleague's rollback of a transaction that exceeded the page cache, and a colleague's commit to a log after this connection had left WAL mode. A second commit under `locking_mode=EXCLUSIVE` is a third.

**Cause.** Each saves other bytes with the same change counter. SQLite would keep its cached pages, so the mount did not move the connection.

**Fix.** The mount moves it, and adds an offset to the counter that the connections read. The offset only rises while the database is open, so no idle connection meets a value twice. The next commit that writes the header saves the raised counter.
Not saving a rollback was rejected: it covers one trigger, and a rollback leaves other bytes in free pages.

**A regression of the fix.** `chmod` saved the raised counter too, so a colleague's copy became stale. Those bytes no longer count as a change (`change_of_mode_does_not_save_a_raised_change_counter`).

**Cost.** Until that commit or the last `close`, a copy of the file from this mount differs from the saved version in the counter. A rollback still saves a version.

**Test.** `connections_follow_versions_that_repeat_the_change_counter`.
