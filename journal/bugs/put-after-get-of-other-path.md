# `put` kept a base after `get` had replaced the file with another path's

**Found by** model-run independent testing.

**How it showed.** `get -r north work; get -r south work; put -r work north` overwrote the files of `north`, with exit code 0.

**Cause.** `get` removed only the base for the fetched path.

**Fix.** Content from a path that the local file was no copy of ends all its bases. Fetching the same source again keeps them, so a mirror goes on working.

**Cost.** One index in the local database.

**Test.** `get_of_another_path_ends_the_base_of_the_replaced_file` in `tests/cli/base_versions.rs`.
