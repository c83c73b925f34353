# Four kinds of stale save left no conflict copy

Found by model-run testing (K116). `decide_save` was right each time; its callers skipped it or withheld evidence.

| Path | Cause | Fix |
| --- | --- | --- |
| The mount's retry, and `unsaved retry` | It saved on the kept etag, with no comparison | The edit keeps the saver's bases. `UnsavedStore::retry_unit`, which both call, plans by `plan_unit_save`. |
| WebDAV under a `LOCK` | The lock became the program's base, and a program with a base ignored what its user had saved or fetched | A program whose only base is a lock also gets the doubt of the same save without the lock |
| WebDAV `MOVE` or `COPY` over a directory | Only direct reads under the current name counted, and no content was compared | `copy_replaced_files`, the code that `DELETE` and then `MOVE` already used |
| The mount after `get` | The peer was asked for other interfaces' versions only if the user had no save of their own | It is also asked if a version lies between that save and the replaced one. WebDAV had the same mistake, which no case showed. |

**Options.** For the retry, the bases could be read at the time of the retry. A `cat` in between would then remove doubt, and the command line has no access to them.
For a replaced directory, doubt could be a refusal, as it is for a direct read. A distant base can be `UNMATCHED`, which no comparison clears, so taking turns would be refused.
For the possession, any older version could count. One from before the user's own save says nothing new, and would leave a copy once it has expired.

**Cost.** A retry reads the newest version, and compares up to 8 MiB. A replaced directory is listed once more, and each common file's history is read.
The mount makes one local request if two or more versions follow the user's save. Conflict copies of a directory's members are saved before the move or copy, and stay if that fails.

**Not covered.** A member of the replaced directory that the new one lacks is deleted as before: refused after a stale direct read, and otherwise taken as meant.

**Tests.** `retry_of_a_stale_save_leaves_the_conflict_copy_that_the_save_would_have_left`, `lock_is_no_read_of_the_colleagues_version`, `copy_from_get_counts_after_an_own_save_on_the_mount`,
`replaced_directory_keeps_a_conflict_copy_of_exactly_the_members_that_the_user_has_not_seen`, `version_from_another_interface_counts_after_an_own_save`.
