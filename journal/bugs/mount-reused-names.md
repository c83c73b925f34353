# Reused names and shrinking commits are judged wrongly on the mount

Model-run independent testing found these in a review of [the rules for stale copies](mount-stale-copies.md). The [first](mount-erased-bases.md), the [second](mount-rotation-in-turns.md) and the [third](mount-vacuum-leaves-copy.md) were fixed later.

| How it shows | Cause | What was tried |
|---|---|---|
| Ben renames and edits a file that Ana has read. She saves under the old name and then over the new one, with no conflict copy. | The first save erases her read | Assuming that read left copies whenever two users reused a name such as `untitled`. It now applies only to a rename from the old name. |
| Users who take turns to read and rotate a log get a conflict copy, and then `ESTALE` | Their own earlier rotation remains a base of `log.1` | Clearing it lost a save when a colleague had only moved the user's stale draft |
| With `auto_vacuum`, `DROP TABLE` leaves a needless conflict copy after the read of an older version | The commit rewrites the schema and every remaining page, as a backup does | Without that rule, a stale backup that is smaller than the database leaves no copy |
