# An old write-ahead log on the drive undid later commits

Model-run independent testing found it. A `SELECT` on the mount took a database from 21 rows to 1.

**Cause.** Every stored log was replayed, and so was a journal that is one commit old. Neither names the state that it belongs to ([earlier attempts](file-units.md#a-journal-that-is-one-commit-old)).

**Fix.** A log is not replayed if the database was modified after it and saved apart from it. Comparing only the modification times was rejected: `cp -r` may copy a current log first.
Times can mislead, so both outcomes leave a conflict copy: of the ignored log, or of the database before the replay. A journal that is one commit old is still rolled back, and that commit is then in the copy.

**Cost.** The recovery of a real crash leaves a needless copy, unless the database is in its first version.

**Test.** `stored_log_or_journal_of_an_older_state_loses_no_commit`.
