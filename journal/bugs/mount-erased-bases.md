# The user's own save erases the base of a stale copy

Model-run independent testing found both cases. Each replaced a colleague's save with no conflict copy. A save erases the user's earlier bases, although a local copy still has their content.

## A save under the old name: fixed

Ana reads `draft`. Ben renames it to `final` and edits it. Ana saves her copy as `draft`, and then as `final`. [Assuming the read](mount-reused-names.md) had left copies for every reused name.

**Fix.** The creation stores the bases that it erases in a row of their own. They follow the rename only if they name a version of the renamed file, and cause a comparison, not a refusal.

**Cost.** A deliberate rewrite of the colleague's words can then leave a copy, as it does for any user who has read both versions.

**Test.** `save_under_the_old_name_of_a_renamed_file_keeps_its_base`.

## A second copy after an edit in place: open

Ana copies a file to the mount. Ben edits it. Ana edits it there with `sed`, and copies her file again.

**Attempt.** The edit in place stored the superseded save. It was compared only with the next save of a program that had never read the file, if the user had not read it since. That left the copy for seven copying commands.
It was undone, because an independent test showed copies of the user's own version after `echo new > file` and after a rotation. The calls are the same, and new content that lacks the colleague's line compares as an edit of the first version.

**Tests.** `mount_stale_copy_after_own_edit.py` is expected to fail. `overwrite_after_the_users_own_edit_of_the_newest_version_leaves_no_conflict_copy` guards the other case.
