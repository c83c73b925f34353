# The user's own save erased the base of a stale copy

Model-run independent testing found both cases. Each replaced a colleague's save with no conflict copy. A save erases the user's earlier bases, although a local copy still has their content.

| Steps | Earlier attempt | Fix |
|---|---|---|
| Ana reads `draft`. Ben renames it to `final` and edits it. Ana saves her copy as `draft`, and then as `final`. | [Assuming the read](bug-mount-reused-names.md) left copies for every reused name | The creation stores the bases that it erases in a row of their own. They follow the rename only if they name a version of the renamed file, and cause a comparison, not a refusal. |
| Ana copies a file to the mount. Ben edits it. Ana edits it there with `sed`, and copies her file again. | [Keeping the first version](bug-mount-stale-copies.md) left copies after edits that returned to its content | An edit in place stores the superseded save in a row of its own. It is compared only with the next save of a program that has never read the file, if the user has not read it since their last save. |

**Open.** If Ana reads the file between `sed` and `cp`, her mount sees the calls of a user who fetches the newest version and takes Ben's change out again, so no copy is left.

**Cost.** In both cases a deliberate rewrite of the colleague's words can leave a copy, as it does for any user who has read both versions.

**Tests.** `save_under_the_old_name_of_a_renamed_file_keeps_its_base` and `stale_copy_of_an_unread_save_leaves_a_conflict_copy_after_the_users_own_edit`. `mount_stale_copy_after_own_edit_and_read.py` is expected to fail.
