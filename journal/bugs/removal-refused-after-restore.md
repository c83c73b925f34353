# `peer remove` refused to repeat a removal that a restore had undone

**Found by** model-run independent testing.

**Symptom.** It called the stolen laptop a replacement, and left it in the drive.

**Cause.** The user's record of the first removal had only the name.

**Fix.** It also has the key version after that removal. If a quorum's roster has an earlier one, the record is forgotten. If other removals have raised the version again, `peer list` is still needed first.

**Test.** `removal_that_a_restore_has_undone_can_be_repeated`.
