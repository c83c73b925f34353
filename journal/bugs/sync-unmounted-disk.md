# Unmounting a disk deleted its files on the drive

**Found by** model-run independent testing.

**How it showed.** A disk below a synchronized directory was unmounted, and `sync` saved the deletion of each of its files.

**Cause.** A scan saw an empty directory. Only the root was checked for being another directory.

**Fix.** A directory's record says whether it was a mount point. Such a directory is left alone while nothing is mounted there, and another file system at its path is merged. The mount table is compared after each observation, so none of an unmounted disk is used. `--confirm` does not end this state, since it may answer another pause.

**Cost.** One read of the mount table for each plan and tick. A record from an earlier release gets the flag in the first pass with the disk mounted. Two FAT disks have equal roots, so their exchange is not noticed.

**Test.** `files_of_an_unmounted_or_exchanged_disk_stay_on_the_drive` in `tests/cli/sync_safeguards.rs`.
