# `fchmod` of a removed directory failed

Model-run independent testing found it. It gave `ESTALE`, and succeeds on a local disk. A review also found that a failed rename of a directory left its empty target deleted.

**Cause.** The mount tried to save the change. A move cannot replace a directory, so the target is removed first.

**Fix.** The change applies to the inode alone. After a failed move the target is created again, if the drive is reachable.

**Test.** `removed_directory_accepts_a_change_of_its_mode`.
