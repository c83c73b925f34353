# Stale copies replaced a colleague's save with no conflict copy

Model-run independent testing found each of these.

| How it showed | Cause | Fix |
|---|---|---|
| `head` read one byte of the colleague's version | Any read counted for the user | A partial read counts only for its own process. A row records it until all bytes are read. |
| The user had only saved a short text, and the colleague had added lines | Text left a copy only on proof of the base | Added lines show an edit, which the save must keep |
| The colleague renamed and edited the file, and another program read the new name | A rename was traced only for an unknown file | It is traced until the user saves the file |
| The user saved under the old name, and renamed that over the new one | That save erased the read, and the rename passed as a rotation | A file that a colleague has edited since its rename is no rotated one |
| SQLite's `.backup` wrote a stale copy | Commits were never judged | One that rewrites every page and the schema is a replacement |
| A stale copy of a WAL database followed the user's own commit | That commit erased the older read, and the change counter proves nothing in this mode | Such a commit keeps the reads of other programs |

In the opposite direction, a user who had archived a directory was refused a colleague's new file at the old path. Her reads there are now only possible bases, so the save succeeds with a conflict copy.
Users who took turns with `perl -i.old` were refused because of their own earlier backup. A colleague's version that replaces an unedited file from the same name now leaves a conflict copy at most. Not judging it at all lost a save when the colleague had only moved the user's stale draft.

**Open.** Ana saves a file, Ben replaces it, and Ana saves it again, without ever reading it. Ben may have edited her version, and the copy is needed. Or both generate the file, and it is needless. Her mount sees the same calls and unrelated bytes in both cases.
So content that cannot be compared leaves a copy. Text in which Ben has changed existing lines leaves none without proof, because a user who has never read a file may replace it.

After `cp`, a colleague's append and `sed -i`, the same `cp` also leaves no copy. Keeping the first version as a candidate was tried and undone, because an edit that returned to that content left copies of the user's own versions. [A second attempt](mount-erased-bases.md) was undone too.

**Cost.** The first save of a file that the user has read takes its history. `VACUUM`, as the user's first change after reading an older version, leaves a needless copy. In WAL mode so does the first `VACUUM` or `cp` after any commits.

**Tests.** `partial_read_by_another_program_does_not_make_a_copy_current`, `copy_by_a_user_who_has_only_saved_keeps_the_lines_that_a_colleague_has_added`, `stale_edit_of_a_file_that_a_colleague_has_renamed_and_edited_leaves_a_conflict_copy`,
`stale_copy_that_the_backup_api_writes_over_a_database_leaves_a_conflict_copy`, `stale_copy_of_a_logged_database_leaves_one_conflict_copy_after_the_users_own_commits`,
`users_take_turns_with_a_backup_of_any_name` and `rotations_and_backups_are_not_stale_and_an_archived_directory_leaves_its_bases`.
