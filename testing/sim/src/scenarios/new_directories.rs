//! Peers that create the same directories at once, and the settlement of their intents.

use std::collections::BTreeMap;

use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::ids::{RequestId, ShardId};
use meshdrive_core::link::LinkChange;

use super::*;
use crate::workload::{Target, Write};

const SERVER_COUNT: u32 = 10;

/// Starts a drive with one server at each site, and returns it with its laptops.
fn start_laptops(simulation: &Simulation, laptop_count: u32) -> (Arc<Cluster>, Vec<PeerId>) {
    let topology = Topology {
        laptop_count,
        site_count: SERVER_COUNT,
        cache_sizes: &CACHE_SIZES[1..],
        ..build_topology(SERVER_COUNT, 16)
    };
    let cluster = start_topology(simulation, topology);
    separate_sites(simulation, &cluster);
    (cluster, (SERVER_COUNT..SERVER_COUNT + laptop_count).map(PeerId).collect())
}

/// Creates each path on its peer, evenly spread over `spread`. Returns the sorted durations in round trips, and the
/// number of requests of each method.
fn time_creations(
    simulation: &Simulation,
    cluster: &Arc<Cluster>,
    creations: &[(PeerId, String)],
    spread: Duration,
) -> (Vec<f64>, BTreeMap<Method, usize>) {
    let (sender, requests) = std::sync::mpsc::channel();
    simulation.set_message_filter(move |message| {
        _ = (!message.is_reply).then(|| sender.send(message.method));
        Verdict::Deliver
    });
    let mut durations = simulation.block_on(join_all((0..).zip(creations).map(async |(index, (peer, path))| {
        simulation.sleep(spread * index / creations.len() as u32).await;
        let start_time = simulation.get_time();
        create_client(cluster, *peer).submit_once(Write::Replace(Target::new(path))).await.unwrap();
        (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP)
    })));
    simulation.run_for(Duration::from_secs(1));
    simulation.clear_message_filter();
    assert_eq!(cluster.checker.take_results().0, None);
    durations.sort_by(f64::total_cmp);
    let mut request_counts = BTreeMap::new();
    requests.try_iter().for_each(|method| *request_counts.entry(method).or_default() += 1);
    (durations, request_counts)
}

#[test]
#[ignore = "a measurement"]
fn print_durations_of_concurrent_creations() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 240);
    for (round, (leaf_count, spread_ms)) in [(1, 0), (1, 250), (1, 500), (100, 0), (100, 250)].into_iter().enumerate() {
        let build_path =
            |laptop: PeerId| format!("{round}/a/{}/{}/{laptop}", laptop.0 % leaf_count % 7, laptop.0 % leaf_count);
        let creations = Vec::from_iter(laptops.iter().map(|&laptop| (laptop, build_path(laptop))));
        let (durations, counts) = time_creations(&simulation, &cluster, &creations, Duration::from_millis(spread_ms));
        let percentiles =
            [50, 90, 99, 100].map(|percent| ROUND_TRIP.mul_f64(durations[(durations.len() - 1) * percent / 100]));
        let (prepare_count, request_count) = (counts.get(&Method::PREPARE), counts.values().sum::<usize>());
        println!(
            "{leaf_count} directories in {spread_ms} ms: {percentiles:.0?}, {prepare_count:?} Prepares, {request_count} requests"
        );
    }
}

#[test]
fn saves_continue_if_the_author_of_the_highest_aborted_intent_crashes() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 6);
    // Its intent for `a/b` is decided, but its record for `a` never arrives.
    let author = laptops[0];
    simulation.set_message_filter(move |message| {
        let request = message.decode_request::<Envelope<FastAccept>>().filter(|_| message.source == author);
        let is_plain = request.is_some_and(|request| request.body.proposal.record.get_intent().is_none());
        if is_plain { Verdict::Drop } else { Verdict::Deliver }
    });
    let (services, path) = (cluster.get_services(author).unwrap(), parse_path("a/b/c/f"));
    let save = async move {
        services.saver.save_file(&path, WriteMode::Replace, Bytes::new().into(), Default::default()).await
    };
    let _result = cluster.world.spawn_on(author, save);
    simulation.run_for(ROUND_TRIP * 2);
    cluster.stop_peer(author, World::crash_peer);
    let creations = Vec::from_iter(laptops[1..].iter().map(|&laptop| (laptop, format!("a/b/c/{laptop}"))));
    let (durations, _) = time_creations(&simulation, &cluster, &creations, Duration::ZERO);
    assert!(durations.iter().all(|&duration| duration < 25.0), "{durations:?}");
}

#[test]
fn retry_after_a_parent_intent_has_taken_effect_gets_no_fast_vote() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [saved, retried] = [(); 2].map(|()| simulation.block_on(append_with_key(&cluster, LAPTOP, "x/f")).unwrap());
    assert_eq!(cluster.checker.take_results().0, None);
    assert_same_version(retried, saved);
}

#[test]
fn unsettled_file_survives_a_second_version_of_its_directory() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let client = create_client(&cluster, SERVER);
    simulation.block_on(create_client(&cluster, LAPTOP).submit_once(Write::Replace(Target::new("x/f")))).unwrap();
    cluster.stop_peer(LAPTOP, World::crash_peer);
    simulation.run_for(ROUND_TRIP);
    simulation.block_on(async { client.submit_once(Write::Touch(client.read_target("x").await)).await }).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(cluster.checker.take_results().0, None);
    assert!(simulation.block_on(client.read_target("x/f")).base.is_some());
}

#[test]
fn save_does_not_adopt_a_rival_directory_that_was_moved_before_its_call() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    // No head reaches the writer by gossip. The acceptors of `a` show it only the move's intent.
    let writer = PeerId(1);
    simulation.isolate_peer(writer);
    simulation.block_on(move_directory(&cluster, SERVER, "a", "b")).unwrap();
    deliver_only(&simulation, move |message| {
        let is_gossip = [Method::ANNOUNCE_RECORDS, Method::COMPARE_SHARDS, Method::UPDATE_PROPOSAL, Method::DECIDED];
        !is_gossip.contains(&message.method)
    });
    simulation.heal_network();
    simulation.block_on(create_client(&cluster, writer).submit_once(Write::Replace(Target::new("a/f")))).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn saves_of_many_peers_below_the_same_missing_directories_take_one_ballot_for_each_directory() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 40);
    for (round, spread) in [Duration::ZERO, ROUND_TRIP].into_iter().enumerate() {
        let creations = Vec::from_iter(laptops.iter().map(|&laptop| (laptop, format!("{round}/a/b/c/{laptop}"))));
        let (durations, request_counts) = time_creations(&simulation, &cluster, &creations, spread);
        assert!(durations.iter().all(|&duration| duration < 7.5), "spread {spread:?}: {durations:?}");
        let prepare_count = request_counts.get(&Method::PREPARE).copied().unwrap_or(0);
        assert!(prepare_count <= 2 * 4 * 5, "spread {spread:?}: {prepare_count} Prepares");
    }
}

#[test]
fn saves_that_join_a_creation_late_queue_no_ballot_each() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 80);
    let creations = Vec::from_iter(laptops.iter().map(|&laptop| (laptop, format!("a/b/{}/{laptop}", laptop.0 % 8))));
    let (durations, _) = time_creations(&simulation, &cluster, &creations, ROUND_TRIP * 4);
    assert!(durations.iter().all(|&duration| duration < 12.0), "{durations:?}");
}

#[test]
fn concurrent_creators_keep_one_spelling_and_only_one_exclusive_creation_succeeds() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 8);
    let results = simulation.block_on(join_all(laptops.iter().map(async |&laptop| {
        let path = parse_path(["job/day/crew", "JOB/Day/crew"][laptop.0 as usize % 2]);
        let options = WriteOptions { must_create: true, ..WriteOptions::default() };
        cluster.get_services(laptop).unwrap().namespace.create_directory(&path, options).await
    })));
    let [created] = Vec::from_iter(results.iter().flatten())[..] else { panic!("{results:?}") };
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        assert!(
            matches!(error, DriveError::PreconditionRequired(existing) if existing.path == created.path),
            "{error:?}"
        );
    }
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn unsettled_intents_add_few_requests_while_restarted_servers_wait() {
    let [idle_count, busy_count] = [0, 20].map(|save_count| {
        let simulation = Simulation::new(1);
        let cluster = start_sized_cluster(&simulation, SERVER_COUNT, 16);
        let client = create_client(&cluster, PeerId(SERVER_COUNT));
        let saves =
            (0..save_count).map(|index| client.submit_once(Write::Replace(Target::new(&format!("{index}/a/f")))));
        simulation.block_on(join_all(saves)).into_iter().for_each(Result::unwrap);
        simulation.run_for(Duration::from_millis(500));
        cluster.stop_peer(PeerId(SERVER_COUNT), World::crash_peer);
        let servers = cluster.plan.topology.list_servers();
        servers.iter().for_each(|&server| cluster.stop_peer(server, World::crash_peer));
        let (early_servers, late_servers) = servers.split_at(6);
        early_servers.iter().for_each(|&server| cluster.start_peer(server));
        let (sender, requests) = std::sync::mpsc::channel();
        simulation.set_message_filter(move |message| {
            _ = (!message.is_reply).then(|| sender.send(message.method));
            Verdict::Deliver
        });
        simulation.run_for(DEFAULT_TIMEOUT * 2);
        let request_count = requests.try_iter().count();
        late_servers.iter().chain([&PeerId(SERVER_COUNT)]).for_each(|&peer| cluster.start_peer(peer));
        assert!(simulation.run_until(DEFAULT_TIMEOUT, || check_readiness(&cluster).is_ok()));
        simulation.run_for(DEFAULT_TIMEOUT * 2);
        assert_eq!(cluster.checker.take_results().0, None);
        request_count
    });
    assert!(busy_count < idle_count * 3 / 2, "{busy_count} requests, and {idle_count} without intents");
}

#[test]
fn save_below_very_many_missing_directories_ends_near_its_timeout_and_a_retry_continues() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 1);
    let (writer, path) = (cluster.get_services(laptops[0]).unwrap(), parse_path(&("d/".repeat(300) + "f")));
    let options = WriteOptions { timeout: ROUND_TRIP * 5, ..WriteOptions::default() };
    let save_file =
        || simulation.block_on(writer.saver.save_file(&path, WriteMode::Replace, Bytes::new().into(), options.clone()));
    let (start_time, result) = (simulation.get_time(), save_file());
    assert!(
        matches!(&result, Err(DriveError::Unavailable(cause)) if cause.contains("of the path's 300")),
        "{result:?}"
    );
    assert!(simulation.get_time() - start_time < options.timeout + ROUND_TRIP * 2);
    assert!((0..3).any(|_| save_file().is_ok()));
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn latest_read_of_a_directory_waits_for_an_undecided_mark_but_not_for_a_grant() {
    for (change, expected_slot) in [(LinkChange::Mark, 2), (LinkChange::Grant([ShardId(0), ShardId(1)].into()), 1)] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let ([writer, reader], path) =
            ([LAPTOP, SERVER].map(|peer| cluster.get_services(peer).unwrap()), parse_path("a"));
        let directory = simulation.block_on(writer.namespace.create_directory(&path, WriteOptions::default())).unwrap();
        simulation.run_for(DEFAULT_TIMEOUT);
        // Only the writer has the certificate.
        let announcements = [Method::ANNOUNCE_RECORDS, Method::UPDATE_PROPOSAL, Method::DECIDED];
        deliver_only(&simulation, move |message| !announcements.contains(&message.method));
        let log = LogId::File(directory.file_id.0);
        let (request_id, batched_request_ids) = (RequestId([1; 16]), Vec::new());
        let request = CommitRequest {
            log,
            request_id,
            batched_request_ids,
            claim: LeaseClaim::Unleased,
            timeout: DEFAULT_TIMEOUT,
        };
        let commit = writer.consensus.proposer.commit_with(request, |_| Ok::<_, ()>(Draft::Link(change.clone())));
        simulation.block_on(commit).unwrap();
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        simulation.block_on(reader.namespace.find_version(&path, None, policy)).unwrap();
        assert_eq!(reader.heads.get_slot(log), expected_slot, "{change:?}");
    }
}
