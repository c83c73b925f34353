# `get -r` set a database aside after a colleague's `chmod`

**Found by** model-run independent testing.

**How it showed.** A database with an unsaved log became `db.local-1`, although the content on the drive was unchanged.

**Cause.** Only an edit of the main file counted as an edit.

**Fix.** So does a log with unsaved commits.

**Cost.** None.

**Test.** `colleagues_chmod_displaces_no_commit_in_a_local_log` in `tests/cli/base_versions.rs`.
