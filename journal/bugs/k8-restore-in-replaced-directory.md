# `restore` did not reach a file whose directory was replaced (K8)

**Found by** model-run independent testing of 5faf64b: after `rm -r job; mv other job`, no command reached the old files. 77a53e7 reached them by version and time,
but `restore PATH` alone still said that the file does not exist.

**Cause.** It took the deletion's number from a 404, which has none when the present directory never had the name.

**Fix.** It asks for the deleted entry itself, and restores the version before it by `file_id`.

**Test.** `deletion_is_undone_after_another_directory_took_the_path`.
