# After a recovery, `get` overwrote the only copy of an undone save

**Found by** `cargo test` on the merged fixes: both `recovery_replaces_the_records_of_lost_servers_…` tests failed.

**Cause.** A fix for rotated backup disks lets `get` replace, without a backup, any content that it once fetched to the path. That ignored that a recovery can undo such a version.

**Fix.** Those hashes count only for the drive and history in which they were recorded.

**Tests.** Those two.
