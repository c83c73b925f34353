# The retry of an interrupted undeletion of a moved directory was refused

**Found by** model-run independent testing, with a kill after the first call had created the directory.

**Cause.** A partial undeletion was recognized by the directory's former ID. The copy of a moved directory has a new one.

**Fix.** A keyed retry knows the version that the path had before its first call. If that is the move, it goes on with the copy, and replaces or deletes nothing. After a later deletion or move of the path it is refused, since it would restore another directory.

**Test.** `a_retry_completes_the_undeletion_of_a_moved_directory`.
