# `{ a; b; } > file` published partial versions

Model-run independent testing found it. A colleague read the output of `a` alone, and 50 programs saved 50 versions.

**Cause.** The fix for [a `close` that saved nothing](k85-mount-wrong-bytes.md) saved at the exit of each process that had written.

**Fix.** While the opener or the parent still has the descriptor, a child's `close` saves only an append. Otherwise it copies the new bytes to the store of unsaved edits, where a lock hides them
until the save removes them or the mount dies. It also asks a quorum, and fails if the peer is not ready or the drive is full, because a shell ignores the result of its own `close`. [A single command](mount-single-command-redirection.md) saves at once. Undoing the earlier fix was rejected:
`{ cat x && rm x; sleep 60; } > file` would lose `x` with the mount.

**Cost.** Each such `close` takes a round trip and a sync of the local disk, instead of a commit. If the drive fails between it and the shell's `close`, only `meshdrive status` and the mount's log report the unsaved edit.

A launcher that closes its own descriptor at once still saves an empty version. Deferring that `close` was tried and undone: a background process then kept complete output unsaved.

**Tests.** `overwrite_by_several_processes_is_one_version`, `output_that_a_child_has_closed_outlasts_a_killed_mount`, `close_of_a_child_fails_if_the_shell_cannot_save`, and `close_saves_one_version_and_frees_the_lease`, whose child writes again.
