# The retry of a tree deletion deleted files that its first call never saw

**Found by** model-run independent testing.

**Symptom.** After a keyed `DELETE /v1/trees` had failed in part, a colleague moved a directory into the tree, or saved a file with a clock that was 20 s behind. The retry deleted them.

**Cause.** The retry told later files by their timestamps. A move of their directory does not change those, and they come from another clock.

**Fix.** Before its first write, a keyed call stores a fingerprint of each entry that it plans to replace or delete. A retry refuses every other entry. An unavailable file has no etag, so its times, mode and size identify it; independent testing found that the first fix refused it for ever. A request that an earlier release began has no such list, and still goes by time.

**Cost.** 15 bytes on each server for each planned change, and one more commit for each 1,000 after the first.

**Test.** `a_retry_of_a_tree_deletion_changes_only_what_its_first_call_planned`.

A fingerprint covers only an entry that exists. Absent paths have a [fix of their own](tree-retry-undoes-later-deletions.md).
