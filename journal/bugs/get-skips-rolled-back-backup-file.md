# `get -r` keeps a file that was put back from a snapshot

**Found by** model-run independent testing.

**Symptom.** A backup directory is rolled back with `cp -r` or `rsync --inplace`. The next `get -r` counts the old file as unchanged, and exits with 0.

**Cause.** `get -r` keeps a copy whose base is the newest version, because it may be an unsaved edit. `cp -r` leaves the times of a new edit.

| Option, by reading | Why not |
| --- | --- |
| Replace a copy that has the bytes of an earlier download | `cp old plan` is also how a user undoes a change before `put`, and each run would hash the whole tree. |
| Replace every copy that differs, and keep it as `NAME.local-1` | Each `get -r` of a working directory would move the user's edits aside. |

**Fix.** The two histories look the same, but one result is safe for both: a file with the bytes of an earlier download is fetched again and kept as `NAME.local-1`, with its whole unit.
Only files whose inode or times have changed are hashed. Other edited files stay, and the summary counts them apart from unchanged ones.

**Cost.** A rollback with `cp -r` leaves one extra file for each that was outdated.

**Test.** `tree_that_was_rolled_back_is_fetched_again_and_an_edit_is_counted`.
