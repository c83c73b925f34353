# After `recover`, a pin ignored new versions or vanished

**Found by** model-run independent testing.

**Symptom.** A pin said `complete` without the version that was saved after the recovery. A pin made after a removal that the recovery undid was gone.

**Cause.** The pin kept the numbers of undone versions, which are used again. Its path was sealed with a drive key that the recovery discarded.

**Fix.** A row that is above the head, or has its number and another root, counts as version 0. Paths were then sealed with the first drive key, which [exposed them](pinned-paths-under-first-key.md).

**Cost.** None.

**Tests.** `pin_downloads_a_version_whose_number_a_recovery_has_freed`, `pinned_path_is_sealed_under_no_drive_key_also_after_an_upgrade`.
