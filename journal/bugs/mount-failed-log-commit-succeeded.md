# In WAL mode, `COMMIT` succeeded although its save had failed

A test for [another fix](mount-commit-to-replaced-database.md) showed it. With the peer killed during a transaction, `COMMIT` reported no error.

**Cause.** The kernel can split the write of the commit frame's page into two requests. If the second fails, the program gets a short write, and SQLite repeats the rest. The mount had read that frame already, so it took the repetition for an ordinary write.
The earlier tests let the lease expire, and that refusal comes before the frame is read.

**Fix.** After a failed commit, every write to the log fails until the connection has moved to a saved version.

**Test.** `commit_to_a_log_fails_if_its_save_fails_under_a_live_lease`.
