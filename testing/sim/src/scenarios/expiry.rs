//! Reads and copies of versions that have expired or are lost.

mod purges;

use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{ReadOptions, SettingsChange};

use super::*;

/// Saves two versions of `a`, and returns its log.
fn save_two_versions(simulation: &Simulation, cluster: &Cluster) -> FileKey {
    let (writer, mut base_etag) = (cluster.get_services(SERVER).unwrap(), None);
    for body in ["first", "second"] {
        let (body, options) = (Bytes::from(body).into(), WriteOptions { base_etag, ..WriteOptions::default() });
        let saved = simulation.block_on(writer.saver.save_file(&parse_path("a"), WriteMode::Replace, body, options));
        base_etag = Some(saved.unwrap().etag);
    }
    cluster.checker.lock_model().list_file_keys()[0]
}

/// Returns the results of a read and of a copy of version 1 of `a` on the laptop, and their duration together.
fn use_first_version(
    simulation: &Simulation,
    cluster: &Cluster,
    file_key: FileKey,
) -> ([DriveResult<()>; 2], Duration) {
    let (laptop, start_time) = (cluster.get_services(LAPTOP).unwrap(), simulation.get_time());
    let results = simulation.block_on(async {
        let reader = laptop.open_file(&parse_path("a"), ReadOptions { version: Some(1), ..Default::default() }).await;
        let read = reader.unwrap().read_range(0..1, DEFAULT_TIMEOUT).await.map(drop);
        [read, laptop.namespace.save_copy(&parse_path("b"), file_key, 1, WriteOptions::default()).await.map(drop)]
    });
    (results, simulation.get_time() - start_time)
}

fn is_not_found(result: &DriveResult<()>) -> bool {
    matches!(result, Err(DriveError::NotFound { version: None, .. }))
}

#[test]
fn version_stays_expired_with_two_servers_down_and_a_longer_retention() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 5, ..build_topology(5, 2) });
    let file_key = save_two_versions(&simulation, &cluster);
    // The laptop's cache has the content from here on.
    assert_eq!(use_first_version(&simulation, &cluster, file_key).0, [Ok(()), Ok(())]);
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let change = SettingsChange::Drive { retention_seconds: Some(LONG_RETENTION_SECONDS), repair_delay_seconds: None };
    let admin = cluster.get_services(SERVER).unwrap();
    simulation.block_on(admin.membership.change_settings(change, DEFAULT_TIMEOUT)).unwrap();
    [3, 4].map(PeerId).into_iter().for_each(|server| cluster.stop_peer(server, World::crash_peer));
    simulation.run_for(DEFAULT_TIMEOUT);
    let (results, duration) = use_first_version(&simulation, &cluster, file_key);
    assert!(results.iter().all(is_not_found) && duration < DEFAULT_TIMEOUT / 20, "{results:?} after {duration:?}");
}

#[test]
fn outage_is_not_reported_as_an_expired_version() {
    const RETENTION: Duration = Duration::from_secs(60);
    let simulation = Simulation::new(1);
    let cluster =
        start_topology(&simulation, Topology { retention_seconds: RETENTION.as_secs(), ..build_topology(5, 2) });
    // The reader gets the records of both versions, but no content.
    let reader = PeerId(4);
    cluster.stop_peer(reader, World::crash_peer);
    save_two_versions(&simulation, &cluster);
    deliver_only(&simulation, |message| message.method != Method::FETCH_OBJECTS);
    cluster.start_peer(reader);
    simulation.run_for(RETENTION / 2);
    (0..reader.0).for_each(|server| cluster.stop_peer(PeerId(server), World::crash_peer));
    simulation.run_for(RETENTION * 2);
    let options = ReadOptions { version: Some(1), consistency: Consistency::Offline, ..Default::default() };
    let result = simulation.block_on(async {
        let file = cluster.get_services(reader).unwrap().open_file(&parse_path("a"), options).await.unwrap();
        file.read_range(0..1, DEFAULT_TIMEOUT).await.map(drop)
    });
    assert!(matches!(result, Err(DriveError::Unavailable(_))), "{result:?}");
}

/// Releases the first version of `file_key` on every server with no record of that, and keeps caches from serving it.
fn discard_first_version(simulation: &Simulation, cluster: &Cluster, file_key: FileKey) {
    simulation.run_for(Duration::from_secs(1));
    // A pass that is running would restore the replica references from the caches.
    let methods = [Method::FETCH_OBJECTS, Method::REQUEST_RECEIPT, Method::COPY_REPLICA];
    deliver_only(simulation, move |message| !methods.contains(&message.method));
    let root = cluster.checker.lock_model().get_entry(file_key, 1).unwrap().content.as_ref().unwrap().root;
    for server in (0..LAPTOP.0).map(PeerId) {
        let block_service = &cluster.get_services(server).unwrap().block_service;
        if let Some(reference) = block_service.get_reference(file_key, root) {
            assert!(simulation.block_on(block_service.release_reference(&reference)));
        }
    }
}

#[test]
fn lost_version_is_not_found_only_if_all_servers_answer() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let file_key = save_two_versions(&simulation, &cluster);
    discard_first_version(&simulation, &cluster, file_key);
    let (results, _) = use_first_version(&simulation, &cluster, file_key);
    assert!(results.iter().all(is_not_found), "{results:?}");
    cluster.stop_peer(PeerId(4), World::crash_peer);
    let (results, _) = use_first_version(&simulation, &cluster, file_key);
    assert!(results.iter().all(|result| matches!(result, Err(DriveError::Unavailable(_)))), "{results:?}");
}

#[test]
fn version_that_an_earlier_release_has_collected_is_not_found_with_a_server_down() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 5, ..build_topology(5, 2) });
    let file_key = save_two_versions(&simulation, &cluster);
    discard_first_version(&simulation, &cluster, file_key);
    cluster.stop_peer(PeerId(4), World::crash_peer);
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    assert_eq!(cluster.get_services(SERVER).unwrap().heads.get_head(LogId::File(file_key)).unwrap().expiry, None);
    let (results, duration) = use_first_version(&simulation, &cluster, file_key);
    assert!(results.iter().all(is_not_found) && duration < DEFAULT_TIMEOUT / 4, "{results:?} after {duration:?}");
}
