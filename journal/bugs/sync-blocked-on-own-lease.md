# `sync` waited for its own block on a file's opens

**Found by** model-run independent testing.

**Symptom.** A pass that fetched a database with its log never ended, if an empty `-wal` or `-journal` was beside the local copy.

**Cause.** The opens of the new files are blocked until all are in place. To classify an empty sidecar, the same thread opened the new main file.

**Fix.** The exchange and the last check of the sidecars classify them without the main file. The check before the exchange has already read it.

**Test.** `unit_is_fetched_beside_empty_sidecars`.
