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
