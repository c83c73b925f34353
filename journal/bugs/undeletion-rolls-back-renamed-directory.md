# `restore -r` rolled back a directory that had been renamed and renamed back

Found by model-run independent testing. 9eac810 has it too.

**Symptom.** After `mv job done; mv done job`, `restore -r job` without a time deleted every file created since the rename, reverted every later save, and exited with 0.

**Cause.** A live directory with the ID and the time of its predecessor counted as a partly restored one. A move back has both, and the undeletion of a move is a restore to its time.

**Fix.** A moved directory never counts as restored, because the restore of one makes a copy with a new ID. The command is refused, and asks for a time.

**Test.** `directory_that_was_renamed_and_renamed_back_is_not_deleted`.
