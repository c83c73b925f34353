# Damaged replicas in a restored copy of a running server counted until the scrub

**Found by** model-run independent testing, from the code.

**Symptom.** A copy can read a pack while a write is in progress, and the index later. After its restore, `status` was clean although the replica had a hole.

**Cause.** A start compared only the lengths of the packs.

**Fix.** A pack is trusted only if its file has the change time that the index recorded when it was finished or last verified. Any other is read before
it backs a receipt, a confirmation or a clean `status`.

Verifying all packs after each crash would take hours. A marker file would miss a restore that replaces only the changed files.

**Cost.** The first start after the upgrade, a restore, a `chown` or a move to another disk reads all replicas once. `status` shows `checking_replicas` meanwhile.

**Tests.** `hole_in_a_restored_pack_is_found_before_the_status_is_clean`, `object_in_a_changed_pack_is_verified_before_it_is_retained_again`.
