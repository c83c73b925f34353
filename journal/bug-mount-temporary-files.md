# Failed renames kept too few temporary files, and too many

Model-run independent testing found it. After a refused `unlink`, a temporary file such as `out.txt` was not kept. A rename that succeeded when it was repeated left a kept edit. One failed rename in 288 had kept none.

**Cause.** The name decided whether a file was temporary. And only some of the errors of one step of a rename kept its source.

**Fix.** A file with another name is kept when the refused process deletes it. Every failure of a rename over a known file keeps the source, in one place, and a later success with the same content removes that edit.

**Test.** `temporary_file_with_any_name_is_kept_when_its_refused_program_deletes_it`, and the last assertion of `no_call_fails_or_reaches_a_replacement_during_a_colleagues_renames`.
