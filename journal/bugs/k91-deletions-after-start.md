# Deletions reached versions that were saved after they began

Found by model-run independent testing.

**Symptom.** `rm -r` and `restore -r` deleted later saves, `rm --base` was ignored for a directory, and a WebDAV `DELETE` removed files that another user locked meanwhile. A save went to the trial drive if the service's directory was unreadable.

**Cause.** Each directory was listed when it was reached. A write took the epoch of any lock. A permission error counted as absence.

**Fix.** The whole tree is listed first, and a file saved during the listing is refused by its time. A write uses a lock's epoch only with its token. An unreadable peer directory counts as a peer.

**Cost.** The listing is held in memory. A writer whose clock is ahead by less than the listing takes can cause a refusal.

**Test.** `rm_deletes_only_the_versions_that_existed_at_its_start`, `restore_refuses_a_file_that_is_saved_before_its_directory_is_listed`, `unreadable_peer_is_not_skipped_for_the_local_drive`, `deletion_of_a_tree_spares_a_file_that_is_locked_meanwhile`.
