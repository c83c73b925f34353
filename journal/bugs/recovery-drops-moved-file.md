# `recover` dropped a moved file whose old name had a later file

**Found by** the simulator, in `two_recoveries_after_generated_operations_give_states_that_could_have_existed`, after unrelated changes had reshuffled its seeds.

**How it showed.** In an isolated home, `f` was moved to `g`, and another file was moved to `f`. Only the heads of the second move left the site. The recovery continued `f` from it, and the first file,
which had an off-site copy, was at no path. Nothing was reported.

**Cause.** A log is split into segments at its *known* tombstones. Without the tombstone of the first move, the later file counted as a later version of the moved one.

**Invariant.** A file with a complete off-site version survives unless a surviving record deletes or replaces *that file*.

**Options.**

- Rule out each version that follows an unknown part. That deletes valid files once their rows have expired (see `k111-dependencies-of-off-site-versions.md`).
- Copy the file whenever `previous_part_version` names an unknown version. That field does not tell a move away from a save by rename, and it skips parts.
- Treat the unknown tombstone as the end of a segment. A destination that has survived would then lack its part, and be undone.
- Use the manifest's `last_move_version`, and leave the selection as it is. This was chosen. A planner may lack the key of a closed volume, so the admin's peer reads the field.

**Fix.** Each page of the plan lists the versions that continue. If one names a move that is no known end of a segment, `Resaver::find_lost_moves` asks for the newest complete version below that move, and repeats that with the
answer. Each such file becomes a conflict copy and is reported, unless the move's destination continues that very version. The copies are saved before the rollbacks, so an interruption loses none. Its only caller is `Resaver::roll_back_files`.

That rule alone made a surplus copy of each file that an editor had saved by rename during any earlier outage, since the other sites skip those tombstones. So a holder that skips versions up to a part reads them, and stores the first tombstone.

**Cost.** One read of the history by each holder whose next head skips versions up to a part. A page of the plan carries one entry for each file that has been a part of a transaction, and a lost move takes one more request.

**Open.** A holder that restarts before that read forgets it, and a recovery may then save a surplus copy. A save to the name between a recovery and its rollback hides the lost move.

**Tests.** `moved_file_survives_if_only_the_next_file_of_its_name_has_left` and `moves_during_an_earlier_outage_do_not_count_as_lost`, in `testing/sim/src/scenarios/homes/recoveries.rs`.
