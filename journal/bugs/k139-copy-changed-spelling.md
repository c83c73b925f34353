# A copy got the letter case of its source's name

**Found by** model-run independent testing.

**How it showed.** `cp SCAN.LAS job/scan.las` created `job/SCAN.LAS`. So did a copy on the mount and a move into a volume.

**Cause.** `build_copy` also serves restores, which must bring back an earlier spelling. It took the source's spelling whenever the two names differed only in case.

**Fix.** It does so only for a version of the same file, or if the request has that spelling, as that of a tree's restore does.

**Cost.** None.

**Test.** `copy_keeps_the_spelling_of_its_destination` in `tests/cli/tree_units.rs`.
