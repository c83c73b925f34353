# A shapefile's part was saved despite another member's lease

**Found by** a design review, and reproduced by model-run independent testing.

**How it showed.** A laptop that had missed the creation of `roads.shp` saved `roads.prj` while a colleague held the lease of the `.shp`, which got no version.

**Cause.** `find_main_parts` took a `local` read, or its failure, as proof that no `.shp` exists. A transaction also dropped the `.shp` if this peer's own head was a deletion, even when the
quorum attempt then met the lease. And it dropped it after any error of its copy, such as a timeout.

**Invariant.** A change of a part is decided while the head of the `.shp`'s log is an intent or a guard that names its slot. The acceptors of that record have checked the lease.

**First fix.** The local read could only include the `.shp`. Otherwise the peer probed its log at a quorum, and returned every error. That cost a round trip, and left a gap: a `.shp` that was
created or leased between the probe and the commit did not stop the call. A part below a directory that the same call created was not checked at all.

**Second fix.** Every change of a part is a transaction with the `.shp`'s log. If there is nothing to repeat, that log gets a *guard*: a new kind of record without a version, whose successor waits for the part's slot,
or fills it. The probe and the skipping of logs are deleted. `commit_with_main_parts` adds the log, for saves, copies and deletions (`commit_part`), moves and file sets. A part waits for the creation of its directory.

| Rejected option | Reason |
| --- | --- |
| An intent with a deletion | Each lone `.dbf` would leave a deleted `.shp` in histories. |
| The acceptors attest "no `.shp`" from their heads, as for a path | It needs no record. But 2 fast votes from before the lease can force the part after it, when the holder has already read the others. |
| A plain no-op beside the part | The lease could take the next slot while the part is undecided. |

**Cost.** One record for each change of a file with a part's extension and no `.shp`. It leaves [together with the part](../shapefile-parts.md), so such a save takes 1 round trip instead of 2. But several of one stem take turns,
and one in a new directory takes 2 instead of 1. While the content of a `.shp` is unreachable but not lost, changes of its parts are `unavailable`, or have an unknown outcome if its holders still seem live.

**Tests.** `lease_of_a_new_main_part_excludes_a_part_whose_commit_has_begun` was the expected failure, and now also covers a delivered guard and a new directory. It fails under the mutation `follow-open-guard`.
`lease_of_the_main_part_excludes_a_laptop_that_has_missed_its_last_records` and `part_is_not_saved_alone_while_the_receipts_of_the_main_part_time_out` are beside it in `testing/sim/src/scenarios/shapefiles.rs`.
The generated operation `UploadShapefile` checks the invariant under faults.
