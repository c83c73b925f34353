# Two calls save an overwrite before its program has finished

Model-run independent testing found both. Neither is fixed.

| Call | Another history with the same calls |
|---|---|
| A launcher truncates a file for a program and closes its own descriptor, which saves an empty version | The child is a silent background process or a logger. The launcher's `close` must then save, and a deferral was [tried and undone](shared-descriptor.md). |
| Another process runs `sync FILE` during an overwrite, whose program is killed later | The program is a logger or a database that keeps the file open. The `fsync` must then save, or it would confirm bytes that the drive lacks. Refusing it would break programs that sync from a second process. |

What tells the histories apart happens after the call has returned. The replaced version stays in the history.

**Tests.** `mount_launcher_saves_empty_version.py` and `mount_sync_publishes_partial_overwrite.py` are expected to fail.
