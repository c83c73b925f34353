//! Starts with a missing server, and catch-ups during which a source loses its disk.

use std::collections::BTreeMap;

use meshdrive_consensus::paxos::messages::{EnvelopeBatch, ShardQuery};
use meshdrive_core::ids::{DirectoryId, ShardId};
use meshdrive_simenv::Message;

use super::*;
use crate::faults::DiskLosses;
use crate::observer::{ACCEPT, FAST_ACCEPT, PREPARE};
use crate::workload::{Target, Write};

/// The acceptor whose cold start is under test.
const STARTER: PeerId = PeerId(0);
/// It answers the starter without the record, and then copies that from [`LAST_VOTER`].
const EARLY_SOURCE: PeerId = PeerId(1);
/// It loses its disk last, and answers the starter only then.
const LAST_VOTER: PeerId = PeerId(2);
/// Enough for a catch-up without lost messages.
const CATCH_UP_DURATION: Duration = Duration::from_millis(300);
/// Enough for a delayed or resent request. All steps together stay within the starter's round.
const RESEND_DURATION: Duration = Duration::from_secs(4);
/// The starter's request reaches [`LAST_VOTER`] only after that has lost its disk. A pending request is not resent.
const LAST_VOTER_DELAY: Duration = Duration::from_secs(2);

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

fn restart_with_empty_disk(cluster: &Cluster, disk_losses: &DiskLosses, server: PeerId) {
    assert!(disk_losses.replace_disk(server, false), "peer {server} is outside the fault bound");
    cluster.start_peer(server);
}

/// Has 3 acceptors vote for version 1 of `a`, and drops their votes. Returns the file's shard.
fn decide_without_certificate(simulation: &Simulation, cluster: &Cluster) -> ShardId {
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let options = WriteOptions { timeout: Duration::from_millis(300), ..WriteOptions::default() };
    let write = simulation.block_on(writer.namespace.begin_write(&path, BaseRule::Optional, options.clone())).unwrap();
    simulation.set_message_filter(|message| {
        let is_for_voter = message.is_request::<Envelope<Accept>>() && message.destination <= LAST_VOTER;
        let is_promise = message.method == FAST_ACCEPT && message.source.min(message.destination) <= LAST_VOTER;
        if is_for_voter || is_promise { Verdict::Deliver } else { Verdict::Drop }
    });
    let file_key = write.get_file_key();
    let result = simulation.block_on(writer.saver.save_file(&path, WriteMode::Append, Bytes::new().into(), options));
    assert_eq!(result, Err(DriveError::OutcomeUnknown));
    assert_eq!(cluster.checker.lock_model().get_entries(file_key).len(), 1);
    cluster.find_newest_roster().get_log_shard(LogId::File(file_key))
}

#[test]
fn record_that_moves_between_sources_during_a_cold_start_is_recovered() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (shard, disk_losses) = (decide_without_certificate(&simulation, &cluster), DiskLosses::new(&cluster));
    let restart_with_empty_disk = |server| restart_with_empty_disk(&cluster, &disk_losses, server);
    restart_with_empty_disk(STARTER);
    restart_with_empty_disk(EARLY_SOURCE);
    filter_catch_ups(&simulation, shard, |link| match link {
        (STARTER, LAST_VOTER) => Verdict::Delay(LAST_VOTER_DELAY),
        (_, STARTER) => Verdict::Drop,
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

#[test]
fn source_that_loses_its_disk_between_votes_and_heads_does_not_count() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let disk_losses = DiskLosses::new(&cluster);
    cache_absent_file(&simulation, &cluster, &[LAPTOP, PeerId(3)]);
    // Three acceptors vote, and only the early source replaces its vote by the head.
    deliver_only(&simulation, |message| match message.method {
        FAST_ACCEPT | ACCEPT => message.source.min(message.destination) <= LAST_VOTER,
        method => method == Method::DECIDED && message.destination == EARLY_SOURCE,
    });
    simulation.block_on(append_nothing(&cluster, LAPTOP, WriteOptions::default())).unwrap().unwrap();
    simulation.run_for(CATCH_UP_DURATION);

    simulation.set_message_filter(|message| {
        let (caller, callee) = match message.is_reply {
            true => (message.destination, message.source),
            false => (message.source, message.destination),
        };
        match callee {
            _ if caller != STARTER => Verdict::Drop,
            LAST_VOTER => Verdict::Drop,
            EARLY_SOURCE if message.method == Method::COMPARE_RANGES && !message.is_reply => Verdict::Hold,
            _ => Verdict::Deliver,
        }
    });
    restart_with_empty_disk(&cluster, &disk_losses, STARTER);
    simulation.run_for(CATCH_UP_DURATION);
    restart_with_empty_disk(&cluster, &disk_losses, EARLY_SOURCE);
    deliver_only(&simulation, |message| {
        let peers = [message.source, message.destination];
        let is_for_start = [Method::PULL_ROSTER, Method::QUERY_SHARDS].contains(&message.method);
        (is_for_start || peers[usize::from(message.is_reply)] == STARTER) && !peers.contains(&LAST_VOTER)
    });
    simulation.run_for(CATCH_UP_DURATION);
    simulation.release_held_messages();
    simulation.run_for(CATCH_UP_DURATION);

    // A proposer that knows nothing of the record asks the starter for its promise.
    deliver_only(&simulation, |message| [PREPARE, FAST_ACCEPT].contains(&message.method));
    let append = append_nothing(&cluster, PeerId(3), WriteOptions::default());
    simulation.run_for(CATCH_UP_DURATION);
    simulation.clear_message_filter();
    let result = simulation.block_on(append).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(result.unwrap().version, 2);
}

#[test]
fn restart_without_one_server_saves_and_reads_in_the_other_shards() {
    // Some of these are acceptors of neither the roster nor the root directory.
    const SERVER_COUNT: u32 = 12;
    let mut usable_count = 0;
    for missing_server in (0..SERVER_COUNT).map(PeerId) {
        let simulation = Simulation::new(1);
        let cluster = start_sized_cluster(&simulation, SERVER_COUNT, 16);
        let (laptop, roster) = (PeerId(SERVER_COUNT), cluster.find_newest_roster());
        let paths: Vec<String> = (0..8).map(|index| format!("{index}/f")).collect();
        let append = async |peer, path: &String| {
            create_client(&cluster, peer).submit_once(Write::Append(Target::new(path))).await
        };
        paths.iter().for_each(|path| simulation.block_on(append(laptop, path)).unwrap());
        let peers = (0..=SERVER_COUNT).map(PeerId);
        peers.clone().for_each(|peer| cluster.stop_peer(peer, World::crash_peer));
        peers.filter(|&peer| peer != missing_server).for_each(|peer| cluster.start_peer(peer));
        simulation.run_for(DEFAULT_TIMEOUT);

        let is_complete = |directory| {
            let shard = roster.get_shard(roster.get_directory_shard(directory)).unwrap();
            // The roster's acceptors decide the epoch in which a shard continues.
            [shard, &roster.roster_shard].iter().all(|row| !row.get_acceptor_set().acceptors.contains(&missing_server))
        };
        let mut file_keys = cluster.checker.lock_model().list_file_keys();
        file_keys.retain(|key| {
            key.directory != DirectoryId::ROOT && [DirectoryId::ROOT, key.directory].map(is_complete) == [true; 2]
        });
        usable_count += file_keys.len();
        for peer in [laptop, PeerId((missing_server.0 + 1) % SERVER_COUNT)] {
            let results = simulation.block_on(join_all(paths.iter().map(|path| append(peer, path))));
            assert_eq!(results.iter().flatten().count(), file_keys.len(), "without peer {missing_server}: {results:?}");
            for &file_key in &file_keys {
                simulation.block_on(create_client(&cluster, peer).read_content(file_key, Consistency::Local)).unwrap();
            }
        }
        assert_eq!(cluster.checker.take_results().0, None);
    }
    assert!(usable_count > 0);
}

#[test]
fn cold_start_of_256_shards_finishes_beside_a_site_with_slow_uplinks() {
    const BYTES_PER_SECOND: f64 = 50_000.0;
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 6, 256);
    let (world, topology) = (simulation.get_world(), cluster.plan.topology);
    let servers = topology.list_servers();
    servers.iter().for_each(|&server| cluster.stop_peer(server, World::crash_peer));
    let mut idle_times = BTreeMap::new();
    simulation.set_message_filter(move |message| {
        if topology.get_site(message.source) != topology.get_site(PeerId(2)) {
            return Verdict::Deliver;
        }
        let (now, idle_time) = (world.get_time(), idle_times.entry(message.source).or_insert(Duration::ZERO));
        *idle_time = now.max(*idle_time) + Duration::from_secs_f64(message.payload.len() as f64 / BYTES_PER_SECOND);
        Verdict::Delay(*idle_time - now)
    });
    servers.iter().for_each(|&server| cluster.start_peer(server));
    for _ in 0..120 {
        simulation.run_for(Duration::from_secs(1));
        if check_readiness(&cluster).is_ok() {
            break;
        }
    }
    assert_eq!(check_readiness(&cluster), Ok(()));
}
