# Three open faults of the mount have a correct history with the same calls

Model-run independent testing found them. The arguments below follow from the calls, and no further fix was tried.

| Fault | A correct history with the same calls | What tells them apart |
|---|---|---|
| Ana copies `height 10` to the mount, Ben saves `height 11`, and Ana copies `height 12` without ever reading. No conflict copy is left. | Both generate the file in turns, which must leave no copy. `copy_by_a_user_who_has_only_saved_keeps_the_lines_that_a_colleague_has_added` asserts that. | Whether Ben read Ana's version. No version records that. |
| In `{ a; b; } > file`, Ctrl-C ends a worker of `b`, which exits with 130. The partial output is saved. | `b` ends its own worker with `SIGINT`, and its exit code means something else. `bash` goes on with the group in both. | Only the convention for that exit code. Failed commands do not prevent a save, since `grep` and `diff` fail with complete output. |
| In an interactive `bash`, Ctrl-C in `{ a; x=$(b); } > file` saves the output of `a`. | The substitution ends normally. | The death of processes whose output is a pipe, and which close no descriptor of the file. The shell survives and closes it as usual. |

The replaced version stays in the history.

**Tests.** `mount_stale_copy_of_unread_text.py`, `interruption_that_a_workers_parent_handles_leaves_the_saved_version` and `mount_interrupted_substitution_saves_partial_output.py` are expected to fail.

[Later](../mount-evidence.md), the first fault got its conflict copy, and the other two were [shown on a local disk](../mount-last-close.md).
