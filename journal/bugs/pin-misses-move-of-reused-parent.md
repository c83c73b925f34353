# A pin missed the move of its parent if that name was used again

**Found by** model-run independent testing.

**Symptom.** After `mv jobs done; mkdir jobs` while the laptop was off, the pin of `jobs/north` was complete and empty.

**Cause.** The pin looked for a move only in the newest versions on its path.

**Fix.** If its path no longer exists, it also looks for the deepest directory that it has recorded on that path.

**Cost.** None.

**Test.** `pin_follows_the_move_of_its_parent_whose_name_is_used_again`.
