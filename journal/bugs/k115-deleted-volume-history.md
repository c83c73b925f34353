# `volume delete` ended access to the history, and a restore then deleted the moved job

Found by model-run testing (K115).

**Symptom.** After `mv camp/north jobs/north` and `volume delete camp`, no old version in `camp` could be read. `restore -r / --at` an earlier time deleted `jobs/north`, restored nothing and exited with 0.
`sync --restore` into the deleted volume stayed `pending` for ever.

**Cause.** The deletion is a flag in the roster, and every read took the root entry for absent at all times. The restore compared the present with a past that lacked the volume.
`sync` did not attribute a permanent failure of its root's listing to any file.

**Invariant.** A read of the past is unchanged by a later deletion.

**Fix.** `namespace/deleted_volumes.rs`. All reads of `past_trees.rs` use `read_retained_version`, and a past listing uses `list_logs_at`. The restore now plans the volume's files, their writes are refused, and
the existing rule that nothing is deleted before every restore has succeeded does the rest. `sync` reports its files as `failed`, with the cause.

**Options.**
- Refuse the deletion while versions are retained. A script that empties and deletes a volume would fail for the whole retention period.
- Give the deletion a time from the roster. That compares the admin's clock with the writers'. Only an empty volume can be deleted, so "it had an entry then" needs no further clock. A volume that was empty at that time is omitted.
- Let a restore bring the volume back. Its first step is an ordinary `mkdir`, so any admin's `sync` or `put -r` would undo a deletion. The files come back by `get -r --at` and `put -r` instead.

**Not covered.** `ls --deleted /`, `log -r /` and `find` do not descend into a deleted volume from above it.

**Cost.** A past listing of the root reads the root directory of each deleted volume. Current reads are unchanged.

**Tests.** `deleted_volume_keeps_its_history_and_a_restore_of_the_root_deletes_nothing`, `sync_into_a_deleted_volume_reports_its_files_as_failed`.

`tree_commands_keep_the_root_directory_of_a_volume` asserted this bug: that the history is gone, and that the restore succeeds without the volume's file. It failed in the first full run after the fix.
It now expects the history and that refusal, and restores to a time when the volume was empty.
