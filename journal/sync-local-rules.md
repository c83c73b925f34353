# What `sync` assumes of the local machine

## Problem

13 of 19 public bug reports against other synchronization programs also applied to `sync` and `setup` (model-run scripts). Each broke an
assumption about the local machine that no test stated. Unless a figure is given, the options were compared by reasoning, and only the chosen one was built.

## Rules

| Assumption that failed | Rule now | Rejected, and why | Cost |
| --- | --- | --- | --- |
| Roots are disjoint. Nested ones copied a file without end. | A local file belongs to one pair. Each pair's state directory names its roots. | `flock` on the root and its ancestors: it covers other users too, but knows no exclusions, misses passes in turns, and keeps a disk from being unmounted. | A stopped pair can refuse a new one until its state is deleted. |
| `setup` runs once. A second one redirected the first directory, dropped its exclusions, or stopped its peer. | It only adds. | Several peers in one supervisor: the commands would need to be told which one. | A second drive needs `serve` and `sync`. |
| Someone reads the log. An invalid table restarted forever, with "No problems." | Whatever does not run is reported to the peer as paused, with its cause. | Refusing to start: one typing error would stop all directories at login. | |
| Nobody gives work a temporary name. | The patterns apply to files only. Those files are listed, and a rename to such a name is no deletion. | Saving them: each editor's backup would be a version and a conflict. | Directories such as `build.tmp` are now saved. |
| A directory with any entry is wanted. | Only a synchronized entry brings a deleted directory back. Previews are deleted with it. | Deleting all ignored files: `#4 shaft#` may be the only copy. | The directory stays pending on one side. |
| File numbers last. exFAT assigns them in the order of lookups. | A file with its recorded size and times under another number proves a renumbering, and the records follow. | A marker file with a changing token also detects every backup, but litters the disk and `put -r` saves it. Identities from size and time collide. A list of file system types misses FUSE. | See below. |
| A save by rename may be stale. git's references got copies with names that break `git gc`. | git's own files have no older versions, as on the mount. A refused reference gets a valid name. | Exempting all of `.git`: people edit `config` and hooks in editors. | An old copy of a repository that is copied back leaves no conflict copy. The commits stay in its objects. |
| The mode is all of a file's access. | A replacement gets the owner, group, list and mode of the replaced file, as a write in place would. | Writing in place: a crash would leave half a file. | Access control lists of macOS are not copied. |
| The drive's mode is the user's wish. A copy of a leased file was read-only for everyone, for good. | The owner's write permission is not synchronized. A copy of a marked file is unmarked. | Synchronizing it: `chmod u-w` and the mark look alike after a copy or a crash. | A read-only file is writable for colleagues. |
| `ENOENT` and `EEXIST` are races. exFAT's driver answers an invalid name with `ENOENT`. | An interruption that recurs 6 times while both sides look the same is a failure. | A table of each file system's invalid names. | 6 attempts before the backoff. |
| A watcher's error means lost events. An unreadable directory restarted it without end. | Such a directory is left unwatched until its permissions change. A watcher that begins with another error is replaced by polling. | | |
| A lock file has a program. | None has survived a boot, and `unlock` lasts until the next write. | An age limit: a laptop sleeps for weeks with a document open. Asking who has it open: LibreOffice closes it. | |
| Opens can be counted. inotify merges equal events. | Every opened file is queried once. | Two watches for each file, whose events alternate: that needs one for every file. | One query after each read. |
| A kernel lease only delays opens. It fails those with `O_NONBLOCK`, such as `tar`'s. | A path that programs use gets only a read lease, and none while a writer keeps reopening it. Readers are found in `/proc`, and then by a write lease on the displaced file. | Finding writers in `/proc` too: it misses mappings and other users' processes, so half-written files would be saved, and each save would read every descriptor. | Two reads of `/proc` for each replaced database or shapefile. |

## Wrong guesses

- An equal creation time was first taken as proof of the same root. Two directories from one `mkdir` share it, so an unchanged file is needed too.
- A renamed file was matched by size and time alone. On exFAT, whose times are whole seconds, a deleted file of the same size took its place. The match must be unique on both sides.
- `sync`'s own fetch counted as a write that ends an `unlock`.

## Limits

- **A backup on exFAT that only lacks newer files** has the same names, sizes and times as the directory in which the user has deleted them. The disk stores
  nothing else, so the two histories look the same. If no file is unchanged, the directory is merged, which deletes nothing.
- **A non-blocking open can still fail** if it is for writing and meets the read lease, which lasts for one system call, or if it meets the replacement of several parts of a
  shapefile. Linux has no other exact query for writers, and no rename of several files. Without the second lease, a reader could get parts of two states, and no error.

## The command line's log

Commands close their databases without a checkpoint, and SQLite forgets at the last exit how much of the log it has applied. 1,500 commands left 7.7 MB (a model's measurement),
which each later one read. An open now truncates a log of over 512 KiB.
