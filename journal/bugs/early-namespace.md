# Bugs found in the namespace, the peer and repair

| Found by | Bug | Fix | Regression test |
| --- | --- | --- | --- |
| Outside checker, 3 of 8 fault runs | A file set sent through two peers with one idempotency key got `precondition_required` for its own version. The second call read the primary log before the first committed, and a secondary log after. Only `stale_version` and `stale_lease` were checked again. | Every refusal first looks for the request in the primary log again. | `file_set_sent_through_two_peers_succeeds_on_both` |
| Growth test | A save just after a promotion got `forbidden` from the peer's stale roster. | A reader asks the roster's quorum before it refuses. | The growth test in `tests/membership` |
| Hot-file benchmark | Appends collapsed under contention. | See [hot-file-appends.md](../hot-file-appends.md). | `burst_of_appends_gives_each_its_own_version_and_replicas` |
| Simulator, seed 64812 | A file created in a removed directory stayed unreachable. Only the acceptors at the time of the record's arrival looked for it, and they had the reader role or were replaced. | Every server records the suspicion, and those that may write act on it. | `orphan_is_recovered_when_its_acceptors_cannot_write` |
| Outside checker, 30-minute field run | A server's removal took over 300 s once 60,000 versions existed. It needed two clean passes on every live server, while any co-holder that was briefly down made a pass unclean; and a pass waited 60 s for each paused copy target. | Only the leaving servers report; a briefly absent holder counts; waits end with the target's liveness; 8 times the concurrency. | `removal_does_not_wait_for_a_briefly_absent_holder` |
| Review | A transient read error on an index page made a sweep release a live version's chunks. | The sweep is abandoned. | `sweep_releases_nothing_while_an_index_page_is_unreadable` |
| Review | A version that only an unsettled intent named was not repaired for an hour. | The second pass that sees the intent settles it, and a removal waits for that. | `version_that_only_an_unsettled_intent_names_is_repaired` |
| Review, reproduced | After a key rotation, an append to a large file never finished. Encrypting the file again looked like waiting in the queue, so the writer left its turn, and the batcher sent it back. | The turn counts from the start of the build. | `append_that_encrypts_a_large_file_again_keeps_its_turn` |
| Review, reproduced | A retry after a directory move applied the write again, at the old path. | A write with a key also looks in the directories that were at its path. | `retry_after_a_directory_move_returns_the_first_result` |
| Simulator | Without a quorum, N writes into one missing directory took N timeouts. | The wait for the creation lock has a timeout. | `writes_into_one_missing_directory_time_out_together` |
| Outside checker, seed 18 | A valid body that arrived more slowly than `timeout_ms` got `invalid_request`. | It gets `unavailable`, which clients retry. | `stalled_body_is_a_retryable_error` |
| Review | A forwarded append was plaintext to its relays, one of which could be a removed server. | It is encrypted under the newest drive key. | `forwarded_append_is_readable_only_with_the_drive_key` |
| Review | A pinned file that was saved more often than it took to download was never complete. | A superseded download with at most 4 MiB to go finishes. | `pinned_file_that_is_saved_faster_than_it_downloads_becomes_readable_offline` |
| Simulator, seed 2368654 at `d51a0b2` | An orphan stayed unreachable: the unsettled source of its directory's move still looked like a link, and settling it raised no suspicion. | A head's previous directory ID is checked too. | `orphan_behind_a_move_that_is_settled_late_is_recovered`, which the next fix satisfies too |
| Simulator, seed 5139258 | The same, with a source that was never settled. | An intent whose transaction has ended is no link, and the check settles it. | `orphan_behind_a_move_that_is_never_settled_is_recovered` |
| Review | A retried deletion returned other `replicas` than the first call: the peers that had just synced the record. | A version without content names none. | `a_retry_through_any_peer_of_the_member_returns_the_first_result` |
| Review | Waiting behind the peer's own commits to one file counted against `timeout_ms`, although they progressed. | The timeout restarts with each outcome. | `queued_commits_of_one_peer_time_out_only_without_progress` |
| Outside checker | A retried directory move got `invalid_request` on a peer that still showed the source: the reply looked for the drive-wide log of moves among the parts. Any retried move failed once the source's parent had been moved. | That log is skipped. A refused move looks for its first result with the former parents. | `retried_move_returns_the_first_result_also_after_its_parent_was_moved` |
| Review, reproduced | A retry after a directory move only looked in the file's former log. A first call that was still in flight, or whose peer had not seen the move, then committed there: the write applied twice. | The retry commits a no-op with its request ID in that log. See [simulation.md](../simulation.md). | `retry_after_a_directory_move_applies_once_although_the_first_call_commits_late` |
| Outside checker, pins on `field`, seed 34 | A subscription raised the floors of files that its prefix excluded. A pinned file's last complete version was then unreadable offline, although no client had seen its successor. | Only a delivered event raises the floor. | `only_a_delivered_event_supersedes_the_pinned_version` |
| Outside checker, retention on `field`, seed 38 | A plain read that fell back to an expired version got 404, although the file existed. The client library did the same. | Only a read that names a version gets `not_found` for its expiry. | `file_whose_version_expires_during_a_read_does_not_look_deleted` |
| The same run | A laptop saved a pinned file, and its small cache evicted the content before the pin had retained it. Reads may not go backward, so the file was unreadable offline. | An own save is protected until the pin has that version. The protection is in memory, and cannot help an append whose base is not local. | `own_save_stays_readable_offline_while_the_pin_is_busy` |
