# A complete pin was unreadable offline after a move

**Found by** model-run independent testing.

**Symptom.** After a rename within a busy pin, the old name gave 404 and the new one 503. After `mv maps old; mv staging maps`, the pinned path gave 503.

The same happened to a file that was renamed and then saved again, or deleted and saved again.

**Cause.** The pin released a file as soon as its name was gone, and only a file at the same log could be a fallback. A move whose version was already superseded
passed the visibility filter without any content.

**Fix.**

- The pin keeps a file that was deleted, or moved within it, for 20 s, and until it has every file that may succeed it.
- The visibility filter follows the moves to the file's present name. While that is unavailable, it shows the old name and not the new one.
- The pin stores each directory once it has all files below it. When the directory's log gets another head, it copies its rows before any of them changes.
  A disconnected peer reads that previous tree until the new directory is whole, or until a client has read or saved in it.

Redirecting reads to the moved directory showed its later changes, and was [undone](pin-regressions.md). A fallback for each directory entry would have hidden unpinned files.
One snapshot of the whole pin would need twice its space, and every own save would end it.

A new file is still listed as unavailable until it is local. So are the remaining files of a new directory after a client has read one of them, since the previous tree would go backward.

**Cost.** Deleted and moved content is retained 20 s longer, and a replaced tree until its successor is local, unless the pin needs the space. A row for each directory,
and one for each file below a moved directory. After the upgrade, a pin has previous trees once it has been complete again.

**Tests.** In `tests/drive/pinned_versions.rs`: the two `replaced_directory_` tests, `previous_tree_ends_when_a_client_reads_or_saves_in_the_new_one`,
`renamed_file_is_readable_offline_while_the_pin_is_busy` and the three `file_that_is_` tests.
