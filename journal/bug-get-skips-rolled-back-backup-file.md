# `get -r` keeps a file that was put back from a snapshot

**Found by** model-run independent testing. **Open.**

**Symptom.** A backup directory is rolled back with `cp -r` or `rsync --inplace`. The next `get -r` counts the old file as unchanged, and exits with 0.

**Cause.** `get -r` keeps a copy whose base is the newest version, because it may be an unsaved edit. `cp -r` leaves the times of a new edit.

| Option, by reading | Why not |
| --- | --- |
| Replace a copy that has the bytes of an earlier download | `cp old plan` is also how a user undoes a change before `put`, and each run would hash the whole tree. |
| Replace every copy that differs, and keep it as `NAME.local-1` | Each `get -r` of a working directory would move the user's edits aside. |

**Test.** `get_skips_rolled_back_backup_file.py` is an expected failure.
