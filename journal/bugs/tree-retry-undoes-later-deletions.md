# The retry of a tree restore brought back files that were deleted or renamed since its first call

**Found by** model-run independent testing, of the [fix for tree deletions](tree-retry-deletes-later-files.md).

**Symptom.** A keyed restore failed for a leased file. A colleague then renamed one file and deleted a restored one. The retry created both again.

**Cause.** The stored plan had fingerprints only of existing entries, so a retry could create any absent path.

**Fix.** The first call also stores each path that it plans to create, and the last deletion there and at each directory above. A retry refuses a path that was not planned, or that has another deletion.
It predicts the tombstone of an entry that the plan itself moves aside. It also refuses to restore the name or mode of a directory that was not planned. As for a later save, the refusal holds back the plan's deletions.

**Rejected.** An idempotency key for each write fails for file sets, whose first part differs between calls. Skipping the path silently would let the retry delete a renamed file whose other copy the colleague has just deleted.

**Cost.** A keyed restore lists each directory in which it creates a file once more, and reads the history of those directories. It stores 30 bytes for each created path.
A request that an earlier release began has no such list, and behaves as before.

**Tests.** `a_retry_of_a_tree_restore_undoes_no_later_deletion_or_move`, `a_retry_of_a_tree_restore_completes_the_directories_that_its_first_call_created`.
