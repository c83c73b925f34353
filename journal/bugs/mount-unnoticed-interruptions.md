# Three more interrupted overwrites were saved

Model-run independent testing found each of these.

| How it showed | Cause | Fix |
|---|---|---|
| `program > file 2> file` saved an empty version at once | With two handles, the shell's `close` of a duplicate saved | A handle that has written nothing does not save while its closer has another descriptor of the file |
| In `dash`, a killed program's output replaced a shapefile's part | The `close` of a part returned early while the opener had it open | A child's death fails the edit, by the rules for other files |
| A killed program that is not dumpable had its partial file saved | Without `CAP_SYS_PTRACE`, its exit code reads as 0 | The fatal signal is still pending, which any process may read |

**A regression of the second fix.** The failure was permanent, so `{ timeout 1 a || b; } > sites.prj` saved nothing. As for other files, a later write now ends it.

**Limit.** The last fix covers `SIGHUP`, `SIGINT`, `SIGKILL` and `SIGTERM`. A signal that dumps core does not stay pending.

**Tests.** `command_that_opens_its_output_twice_saves_no_empty_version`, `part_that_a_shell_has_opened_for_a_killed_program_is_not_saved` and `overwrite_by_a_killed_program_that_the_mount_may_not_inspect_is_kept`.
