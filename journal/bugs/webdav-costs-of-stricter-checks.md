# Two WebDAV checks also stop right work

Found by model-run independent testing. Both are open, are new since d17f4ca, and lose nothing.

| Symptom | Cause | Why it stays | Expected to fail |
| --- | --- | --- | --- |
| After a user's own `MOVE` over a directory, her editor's rewrite leaves a conflict copy of her own version. | The editor has read both files, and another program's save counts as a colleague's. | Without the old file's bases, a stale save replaces a colleague's version with no copy. An exception for the same user was not tried. | `webdav_own_directory_move_leaves_copy.py` |
| `rclone cat --offset N` gets 412 until a read from byte 0. | An earlier range of an older version ended at N. | The requests equal those of an open file, which would mix two versions. | `rclone_new_range_is_refused.py` |

**Later.** The first is fixed: a version that the user has removed with its directory raises no doubt if they also saved its successor. The second is [inherent](../one-save-decision.md#what-is-inherent).
