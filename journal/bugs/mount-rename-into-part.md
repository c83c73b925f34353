# A rename by `rsync` sometimes saved one part of a shapefile alone

**Symptom.** On a busy machine, about 1 in 50 runs of `table_waits_while_rsync_copies_another_file_of_its_directory` saved the `.dbf` before the other parts. One failed a rename with `EBUSY`.

**Cause.** A trace showed a plain move of the temporary file, where it should have joined the shapefile's edit. The rename does that if the source is being changed, and it took any holder of the writer's lock for a change.
The late release of a closed handle and the save of deferred attributes hold that lock too. The latter starts 100 ms after `utimes`, so it queues behind a rename whose own save of them is slow, and then gets the lock.

**Fix.** Both decisions about joining an edit wait for that lock, and then look at the writer.

**Wrong guesses.** The first was the edit's idle timeout of 2 s, which a slow poll could reach. The second was a stale `latest` read, but the versions a few seconds later showed two transactions.

A run of `append_repack_and_copy_are_one_transaction_each` found the `.dbf` one version behind, and kept no log. It has the same renames, but this cause is not shown for it.

## A test's mount did not exit after its unmount

A mount namespace that another process creates has a copy of every mount, so the session lasted as long as that process. The tests now also remove the mount point, which detaches the copies: 0.02 s instead of the 5 s of a sleeping process.
