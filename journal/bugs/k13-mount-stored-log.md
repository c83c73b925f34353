# An old journal or write-ahead log on the drive undid later commits

Model-run independent testing found it. A `SELECT` on the mount took a database from 21 rows to 1.

**Cause.** A stored log or journal was replayed unless its modification time, or one change counter, spoke against it. Neither file names the state that it belongs to
([earlier attempts](../file-units.md#a-journal-that-is-one-commit-old)). And nothing checked the database's base when one was saved, so `cp` could be refused the stale database and still store its log.

**Fix.** A sidecar has the base of its database, in `put` and on the mount. The mount and `sync` ignore a stored one if the headers rule it out, or if a colleague saved the database's content.
Any other replay on the mount leaves a conflict copy of the database, unless one transaction saved both.

**What no rule can decide.** A crash just before the deletion of a journal leaves the same bytes as a finished commit beside a copy of its journal. A log of one page in place fits the state before it
and any later state of the same size. If one peer stores such a pair in two steps, past the check of the base, it is replayed as on a local disk, and both states are kept.

| Option | Verdict |
| --- | --- |
| Compare only the modification times | `cp -r` may copy a current log first. |
| Replay only what one transaction saved | Release 0.1.0 and `cp -r` store valid pairs in two steps. Their commits would be hidden, or a torn database served. |
| Ignore a log if the database has some of its pages but not all | A crash during a checkpoint leaves that too. |

**Cost.** A crashed database that is copied file by file leaves a needless copy. `put` of a lone sidecar reads its database.

**Tests.** `sidecar_of_an_older_state_is_refused_and_never_applied_to_a_colleagues_commit`, `stored_log_or_journal_of_an_older_state_loses_no_commit`, and the unit tests of `sqlite_files`.
