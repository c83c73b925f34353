# The mount's `mv` into a volume deleted a changed link

**Found by** model-run testing of [the first fix](k125-mount-move-deleted-uncopied-file.md).

**How it showed.** A colleague changed a symbolic link after `mv` had copied it. `mv` deleted it and exited with 0.

**Cause.** For a file that the process had not read, `check_moved_file` accepted any entry at the destination.

**Fix.** That entry must have the bytes of the deleted version, by `have_same_content`. Recording `readlink` as a read would have covered only links.

**Cost.** For each unread file that is not empty, up to two lookups, and a comparison of both contents if their IDs differ.

**Test.** `fixed/mount_move_into_volume_deletes_changed_link.py`.
