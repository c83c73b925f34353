# A failed save of a shell builtin's output was never retried

Found by model-run testing (K138).

**Symptom.** `{ echo row; } > drive/file` exited with 0 while the peer restarted. The edit was kept, and never saved.

**Cause.** The mount retries only a failure that no program has seen. It took the shell, which had written the bytes itself, for a program that checks `close`.

**Fix.** A shell ends a redirection with `dup2`, and the kernel discards the result of the `close` in that call. The mount reads the thread's system call from `/proc`, as it does for renames.
That is a fact about the call, where a list of shells' names would be a guess. If `/proc` does not show it, the edit is kept as before.

**Cost.** One read of `/proc` in each `close` that saves.

**Test.** `failed_save_of_a_shell_builtin_is_retried`.
