# Failed renames kept too few temporary files, and too many

Model-run independent testing found it. After a refused `unlink`, a temporary file such as `out.txt` was not kept. A rename that succeeded when it was repeated left a kept edit. One failed rename in 288 had kept none.

**Cause.** The name decided whether a file was temporary. And only some of the errors of one step of a rename kept its source.

**Fix.** Every failure of a rename over a known file, but for a stale source, keeps the source, in one place, and a later success with the same content removes that edit.

**Open.** A temporary file with an ordinary name is not kept, and is only in the history once its program deletes it. Keeping it at that deletion was tried and undone: a PID file became an edit of the input.

**Test.** The last assertion of `no_call_fails_or_reaches_a_replacement_during_a_colleagues_renames`.
