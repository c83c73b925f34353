# A move in the root directory took the lease epoch of its other end

**Found by** model-run independent testing.

**Symptom.** A move with the epoch of an ended lease of `to` succeeded, because the live lease of `from` had the same number.

**Cause.** In the root directory, epochs counted from 1 in each log. The header does not say which end it means.

**Fix.** A log's first lease takes its epoch from the clock, as it already did in every other directory. Refusing each header that both logs may have had would refuse most right moves.

**Cost.** A program that expects the first lease of a file in the root directory to have epoch 1 or 2 must use the reply's `lease_epoch`.

**Test.** `a_move_in_the_root_directory_refuses_the_ended_lease_of_its_other_end`.
