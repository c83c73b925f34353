//! Storage levels off, and transactions stay whole, while records are collected.

use std::ops::Bound;

use meshdrive_core::environment::Table;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Drive, MoveTracing, PageRequest, ReadOptions};

use super::fences::begin_generation;
use super::*;
use crate::profile::RECORD_PROFILES;
use crate::workload::{Target, Write};

/// Covers the expiry of a version, and the checkpoints after it.
const COLLECTION_TIME: Duration = Duration::from_secs(40);

pub(super) fn start_collecting_cluster(simulation: &Simulation) -> Arc<Cluster> {
    let topology = Topology { retention_seconds: 2, cache_sizes: &[1 << 30], ..build_topology(6, 2) };
    let (latency, workload_deadline) = (Duration::from_millis(10), Duration::ZERO);
    let (profile, expendable_server) = (RECORD_PROFILES[0], None);
    let plan =
        Plan { profile, topology, latency, pace: latency, workload_deadline, expendable_server, max_body_length: 100 };
    let cluster = Cluster::start(simulation.get_world(), plan);
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster
}

/// Returns the bytes of the servers' rows, without the roster and the index of cached objects.
fn measure_row_bytes(cluster: &Cluster) -> usize {
    let measure_server = |server| {
        let database = cluster.get_services(server).unwrap().environment.database.clone();
        let tables = (20..50).chain(60..250).map(Table);
        let rows = tables.flat_map(|table| database.scan(table, Bound::Unbounded, Bound::Unbounded, usize::MAX));
        rows.map(|(key, value)| key.len() + value.len()).sum::<usize>()
    };
    cluster.plan.topology.list_servers().into_iter().map(measure_server).sum()
}

#[test]
fn storage_levels_off_under_constant_overwrites_and_saves_by_rename() -> DriveResult<()> {
    const PERIOD_COUNT: usize = 6;
    let simulation = Simulation::new(1);
    let cluster = start_collecting_cluster(&simulation);
    let client = create_client(&cluster, PeerId(6));
    let mut peaks = [0; PERIOD_COUNT];
    for peak in &mut peaks {
        for _ in 0..40 {
            simulation.block_on(async {
                client.submit_write(Write::Replace(client.read_target("a").await)).await?;
                client.submit_write(Write::Replace(client.read_target("d/c").await)).await?;
                let (source, destination) = (client.read_target("d/c").await, client.read_target("b").await);
                client.submit_write(Write::Move { source, destination }).await
            })?;
            simulation.run_for(Duration::from_millis(500));
            *peak = measure_row_bytes(&cluster).max(*peak);
        }
    }
    // Without collection, each period adds as much as the first.
    assert!(peaks[PERIOD_COUNT - 1] < peaks[1] * 5 / 4, "{peaks:?}");
    simulation.run_for(COLLECTION_TIME);
    assert!(measure_row_bytes(&cluster) < peaks[1] / 4, "{} after {peaks:?}", measure_row_bytes(&cluster));
    assert_eq!(cluster.checker.take_results().0, None);
    Ok(())
}

#[test]
#[should_panic(expected = "bytes for each deleted name")]
fn deleted_names_are_collected() {
    const NAME_COUNT: usize = 20;
    let simulation = Simulation::new(1);
    let cluster = start_collecting_cluster(&simulation);
    let client = create_client(&cluster, PeerId(6));
    let save_by_rename = |index| {
        let path = format!("tmp-{index}");
        let result = simulation.block_on(async {
            client.submit_write(Write::Replace(client.read_target(&path).await)).await?;
            let (source, destination) = (client.read_target(&path).await, client.read_target("b").await);
            client.submit_write(Write::Move { source, destination }).await
        });
        result.unwrap();
    };
    let [initial_bytes, final_bytes] = [0..1, 1..NAME_COUNT + 1].map(|indexes| {
        indexes.for_each(save_by_rename);
        simulation.run_for(COLLECTION_TIME);
        measure_row_bytes(&cluster)
    });
    let bytes_per_name = final_bytes.saturating_sub(initial_bytes) / NAME_COUNT;
    assert!(bytes_per_name <= 1000, "the servers keep {bytes_per_name} bytes for each deleted name");
}

#[test]
fn laptop_that_missed_a_collected_file_set_shows_no_earlier_part() -> DriveResult<()> {
    let (simulation, laptop) = (Simulation::new(1), PeerId(6));
    let cluster = start_collecting_cluster(&simulation);
    let (writer, reader) = (create_client(&cluster, SERVER), create_client(&cluster, laptop));
    let save_file = async |path| writer.submit_write(Write::Replace(writer.read_target(path).await)).await;
    let file_keys = simulation.block_on(async {
        let mut file_keys = Vec::new();
        for path in ["a", "b"] {
            save_file(path).await?;
            file_keys.extend(writer.read_target(path).await.base.map(|base| base.0));
        }
        DriveResult::Ok(file_keys)
    })?;
    simulation.run_for(DEFAULT_TIMEOUT);
    file_keys.iter().for_each(|&key| simulation.block_on(reader.read_content(key, Consistency::Local)).unwrap());

    simulation.isolate_peer(laptop);
    simulation.block_on(async {
        let targets: [Target; 2] = [writer.read_target("a").await, writer.read_target("b").await];
        writer.submit_write(Write::FileSet(targets.into())).await?;
        save_file("a").await
    })?;
    simulation.run_for(COLLECTION_TIME);
    let options = ReadOptions { moves: MoveTracing::Follow, ..ReadOptions::default() };
    let history = cluster.get_services(SERVER).unwrap();
    let history = simulation.block_on(history.list_history(&parse_path("a"), PageRequest::default(), options))?;
    assert_eq!(Vec::from_iter(history.versions.iter().map(|info| info.version)), [3]);

    // The laptop reaches the servers only for that one read.
    simulation.heal_network();
    let read_version =
        |key, consistency| simulation.block_on(reader.read_version(key, ReadPolicy::new(consistency, DEFAULT_TIMEOUT)));
    assert_eq!(read_version(file_keys[0], Consistency::Latest), Some(3));
    simulation.isolate_peer(laptop);
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let offline_version = read_version(file_keys[1], Consistency::Offline);
    assert_eq!(cluster.checker.take_results().0, None);
    assert_ne!(offline_version, Some(1));
    Ok(())
}

#[test]
fn new_acceptor_of_an_idle_drive_collects_the_records_that_it_has_copied() -> DriveResult<()> {
    // The handover falls between each pair of the checkpoints that follow the last save.
    for delay in (0..8).map(|index| Duration::from_millis(500) * index) {
        let simulation = Simulation::new(1);
        let cluster = start_collecting_cluster(&simulation);
        let (drive, path) = (cluster.get_services(SERVER).unwrap(), parse_path("a"));
        let mut base_etag = None;
        for _ in 0..3 {
            // Without content, no expiry adds a later record.
            let options = WriteOptions { base_etag, ..WriteOptions::default() };
            let save = drive.write_file(&path, WriteMode::Replace, Bytes::new().into(), options);
            base_etag = Some(simulation.block_on(save)?.etag);
        }
        simulation.run_for(delay);

        let (roster, servers) = (cluster.find_newest_roster(), cluster.plan.topology.list_servers());
        let shard = roster.get_directory_shard(DirectoryId::ROOT);
        let old_acceptors = &roster.shards[usize::from(shard.0)].get_acceptor_set().acceptors;
        let new_acceptors = servers.iter().filter(|&&server| server != old_acceptors[0]).map(|server| server.0);
        begin_generation(&simulation, &cluster, SERVER, &[shard], &Vec::from_iter(new_acceptors));
        simulation.run_for(COLLECTION_TIME);

        for server in servers {
            let drive = cluster.get_services(server).unwrap();
            let history = drive.list_history(&path, PageRequest::default(), ReadOptions::default());
            let versions = Vec::from_iter(simulation.block_on(history)?.versions.iter().map(|info| info.version));
            assert_eq!(versions, [3], "server {server}, after a handover {delay:?} after the last save");
        }
        assert_eq!(cluster.checker.take_results().0, None);
    }
    Ok(())
}
