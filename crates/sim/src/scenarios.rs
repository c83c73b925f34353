//! Scripted schedules for bugs of the namespace that random schedules meet too rarely.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::ids::PeerId;
use meshdrive_drive::{DEFAULT_TIMEOUT, DriveError, DrivePath, MoveRequest, WriteOptions};
use meshdrive_namespace::BaseRule;
use meshdrive_simenv::Simulation;

use crate::cluster::Cluster;
use crate::content::Upload;
use crate::plan::{Plan, Topology};
use crate::profile::PROFILES;

const SERVER: PeerId = PeerId(0);
const LAPTOP: PeerId = PeerId(5);

/// Starts a drive with no random faults, and runs until it is ready.
fn start_cluster(simulation: &Simulation) -> Arc<Cluster> {
    let topology =
        Topology { server_count: 5, laptop_count: 1, site_count: 3, shard_count: 2, repair_delay_seconds: 3600 };
    let (latency, workload_deadline) = (Duration::from_millis(10), Duration::ZERO);
    let plan =
        Plan { profile: PROFILES[0], topology, latency, pace: latency, workload_deadline, expendable_server: None };
    let cluster = Cluster::start(simulation.get_world(), plan);
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster
}

fn parse_path(path: &str) -> DrivePath {
    path.parse().unwrap()
}

/// Has [`LAPTOP`] move `x` to `y` and pause before it settles the intent at `x`. Then saves `y/f` after `y` is removed.
fn create_orphan_behind_move(simulation: &Simulation, cluster: &Cluster) {
    let [mover, writer] = [LAPTOP, SERVER].map(|peer| cluster.get_services(peer).unwrap());
    let (from, to, options) = (parse_path("x"), parse_path("y"), WriteOptions::default);
    let result = simulation.block_on(async {
        let from_etag = Some(mover.namespace.create_directory(&from, options()).await?.etag);
        mover
            .namespace
            .move_entry(MoveRequest { from, to: to.clone(), from_etag, ..Default::default() }, options())
            .await?;
        simulation.pause_peer(LAPTOP);
        let write = writer.namespace.begin_write(&parse_path("y/f"), BaseRule::Optional, options()).await?;
        writer.namespace.remove_directory(&to, options()).await?;
        write.commit_file(&mut Upload { model: &writer.content, file_key: write.get_file_key() }).await
    });
    result.unwrap();
    assert!(cluster.checker.lock_model().find_orphan().is_some());
}

fn assert_orphan_is_recovered(simulation: &Simulation, cluster: &Cluster) {
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(cluster.checker.lock_model().find_orphan(), None);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn orphan_behind_a_move_that_is_settled_late_is_recovered() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    create_orphan_behind_move(&simulation, &cluster);
    simulation.run_for(DEFAULT_TIMEOUT / 2);
    simulation.resume_peer(LAPTOP);
    assert_orphan_is_recovered(&simulation, &cluster);
}

#[test]
fn orphan_behind_a_move_that_is_never_settled_is_recovered() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    create_orphan_behind_move(&simulation, &cluster);
    assert_orphan_is_recovered(&simulation, &cluster);
}

#[test]
fn writes_into_one_missing_directory_time_out_together() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.isolate_peer(SERVER);
    let (writer, path, start_time) = (cluster.get_services(SERVER).unwrap(), parse_path("x/f"), simulation.get_time());
    let writes = (0..20).map(|_| writer.namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()));
    assert!(
        simulation.block_on(join_all(writes)).iter().all(|result| matches!(result, Err(DriveError::Unavailable(_))))
    );
    // One timeout passes in the wait for another write, and one in this write's own attempt.
    assert!(simulation.get_time() - start_time < DEFAULT_TIMEOUT * 3);
}
