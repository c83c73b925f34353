# Bugs found in the command, the HTTP API and the mount

| Found by | Symptom | Cause | Regression test |
| --- | --- | --- | --- |
| `benchmarks/interfaces.sh` | `get` of 512 MiB stalled in 5 of 6 runs on a quiet machine. A 64 MiB trial had passed. | `get` reads several ranges at once and consumes them in order. The read-ahead of an unread HTTP response is not polled, and it held the store's I/O permits, so two such responses stopped all chunk I/O of the peer. The store now uses a job queue. | `downloads_that_no_one_reads_do_not_stall_the_peer` |
| The mount's fault test | A read just after a failed `close` returned the refused draft. | The draft left the path only at the kernel's asynchronous release. | `pinned_file_is_read_and_edited_offline_after_a_reboot` |
| The mount's fault test | A rename over the original failed while the peer was down, and `unsaved` had nothing. | The kernel's lookup failed first, so the mount never saw the rename. | `temporary_file_is_kept_if_the_peer_dies_before_its_rename` |
| The same test, after that fix | The edit was listed, but its content was not on the local disk. | The content was to be copied from the drive, through the dead peer. The mount now holds on to the drafts of recent saves. | The same |
| The same test, next run | With the peer down, a thread's second `open` after a failed `close` read the refused draft. | The first `open` asked the kernel to repeat it, the lookup failed, and the next `open` passed for the repetition. A repetition now needs a successful lookup of that inode. | The same |
| The same run | One failed rename in 288 was not kept. | Probably the peer died between the two lookups that the kernel makes for a new version. The mount now remembers the versions of forgotten inodes. | `forgotten_inode_is_resolved_without_the_peer_until_its_absence_is_known` |
| Rereading the caveats | An editor that outlived a restart of the mount replaced a colleague's save. | The opened versions were only in memory. Refusing every process older than the mount would also refuse the shell that started it, so they are now written to a file. | `stale_save_is_refused_after_a_restart_of_the_mount` |
| Reading the WebDAV code | `state/` held WebDAV properties such as `displayname` in plaintext, and unkeyed hashes of names. | The tables were written without a key. | `plaintext_rows_are_converted_and_no_row_shows_a_name` |
| The time of `.ci/run` | The rclone test took 190 s there and under 30 s alone. | Not the product: the test copied `crates/`, where the web page's check had just installed the 3,953 entries of `node_modules`, and rclone paces its requests. | None |
