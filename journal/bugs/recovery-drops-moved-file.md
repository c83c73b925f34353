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

**Tests.** `moved_file_survives_if_only_the_next_file_of_its_name_has_left` and `moves_during_an_earlier_outage_do_not_count_as_lost`, in `testing/sim/src/scenarios/homes/recoveries.rs`. Each failed with its rule switched off.

## An undone move that revived nothing

With that fix, the generated scenario failed 6 of its first 1,000 seeds. In 5 a file was lost, and in 1 a repeated rollback saved a surplus copy.

**Cause.** `Selection::may_revive` refused a removed file if one of its dependencies had been saved after *any* recovery that followed the file's version. It took that save for a rollback that had ruled the file out.
So a file that had been in a file set before a first recovery was lost in the second, if its move was undone and its partner had been saved in between. A save between a recovery and its rollback did the same.
The check also saw only direct dependencies, and missed a part that was covered through a third log's rollback.

**Invariant.** A removed file returns exactly if it is continuable by the versions from before the last recovery.

**Options.** Following the dependencies transitively would have lost more files to saves before the rollback. A marker for each decided removal is missing in drives that are recovered already.
So `select_recovered_versions` selects a second time without the later saves, and `may_revive` asks that selection. Its callers are `list_log_rollbacks` and `list_continued_versions`.

**Cost.** A page of the plan takes twice the requests if one of its dependencies has been saved since the recovery. Each server skips the later versions itself, so their number adds no round trip.

**Tests.** `move_is_undone_although_another_part_of_its_file_set_was_saved_after_a_recovery` and `repeated_rollback_revives_no_part_of_a_file_set_that_the_first_has_undone`.

## Two ways to split a file set

Other seeds split a file set. Each test below failed with its fix switched off.

| Cause | Fix | Test |
| --- | --- | --- |
| `collect_dependencies` had one set for the parts that it had met and for those whose predecessors it had followed. If one part of a set was moved over another, it skipped the earlier sets of one. | It has two sets. | `part_that_is_moved_over_another_part_goes_back_with_its_earlier_file_set` |
| The rollback undid a set and a later plain save of one part. A peer that had read that save saved it again in place. | `follows_undone_part` makes it a conflict copy. That also applies if the undone part was a save by rename. | `laptop_saves_the_successor_of_an_undone_part_as_a_copy` |

**Open.** A file that was moved twice has both names if no survivor has the record between the moves (see `k111-dependencies-of-off-site-versions.md`). The version at the second name then also lacks the dependencies from before that record,
so it stays although its file set is undone. One generated seed showed that.
