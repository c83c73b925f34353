# A tree deletion deleted a part of the directory that a colleague moved to its path

**Found by** model-run independent testing, with no fault.

**Symptom.** A colleague swapped `current` while a deletion listed it. The deletion removed the deeper files of the new directory.

**Cause.** The plan lists one level after another by path, and a move does not change the save times by which it recognizes later files.

**Fix.** Each listed entry must belong to the directory ID that its parent's entry had. Otherwise the plan fails with `path_conflict` before any write. Restores, WebDAV's copies over a directory and `rm -r` have the same check.

**Cost.** Such a request must be repeated.

**Test.** `plan_fails_if_another_directory_replaces_its_root_before_the_listing`.
