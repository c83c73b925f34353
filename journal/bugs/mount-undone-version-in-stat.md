# After a restore, `stat` and open connections kept an undone version

Model-run independent testing found it. `rsync -a` from the mount skipped a colleague's later save, and an open connection returned undone rows and could not write.

**Cause.** An inode may be ahead of the peer's answer, since a lookup can race with a save. Only `open` [noticed an undone version](mount-after-recovery.md).

**Fix.** If the answer is another version with no higher number, a lookup and a refresh ask a quorum. If that confirms the answer, the path gets a new inode, and the connections move with a [raised counter](mount-repeated-change-counter.md).

**Limit.** A connection stays if the restore has undone a change of the schema, or if the mount no longer has the header of the undone version.

**Test.** `running_mount_leaves_the_versions_that_a_restore_has_undone`.
