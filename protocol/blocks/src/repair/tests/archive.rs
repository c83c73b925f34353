//! The old versions of a file with many versions cost a pass nothing, and are still repaired and collected.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::content::{Content, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, Version};
use meshdrive_core::interface::WriteOptions;
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::{BaseRule, ContentBuilder};
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, NewContent, WRITER, commit_prepared, list_other_servers};
use crate::repair::archive::MIN_ARCHIVED_REFERENCE_COUNT;
use crate::repair::history_search::{BLOCK_LENGTH, HistoryIndexes};
use crate::repair::passes::{FILE_EVALUATION_VERSION_COUNT, Pass};
use crate::repair::replication::CopyRequest;
use crate::repair::retention_states::RetentionState;
use crate::repair::{Repair, STEP_TIMEOUT};
use crate::transfer::ReplicaReference;

const VERSION_COUNT: u64 = 200;
/// Longer than the passes that follow a change.
const SETTLING_TIME: Duration = Duration::from_secs(40);

impl Cluster {
    /// Saves `count` further versions of one file, and returns its key.
    fn save_versions_with_spares(&self, count: u64) -> FileKey {
        let ((repair, namespace), file_key) = (&self.peers[WRITER.0 as usize], self.get_file_key("log"));
        self.simulation.block_on(async {
            for _ in 0..count {
                let write =
                    namespace.begin_write(&"log".parse().unwrap(), BaseRule::Optional, WriteOptions::default()).await;
                let prepared = NewContent { block_service: &repair.block_service, file_key }
                    .build_content(None, 1, 0)
                    .await
                    .unwrap();
                commit_prepared(write.unwrap(), prepared).await;
            }
        });
        self.simulation.run_for(Duration::from_secs(1));
        file_key
    }

    /// A small save also goes to spare servers, which would hide a missing repair. This releases their replica
    /// references.
    fn save_versions(&self, count: u64) -> FileKey {
        let (repair, file_key) = (self.get_repair(WRITER), self.save_versions_with_spares(count));
        let last_version = repair.heads.get_head(LogId::File(file_key)).unwrap().get_version();
        for content in self.list_contents(file_key, last_version + 1 - count..=last_version) {
            for server in list_other_servers(&content) {
                let block_service = &self.get_repair(server).block_service;
                block_service.unarchive_reference(file_key, content.root);
                if let Some(reference) = block_service.get_reference(file_key, content.root) {
                    assert!(self.simulation.block_on(block_service.release_reference(&reference)));
                    self.get_repair(server).request_sweep();
                }
            }
        }
        file_key
    }

    /// Runs the pass that sets the receipt horizons, and the one that closes them.
    fn archive_versions(&self) {
        for _ in 0..2 {
            self.simulation.run_for(SETTLING_TIME);
            for (repair, _) in &self.peers[..WRITER.0 as usize] {
                self.simulation.block_on(repair.run_pass(&Pass::default()));
            }
        }
        assert!(
            self.count_visited_references() <= MIN_ARCHIVED_REFERENCE_COUNT,
            "{} holds",
            self.count_visited_references()
        );
    }

    /// Returns the most replica references that a pass of one server visits.
    fn count_visited_references(&self) -> usize {
        self.peers.iter().map(|(repair, _)| repair.iterate_reference_pages().flatten().count()).max().unwrap()
    }

    fn find_archive_holder(&self) -> PeerId {
        (0..WRITER.0).map(PeerId).max_by_key(|&server| self.get_repair(server).count_archived_references()).unwrap()
    }

    fn list_contents(&self, file_key: FileKey, versions: RangeInclusive<Version>) -> Vec<Content> {
        let read_content = |version| {
            let entries =
                self.get_repair(WRITER).consensus.reader.read_versions(file_key, version..=version, STEP_TIMEOUT);
            self.simulation.block_on(entries).unwrap().remove(0).content.unwrap()
        };
        versions.map(read_content).collect()
    }

    fn list_roots(&self, file_key: FileKey, count: u64) -> Vec<TreeRoot> {
        self.list_contents(file_key, 1..=count).into_iter().map(|content| content.root).collect()
    }

    fn assert_replicated(&self, roots: &[TreeRoot]) {
        self.simulation.run_for(SETTLING_TIME);
        self.wait_for_clean_status();
        assert!(roots.iter().all(|&root| self.count_retaining_hosts(root) >= REPLICA_COUNT));
    }
}

/// Returns the bytes of repair's messages and of history reads after a restart of all servers, and the replica
/// references of a pass.
fn measure_restart(version_count: u64) -> (usize, usize) {
    let mut cluster = Cluster::start_with(|spec| spec.repair_delay_seconds = 900);
    cluster.save_versions(version_count);
    cluster.archive_versions();
    let byte_count = Arc::new(AtomicUsize::new(0));
    let counter = byte_count.clone();
    cluster.simulation.set_message_filter(move |message| {
        if message.method.0 >= 900 || message.method == Method::READ_VERSIONS {
            counter.fetch_add(message.payload.len(), Ordering::Relaxed);
        }
        Verdict::Deliver
    });
    // A crash could lose the unsynced end of the archive, which the next pass would only redo.
    (0..WRITER.0).for_each(|server| cluster.simulation.stop_peer(PeerId(server)));
    (0..WRITER.0).for_each(|server| cluster.restart_peer(PeerId(server)));
    cluster.simulation.run_for(SETTLING_TIME);
    assert_eq!(cluster.list_problem_codes(WRITER), [""; 0]);
    (byte_count.load(Ordering::Relaxed), cluster.count_visited_references())
}

#[test]
fn restart_costs_the_same_with_ten_times_the_versions() {
    let [small, large] = [VERSION_COUNT, 10 * VERSION_COUNT].map(measure_restart);
    assert!(large.0 < 2 * small.0 && large.1 <= MIN_ARCHIVED_REFERENCE_COUNT, "{small:?} and {large:?}");
}

#[test]
fn archived_versions_are_repaired_after_each_kind_of_loss() {
    let mut cluster = Cluster::start();
    let file_key = cluster.save_versions(VERSION_COUNT);
    cluster.archive_versions();
    let server = cluster.find_archive_holder();
    // The backup has checkpoints of the running boot, but not those that cover the later versions.
    let backup = cluster.simulation.snapshot_disk(server);
    cluster.save_versions(VERSION_COUNT);
    cluster.archive_versions();
    let roots = cluster.list_roots(file_key, 2 * VERSION_COUNT);
    cluster.simulation.crash_peer(server);
    cluster.simulation.restore_disk(server, backup);
    cluster.peers[server.0 as usize] = cluster.start_peer(server);
    cluster.assert_replicated(&roots);

    // The packs are lost while the server is down, and its database stays.
    cluster.archive_versions();
    let server = cluster.find_archive_holder();
    cluster.simulation.stop_peer(server);
    std::fs::remove_dir_all(cluster.directory.path().join(server.to_string())).unwrap();
    cluster.peers[server.0 as usize] = cluster.start_peer(server);
    cluster.assert_replicated(&roots);

    cluster.archive_versions();
    cluster.wipe_peer(cluster.find_archive_holder());
    cluster.assert_replicated(&roots);

    cluster.archive_versions();
    cluster.simulation.crash_peer(cluster.find_archive_holder());
    cluster.assert_replicated(&roots);
}

#[test]
fn loss_of_a_surplus_holder_visits_no_archived_version_and_later_losses_are_repaired() {
    let mut cluster = Cluster::start_with(|spec| spec.repair_delay_seconds = 900);
    let file_key = cluster.save_versions(VERSION_COUNT);
    let roots = cluster.list_roots(file_key, VERSION_COUNT);
    for (root, version) in roots.iter().copied().zip(1..) {
        let servers = cluster.list_retaining_servers(root);
        let holders = servers.iter().map(|&server| cluster.get_repair(server).build_own_holder(StripeSet::ALL));
        let request = CopyRequest {
            file_key,
            root,
            stripes: StripeSet::ALL,
            version,
            holders: holders.collect(),
            idle_duration: None,
        };
        let copy = |server| {
            let reply = cluster.get_repair(servers[0]).environment.call(PeerId(server), &request, STEP_TIMEOUT);
            cluster.simulation.block_on(reply).unwrap().unwrap()
        };
        let holders = Vec::from_iter((0..WRITER.0).map(copy));
        for (repair, _) in &cluster.peers[..WRITER.0 as usize] {
            let mut evaluated = repair
                .retention_states
                .load_retention_state(repair.block_service.get_reference(file_key, root).unwrap());
            evaluated.state.holders.clone_from(&holders);
            repair.retention_states.store_retention_state(&evaluated);
        }
    }
    cluster.archive_versions();
    let last_server = PeerId(WRITER.0 - 1);
    let count_visits = |cluster: &Cluster| {
        cluster.get_repair(last_server).replica_reports.visited_reference_count.load(Ordering::Relaxed)
    };
    let visit_count = count_visits(&cluster);
    cluster.wipe_peer(PeerId(0));
    cluster.assert_replicated(&roots);
    let visit_count = count_visits(&cluster) - visit_count;
    assert!(visit_count < VERSION_COUNT / 4, "{visit_count} holds were visited");

    for server in 1..last_server.0 {
        cluster.wipe_peer(PeerId(server));
        cluster.assert_replicated(&roots);
    }
}

#[test]
fn absent_holder_of_archived_versions_is_reported() {
    let cluster = Cluster::start_with(|spec| spec.repair_delay_seconds = 900);
    let file_key = cluster.save_versions(VERSION_COUNT);
    cluster.archive_versions();
    let holder = cluster.find_archive_holder();
    let root = cluster.list_roots(file_key, 1)[0];
    let other_holder = cluster.list_retaining_servers(root).into_iter().find(|&server| server != holder).unwrap();
    cluster.simulation.crash_peer(other_holder);
    cluster.simulation.run_for(SETTLING_TIME);
    assert!(cluster.simulation.block_on(cluster.get_repair(holder).evaluate_archive()) > 0);
    assert!(cluster.count_visited_references() <= MIN_ARCHIVED_REFERENCE_COUNT);
}

#[test]
fn archived_versions_survive_sweeps_and_audits_until_they_expire() {
    let retention = Duration::from_secs(1200);
    let cluster = Cluster::start_with(|spec| spec.retention_seconds = retention.as_secs());
    let file_key = cluster.save_versions(VERSION_COUNT);
    cluster.archive_versions();
    let roots = cluster.list_roots(file_key, VERSION_COUNT);
    cluster.peers.iter().for_each(|(repair, _)| repair.request_sweep());
    cluster.simulation.run_for(retention / 3);
    cluster.assert_replicated(&roots);
    assert!(cluster.count_visited_references() <= MIN_ARCHIVED_REFERENCE_COUNT);
    cluster.simulation.run_for(retention * 5 / 4);
    let (newest_root, old_roots) = roots.split_last().unwrap();
    assert!(cluster.count_retaining_hosts(*newest_root) >= REPLICA_COUNT);
    assert!(old_roots.iter().all(|&root| cluster.count_retaining_hosts(root) == 0));
    assert!(cluster.peers.iter().all(|(repair, _)| repair.count_archived_references() == 0));
}

#[test]
fn growing_file_is_archived_between_passes_and_its_history_is_read_once() {
    let cluster = Cluster::start();
    cluster.simulation.run_for(SETTLING_TIME);
    let file_key = cluster.save_versions_with_spares(2 * FILE_EVALUATION_VERSION_COUNT);
    cluster.simulation.run_for(SETTLING_TIME);
    // No regular pass is due yet.
    assert!(cluster.simulation.get_time() < Duration::from_secs(3600));
    assert!(cluster.count_visited_references() as u64 <= FILE_EVALUATION_VERSION_COUNT + 64);

    // The one server that is no acceptor of the file has to ask for its history.
    let has_no_history = |repair: &&Arc<Repair>| {
        let roster = repair.roster.get_roster();
        let shard = roster.get_shard(roster.get_log_shard(LogId::File(file_key))).unwrap();
        !shard.get_acceptor_set().acceptors.contains(&repair.environment.peer_id)
    };
    let repair = cluster.peers.iter().map(|(repair, _)| repair).find(has_no_history).unwrap();
    let request_count = Arc::new(AtomicUsize::new(0));
    let (counter, server) = (request_count.clone(), repair.environment.peer_id);
    let search_tree = |root| {
        let mut evaluated = repair.retention_states.load_retention_state(ReplicaReference {
            file_key,
            root,
            stripes: StripeSet::ALL,
            nonce: 0,
        });
        evaluated.state = RetentionState::default();
        let (references, indexes) = (&mut [&mut evaluated], HistoryIndexes::default());
        let search = repair.search_history(file_key, 2 * FILE_EVALUATION_VERSION_COUNT, references, &indexes);
        cluster.simulation.block_on(search).unwrap();
        (evaluated.state.version, request_count.swap(0, Ordering::Relaxed))
    };
    cluster.simulation.set_message_filter(move |message| {
        counter
            .fetch_add((message.source == server && message.method == Method::READ_VERSIONS).into(), Ordering::Relaxed);
        Verdict::Deliver
    });
    let unnamed_root = TreeRoot { id: ObjectId([7; 32]), height: 1 };
    search_tree(unnamed_root);
    assert_eq!(search_tree(unnamed_root), (0, 0));
    for version in [1, BLOCK_LENGTH, BLOCK_LENGTH + 1, 2 * FILE_EVALUATION_VERSION_COUNT] {
        let (found_version, request_count) = search_tree(cluster.list_contents(file_key, version..=version)[0].root);
        assert!(found_version == version && request_count > 0, "version {version} was found as {found_version}");
    }
}
