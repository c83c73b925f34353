# An older copy that was moved back and edited replaced a colleague's save

**Found by** model-run independent testing.

**How it showed.** `mv job old; get -r job; mv old/plan job; sed -i ...; put` exited with 0.

**Cause.** An older copy is recognized by its times, and a save by rename gives it new ones.

**Fix.** `get` records the earlier bases, and looks for the earlier copy under another name of the file or of a directory above it. A refused `put` also shows that such a copy exists. If one does, and the file is no longer the fetched one, `put` refuses content that undoes the colleague's changes or has other content in their place. Doing that for every file, or whenever the earlier copy was missing, refuses ordinary turns. Content that is copied over the fetched file gets a [conflict copy](put-older-content-in-fetched-file.md) instead.

**Cost.** Such a `put` reads the older and the newest version, up to 8 MiB each. A current edit can be refused once, and then needs `--base`.

**Test.** `older_copy_that_an_editor_has_replaced_is_refused` and `edit_of_a_copy_that_was_fetched_again_is_saved` in `tests/cli/base_versions.rs`.
