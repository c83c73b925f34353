//! A copy counts only if its holder says that it retains it, for this version, on a host of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_consensus::membership::ReplicaReporter;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, StripeSet};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::PreparedContent;
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, WRITER, list_other_servers};
use crate::repair::STEP_TIMEOUT;
use crate::repair::passes::Pass;
use crate::repair::replication::CopyRequest;
use crate::transfer::Placement;

/// Longer than the passes that follow a change, and shorter than the regular interval.
const SETTLING_TIME: Duration = Duration::from_secs(30);

impl Cluster {
    fn request_copy(
        &self,
        target: PeerId,
        tree: (FileKey, &Content),
        version: Version,
        idle_duration: Option<Duration>,
    ) -> Result<Holder, String> {
        self.request_stripes(target, tree, StripeSet::ALL, version, idle_duration)
    }

    pub fn request_stripes(
        &self,
        target: PeerId,
        (file_key, content): (FileKey, &Content),
        stripes: StripeSet,
        version: Version,
        idle_duration: Option<Duration>,
    ) -> Result<Holder, String> {
        let (root, holders) = (content.root, content.holders.clone());
        let request = CopyRequest { file_key, root, stripes, version, holders, idle_duration };
        self.simulation
            .block_on(self.get_repair(PeerId(0)).environment.call(target, &request, 6 * STEP_TIMEOUT))
            .unwrap()
    }

    /// Collects receipts of `servers` for the existing tree of `content`, as a rename does.
    pub fn prepare_existing_tree(&self, file_key: FileKey, content: &Content, servers: &[PeerId]) -> PreparedContent {
        let collect_receipt = |&server: &PeerId| {
            let (repair, sources) = (self.get_repair(server), Placement::from_holders(&content.holders));
            let acquisition =
                repair.block_service.acquire_reference(file_key, content.root, StripeSet::ALL, sources, STEP_TIMEOUT);
            self.simulation.block_on(acquisition).unwrap();
            let holder = repair.build_own_holder(StripeSet::ALL);
            let digest = holder.compute_receipt_digest(repair.roster.get_roster().drive_id, file_key, content.root);
            (holder, repair.environment.signer.sign(&digest))
        };
        let (holders, receipts) = servers.iter().map(collect_receipt).unzip();
        PreparedContent {
            size: 1,
            content: Some(Content { root: content.root, holders }),
            content_key: None,
            receipts,
            kept_bytes: 0,
        }
    }
}

#[test]
fn drain_ends_only_when_no_save_can_use_the_servers_receipts() {
    let cluster = Cluster::start();
    let (admin, file_key) = (cluster.start_membership(), cluster.get_file_key("file"));
    let content = cluster.prepare_content(file_key).content.unwrap();
    let (server, simulation) = (content.holders[0].peer, &cluster.simulation);
    simulation.block_on(admin.set_draining(&format!("peer-{server}"), true, STEP_TIMEOUT)).unwrap();
    let replica_reports = cluster.get_repair(PeerId(0));
    let is_drained = (0..600).any(|_| {
        simulation.run_for(Duration::from_millis(100));
        simulation.block_on(replica_reports.count_remaining_replicas(&[server], STEP_TIMEOUT)) == Some(0)
    });
    assert!(is_drained);
    let retired = cluster.get_repair(server);
    assert!(retired.heads.get_slot(LogId::File(file_key)) >= 2, "the receipt is valid in slots 1 and 2");
    let acquisition = retired.block_service.acquire_reference(
        file_key,
        content.root,
        StripeSet::ALL,
        Placement::default(),
        STEP_TIMEOUT,
    );
    assert!(simulation.block_on(acquisition).is_err());
}

#[test]
fn removal_sees_progress_before_the_draining_pass_ends() {
    let cluster = Cluster::start();
    let (admin, simulation) = (cluster.start_membership(), &cluster.simulation);
    let server = cluster.save_file("0").1.holders[0].peer;
    (1..12).for_each(|index| drop(cluster.save_file(&index.to_string())));
    let mut delay = Duration::ZERO;
    simulation.set_message_filter(move |message| {
        if message.is_request::<CopyRequest>() && message.source == server {
            delay += Duration::from_secs(3);
            return Verdict::Delay(delay);
        }
        Verdict::Deliver
    });
    simulation.block_on(admin.set_draining(&format!("peer-{server}"), true, STEP_TIMEOUT)).unwrap();
    let counts = (0..240).filter_map(|_| {
        simulation.run_for(Duration::from_millis(500));
        simulation.block_on(cluster.get_repair(PeerId(0)).count_remaining_replicas(&[server], STEP_TIMEOUT))
    });
    let counts: BTreeSet<u64> = counts.collect();
    assert!(counts.contains(&0) && counts.len() > 2, "{counts:?}");
}

#[test]
fn save_that_commits_after_a_holder_lost_its_disk_is_repaired() {
    let mut cluster = Cluster::start();
    let prepared = cluster.prepare_content(cluster.get_file_key("file"));
    cluster.wipe_peer(prepared.content.as_ref().unwrap().holders[0].peer);
    cluster.simulation.run_for(SETTLING_TIME);
    let content = cluster.commit_content("file", prepared);
    cluster.wait_for_clean_status();
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn two_copies_on_one_host_count_once() {
    let cluster = Cluster::start_with(|spec| spec.peers[1].host = spec.peers[0].host.clone());
    let (file_key, servers) = (cluster.get_file_key("file"), [0, 1, 2, 3].map(PeerId));
    let first = cluster.prepare_content(file_key).content.unwrap();
    let content = cluster.commit_content("file", cluster.prepare_existing_tree(file_key, &first, &servers));
    list_other_servers(&content).into_iter().for_each(|server| cluster.drop_replica(server, file_key, content.root));
    cluster.simulation.crash_peer(servers[3]);
    cluster.simulation.run_for(SETTLING_TIME);
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn cache_entry_is_no_replica() {
    let mut cluster = Cluster::start();
    let (_, content) = cluster.save_file("file");
    let server = content.holders[0].peer;
    let store = &cluster.get_repair(server).store;
    let mut ids = store.list_retained(Retention::Replica, None, 10);
    ids.retain(|&id| id != content.root.id);
    store.release(Retention::Replica, &ids[..1]);
    cluster.simulation.run_for(SETTLING_TIME);
    cluster.restart_peer(server);
    cluster.wait_for_clean_status();
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn holder_that_misses_the_return_of_its_tree_is_counted_only_while_it_retains_it() {
    const RETENTION: Duration = Duration::from_secs(200);
    let mut cluster =
        Cluster::start_with(|spec| (spec.retention_seconds, spec.repair_delay_seconds) = (RETENTION.as_secs(), 3600));
    let (simulation, (file_key, content)) = (&cluster.simulation, cluster.save_file("file"));
    for _ in 0..3 {
        cluster.save_file("file");
        simulation.run_for(RETENTION / 4);
    }
    let [absent, second, third] = [0, 1, 2].map(|index| content.holders[index].peer);
    let newcomer = list_other_servers(&content)[0];
    simulation.isolate_peer(absent);
    cluster.commit_content("file", cluster.prepare_existing_tree(file_key, &content, &[second, third, newcomer]));
    simulation.run_for(RETENTION);

    // Its local head is stale, and it reaches no quorum.
    let stale = cluster.get_repair(absent);
    simulation.block_on(stale.run_pass(&Pass::default()));
    assert!(stale.block_service.get_reference(file_key, content.root).is_some());
    simulation.heal_network();
    simulation.run_for(RETENTION);
    cluster.wipe_peer(newcomer);
    cluster.wait_for_clean_status();
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn regular_audit_finds_a_replica_that_vanished_without_a_restart() {
    let cluster = Cluster::start_with(|spec| spec.retention_seconds = 400);
    let (file_key, content) = cluster.save_file("file");
    cluster.simulation.run_for(SETTLING_TIME);
    cluster.drop_replica(content.holders[0].peer, file_key, content.root);
    assert_eq!(cluster.count_retaining_hosts(content.root), REPLICA_COUNT - 1);
    cluster.simulation.run_for(Duration::from_secs(200));
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn holder_that_no_record_names_counts_itself() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    cluster.prepare_existing_tree(file_key, &content, &list_other_servers(&content)[..1]);
    content.holders[..2].iter().for_each(|holder| cluster.wipe_peer(holder.peer));
    cluster.drop_replica(content.holders[2].peer, file_key, content.root);
    cluster.wait_for_clean_status();
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn copy_request_cannot_shorten_the_retention_of_a_reference() {
    let cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    cluster.save_file("file");
    let year = Some(Duration::from_secs(365 * 24 * 3600));
    for holder in &content.holders {
        for wrong_version in [0, 2, u64::MAX] {
            assert!(cluster.request_copy(holder.peer, (file_key, &content), wrong_version, year).is_err());
        }
        cluster.request_copy(holder.peer, (file_key, &content), 1, year).unwrap();
    }
    // The second request meets a replica reference whose retention is running.
    for _ in 0..2 {
        cluster.run_collection_passes();
        for holder in &content.holders {
            assert!(cluster.get_repair(holder.peer).block_service.get_reference(file_key, content.root).is_some());
            cluster.request_copy(holder.peer, (file_key, &content), 1, year).unwrap();
        }
    }
    cluster.run_collection_passes();
    assert_eq!(cluster.count_retaining_hosts(content.root), REPLICA_COUNT);
    assert!(cluster.list_problem_codes(WRITER).is_empty());
}

impl Cluster {
    /// Runs enough passes on each server to release an expired replica reference.
    fn run_collection_passes(&self) {
        for (repair, _) in self.peers[..WRITER.0 as usize].iter().cycle().take(3 * WRITER.0 as usize) {
            self.simulation.block_on(repair.run_pass(&Pass::default()));
        }
    }
}
