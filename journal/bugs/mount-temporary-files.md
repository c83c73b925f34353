# Failed renames kept too few temporary files, and too many

Model-run independent testing found it. After a refused `unlink`, a temporary file such as `out.txt` was not kept. A rename that succeeded when it was repeated left a kept edit. One failed rename in 288 had kept none.

**Cause.** The name decided whether a file was temporary. And only some of the errors of one step of a rename kept its source.

**Fix.** Every failure of a rename over a known file, but for a stale source, keeps the source, in one place, and a later success with the same content removes that edit.

A file with an ordinary name is kept under that name when its refused program deletes it. Keeping it as an edit of the original was tried and undone, because a PID file became an edit of the input. Nothing but the name tells the two apart.

**Cost.** Such a PID file is a needless unsaved edit.

**Tests.** `file_that_a_refused_program_deletes_is_kept_under_its_own_name`, and the last assertion of `no_call_fails_or_reaches_a_replacement_during_a_colleagues_renames`.
