# During an outage, a confirmation of `sync` never expired and a pause never ended

**Found by** model-run independent testing.

**How it showed.** At a site that was cut off, one `--confirm` let a later deletion of the same 30 files pass without a pause. A pause also stayed after its files were back.

**Cause.** `filter_plan` pruned its confirmed and its pausing keys only while no directory at all was unlisted, since a plan omits the changes in such a directory. With an unreachable volume that never holds.

**Fix.** Each key is pruned unless a directory above it, in its own volume, is unlisted. That is the planner's own condition. A test for each volume would have left the bug for one directory that cannot be listed.

**Cost.** None.

**Test.** The two tests in `src/sync/model/guard.rs`.
