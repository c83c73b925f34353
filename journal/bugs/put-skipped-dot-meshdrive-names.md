# `put -r` left out `.meshdrive-Backup`

**Found by** model-run independent testing.

**How it showed.** It called the file a partial download.

**Cause.** Version 0.1.0 named those `.meshdrive-` and 6 random characters, and only a lowercase word was exempt.

**Fix.** So are capitalized words, numbers, and a word with a number.

**Cost.** About one in ten partial downloads of 0.1.0 has such a name, and is saved.

**Test.** `put_saves_names_that_only_resemble_a_partial_download` in `tests/cli/local_trees.rs`.
