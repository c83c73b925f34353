# `sh -c 'program > file'` exited with 0 when its save failed

Model-run independent testing found it, as a regression of [one version for a group](shared-descriptor.md). It also found that a restart of the peer published the first lines of a group.

**Cause.** `dash` opens the file for a single command as it does for a group, so the save was left to its `close`, whose result it ignores. To narrow that, a child's `close` saved at once if the peer was not ready.

**Fix.** A child's `close` saves if its parent is a shell whose source text redirects only single commands. The scan ignores quotes, so it errs toward a group. In a group, a child's `close` now waits for the peer or fails, and does not save.

**A regression of the fix.** `./script > file` in `bash` saved a version after each command of a `dash` script, since the opener's process had become that shell. The shell must now have the same command line at the `open` and at the `close` (`script_that_inherits_a_redirection_saves_one_version`). A subshell never counts, since it can run the same script again (`script_that_runs_itself_with_a_redirection_saves_one_version`), and the scan allows for a redirection before a command's name.

**Open.** In `{ a; read line; } > file`, the drive can fail after `a` has exited. Up to then, the mount sees the same calls as for `{ a; read line; b; } > file`, which must not be saved yet. After it, only the shell's `close` is left, and its result is ignored.
Sending the shell a signal was rejected, because it would end programs that do check the result.

**Cost.** Each such `close` reads the shell's arguments or script.

**Tests.** `close_of_the_only_command_of_a_redirection_saves_before_the_shell_closes`, `close_of_a_child_saves_no_part_of_an_overwrite_while_the_peer_is_not_ready` and `only_redirections_of_single_commands_are_simple`. `mount_shell_ignores_failed_save.py` shows the rest.

[Later](../mount-last-close.md), retries replaced the reading of scripts.
