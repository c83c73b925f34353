# `cp` stopped at its first failure, and refused equal files

**Found by** model-run independent testing.

**How it showed.** A missing source, or a file in the place of a directory, left all other files uncopied. Files with equal bytes from two uploads were refused as "other content".

**Cause.** The lookups of the sources and `create_directories` returned their first error. Equality was that of content IDs, which differ between uploads.

**Fix.** Both go on unless the drive is unavailable, and a move removes only the directories whose copies exist. Two files of one size are hashed where the alternative is a refusal.

**Cost.** That comparison reads both files through this peer, at each repetition. With `--force` nothing is read.

**Test.** `cp_goes_on_after_a_failed_entry_and_skips_equal_bytes` in `tests/cli/tree_units.rs`.
