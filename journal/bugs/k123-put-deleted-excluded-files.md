# `put -r --delete` deleted what the last `get -r` had excluded

**Found by** model-run independent testing.

**How it showed.** A user deleted the local `raw/`, fetched with `--exclude raw` from then on, and later ran `put -r --delete`. The drive's `raw/` was deleted.

**Cause.** `has_lacked_file` assumed that each `get -r` which continues the previous one fetches every missing file.

**Fix.** `get -r` records each excluded path, and the copies that exist below it. `has_lacked_file` holds for any other file there, until a transfer has had it again.
Counting all files below it as lacked would need no walk, but would refuse the deletion of a file that the tree did have. The existing presence time was not reused, since it also shows that a file was fetched.

**Cost.** A walk of each excluded local directory that the drive has too, and a row for each recorded file in it.

**Test.** `put_with_delete_keeps_what_was_missing_when_a_get_excluded_it` in `tests/cli/tree_units.rs`.
