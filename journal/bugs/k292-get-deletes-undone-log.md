# `get` deleted the last copy of an undone SQLite log

A lead (K292) that a model-run tester confirmed.

**Symptom.** `put -r` saved commits that were only in `field.db-wal`, and a restore of the servers undid that. `get -r` then deleted the local log, and no copy was left.

**Cause.** A log that the drive lacks counted as saved if its hash equalled its base. Every other local file also needs its base to be in the drive's history.

**Fix.** `is_sidecar_saved` asks `is_version_saved` too. An undone log is then kept like one with unsaved commits.

**Cost.** One or two requests for each local log that the drive no longer has.

**Test.** `get_keeps_the_copy_of_an_undone_database_log`.
