# A shapefile's part was saved despite another member's lease

**Found by** a design review, and reproduced by model-run independent testing.

**How it showed.** A laptop that had missed the creation of `roads.shp` saved `roads.prj` while a colleague held the lease of the `.shp`, which got no version.

**Cause.** `find_main_parts` took a `local` read, or its failure, as proof that no `.shp` exists. A transaction also dropped the `.shp` if this peer's own head was a deletion, even when the
quorum attempt then met the lease. And it dropped it after any error of its copy, such as a timeout.

**Invariant.** A change of a part omits the `.shp` only if a quorum has shown, after the upload, that no other member has its lease and that there is nothing to repeat.

**Fix.** The local read may only include the `.shp`, whose acceptors then check the lease. Otherwise `find_main_parts` probes its log at a quorum, and returns every error. `RepetitionPlan` skips
a `.shp` only on a quorum's state, and after a failed copy only if all servers lack the content. The callers are `commit_part` (saves, copies, deletions) and `commit_with_main_parts` (moves, file sets).

**Options.** An intent in the log of a missing `.shp` would make the check atomic with the commit. But an intent needs a version, so each lone `.dbf` would leave a deleted `.shp` in histories.
A record without a version changes the signed format. So a gap remains: a `.shp` that is created or leased between the probe and the commit, normally one round trip, does not stop that call.
`lease_of_a_new_main_part_excludes_a_part_whose_commit_has_begun` shows that, and is expected to fail.

**Cost.** One quorum read, one round trip, for a file with a part's extension and no `.shp`. While the content of a `.shp` is unreachable but not lost, changes of its parts are `unavailable`.

**Tests.** `lease_of_the_main_part_excludes_a_laptop_that_has_missed_its_last_records` and `part_is_not_saved_alone_while_the_receipts_of_the_main_part_time_out` in `testing/sim/src/scenarios/shapefiles.rs`.
