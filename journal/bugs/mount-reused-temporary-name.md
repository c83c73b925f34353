# A save through a colleague's temporary name left a conflict copy of that name

**Symptom.** Ana and Ben take turns to read `f`, write `f.new` and rename it to `f`. Ben's first turn left `f (version 3 by ana).new`.

**Cause.** A creation is judged against the last file at its path, here Ana's `f.new`. Ben had no record of it, so the mount searched its history for any name that he has had. A history follows
renames forward too, and Ben had read `f`. Which commit after 86c0151 exposed this was not determined: the changes of the mount's own search since then do not explain it.

**Rule.** A file that a colleague has renamed away is replaced only at its new name, and is judged there. So its other names raise no doubt for a user who has never had it at this one.

| Option | Verdict |
| --- | --- |
| Add `.new` to the temporary names | Any name can be one. |
| Omit later names from every search | A user who has read only `plan~` has had a version of `plan`, and her overwrite of `plan` would leave no copy. |
| **Ignore the other names after a colleague's rename** | Chosen. The user's own removal, a deletion, and what she has had at this very name still count. |

**Tests.** `mount_reused_temporary_name_leaves_copy.py`, and one more workflow in `turns_leave_few_conflict_copies.py`.
