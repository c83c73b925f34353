# A read-only file kept `sync` busy on Windows

The fault test of `sync` under Wine failed in 2 of 7 runs: one file stayed pending without an error, and the process used half a core.

The file was a conflict copy that was still read-only. A push flushes its file. On Windows that needs write access, so `sync_file` clears the flag and sets it
again. That changes the change time, so the new record was out of date at once, and the push repeated without end. Jobs were then never idle, and temporary files were not removed.

| Option | Result |
| --- | --- |
| Record the stamp after the flush | Not built. It would hide a write between the read and the flush that keeps the size and the modification time. |
| Flush only new content | Not built. A file that a program rewrote with the same bytes could be truncated by a power loss, and then be saved as an edit. |
| **Skip the flush of a read-only file whose write is recorded, if nothing is saved** | Built. The second push records the stamp, and the file is settled. |

The fault test now starts with a read-only file on the last laptop.

The first guess, from the leftover temporary file, was that Windows refused to delete it. `strace` of the stuck process showed the loop.
