# A complete pin was unreadable offline after a move

**Found by** model-run independent testing.

**Symptom.** After a rename within a busy pin, the old name gave 404 and the new one 503. After `mv maps old; mv staging maps`, the pinned path gave 503.

**Cause.** The pin released a file as soon as its name was gone, and only a file at the same log could be a fallback.

**Fix.** The pin keeps such a file until it has every file that may succeed it, and the visibility filter shows the old name while the new one is unavailable.
Offline reads of a replaced directory went to the previous tree for a while. That was [undone](bug-pin-regressions.md).

A fallback for each directory entry was rejected: pins share the directories above them, and it would have hidden unpinned files.

Still open: a pinned directory that another replaces, a file that is renamed and then moved or saved again before the pin has it, and a directory inside a pin that is swapped with one from outside.
Offline, the old name is then gone and the new one is listed as unavailable.

**Cost.** A moved file is retained until the pin has its possible successors.

**Tests.** `renamed_file_is_readable_offline_while_the_pin_is_busy`. `replaced_directory_is_readable_offline_until_the_new_one_is_local` is an expected failure.
