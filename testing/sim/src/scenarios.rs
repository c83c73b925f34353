//! Scripted schedules for races that random schedules meet too rarely.

mod access;
mod backups;
mod batches;
mod busy_file;
mod catalogs;
mod claimed_paths;
mod cold_start;
mod collection;
mod content;
mod contention;
mod events;
mod eviction;
mod expiry;
mod fast_commits;
mod fences;
mod file_set_timeouts;
mod home_servers;
mod homes;
mod lease_endings;
mod leases;
mod listings;
mod lost_content;
mod medium_files;
mod message_counts;
mod moved_directories;
mod namespace;
mod new_directories;
mod orphans;
mod overload;
mod partial_moves;
mod pins;
mod quotas;
mod repeated_restores;
mod roster_lease;
mod round_trips;
mod save_to_read;
mod shapefiles;
mod slow_uplinks;
mod surplus;
mod views;
mod volume_changes;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_consensus::paxos::messages::{Accept, Envelope};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{
    Body, Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, MoveRequest, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};
use meshdrive_metadata::namespace::BaseRule;
use meshdrive_simenv::{Message, Simulation, Verdict, World};

use crate::cluster::Cluster;
use crate::healing::{check_readiness, create_client, verify_save_after_crashes};
use crate::plan::{CACHE_SIZES, CHUNK_SIZE, Plan, Topology, get_peer_name};
use crate::profile::{LONG_RETENTION_SECONDS, PROFILES};

const SERVER: PeerId = PeerId(0);
const LAPTOP: PeerId = PeerId(5);
const ROUND_TRIP: Duration = Duration::from_millis(60);

/// Starts a drive with no random faults, and runs until it is ready.
fn start_cluster(simulation: &Simulation) -> Arc<Cluster> {
    start_sized_cluster(simulation, 5, 2)
}

/// Like [`start_cluster`]. The laptop follows the servers.
fn start_sized_cluster(simulation: &Simulation, server_count: u32, shard_count: u16) -> Arc<Cluster> {
    start_topology(simulation, build_topology(server_count, shard_count))
}

fn build_topology(server_count: u32, shard_count: u16) -> Topology {
    Topology {
        server_count,
        laptop_count: 1,
        site_count: 3,
        shard_count,
        repair_delay_seconds: 3600,
        retention_seconds: LONG_RETENTION_SECONDS,
        chunk_size: CHUNK_SIZE,
        cache_sizes: &CACHE_SIZES,
    }
}

/// Puts the sites of `cluster` one [`ROUND_TRIP`] apart.
fn separate_sites(simulation: &Simulation, cluster: &Cluster) {
    let topology = cluster.plan.topology;
    let peers = (0..topology.get_joining_peer().0).map(PeerId);
    for (first, second) in peers.flat_map(|first| (0..first.0).map(move |second| (first, PeerId(second)))) {
        let is_local = topology.get_site(first) == topology.get_site(second);
        simulation.set_latency(first, second, if is_local { ROUND_TRIP / 200 } else { ROUND_TRIP / 2 });
    }
    simulation.run_for(DEFAULT_TIMEOUT);
}

fn build_plan(topology: Topology) -> Plan {
    let (latency, workload_deadline) = (Duration::from_millis(10), Duration::ZERO);
    Plan {
        profile: PROFILES[0],
        topology,
        latency,
        pace: latency,
        workload_deadline,
        expendable_server: None,
        max_body_length: 100,
    }
}

fn start_topology(simulation: &Simulation, topology: Topology) -> Arc<Cluster> {
    let cluster = Cluster::start(simulation.get_world(), build_plan(topology));
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster
}

fn parse_path(path: &str) -> DrivePath {
    path.parse().unwrap()
}

/// Every scripted save has this body. A peer resolves the path after its first chunk.
static BODY: [u8; CHUNK_SIZE as usize + 1] = [7; _];

/// Appends [`BODY`] to `path` on `peer`.
async fn append_body(cluster: &Cluster, peer: PeerId, path: &str, options: WriteOptions) -> DriveResult<VersionInfo> {
    let (services, body) = (cluster.get_services(peer).unwrap(), Bytes::from_static(&BODY).into());
    services.saver.save_file(&parse_path(path), WriteMode::Append, body, options).await
}

/// Has `peer` append nothing to `a`, which needs no receipts.
fn append_nothing(
    cluster: &Arc<Cluster>,
    peer: PeerId,
    options: WriteOptions,
) -> oneshot::Receiver<DriveResult<VersionInfo>> {
    let services = cluster.get_services(peer).unwrap();
    let append = async move {
        services.saver.save_file(&parse_path("a"), WriteMode::Append, Bytes::new().into(), options).await
    };
    cluster.world.spawn_on(peer, append)
}

/// Has `peers` read the missing file `a`, so that a save needs no lookup.
fn cache_absent_file(simulation: &Simulation, cluster: &Arc<Cluster>, peers: &[PeerId]) {
    peers.iter().for_each(|&peer| drop(simulation.block_on(create_client(cluster, peer).read_target("a"))));
}

fn deliver_only(simulation: &Simulation, is_delivered: impl Fn(&Message) -> bool + Send + 'static) {
    simulation.set_message_filter(move |message| if is_delivered(message) { Verdict::Deliver } else { Verdict::Drop });
}

/// Like [`append_body`], but the client withholds its last byte until the result of this function is awaited.
async fn begin_append(
    cluster: &Cluster,
    peer: PeerId,
    path: &str,
    options: WriteOptions,
) -> impl Future<Output = DriveResult<VersionInfo>> + use<> {
    let (services, path) = (cluster.get_services(peer).unwrap(), parse_path(path));
    let ((start_sender, start), (end_sender, end)) = (oneshot::channel(), oneshot::channel::<()>());
    let (first_chunk, last_byte) = BODY.split_at(CHUNK_SIZE as usize);
    let wait_for_end = async move {
        start_sender.send(()).unwrap();
        end.map(|_| last_byte).await
    };
    let pieces = stream::iter([first_chunk]).chain(stream::once(wait_for_end));
    let body =
        Body { stream: pieces.map(|piece| Ok(Bytes::from_static(piece))).boxed(), length: Some(BODY.len() as u64) };
    let options = WriteOptions { timeout: DEFAULT_TIMEOUT * 3, ..options };
    let save = async move { services.saver.save_file(&path, WriteMode::Append, body, options).await };
    let result = cluster.world.spawn_on(peer, save);
    start.await.unwrap();
    // The peer confirms the path beside the upload.
    cluster.world.sleep(ROUND_TRIP * 2).await;
    async move {
        drop(end_sender);
        result.await.unwrap()
    }
}

/// Has `peer` move the directory `from`, which it creates if necessary.
async fn move_directory(cluster: &Cluster, peer: PeerId, from: &str, to: &str) -> DriveResult<VersionInfo> {
    let (namespace, from, to) = (&cluster.get_services(peer).unwrap().namespace, parse_path(from), parse_path(to));
    let from_etag = Some(namespace.create_directory(&from, WriteOptions::default()).await?.etag);
    namespace.move_entry(MoveRequest { from, to, from_etag, ..MoveRequest::default() }, WriteOptions::default()).await
}

/// Has [`LAPTOP`] move `x` to `y` and pause before it settles the intent at `x`. Then saves `y/f` after `y` is removed.
fn create_orphan_behind_move(simulation: &Simulation, cluster: &Cluster) {
    let (writer, options) = (cluster.get_services(SERVER).unwrap(), WriteOptions::default);
    let result = simulation.block_on(async {
        move_directory(cluster, LAPTOP, "x", "y").await?;
        simulation.pause_peer(LAPTOP);
        let write = begin_append(cluster, SERVER, "y/f", options()).await;
        writer.namespace.remove_directory(&parse_path("y"), options()).await?;
        write.await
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

#[test]
fn forwarding_queue_and_commit_of_an_append_share_one_timeout() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(SERVER).unwrap(), parse_path("a"));
    simulation.set_message_filter(|message| {
        if message.method == Method::FORWARD_APPEND { Verdict::Drop } else { Verdict::Deliver }
    });
    let start_time = simulation.get_time();
    // The writer cannot commit this many appends itself within the timeout, although its queue makes progress.
    let results = simulation.block_on(join_all((0..1000).map(async |_| {
        writer.saver.save_file(&path, WriteMode::Append, Bytes::from("x").into(), WriteOptions::default()).await
    })));
    let duration = simulation.get_time() - start_time;
    assert!(duration < DEFAULT_TIMEOUT + Duration::from_millis(500), "{duration:?}");
    assert!(results.iter().any(Result::is_ok) && results.contains(&Err(DriveError::OutcomeUnknown)));
    assert_eq!(cluster.checker.take_results().0, None);
}

/// Appends to `path` on `peer`, always with the same idempotency key.
async fn append_with_key(cluster: &Cluster, peer: PeerId, path: &str) -> DriveResult<VersionInfo> {
    let options = WriteOptions { idempotency_key: Some("key".to_owned()), ..WriteOptions::default() };
    append_body(cluster, peer, path, options).await
}

/// A retry collects its own receipts, so it may name other replicas.
fn assert_same_version(retried: VersionInfo, saved: VersionInfo) {
    assert!(retried.replicas.len() >= 3, "{retried:?}");
    assert_eq!(VersionInfo { replicas: saved.replicas.clone(), ..retried }, saved);
}

#[test]
fn retry_after_a_directory_move_applies_once_although_the_first_call_commits_late() {
    for path in ["x/f", "x/z/f"] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let result: DriveResult<()> = simulation.block_on(async {
            let keyed_options = WriteOptions { idempotency_key: Some("key".to_owned()), ..WriteOptions::default() };
            let write = begin_append(&cluster, LAPTOP, path, keyed_options).await;
            move_directory(&cluster, SERVER, "x", "y").await?;
            simulation.sleep(DEFAULT_TIMEOUT).await;
            let saved = append_with_key(&cluster, cluster.plan.topology.get_sibling(LAPTOP), path).await?;
            let late = write.await;
            assert!(matches!(late, Err(DriveError::Unavailable(_))), "{late:?}");
            assert_same_version(append_with_key(&cluster, LAPTOP, path).await?, saved);
            Ok(())
        });
        result.unwrap();
    }
}

#[test]
fn retry_finds_its_result_after_the_original_directory_has_returned() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        move_directory(&cluster, LAPTOP, "x", "original").await?;
        let saved = append_with_key(&cluster, LAPTOP, "x/f").await?;
        move_directory(&cluster, LAPTOP, "x", "y").await?;
        move_directory(&cluster, LAPTOP, "original", "x").await?;
        assert_eq!(append_with_key(&cluster, LAPTOP, "x/f").await?, saved);
        Ok(())
    })
}

#[test]
fn retry_finds_its_result_on_a_peer_that_has_never_seen_the_directory() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let stale_peer = cluster.plan.topology.get_sibling(LAPTOP);
    simulation.isolate_peer(stale_peer);
    simulation.block_on(async {
        let saved = append_with_key(&cluster, LAPTOP, "x/f").await?;
        move_directory(&cluster, LAPTOP, "x", "y").await?;
        simulation.sleep(DEFAULT_TIMEOUT).await;
        simulation.heal_network();
        // A retry collects its own receipts.
        let retried = append_with_key(&cluster, stale_peer, "x/f").await?;
        assert!(retried.replicas.len() >= 3, "{retried:?}");
        assert_eq!(VersionInfo { replicas: saved.replicas.clone(), ..retried }, saved);
        Ok(())
    })
}

/// Drains a server, and holds the Accepts of the replacement that follows.
fn propose_held_replacement(simulation: &Simulation, cluster: &Cluster) {
    let drain_slot = cluster.find_newest_roster().version + 1;
    simulation.set_message_filter(move |message| {
        let is_replacement = message.decode_request::<Envelope<Accept>>().is_some_and(|accept| {
            let record = &accept.body.vote.proposal.record;
            record.log == LogId::Roster && record.slot > drain_slot && record.kind != RecordKind::Noop
        });
        if is_replacement { Verdict::Hold } else { Verdict::Deliver }
    });
    let membership = &cluster.get_services(SERVER).unwrap().membership;
    simulation.block_on(membership.set_draining(&get_peer_name(PeerId(4)), true, DEFAULT_TIMEOUT)).unwrap();
    simulation.run_for(Duration::from_secs(1));
}

/// Crashes an acceptor once all peers are ready, releases the replacement and saves.
fn assert_save_after_crash(simulation: &Simulation, cluster: &Arc<Cluster>, readiness_timeout: Duration) {
    assert!(simulation.run_until(readiness_timeout, || check_readiness(cluster).is_ok()));
    simulation.clear_message_filter();
    simulation.release_held_messages();
    simulation.block_on(verify_save_after_crashes(&create_client(cluster, LAPTOP), &[PeerId(2)])).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn replacement_that_was_proposed_before_a_restart_causes_no_stall() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    propose_held_replacement(&simulation, &cluster);
    cluster.stop_peer(PeerId(3), World::crash_peer);
    cluster.start_peer(PeerId(3));
    assert_save_after_crash(&simulation, &cluster, DEFAULT_TIMEOUT);
}

#[test]
fn replacement_that_was_proposed_during_a_partition_causes_no_stall() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.isolate_peer(PeerId(3));
    simulation.run_for(DEFAULT_TIMEOUT);
    propose_held_replacement(&simulation, &cluster);
    simulation.heal_network();
    // The proposer is not ready until its commit has timed out, after 15 s, and it has filled the slot.
    assert_save_after_crash(&simulation, &cluster, DEFAULT_TIMEOUT * 2);
}

#[test]
fn crash_after_a_read_does_not_expose_half_of_an_earlier_move() -> DriveResult<()> {
    // Each seed loses another suffix of the read's unsynced writes.
    for seed in 0..64 {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let (writer, options) = (cluster.get_services(SERVER).unwrap(), WriteOptions::default);
        let save_source = || append_body(&cluster, SERVER, "a", options());
        let read_version = async |path, consistency, visibility| {
            let policy = ReadPolicy { visibility, ..ReadPolicy::new(consistency, DEFAULT_TIMEOUT) };
            let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
            namespace.find_version(&parse_path(path), None, policy).await.map(|(_, info)| info.version)
        };
        simulation.block_on(async {
            let from_etag = Some(save_source().await?.etag);
            read_version("a", Consistency::Latest, Visibility::Newest).await?;
            let request =
                MoveRequest { from: parse_path("a"), to: parse_path("b"), from_etag, ..MoveRequest::default() };
            writer.namespace.move_entry(request, options()).await?;
            let expected = save_source().await?.version;
            read_version("a", Consistency::Latest, Visibility::Newest).await?;
            cluster.stop_peer(LAPTOP, World::crash_peer);
            cluster.start_peer(LAPTOP);
            read_version("b", Consistency::Local, Visibility::Newest).await?;
            assert_eq!(read_version("a", Consistency::Offline, Visibility::Returned).await?, expected, "seed {seed}");
            Ok::<_, DriveError>(())
        })?;
    }
    Ok(())
}
