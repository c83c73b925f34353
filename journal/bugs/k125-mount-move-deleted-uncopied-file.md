# K125: `mv` into a volume on the mount deleted a file that it had not copied

**Found by** model-run testing.

**How it showed.** A colleague saved a new file in a directory while GNU `mv` was moving it into a volume. `mv` exited with 0, and the file was only in the history.

**Cause.** After `EXDEV`, `mv` copies the tree, lists it again and deletes all that it finds. The mount refused the deletion of a file that the process had read in an older version, but took that of an unread file as meant.

**Invariant.** A process whose rename of a directory has failed with `EXDEV` deletes a file below it only if it has read that version, or the destination has a file at the same relative path.

**Options.**
- Call it inherent, since two local disks do the same. But the mount sees the failed rename, so the history differs from that of `rm -r`.
- Do the whole move inside `rename`. That call would take minutes and could end halfway, which `rename` must not.
- Count only reads. `mv` does not read an empty file or a link, and the mount's table of reads is bounded.
- Count only the destination. A file manager may give the copy another name.

**Fix.** `Volume::check_moved_file`, which `remove_file` calls, fails with `EBUSY`. So `mv` exits with 1, and the file stays at its old path.
Each version is refused once, so a file manager whose move was cancelled can still delete the directory at a second attempt.

**Cost.** One lookup for each deleted file that the mover has not read. No other process pays anything.

**Not covered.** An empty directory that a colleague creates meanwhile is removed. A move by two processes, such as `cp -r` and `rm -r`, is no move to the mount.

**Tests.** `move_across_volumes_deletes_only_the_files_that_it_has_copied`, and `fixed/mount_move_into_volume_deletes_uncopied_file.py`.
