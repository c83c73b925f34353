# Bugs in the commit protocol

Regression tests are in `crates/lease/src/tests`.

| Found by | Bug | Fix | Test |
| --- | --- | --- | --- |
| Appends to one file, 50 abandoned Prepares a second | A Prepare that arrived after its Abandon got a whole turn, and so did each dead proposer. Live commits timed out behind them. | Acceptors remember abandoned ballots, and a ballot waits only while it is resent. | `prepares_that_arrive_after_their_ballots_were_abandoned_get_no_turn`, `fifty_writers_that_die_in_the_queue_do_not_time_out_the_next` |
| 4 removals on 24 servers | The roster shard's acceptors drove a cutover too. No peer stores its record, so they repeated it for ever. | The roster shard has no cutover, and acceptors refuse one. | `removal_certifies_one_roster_record_and_one_cutover_for_each_file_shard` |
| 64 peers on a CPU-starved machine | Congestion collapse: nearly every admitted save timed out. | A congestion window for saves, and adaptive timeouts. See lease-protocol.md. | `window_grows_when_used_shrinks_under_queueing_and_recovers` in `admission.rs` |
| Simulator | A replaced acceptor deleted its votes when the handover completed. A writer that got the replies late counted them as replicas, and reported success with 2 copies besides its own. | It keeps each vote until it has the head. | `replaced_acceptor_keeps_its_vote_until_it_has_the_head` |
| Simulator | An acceptor announced its incarnation before syncing it. After a power loss it could repeat the counter, and later need a second catch-up when too few acceptors were up. | It syncs first. | `announced_incarnation_survives_a_power_loss` |
| Simulator | An incarnation reached one acceptor before its owner lost its disk. It later superseded the owner's next one, which had become ready, and with 2 other acceptors down the second catch-up stalled the shard. | A quorum stores a reservation before any acceptor uses the incarnation. See [simulation.md](../simulation.md). | `incarnation_that_reached_one_acceptor_does_not_supersede_its_ready_successor` |
| Simulator, 1 in 623,000 schedules, once it checked renewals | A lease expired and a takeover got one vote. A handover then made the lease look live, its renewal succeeded, and the takeover was completed 7 ms later. Fencing held, but the renewal's reply was wrong. | An acceptor renews without a ballot only if its timer has run without a gap. Otherwise the holder first decides a no-op; a ballot alone left the vote alive. | `renewal_after_a_restart_excludes_a_takeover_that_has_one_vote` |
| Simulator, 12 in 623,000 schedules | Since queued commits timed out only without progress, a call with a 13 s timeout could wait over 2 minutes behind its peer's other writes to one file. | The whole wait is bounded too, without the time of uploads. A first bound began after 4 outcomes, and missed queues whose commits all ended unknown. | `commits_leave_a_long_queue_of_their_peer_and_are_never_applied` |
| Simulator, 2 in 623,000 schedules | A replacement named the old boot ID of a server that had since restarted and reported ready. It took effect after 2 crashes, and the server's catch-up in the new generation stalled the shard. | A starting server settles the roster's next slot, and the proposer asks for boot IDs after its promises. See [simulation.md](../simulation.md#replacements-that-name-old-boot-ids). | `replacement_with_old_boot_ids_does_not_stall_ready_servers`, `restarted_server_is_not_ready_before_it_has_the_replacement_that_names_it` |
| Simulator, scripted | A replacement without the boot ID of an unreachable acceptor was still undecided when all servers reported ready. After further crashes that acceptor could not catch up. | Its proposer is not ready until the slot is decided. See [simulation.md](../simulation.md#replacements-that-name-no-boot-id). | `replacement_that_was_proposed_during_a_partition_causes_no_stall` |
| Simulator, seed 34136242 | Each route of an append to a hot file had a whole timeout. | They share one deadline. See [simulation.md](../simulation.md#one-deadline-for-an-append). | `append_that_is_declined_late_ends_at_its_deadline`, `forwarding_queue_and_commit_of_an_append_share_one_timeout` |
| The applications fault test, 1 of 4 runs | A handover was marked complete when a quorum was ready. A fourth acceptor, 100 ms behind, then needed a catch-up from 3 others, and 2 of those were destroyed. The shard stayed without a quorum. | The completion waits up to 2 s for all acceptors. | `two_crashes_just_after_a_handover_with_a_slow_acceptor_stop_no_save` |

## Calls that took over 120 s after healing

With the simulator's limit back at 120 s, 5 of 20,000 schedules failed `Recovery`. In those that were traced, saves to one log waited in one
peer's queue, and each failed only after the one before it, because a failed build suspended the waiters' timeouts like a slow upload.
Its time now counts. The transit allowance on an idle uplink is also 30 s plus the transfer time, instead of 120 s. A timeout for
unanswered fragments changed nothing, and was dropped.
After both changes, 19,999 of 20,000 schedules passed.

Seed 15289 had another cause than the queue, which was the first guess. The second guess was wrong too, but found a fault: replies to a
streamed upload were lost at two hops of its chain. The relay gave up after 60 s, and its reply then counted as a sign of a busy link,
which gave the writer's own lost request 60 s more. Only a chunk that every holder has stored now extends the timeout
(`lost_replies_along_a_chain_cost_one_timeout`). The seed's call had lost the receipts for 2 MB, whose transit allowance was still the
full 120 s. On an idle uplink it is now at most 60 s.

Seed 26704 was the queue again. A writer became a reader with 9 saves queued, and each fast attempt waited 15 s for a delivery that
failed. That time suspended the others' timeouts, and a commit without any time left still began a fast attempt
(`commits_behind_failed_deliveries_time_out_together`).

## Two fast votes beside full disks

Two fast votes in a quorum force their record, and a third vote needs the content on a third disk. With 3 full acceptors every small
save blocked its file, also for a deletion (`two_fast_votes_beside_three_full_disks_block_no_file`). The options were:

| Option | Verdict |
| --- | --- |
| Let a forced vote use the disk's reserve | Each such save would take more of it, until reads fail too. |
| Vote without the content | Readers count voters as holders, so P3 would break. |
| Have the writer avoid fast commits for full acceptors | It learns of a full disk only after one blocked slot. |
| Ask for another quorum whenever two fast votes count | Correct, but it adds a round trip to collisions of two writers. |
| The same, only if the third acceptor reports a failed hold | Chosen. Any quorum is safe, so no rule changes. |

The first version reported the store's disk health, which is measured periodically and so missed the first save.

## A cold start behind a slow link never ended

With undeclared links, a geostationary site's servers are acceptors until the roster reclassifies the site, which needs the roster's shard to be ready.
Their catch-up requests for all shards filled an uplink of about 1 Mbit/s. Each round sent its pending requests again every second, and began anew after 5 s, so
the queue grew and no round ended.

A catch-up round now repeats a request only after its call has ended, and lasts up to 20 s. On `field` with `--undeclared-links --min-link-share 0.3 --link-scale 0.7
--seed 3005` and 12 servers, 3 of 4 starts were not ready after 120 s before. Afterwards 4 of 4 were ready in 52 to 74 s (debug builds, a loaded machine). A request
that is lost without an error now delays a cold start by up to 20 s.

Not built: a limit on concurrent catch-ups would multiply the round trips of every restart, and shards that wait for a missing server would hold its slots.
