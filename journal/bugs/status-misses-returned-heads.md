# `status` was clean after a restore of most servers had lost files

**Found by** model-run independent testing.

**Symptom.** After a restore of 8 of 9 servers, half of the files gave 503, and `status` had no problem.

**Cause.** The restored servers searched for lost files at once, and found none. Only then did the ninth hand back its newer heads, whose holders had all been restored.

**Fix.** A server checks each arriving head that names an earlier boot of itself as a holder of a tree that it lacks. It asks the live servers for that tree, and repeats that while none has it.
Repeating the whole search for each such head was rejected, because its cost follows the size of the drive.

**Cost.** A server that starts with an empty disk makes that check for each file that it held. It sends a request only if all other holders of a stripe have restarted too.

**Test.** `lost_file_whose_head_returns_after_the_restore_of_its_holders_is_reported`.
