# Users who took turns to rotate a log got a conflict copy, and then `ESTALE`

Model-run independent testing found it, as a regression of [the rules for stale copies](mount-stale-copies.md).

**Cause.** The user's own earlier rotation remained a base of `log.1`. The save with a conflict copy is no move, so the next rotation was not recognized at all.

**Fix.** A rename is not judged if its target is the unchanged result of the previous rename from the same path, and only colleagues have written the source since. No version of the source is then the user's, and none has arrived by a rename, which is what [the earlier attempt](mount-reused-names.md) had missed.

**A regression of the fix.** A history that was cut off at 64 versions passed as proof, and a stale draft replaced a save. The history must now reach the previous rename.

**Open.** After `mv log.1 log.2` the rename has no target, and is judged as a creation, which leaves a copy. No fix was tried. `mount_two_generation_rotation_leaves_copies.py` is expected to fail.

**Cost.** Up to two more reads of a history, if the user knows another version of the target.

**Test.** `users_take_turns_to_read_and_rotate_a_log`. `stale_draft_that_a_colleague_has_moved_replaces_no_save_without_a_conflict_copy` still passes. `stale_draft_with_a_long_history_of_a_colleagues_appends_is_no_rotation` shows the regression.

**Still open.** A log with more than 64 appends leaves a copy (`mount_rotation_of_long_log_leaves_copy.py`).
