//! Moves and file sets of which a recovery has lost some records.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_consensus::membership::{Membership, ReplicaReporter};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId};
use meshdrive_core::interface::RecoveryRequest;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;

use crate::cluster::*;
use crate::writer::{FilePair, WRITER, create_root_key};

/// The only server at the slow site, which is no acceptor.
const SURVIVOR: PeerId = PeerId(6);

struct NoReplicas;

#[async_trait]
impl ReplicaReporter for NoReplicas {
    async fn count_remaining_replicas(&self, _servers: &[PeerId], _timeout: Duration) -> Option<u64> {
        Some(0)
    }
}

/// Returns a cluster in which [`SURVIVOR`] has version 1 of two files.
fn start_with_two_files() -> (Cluster, [FileKey; 2]) {
    let servers = (0..SITE_COUNT).map(|site| (site, PeerKind::Server));
    let cluster = Cluster::start_with_layout(&Vec::from_iter([(0, PeerKind::Laptop)].into_iter().chain(servers)));
    let file_keys = ["new", "old"].map(create_root_key);
    file_keys
        .into_iter()
        .for_each(|file_key| cluster.wait_for_version(SURVIVOR, file_key, cluster.write_file(file_key)));
    (cluster, file_keys)
}

/// Destroys all servers but [`SURVIVOR`], and recovers the drive from it.
fn recover_drive(cluster: &Cluster) {
    (1..SURVIVOR.0).for_each(|id| cluster.crash_peer(PeerId(id)));
    cluster.heal_network();
    let [admin, _] = [WRITER, SURVIVOR].map(|peer| {
        let Peer { environment, roster, consensus, liveness, .. } = cluster.get_peer(peer);
        Membership::start(
            environment.clone(),
            roster.clone(),
            consensus.clone(),
            liveness.clone(),
            Arc::new(NoReplicas),
        )
    });
    cluster.run_for(SECOND * 30);
    let request = RecoveryRequest { lost_servers: (1..SURVIVOR.0).map(|id| format!("peer-{id}")).collect() };
    cluster.block_on(admin.recover_drive(request, SECOND * 60)).unwrap();
    cluster.run_for(SECOND * 30);
}

#[test]
fn files_are_readable_after_a_recovery_has_lost_another_part_or_the_outcome() {
    for is_outcome_lost in [false, true] {
        let (cluster, [primary, secondary]) = start_with_two_files();
        let pair = FilePair { primary: (primary, 2), primary_slot: 2, secondary: (secondary, 2) };
        let deliver_head = |file_key| {
            let head = cluster.get_peer(WRITER).heads.get_head(LogId::File(file_key)).unwrap();
            assert!(cluster.get_peer(SURVIVOR).heads.add_verified_record(head));
        };
        cluster.isolate_peer(SURVIVOR);
        cluster.commit_intent(&pair);
        if is_outcome_lost {
            deliver_head(secondary);
        }
        cluster.commit_primary(&pair);
        let version = if is_outcome_lost { cluster.write_file(primary) } else { 2 };
        deliver_head(primary);
        cluster.run_for(SECOND * 30);
        recover_drive(&cluster);

        let versions = [primary, secondary].map(|file_key| cluster.read_version(SURVIVOR, file_key, LATEST).unwrap());
        assert_eq!(versions, [version, 1]);
        let entries = cluster.list_entries(SURVIVOR, DirectoryId::ROOT, LATEST).unwrap();
        assert_eq!(entries.iter().filter(|listed| listed.is_available).count(), 2);
    }
}

#[test]
fn intent_is_aborted_if_a_recovery_has_lost_the_slot_before_its_primary_slot() {
    let (cluster, [primary, secondary]) = start_with_two_files();
    cluster.isolate_peer(SURVIVOR);
    cluster.write_file(primary);
    cluster.commit_intent(&FilePair { primary: (primary, 3), primary_slot: 3, secondary: (secondary, 2) });
    let head = cluster.get_peer(WRITER).heads.get_head(LogId::File(secondary)).unwrap();
    assert!(cluster.get_peer(SURVIVOR).heads.add_verified_record(head.clone()));
    cluster.run_for(SECOND * 30);
    recover_drive(&cluster);
    let decision = cluster.get_peer(SURVIVOR).consensus.proposer.decide_intent(head.get_intent().unwrap(), SECOND * 10);
    assert!(!cluster.block_on(decision).unwrap());
}

#[test]
fn parts_of_a_complete_file_set_are_not_mixed_after_a_recovery() {
    let (cluster, [primary, secondary]) = start_with_two_files();
    let pair = FilePair { primary: (primary, 2), primary_slot: 2, secondary: (secondary, 2) };
    cluster.commit_intent(&pair);
    cluster.commit_primary(&pair);
    cluster.run_for(SECOND * 30);
    recover_drive(&cluster);
    assert_eq!(cluster.read_version(SURVIVOR, primary, LOCAL).unwrap(), 2);
    cluster.set_available(secondary, 2, false);
    assert_ne!(cluster.read_version(SURVIVOR, secondary, LOCAL).ok(), Some(1));
}
