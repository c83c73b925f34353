//! A cold start during which the last copy of a decided record moves from one acceptor to another.

use meshdrive_core::ids::ShardId;
use meshdrive_lease::messages::{EnvelopeBatch, ShardQuery};
use meshdrive_simenv::Message;

use super::*;
use crate::faults::DiskLosses;
use crate::observer::{ACCEPT, PREPARE};

/// The acceptor whose cold start is under test.
const STARTER: PeerId = PeerId(0);
/// It answers the starter without the record, and then copies that from [`LAST_VOTER`].
const EARLY_SOURCE: PeerId = PeerId(1);
/// It loses its disk last, and answers the starter only then.
const LAST_VOTER: PeerId = PeerId(2);
/// Enough for a catch-up without lost messages.
const CATCH_UP_DURATION: Duration = Duration::from_millis(300);
/// Enough for the resend of a lost request. All steps together stay within the 5 s of the starter's round.
const RESEND_DURATION: Duration = Duration::from_secs(4);

/// Returns whether `message` is a request of a catch-up round of `shard`. Reservations are not.
fn is_catch_up_request(message: &Message, shard: ShardId) -> bool {
    let queries = message.decode_request::<EnvelopeBatch<ShardQuery>>().map(|batch| batch.0).unwrap_or_default();
    queries.iter().any(|query| query.shard == shard && query.body.incarnation.is_some())
}

/// Drops all ballots. `select_verdict` gets the source and the destination of each catch-up request of `shard`.
fn filter_catch_ups(simulation: &Simulation, shard: ShardId, select_verdict: fn((PeerId, PeerId)) -> Verdict) {
    simulation.set_message_filter(move |message| match message.method {
        PREPARE | ACCEPT => Verdict::Drop,
        _ if is_catch_up_request(message, shard) => select_verdict((message.source, message.destination)),
        _ => Verdict::Deliver,
    });
}

/// Has 3 acceptors vote for version 1 of `a`, and drops their votes. Returns the file's shard.
fn decide_without_certificate(simulation: &Simulation, cluster: &Cluster) -> ShardId {
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let options = WriteOptions { timeout: Duration::from_millis(300), ..WriteOptions::default() };
    let write = simulation.block_on(writer.namespace.begin_write(&path, BaseRule::Optional, options)).unwrap();
    simulation.set_message_filter(|message| {
        let is_for_voter = message.is_request::<Envelope<Accept>>() && message.destination <= LAST_VOTER;
        if is_for_voter || message.method == PREPARE { Verdict::Deliver } else { Verdict::Drop }
    });
    let file_key = write.get_file_key();
    let result = simulation.block_on(write.commit_file(&mut Upload { model: &writer.content, file_key }));
    assert_eq!(result, Err(DriveError::OutcomeUnknown));
    assert_eq!(cluster.checker.lock_model().get_entries(file_key).len(), 1);
    cluster.find_newest_roster().get_log_shard(LogId::File(file_key))
}

#[test]
fn record_that_moves_between_sources_during_a_cold_start_is_recovered() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (shard, disk_losses) = (decide_without_certificate(&simulation, &cluster), DiskLosses::new(&cluster));
    let restart_with_empty_disk = |server| {
        assert!(disk_losses.replace_disk(server, false), "peer {server} is outside the fault bound");
        cluster.start_peer(server);
    };
    restart_with_empty_disk(STARTER);
    restart_with_empty_disk(EARLY_SOURCE);
    filter_catch_ups(&simulation, shard, |link| match link {
        (STARTER, LAST_VOTER) | (_, STARTER) => Verdict::Drop,
        (STARTER, _) => Verdict::Deliver,
        _ => Verdict::Hold,
    });
    simulation.run_for(CATCH_UP_DURATION);

    filter_catch_ups(&simulation, shard, |link| match link {
        (STARTER, _) | (_, STARTER) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    simulation.release_held_messages();
    simulation.run_for(CATCH_UP_DURATION);
    disk_losses.watch_recovery(EARLY_SOURCE);
    assert!(simulation.run_until(CATCH_UP_DURATION, || disk_losses.is_within_bound(LAST_VOTER)));

    // This completes a round in which all 4 other acceptors have answered without the record.
    restart_with_empty_disk(LAST_VOTER);
    filter_catch_ups(
        &simulation,
        shard,
        |link| if link == (STARTER, LAST_VOTER) { Verdict::Deliver } else { Verdict::Drop },
    );
    simulation.run_for(RESEND_DURATION);

    // Only the starter and the 2 acceptors that never voted take part in the next ballots.
    simulation.set_message_filter(|message| {
        let is_excluded =
            [message.source, message.destination].iter().any(|peer| [EARLY_SOURCE, LAST_VOTER].contains(peer));
        if is_excluded && message.method == PREPARE { Verdict::Drop } else { Verdict::Deliver }
    });
    let result = simulation.block_on(append_with_key(&cluster, LAPTOP, "a"));
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(result.unwrap().version, 2);
}
