# A group that ended at a failed `close` saved its partial output

Model-run independent testing noted it as a lead. In `set -e; { a; b; c; } > file`, the `close` of `b` failed, the peer resumed, and the shell's `close` saved the output of `a` and `b`.

**Cause.** The error of a [deferred save](shared-descriptor.md) left no trace in the draft.

**Fix.** The state of the draft whose `close` has returned an error is kept as an unsaved edit, and not saved. A later write shows that the shell went on, and the whole output is then saved.
A `close` during a process's exit does not count, since no program sees its result. Never saving after the error was rejected: a group without `set -e` would exit with 0 and save nothing, although its output is complete.

**Cost.** If the last command that writes reports such an error, and the drive returns before the shell's `close`, the output needs `unsaved retry`.

**Test.** `group_that_ends_at_a_failed_close_saves_no_partial_output`.
