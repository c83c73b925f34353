# K111: `recover` deleted a file that had left, brought back a deleted one, and split a file set

**Found by** model-run testing, with `homes/loss_recover_deletes_file_that_had_left`, `homes/wrong_recover_brings_back_deleted_file` and `leads/wrong_recover_splits_file_set_with_renamed_part`.

**Cause.** Dependencies followed the name, not the file. A new file inherited those of the deleted one before it, a move's destination did not inherit those of its source, and a plain deletion was not stored at all.

**Invariant.** Each move and file set is whole or absent, a deletion that a survivor knows stays, and each file continues from its newest version that meets those two.

**Options.**

- Strict causality within a log, as the published view has it. It deletes the new `today.log` because the rotation of the old one is lost.
- Keep all names, and take the content back along the file's moves. A half-written temporary file would then appear under the final name.
- Split each log into segments at its tombstones, and select in each. This was chosen. If a move is undone and the name has a later file, the moved file becomes a conflict copy.

**Fix.** `off_site_versions.rs` has the rule of inheritance in `collect_dependencies`, which both the holder's row and the reply about a head use. `continuable_versions.rs` has the selection, for rollbacks and for retention.
The special cases for tombstones and for entries with a directory ID are gone, and so is the silent limit of 64 earlier parts.

**Wrong guesses.** The generated scenario passed 63 of 72 seeds at first.

- Storing only replaced tombstones was not enough. A push can leave the site before the copy does, and a survivor uploads that content after the recovery. The head is then complete, and has no row. So servers store replaced parts too.
- A repeated plan revived a file that the first had ruled out, because the partner's rollback covered its dependency. `Selection::may_revive` refuses that, and a marker records each revived version.

With those and the fixes for K109 and K110, seeds 0 to 207 passed. The test runs the first 8.

**Cost.** Each server outside a home stores one row for each replaced tombstone or part. It keeps 17 for a log, and an off-site holder those above its oldest retained version. Storing a version reads the versions that this server has
skipped since the last part, in one round trip, and only if there is something to inherit. A plan asks once more for each known tombstone of a log. Rows of storage format 5 are read as they are.

**Open.** A file that was moved twice has both names if no survivor has the record between the moves. Refusing a head with an unknown earlier part would delete valid files once their rows have expired.

**Tests.** In `testing/sim/src/scenarios/homes/recoveries.rs`: `deleted_file_stays_deleted_if_its_successor_is_lost`, `new_file_does_not_depend_on_the_lost_move_of_its_predecessor`, `renamed_part_goes_back_with_its_file_set` and
`two_recoveries_after_generated_operations_give_states_that_could_have_existed`. All four failed before the fix.
