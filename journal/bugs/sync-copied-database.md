# An older database with an update of the same row replaced a colleague's save

**Found by** model-run independent testing.

**How it showed.** Both had updated one row, the fetched file was read, and the older copy was copied over it. There was no conflict copy.

**Cause.** By its rows, that equals a current edit of the colleague's value.

**Fix.** A change counter that has not risen proves that no commit made the file, so the save must have all of the colleague's rows. A last write after which no journal was deleted, as the directory's time shows, suggests it, so the save must have most of them. A copy with more commits that is followed by another change of the directory has neither.

**Cost.** A program with `journal_mode = OFF` or `MEMORY` that changes half of a colleague's new rows leaves a copy.

**Test.** `older_database_with_an_update_of_the_same_row_leaves_a_copy` in `tests/cli/sync_datasets.rs`.
