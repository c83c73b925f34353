# Faults in the fixes for stored logs, killed writers and moved directories

Model-run independent testing found them in a review of those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After `touch` or `chmod` of a database, the mount and `sync` ignored its valid log or journal | The version that changed only attributes counted as a later commit | The version that saved the content decides |
| A script's `close` failed after it had terminated a child that shared the descriptor, or after an idle process was terminated | Any killed closer marked the whole draft as interrupted | It leaves the decision to an opener that has written, or to the other handles if its own overwrote nothing |
| A stale program overwrote a file that a colleague had emptied | Opening an empty file counted as a read | A stale writer's handle uses direct I/O, so only a real read counts |
| `ESTALE` after the user's own `mv current old; mv next current` | The bases by path outlasted the rename | The user's rename of a directory changes the keys below its new path |
| An append or `chmod` let a stale editor overwrite a file in a replaced directory | The change erased the bases by path, and looked like a creation | A change without a base keeps them |
| A directory's rename blocked all changes while one call waited for a lease | A queued exclusive request blocks shared ones | The request leaves the queue at growing intervals |

**Cost.** The direct handle cannot be mapped as shared memory. Each key by path takes one local lookup for each ancestor. Other changes still pause, for up to 3 s during a wait of 20 s.

**Test.** `stored_log_is_applied_after_a_change_of_the_databases_attributes`, `overwrite_by_a_live_program_is_saved_after_another_process_is_killed`, `emptied_file_is_overwritten_only_after_a_read`,
`own_replacement_of_a_directory_makes_no_program_stale` and `own_change_after_the_replacement_of_a_directory_leaves_the_user_stale`. The rename lock has no automated test.
