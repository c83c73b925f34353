# A directory that a link had replaced stayed pending, with exit code 0

**Found by** model-run independent testing.

**How it showed.** After `mv job /disk; ln -s /disk/job job`, each pass said "it is being changed".

**Cause.** The scan took the files for deleted, and the check before each deletion found them through the link.

**Fix.** A link that leads to the files outside the directory is listed as `failed`, and nothing below it changes. With any other link the files count as absent. Saving the deletions would have removed colleagues' files that the user had only relocated.

**Cost.** None.

**Test.** `directory_that_a_link_has_replaced_is_reported` in `tests/cli/sync_safeguards.rs`.
