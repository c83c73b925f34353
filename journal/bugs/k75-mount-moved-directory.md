# Calls on the mount reached the directory that took a moved one's name

Model-run independent testing found it. After a colleague renamed a shell's working directory, it listed as empty, so `rsync --delete` emptied a backup. `rm` deleted a file of a new directory with the old name.
A rename on the same mount sent confirmed files to a recreated directory, and a stale save passed after a directory was swapped.

**Cause.** A directory's inode was only a path. Creations did not wait for a rename. Bases were stored by file ID, which a swap changes.

**Fix.** Versions and listings report `directory_id`, and a directory's inode keeps it. Each lookup, listing and lease is checked against it, and after a mismatch a quorum
gives the new path. Changes share a lock that a directory's rename holds exclusively. Bases have a second copy under a keyed hash of the path.

- Following inside the mount was not enough: `rsync` opens the path from `getcwd`, which the kernel answers alone. The mount now watches the working directories in `/proc` and has a child
  process look up the new path. A lookup by one of its own threads would keep a killed mount from exiting.
- A quorum check before `mkdir` still misplaced 3 of about 160 directories at 3 renames a second. The parent's ID is now [a precondition](mount-directory-races.md).

**Cost.** Below the root, `mkdir`, `symlink`, `rmdir`, a rename into another directory and a change of a directory's attributes take one more round trip. Other changes and each failed lookup
make one more request to the local peer. A directory's rename delays the mount's other changes.

**Test.** `tests/cli/mount_moved_directories.rs`, and `stale_editor_is_refused_whatever_its_name_and_however_the_file_was_read_or_replaced`.
