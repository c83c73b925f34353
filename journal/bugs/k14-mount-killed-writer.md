# A killed program's partial overwrite became the newest version

Model-run independent testing found it. A program was killed after 1 of 5 MB, and colleagues read the 1 MB.

**Cause.** The kernel closes a killed program's descriptors, and that `close` saved.

**Fix.** If a signal is ending the closer and the draft overwrites saved bytes, that state is kept as an unsaved edit, which needs `--force`. Appends and new files are saved, because
that is how loggers end. The flag `PF_SIGNALED` alone is also set in the other threads of a process that exits normally, so the exit status counts too.

`dash` and `timeout` open the file themselves, so a program that was killed before its first write left an empty version. The death of a process that has only inherited the descriptor now counts
if it is a foreground command and nothing was written yet, or if `SIGINT` has ended it in the foreground of a terminal. That includes a subshell, as at the end of a pipeline, which a later test found missing. Counting every forked process then left the output of a program unsaved that ends its worker with `SIGINT`, so only the opener's own children count. That leaves a Ctrl-C open which ends only a worker, whose parent handles it: `interruption_that_a_workers_parent_handles_leaves_the_saved_version` is expected to fail. Counting every signal was rejected: scripts end their helpers with `SIGTERM`, and pipelines with `SIGPIPE`.

**Cost.** The output of `program > existing-file` that Ctrl-C ends is an unsaved edit.

**Test.** `overwrite_by_a_killed_program_is_kept_and_its_append_is_saved` and `interrupted_redirection_leaves_the_saved_version`.
