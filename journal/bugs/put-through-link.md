# `put` through a symbolic link used a base that a `get` had outdated

**Found by** model-run independent testing.

**How it showed.** After `get plan link` and `get --version 1 plan target`, `put link plan` replaced version 2.

**Cause.** One file had a base under each name.

**Fix.** A `get` through a link ends the target's bases, and `put` ignores a link's base after a later `get` of another version to its target. A `get` of another path does not count, so that a mirror goes on working.

**Cost.** None.

**Test.** `get_under_one_name_of_a_file_ends_the_base_of_its_other_name` in `tests/cli/base_versions.rs`.
