# A removed pin returned at a restart if it had followed a move

**Found by** model-run independent testing.

**Symptom.** A pin was removed under its new path. After a restart within a minute it was listed again.

**Cause.** The pin of the old path stays stored for that minute, and followed the move again.

**Fix.** A removal also removes the pins that the removed one succeeds.

**Cost.** None.

**Test.** `removed_pin_that_has_followed_moves_does_not_return_at_a_restart`.
