# A running `sync` did not fetch the paths that a restore had brought back

**Found by** model-run independent testing.

**Symptom.** After a restore of all servers had undone a deletion or a rename, the path stayed missing locally until `sync` restarted.

**Cause.** The tree remembered the version of each observed deletion, so the restored entry in a listing counted as outdated.

**Fix.** A new subscription forgets those versions, as a restart does. One peer's listings go backward only after a restore, which always ends its event streams.

**Test.** `running_sync_fetches_the_paths_whose_deletion_or_rename_was_undone`.
