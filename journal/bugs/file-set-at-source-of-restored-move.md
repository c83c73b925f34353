# After a restore, a file set failed for good at the source path of a move

Found by model-run independent testing.

**Symptom.** 5 of 6 servers were restored to a state before `mv draft final` and a save of `final`. Each keyed file set with `draft` then got 503.

**Cause.** The check for a reused key read the move's version of `final`, which the restore had lost.

**Fix.** A version that is [proven lost](restore-leaves-history-gaps.md) counts as saved with another key.

**Not fixed.** In one run, `restore` of a file that was saved and deleted since the backup failed in the same way (4 of 16).

**Test.** `file_set_is_saved_at_the_source_of_a_move_whose_destination_version_is_lost`.

A first form of that test used real processes, and failed once under load: the server that was not restored reported `history_diverged`. It had taken its snapshots just after its saves and restarted
the servers afterwards, which fits the [open fault](restored-votes-diverge-server.md); the record was not traced. The test is now a seeded simulation.
