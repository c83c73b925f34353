# Bugs in the commit protocol

Regression tests are in `crates/lease/src/tests`.

| Found by | Bug | Fix | Test |
| --- | --- | --- | --- |
| Appends to one file, 50 abandoned Prepares a second | A Prepare that arrived after its Abandon got a whole turn, and so did each dead proposer. Live commits timed out behind them. | Acceptors remember abandoned ballots, and a ballot waits only while it is resent. | `prepares_that_arrive_after_their_ballots_were_abandoned_get_no_turn`, `fifty_writers_that_die_in_the_queue_do_not_time_out_the_next` |
| 4 removals on 24 servers | The roster shard's acceptors drove a cutover too. No peer stores its record, so they repeated it for ever. | The roster shard has no cutover, and acceptors refuse one. | `removal_certifies_one_roster_record_and_one_cutover_for_each_file_shard` |
| 64 peers on a CPU-starved machine | Congestion collapse: nearly every admitted save timed out. | A congestion window for saves, and adaptive timeouts. See lease-protocol.md. | `window_grows_when_used_shrinks_under_queueing_and_recovers` in `admission.rs` |
| Simulator | A replaced acceptor deleted its votes when the handover completed. A writer that got the replies late counted them as replicas, and reported success with 2 copies besides its own. | It keeps each vote until it has the head. | `replaced_acceptor_keeps_its_vote_until_it_has_the_head` |
| Simulator | An acceptor announced its incarnation before syncing it. After a power loss it could repeat the counter, and later need a second catch-up when too few acceptors were up. | It syncs first. | `announced_incarnation_survives_a_power_loss` |
| Simulator | An incarnation reached one acceptor before its owner lost its disk. It later superseded the owner's next one, which had become ready, and with 2 other acceptors down the second catch-up stalled the shard. | A quorum stores a reservation before any acceptor uses the incarnation. See [simulation.md](simulation.md). | `incarnation_that_reached_one_acceptor_does_not_supersede_its_ready_successor` |
| Simulator, 1 in 623,000 schedules, once it checked renewals | A lease expired and a takeover got one vote. A handover then made the lease look live, its renewal succeeded, and the takeover was completed 7 ms later. Fencing held, but the renewal's reply was wrong. | An acceptor renews without a ballot only if its timer has run without a gap. Otherwise the holder first decides a no-op; a ballot alone left the vote alive. | `renewal_after_a_restart_excludes_a_takeover_that_has_one_vote` |
| Simulator, 12 in 623,000 schedules | Since queued commits timed out only without progress, a call with a 13 s timeout could wait over 2 minutes behind its peer's other writes to one file. | The whole wait is bounded too, without the time of uploads. A first bound began after 4 outcomes, and missed queues whose commits all ended unknown. | `commits_leave_a_long_queue_of_their_peer_and_are_never_applied` |
| Simulator, 2 in 623,000 schedules | A replacement named the old boot ID of a server that had since restarted and reported ready. It took effect after 2 crashes, and the server's catch-up in the new generation stalled the shard. | A starting server settles the roster's next slot, and the proposer asks for boot IDs after its promises. See [simulation.md](simulation.md#replacements-that-name-old-boot-ids). | `replacement_with_old_boot_ids_does_not_stall_ready_servers`, `restarted_server_is_not_ready_before_it_has_the_replacement_that_names_it` |
| Simulator, scripted | A replacement without the boot ID of an unreachable acceptor was still undecided when all servers reported ready. After further crashes that acceptor could not catch up. | Its proposer is not ready until the slot is decided. See [simulation.md](simulation.md#replacements-that-name-no-boot-id). | `replacement_that_was_proposed_during_a_partition_causes_no_stall` |
| Simulator, seed 34136242 | Each route of an append to a hot file had a whole timeout. | They share one deadline. See [simulation.md](simulation.md#one-deadline-for-an-append). | `append_that_is_declined_late_ends_at_its_deadline`, `forwarding_queue_and_commit_of_an_append_share_one_timeout` |
