//! Moves and file sets of which a recovery or a restore from backups has lost some records.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_consensus::membership::{Membership, ReplicaReporter};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, Version};
use meshdrive_core::interface::RecoveryRequest;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::DiskImage;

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

fn snapshot_other_peers(cluster: &Cluster) -> Vec<(PeerId, DiskImage)> {
    (0..SURVIVOR.0).map(PeerId).map(|peer| (peer, cluster.snapshot_disk(peer))).collect()
}

/// Restores `backups`, and starts all peers together.
fn restore_backups(cluster: &mut Cluster, backups: Vec<(PeerId, DiskImage)>) {
    cluster.block_on(cluster.get_peer(SURVIVOR).environment.database.sync()).unwrap();
    backups.into_iter().for_each(|(peer, backup)| cluster.restore_disk(peer, backup));
    (0..=SURVIVOR.0).for_each(|id| cluster.restart_peer(PeerId(id)));
    cluster.run_for(SECOND * 30);
}

/// Runs `action`, and then restores all peers but [`SURVIVOR`] to their state before it.
fn restore_other_peers(cluster: &mut Cluster, action: impl FnOnce(&Cluster)) {
    cluster.run_for(SECOND * 10);
    let backups = snapshot_other_peers(cluster);
    action(cluster);
    cluster.run_for(SECOND * 10);
    restore_backups(cluster, backups);
}

fn list_versions(cluster: &Cluster, peer: PeerId, file_key: FileKey, last_version: Version) -> Option<Vec<Version>> {
    let read = cluster.get_peer(peer).consensus.reader.read_versions(file_key, 1..=last_version, SECOND * 10);
    Some(cluster.block_on(read).ok()?.iter().map(|entry| entry.version).collect())
}

#[test]
fn history_omits_the_versions_that_a_restore_has_lost() {
    let (mut cluster, [file_key, _]) = start_with_two_files();
    restore_other_peers(&mut cluster, |cluster| (0..3).for_each(|_| _ = cluster.write_file(file_key)));
    assert_eq!(cluster.write_file(file_key), 5);
    for peer in (0..=SURVIVOR.0).map(PeerId) {
        assert_eq!(list_versions(&cluster, peer, file_key, 5), Some(vec![1, 4, 5]));
    }
}

#[test]
fn history_omits_no_version_that_an_unreachable_acceptor_has() {
    let (cluster, [file_key, _]) = start_with_two_files();
    // Acceptors 4 and 5 skip the slots, and cannot fill their gaps.
    cluster.drop_messages(|message| {
        message.method == Method::READ_RECORDS
            || [4, 5].contains(&message.destination.0) && message.source != message.destination
    });
    (0..3).for_each(|_| _ = cluster.write_file_from(PeerId(1), file_key));
    cluster.drop_messages(|message| {
        message.method == Method::READ_RECORDS
            || message.method == Method::READ_VERSIONS && (1..=3).contains(&message.source.0)
    });
    cluster.run_for(SECOND * 30);
    assert_eq!(list_versions(&cluster, SURVIVOR, file_key, 4), None);
    cluster.clear_message_filter();
    assert_eq!(list_versions(&cluster, SURVIVOR, file_key, 4), Some(vec![1, 2, 3, 4]));
}

#[test]
fn intent_whose_deciding_record_a_restore_has_lost_has_the_outcome_that_a_server_knows() {
    for (is_committed, is_outcome_known) in [(true, true), (true, false), (false, true)] {
        let (mut cluster, [primary, secondary]) = start_with_two_files();
        restore_other_peers(&mut cluster, |cluster| {
            let pair = FilePair { primary: (primary, 2), primary_slot: 2, secondary: (secondary, 2) };
            cluster.commit_intent(&pair);
            cluster.run_for(SECOND * 10);
            if !is_outcome_known {
                cluster.isolate_peer(SURVIVOR);
            }
            if is_committed {
                cluster.commit_primary(&pair);
            } else {
                cluster.write_file(primary);
            }
            cluster.run_for(SECOND * 10);
            (0..2).for_each(|_| _ = cluster.write_file(primary));
            cluster.run_for(SECOND * 10);
            cluster.heal_network();
        });
        let version = if is_committed && is_outcome_known { 2 } else { 1 };
        // No peer may decide the outcome without the only server that can know it.
        cluster.drop_messages(|message| message.method == Method::READ_OUTCOME && message.source == SURVIVOR);
        assert!(cluster.read_version(PeerId(1), secondary, LATEST).is_err());
        cluster.clear_message_filter();
        for peer in (0..=SURVIVOR.0).map(PeerId) {
            assert_eq!([primary, secondary].map(|key| cluster.read_version(peer, key, LATEST)), [Ok(4), Ok(version)]);
        }
        assert_eq!(cluster.write_file(secondary), version + 1);
    }
}

#[test]
fn restored_acceptors_do_not_fill_a_slot_whose_record_another_server_has() {
    let (mut cluster, [file_key, _]) = start_with_two_files();
    let log = LogId::File(file_key);
    // The backups have a vote for a no-op in slot 2, of which the next writer's quorum knows nothing.
    cluster.drop_messages(|message| message.method == Method::ACCEPT && message.destination != PeerId(1));
    assert!(cluster.block_on(cluster.get_peer(WRITER).consensus.proposer.fill_slot(log, 2, SECOND / 2)).is_err());
    let backups = snapshot_other_peers(&cluster);
    cluster.crash_peer(PeerId(1));
    cluster.clear_message_filter();
    cluster.wait_for_version(SURVIVOR, file_key, cluster.write_file(file_key));
    cluster.run_for(SECOND * 10);
    let head = cluster.get_peer(SURVIVOR).heads.get_head(log).unwrap();
    assert_eq!((head.slot, head.get_version()), (2, 2));

    // The completion of the vote wins the race with anti-entropy.
    cluster.drop_gossip();
    restore_backups(&mut cluster, backups);
    assert_eq!(cluster.read_version(WRITER, file_key, LATEST), Ok(2), "the other server's record is not handed back");
}
