# Bugs in the stores

Found by reading `crates/store` against the sources of SQLite 3.55 and rusqlite 0.44. No fault run had met one, since
none injects I/O errors.

| Assumption | What SQLite or Linux does | Consequence | Fix | Test |
| --- | --- | --- | --- | --- |
| Every failed sync stops the peer. | `sqlite3WalDefaultHook` discards the result of an automatic checkpoint. | A checkpoint that a reader cuts short copies pages without a sync. If the sync of the next one failed, a third could succeed without those pages, and the log was then reused. | The writer runs the checkpoints and stops on an error. | `failed_checkpoint_stops_the_process`, with a failed write |
| A restart is safe after a failed sync. | The failed pages may stay in the page cache, marked clean. | The restarted peer appended to a log with a hole on the disk, so a power loss could drop later, synced commits. | Opening runs a checkpoint, which writes the pages again. | `opening_rewrites_the_log_frames_that_a_failed_sync_may_have_lost`, on copied files; no sync really fails |
| A sync reports any failed write-back of the file. | Only a descriptor that was open at the failure is certain to. | Just 6 packs stayed open, so a large upload was synced through new descriptors, and a receipt could cover lost bytes. | 160 stay open; a pack that was reopened is read back after its sync. | `pack_whose_descriptor_was_closed_is_verified_before_it_is_retained_in_place` |
| A reading connection can always be opened. | It needs two descriptors. | Enough client connections made the peer exit. | One is opened at the start, and readers wait for it. | `reads_continue_without_a_free_file_descriptor` |
| Checkpoints bound the log. | Automatic ones never wait, and the log restarts only when no reader uses it. | Overlapping reads could grow it without a bound. | `RESTART` checkpoints wait up to 20 ms for the reads in progress. | `log_shrinks_after_a_long_read_of_another_program` covers the blocked case only |

These agreed with the sources: rusqlite sets a busy timeout of 5 s; `synchronous = NORMAL` syncs the log's header at each
restart, and the log and the database at each complete checkpoint; no row comes near the limit of 1 GB. SQLite reports
only `ENOSPC` as a full disk, so an exceeded user quota stops the peer like any other I/O error.

`writes_wait_for_a_slow_commit_instead_of_growing_the_overlay` covers the backpressure of a slow disk, for which it substitutes
SQLite's write lock. `idle_thread_ends` covers the disk threads that never ended ([fleet-growth.md](../fleet-growth.md)).
