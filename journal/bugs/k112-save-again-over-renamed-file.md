# K112: saving an undone version again replaced a file whose rename was undone

**Found by** model-run testing, with `maintenance/loss_saving_again_overwrites_renamed_file`.

**How it showed.** After a backup, `plan.dwg` was renamed and a new one saved. After the restore, the new one replaced the old one, which then had no name.

**Cause.** A lineage follows the log across the tombstone of a move, so the old file counted as an ancestor that the user had replaced.

**Invariant.** Saving an undone version again replaces no content that then exists nowhere else, unless a user had replaced or deleted it.

**Options.** `previous_part_version` would need no new field, but does not tell a move away from a save by rename, so each such save would become a conflict copy. The peer's undone rows have the tombstone only by chance.
Repeating the move needs the destination's record, which the peer with the new file may lack.

**Fix.** `seal_version` gives each manifest `last_move_version`, the newest tombstone of a transaction in its log. `is_ancestor`, the only test for a replacement, refuses a file from before it. The new version becomes a conflict copy.

**Cost.** 2 or 3 bytes in the manifests of such a log. A program that renames the old file away in order to save gets a conflict copy after a restore, where it got a replacement. Versions that 0.3.0 has saved lack the field.

**Test.** `new_file_that_is_saved_again_does_not_replace_the_one_whose_rename_is_undone`.
