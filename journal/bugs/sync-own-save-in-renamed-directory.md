# A user's own save counted as a colleague's after a directory rename

**Found by** model-run independent testing.

**How it showed.** With one user and quick renames, a deleted file returned with "has changed on the drive", or an edit became a conflict. It took about 10 random runs.

**Cause.** The file was synced to disk by its path, during the upload. A rename made that fail, so the save got no record. Its intent, which identifies such a version, did not move with the directory.

**Fix.** The file is synced before the upload, and intents move with their directory, for the case of a kill or an unknown outcome.

**Cost.** One `fsync` more in the latency of a save.

**Test.** `unrecorded_save_is_recognized_after_a_rename_of_its_directory` in `tests/cli/sync_safeguards.rs`.
