# `put --force` did not restore lost files

Found by model-run independent testing.

**Symptom.** After a recovery, `put -r --force` on a laptop with a pin said "unchanged", and `put --force FILE PATH` exited with 5.

**Cause.** The laptop's own copy counted as available. The lookup of the destination failed for lost content.

**Fix.** `--force` asks the servers for their replicas of each directory. An unavailable destination on a ready peer is a file.

**Cost.** One listing of replicas for each directory.

**Test.** `forced_put_saves_a_file_that_only_the_cache_has`.
