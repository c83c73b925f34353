//! Saves below missing directories, renames and file sets: their round trips, and the races that abort them.

use futures::future::join;
use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_simenv::Message;

use super::*;
use crate::workload::{Target, Write};
use crate::{Rule, Violation};

/// Starts a drive in which sites are one [`ROUND_TRIP`] apart.
fn start_distant_cluster(simulation: &Simulation) -> Arc<Cluster> {
    let cluster = start_cluster(simulation);
    separate_sites(simulation, &cluster);
    cluster
}

/// Runs `writes` on [`LAPTOP`] at once, and returns their duration in whole round trips.
fn count_round_trips(simulation: &Simulation, cluster: &Arc<Cluster>, writes: impl IntoIterator<Item = Write>) -> f64 {
    let (client, start_time) = (create_client(cluster, LAPTOP), simulation.get_time());
    let calls = writes.into_iter().map(async |write| client.submit_once(write).await.unwrap());
    simulation.block_on(join_all(calls));
    (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP).round()
}

fn create_file(path: &str) -> Write {
    Write::Replace(Target::new(path))
}

/// Waits for the background work, and checks that every peer reads each of `paths`.
fn assert_files_exist(simulation: &Simulation, cluster: &Arc<Cluster>, paths: &[&str]) {
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    for (peer, path) in [SERVER, PeerId(3)].into_iter().flat_map(|peer| paths.iter().map(move |path| (peer, path))) {
        assert!(simulation.block_on(create_client(cluster, peer).read_target(path)).base.is_some(), "{path}");
    }
    assert_eq!(cluster.checker.lock_model().find_orphan(), None);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn save_below_missing_directories_takes_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let deep_path = "d/".repeat(40) + "f";
    let cases: [(&[&str], f64); 5] = [
        (&["a/f"], 1.0),
        (&["b/c/d/e/f"], 1.0),
        // The directories of the previous save are not settled yet, and get their grants first.
        (&["b/c/d/e/g/f"], 2.0),
        // The saves that join the creation of `c` confirm their paths.
        (&["c/x/f", "c/x/g", "c/y/f", "c/f"], 2.0),
        (&[&deep_path], 2.0),
    ];
    for (paths, expected) in cases {
        assert_eq!(
            count_round_trips(&simulation, &cluster, paths.iter().copied().map(create_file)),
            expected,
            "{paths:?}"
        );
    }
    assert_files_exist(&simulation, &cluster, &cases.map(|(paths, _)| paths).concat());
}

#[test]
fn save_below_missing_directories_is_visible_within_one_and_a_half_round_trips() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let (reader, path) = (cluster.get_services(PeerId(1)).unwrap(), parse_path("a/b/c/f"));
    let policy = ReadPolicy { min_version: 1, ..ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT) };
    let start_time = simulation.get_time();
    let read = reader.namespace.find_version(&path, None, policy).map(|result| result.map(|_| simulation.get_time()));
    let client = create_client(&cluster, LAPTOP);
    let (saved, read_time) = simulation.block_on(join(client.submit_once(create_file("a/b/c/f")), read));
    saved.unwrap();
    assert!(read_time.unwrap() - start_time < ROUND_TRIP * 3 / 2);
}

#[test]
fn rename_takes_two_round_trips_and_file_set_one_also_in_a_row() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let read_target = |path| simulation.block_on(create_client(&cluster, LAPTOP).read_target(path));
    for pause in [Duration::ZERO, Duration::ZERO, DEFAULT_TIMEOUT] {
        assert_eq!(count_round_trips(&simulation, &cluster, [Write::Replace(read_target("temporary"))]), 1.0);
        let rename = Write::Move { source: read_target("temporary"), destination: read_target("a") };
        assert_eq!(count_round_trips(&simulation, &cluster, [rename]), 2.0);
        let file_set = Write::FileSet(["a", "b", "c"].map(read_target).to_vec());
        assert_eq!(count_round_trips(&simulation, &cluster, [file_set]), 1.0);
        simulation.run_for(pause);
    }
    assert_files_exist(&simulation, &cluster, &["a", "b", "c"]);
}

/// Has [`SERVER`] save `path`, and returns the new version as a base.
fn save_on_server(simulation: &Simulation, cluster: &Arc<Cluster>, path: &str) -> Target {
    let client = create_client(cluster, SERVER);
    simulation.block_on(async {
        client.submit_once(Write::Replace(client.read_target(path).await)).await.unwrap();
        simulation.sleep(ROUND_TRIP * 2).await;
        client.read_target(path).await
    })
}

#[test]
fn laptop_that_has_never_read_a_file_deletes_or_recreates_it_in_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let [deleted, recreated] = ["a", "b"].map(|path| save_on_server(&simulation, &cluster, path));
    simulation.block_on(create_client(&cluster, SERVER).submit_once(Write::Delete(recreated))).unwrap();
    simulation.run_for(ROUND_TRIP * 2);
    assert_eq!(count_round_trips(&simulation, &cluster, [Write::Delete(deleted)]), 1.0);
    assert_eq!(count_round_trips(&simulation, &cluster, [create_file("b")]), 1.0);
    assert_files_exist(&simulation, &cluster, &["b"]);
}

#[test]
fn refused_write_leaves_the_next_one_its_fast_commit() {
    for (delay, has_base) in (0..=8).map(|index| (ROUND_TRIP * index / 8, true)).chain([(ROUND_TRIP * 2, false)]) {
        let simulation = Simulation::new(1);
        let cluster = start_distant_cluster(&simulation);
        let base = save_on_server(&simulation, &cluster, "a");
        let (server, laptop) = (create_client(&cluster, SERVER), create_client(&cluster, LAPTOP));
        let late_write = Write::Replace(if has_base { base.clone() } else { Target::new("a") });
        let late_save = simulation.sleep(delay).then(|()| laptop.submit_once(late_write));
        let results = simulation.block_on(join(server.submit_once(Write::Replace(base)), late_save));
        assert!(results.0.is_ok() != results.1.is_ok(), "{delay:?}: {results:?}");
        simulation.run_for(ROUND_TRIP * 2);
        let base = simulation.block_on(laptop.read_target("a"));
        assert_eq!(count_round_trips(&simulation, &cluster, [Write::Replace(base)]), 1.0, "{delay:?}");
    }
}

#[test]
fn append_whose_slow_fast_proposal_loses_to_a_lease_is_refused_definitely() {
    for decision_delay in [Duration::ZERO, ROUND_TRIP * 10] {
        let simulation = Simulation::new(1);
        let cluster = start_distant_cluster(&simulation);
        simulation.set_message_filter(move |message| match message.method {
            _ if is_plain_proposal(message) => Verdict::Hold,
            Method::FAST_ACCEPT => Verdict::Deliver,
            _ if message.source == SERVER || message.method == Method::UPDATE_PROPOSAL => {
                Verdict::Delay(decision_delay)
            }
            _ => Verdict::Deliver,
        });
        let (holder, path) = (cluster.get_services(SERVER).unwrap(), parse_path("a"));
        let lease = holder.namespace.acquire_lease(&path, DEFAULT_TIMEOUT, WriteOptions::default());
        let writer = cluster.get_services(LAPTOP).unwrap();
        let append = writer.saver.save_file(&path, WriteMode::Append, Bytes::from("x").into(), WriteOptions::default());
        let results = simulation.block_on(join(lease, append));
        assert!(matches!(results, (Ok(_), Err(DriveError::LeaseHeld(_)))), "{decision_delay:?}: {results:?}");
    }
}

#[test]
fn body_above_four_mebibytes_is_checked_early_only_if_its_base_looks_stale() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    save_on_server(&simulation, &cluster, "existing");
    let writer = cluster.get_services(LAPTOP).unwrap();
    for (path, expected_is_read) in [("new", true), ("existing", false)] {
        let (sender, mut second_piece_read) = oneshot::channel();
        let second_piece = stream::once(async { sender.send(()) }).filter_map(|_| std::future::pending());
        let pieces = stream::iter([Ok(Bytes::from_static(&BODY[..CHUNK_SIZE as usize]))]).chain(second_piece);
        let (body, path) = (Body { stream: pieces.boxed(), length: Some(5 << 20) }, parse_path(path));
        let save = writer.saver.save_file(&path, WriteMode::Replace, body, WriteOptions::default());
        simulation.block_on(writer.environment.run_with_timeout(ROUND_TRIP / 2, save)).unwrap_err();
        assert_eq!(second_piece_read.try_recv() == Ok(Some(())), expected_is_read, "{path:?}");
    }
}

#[test]
fn renewal_after_a_file_set_names_its_version() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("b"));
    simulation.block_on(async {
        let epoch = writer.namespace.acquire_lease(&path, DEFAULT_TIMEOUT, WriteOptions::default()).await?.lease_epoch;
        let targets = vec![Target::new("a"), Target { lease_epoch: Some(epoch), ..Target::new("b") }];
        create_client(&cluster, LAPTOP).submit_once(Write::FileSet(targets)).await?;
        assert_eq!(writer.namespace.renew_lease(&path, epoch, DEFAULT_TIMEOUT).await?.version, 1);
        Ok(())
    })
}

/// Returns whether `message` is a fast proposal of a plain record by [`LAPTOP`].
fn is_plain_proposal(message: &Message) -> bool {
    let request = message.decode_request::<Envelope<FastAccept>>().filter(|_| message.source == LAPTOP);
    request.is_some_and(|request| request.body.proposal.record.get_intent().is_none())
}

/// Has `take_name` run after the intents of [`LAPTOP`] for `x/y/f` are decided, and before its record for `x` arrives.
fn race_first_directory(take_name: impl AsyncFnOnce(&Arc<Cluster>)) -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    simulation.set_message_filter(|message| if is_plain_proposal(message) { Verdict::Hold } else { Verdict::Deliver });
    let rival = async {
        simulation.sleep(ROUND_TRIP * 2).await;
        take_name(&cluster).await;
        simulation.clear_message_filter();
        simulation.release_held_messages();
    };
    let client = create_client(&cluster, LAPTOP);
    let (result, ()) = simulation.block_on(join(client.submit_once(create_file("x/y/f")), rival));
    assert_files_exist(&simulation, &cluster, if result.is_ok() { &["x/y/f"] } else { &[] });
    assert!(simulation.block_on(client.read_target("lost+found")).base.is_none());
    result
}

#[test]
fn save_whose_first_directory_loses_its_name_succeeds_or_is_refused_as_the_winner_implies() {
    let submit_write =
        async |cluster: &Arc<Cluster>, write| create_client(cluster, SERVER).submit_once(write).await.unwrap();
    race_first_directory(async |cluster| submit_write(cluster, Write::CreateDirectory(Target::new("x"))).await)
        .unwrap();
    race_first_directory(async |cluster| drop(move_directory(cluster, SERVER, "other", "x").await.unwrap())).unwrap();
    let result = race_first_directory(async |cluster| submit_write(cluster, create_file("x")).await);
    assert!(matches!(result, Err(DriveError::PathConflict(_))), "{result:?}");
}

#[test]
fn file_of_a_crashed_writer_reappears_after_a_racing_removal_of_its_directory() {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let is_intent = |message: &Message| message.is_request::<Envelope<FastAccept>>() && !is_plain_proposal(message);
    simulation.set_message_filter(move |message| {
        if message.source == LAPTOP && is_intent(message) { Verdict::Hold } else { Verdict::Deliver }
    });
    let removal = async {
        simulation.sleep(ROUND_TRIP * 2).await;
        let remover = cluster.get_services(SERVER).unwrap();
        remover.namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await.unwrap();
        simulation.clear_message_filter();
        simulation.release_held_messages();
    };
    let client = create_client(&cluster, LAPTOP);
    simulation.block_on(join(client.submit_once(create_file("x/f")), removal)).0.unwrap();
    cluster.stop_peer(LAPTOP, World::crash_peer);
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let orphan = cluster.checker.lock_model().find_orphan();
    assert_eq!(orphan.map(|file_key| Violation::new(Rule::Recovery, format!("{file_key:?} has no path"))), None);
}

/// Returns the bytes that [`LAPTOP`] sends in order to save a set of `file_count` files.
fn count_file_set_bytes(file_count: usize) -> usize {
    let simulation = Simulation::new(1);
    let cluster = start_distant_cluster(&simulation);
    let (sender, lengths) = std::sync::mpsc::channel();
    simulation.set_message_filter(move |message| {
        _ = (message.source == LAPTOP).then(|| sender.send(message.payload.len()));
        Verdict::Deliver
    });
    let targets = (0..file_count).map(|index| Target::new(&format!("job/{index}")));
    count_round_trips(&simulation, &cluster, [Write::FileSet(targets.collect())]);
    simulation.run_for(DEFAULT_TIMEOUT);
    lengths.try_iter().sum()
}

#[test]
fn bytes_of_a_file_set_grow_linearly() {
    let [small, large] = [16, 64].map(count_file_set_bytes);
    assert!(large < small * 5, "{small} and {large} bytes");
}
