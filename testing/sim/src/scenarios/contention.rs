//! The round trips of concurrent writes to one log.

use super::*;
use crate::workload::{Target, Write};

const SERVER_COUNT: u32 = 10;

/// Starts a drive with one server at each site, and returns it with its laptops.
fn start_laptops(simulation: &Simulation, laptop_count: u32) -> (Arc<Cluster>, Vec<PeerId>) {
    let topology = Topology {
        laptop_count,
        site_count: SERVER_COUNT,
        cache_sizes: &CACHE_SIZES[1..],
        ..build_topology(SERVER_COUNT, 2)
    };
    let cluster = start_topology(simulation, topology);
    separate_sites(simulation, &cluster);
    (cluster, (SERVER_COUNT..SERVER_COUNT + laptop_count).map(PeerId).collect())
}

/// Runs each write on its peer after its delay. Returns their durations in round trips.
fn time_writes(
    simulation: &Simulation,
    cluster: &Arc<Cluster>,
    writes: impl IntoIterator<Item = (PeerId, Duration, Write)>,
) -> Vec<f64> {
    let durations = simulation.block_on(join_all(writes.into_iter().map(async |(peer, delay, write)| {
        simulation.sleep(delay).await;
        let start_time = simulation.get_time();
        create_client(cluster, peer).submit_once(write).await.unwrap();
        (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP)
    })));
    assert_eq!(cluster.checker.take_results().0, None);
    durations
}

#[test]
fn saves_of_many_peers_below_the_same_missing_directories_take_no_exclusive_period_each() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 60);
    let writes = (0..).zip(laptops).map(|(index, laptop)| {
        (laptop, ROUND_TRIP / 200 * index, Write::Replace(Target::new(&format!("a/b/c/file-{index}"))))
    });
    let longest = time_writes(&simulation, &cluster, writes).into_iter().fold(0.0, f64::max);
    assert!(longest < 15.0, "the slowest of 60 saves takes {longest} round trips");
}

#[test]
fn overlapping_appends_commit_in_order_and_about_one_round_trip_apart() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 3);
    for delays in [&[0.0, 0.1][..], &[0.0, 0.4], &[0.0, 0.9], &[0.0, 0.3, 0.8]] {
        let build_append = |(&laptop, &delay)| (laptop, ROUND_TRIP.mul_f64(delay), Write::Append(Target::new("a")));
        let durations = time_writes(&simulation, &cluster, laptops.iter().zip(delays).map(build_append));
        for (position, duration) in (1..).zip(&durations) {
            assert!(*duration < f64::from(position) + 0.15, "delays {delays:?}: durations {durations:?}");
        }
        simulation.run_for(DEFAULT_TIMEOUT);
    }
}

#[test]
fn appends_go_to_another_batcher_if_a_live_one_never_answers() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let append = || writer.saver.save_file(&path, WriteMode::Append, Bytes::from("x").into(), WriteOptions::default());
    simulation.block_on(append()).unwrap();
    let mut first_batcher = None;
    simulation.set_message_filter(move |message| {
        let is_forwarded = message.method == Method::FORWARD_APPEND && !message.is_reply;
        match is_forwarded && *first_batcher.get_or_insert(message.destination) == message.destination {
            true => Verdict::Drop,
            false => Verdict::Deliver,
        }
    });
    let results = simulation.block_on(join_all((0..100).map(|_| append())));
    assert_eq!(results.iter().find(|result| result.is_err()), None);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn saves_that_wait_for_a_shard_without_a_quorum_block_no_other_shard() {
    save_beside_stalled_saves(CHUNK_SIZE, 100, 1);
}

#[test]
fn large_saves_that_wait_for_a_shard_without_a_quorum_do_not_exhaust_the_memory_budget() {
    // These bodies fill the window of saves, are one chunk, are sent whole, and are streamed.
    for (save_count, length) in [(400, 1000), (150, 1 << 20), (50, 3 << 20), (30, 5 << 20)] {
        save_beside_stalled_saves(1 << 20, save_count, length);
    }
}

/// Saves `length` bytes while `save_count` saves of that length wait for a shard without a quorum.
fn save_beside_stalled_saves(chunk_size: u32, save_count: usize, length: usize) {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { chunk_size, ..build_topology(8, 16) });
    let body = Bytes::from_iter((0..length).map(|_| simulation.generate_range(0..=u8::MAX)));
    let (writer, roster) = (cluster.get_services(PeerId(8)).unwrap(), cluster.find_newest_roster());
    let save_file = async |path: String, length, timeout| {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        writer.saver.save_file(&parse_path(&path), WriteMode::Replace, body.slice(..length).into(), options).await
    };
    let list_acceptors = |path: String| {
        simulation.block_on(save_file(path.clone(), 1, DEFAULT_TIMEOUT)).unwrap();
        let path = parse_path(&path);
        let write =
            simulation.block_on(writer.namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()));
        let shard = roster.get_directory_shard(write.unwrap().get_file_key().directory);
        roster.get_shard(shard).unwrap().get_acceptor_set().acceptors.clone()
    };
    // The victims are a quorum of one directory, but not of the root.
    let root_acceptors = list_acceptors("first".to_owned());
    let (directory, victims) = (0..16)
        .find_map(|directory| {
            let mut acceptors = list_acceptors(format!("{directory}/first"));
            acceptors.sort_by_cached_key(|acceptor| root_acceptors.contains(acceptor));
            acceptors.truncate(3);
            (!root_acceptors.contains(&acceptors[0])).then_some((directory, acceptors))
        })
        .unwrap();
    victims.into_iter().for_each(|victim| cluster.stop_peer(victim, World::crash_peer));
    let stalled_saves =
        join_all((0..save_count).map(|index| save_file(format!("{directory}/{index}"), length, DEFAULT_TIMEOUT * 6)));
    let other_save = async {
        simulation.sleep(DEFAULT_TIMEOUT).await;
        let start_time = simulation.get_time();
        save_file("second".to_owned(), length, DEFAULT_TIMEOUT).await.unwrap();
        simulation.get_time() - start_time
    };
    let duration = simulation.block_on(futures::future::join(stalled_saves, other_save)).1;
    assert!(duration < DEFAULT_TIMEOUT, "a save of {length} bytes took {duration:?}");
}
