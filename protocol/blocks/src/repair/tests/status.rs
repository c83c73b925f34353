//! What `status` lists, on a laptop.

use std::time::Duration;

use meshdrive_consensus::membership::ReplicaReporter;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, PeerId};
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, WRITER, list_other_servers};
use crate::repair::STEP_TIMEOUT;
use crate::repair::replication::CopyRequest;

impl Cluster {
    /// Drains `server`, and returns when it has handed over its shards.
    fn drain_server(&self, server: PeerId) {
        let admin = self.start_membership();
        self.simulation.run_for(STEP_TIMEOUT);
        self.simulation.block_on(admin.set_draining(&format!("peer-{server}"), true, STEP_TIMEOUT)).unwrap();
        self.simulation.run_for(Duration::from_secs(60));
        assert!(self.get_repair(server).build_view().is_retired());
    }

    fn count_remaining_replicas(&self, server: PeerId) -> Option<u64> {
        self.simulation.block_on(self.get_repair(PeerId(0)).count_remaining_replicas(&[server], STEP_TIMEOUT))
    }

    fn find_problem_detail(&self, peer: PeerId, code: &str) -> Option<String> {
        let problems = self.simulation.block_on(self.get_repair(peer).list_problems());
        problems.into_iter().find(|problem| problem.code == code).map(|problem| problem.detail)
    }
}

#[test]
fn laptop_lists_a_problem_from_the_loss_of_two_disks_until_the_copies_are_made() {
    let mut cluster = Cluster::start();
    let (_, content) = cluster.save_file("file");
    cluster.wait_for_clean_status();
    cluster.simulation.set_message_filter(|message| {
        if message.method == Method::COPY_REPLICA { Verdict::Hold } else { Verdict::Deliver }
    });
    content.holders[..2].iter().for_each(|holder| cluster.wipe_peer(holder.peer));
    for _ in 0..200 {
        assert!(!cluster.list_problem_codes(WRITER).is_empty());
        cluster.simulation.run_for(Duration::from_millis(100));
    }
    cluster.simulation.clear_message_filter();
    cluster.simulation.release_held_messages();
    cluster.wait_for_clean_status();
    assert!(cluster.count_retaining_hosts(content.root) >= REPLICA_COUNT);
}

#[test]
fn status_clears_while_file_sets_are_saved() {
    let mut cluster = Cluster::start();
    // No intent is ever settled by its writer, so each pass finds some.
    let save_set = |cluster: &mut Cluster, index: usize| {
        cluster.save_file_set([&format!("{index}.shp"), &format!("{index}.dbf")]);
        cluster.restart_peer(WRITER);
        cluster.simulation.run_for(Duration::from_millis(400));
    };
    save_set(&mut cluster, 0);
    cluster.restart_peer(PeerId(1));
    (1..50).for_each(|index| save_set(&mut cluster, index));
    for index in 50..60 {
        save_set(&mut cluster, index);
        assert_eq!(cluster.list_problem_codes(PeerId(0)), [""; 0]);
    }
}

#[test]
fn server_in_a_restart_loop_is_named_and_replaced() {
    let mut cluster = Cluster::start_with(|spec| spec.repair_delay_seconds = 20);
    let (_, content) = cluster.save_file("file");
    let (server, observer) = (content.holders[0].peer, list_other_servers(&content)[0]);
    cluster.start_membership();
    for _ in 0..25 {
        cluster.restart_peer(server);
        cluster.simulation.run_for(Duration::from_secs(2));
    }
    assert!(cluster.find_problem_detail(observer, "restart_loop").unwrap().ends_with(&format!("peer-{server}")));
    assert!(
        cluster.list_retaining_servers(content.root).iter().filter(|&&other| other != server).count() >= REPLICA_COUNT
    );
    let roster = cluster.get_repair(observer).roster.get_roster();
    assert_eq!(meshdrive_roster::list_served_shards(&roster, server), []);
    cluster.wait_for_clean_status();
}

#[test]
fn removal_does_not_wait_for_a_server_that_imports_its_packs() {
    let mut cluster = Cluster::start();
    let server = PeerId(1);
    cluster.importing_server = Some(server);
    cluster.restart_peer(server);
    cluster.simulation.run_for(Duration::from_secs(60));
    assert_eq!(cluster.list_problem_codes(WRITER), ["checking_replicas"]);
    assert_eq!(cluster.count_remaining_replicas(server), Some(0));
}

#[test]
fn drain_of_a_server_that_imports_its_packs_ends_only_after_the_import() {
    let mut cluster = Cluster::start();
    let server = PeerId(1);
    cluster.importing_server = Some(server);
    cluster.restart_peer(server);
    cluster.drain_server(server);
    assert_eq!(cluster.count_remaining_replicas(server), None);
    cluster.simulation.block_on(cluster.get_repair(server).adopt_imported_replicas(|_| true));
    cluster.simulation.run_for(Duration::from_secs(10));
    assert_eq!(cluster.count_remaining_replicas(server), Some(0));
}

#[test]
fn retired_server_that_has_lost_its_references_hands_over_its_last_copies() {
    let cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let (server, simulation) = (content.holders[0].peer, &cluster.simulation);
    cluster.drain_server(server);
    let repair = cluster.get_repair(server);
    let reference = repair.block_service.get_reference(file_key, content.root).unwrap();
    assert!(simulation.block_on(repair.block_service.release_reference(&reference)));
    for other in (0..WRITER.0).map(PeerId).filter(|&other| other != server) {
        cluster.drop_replica(other, file_key, content.root);
    }
    assert_eq!(cluster.list_retaining_servers(content.root), [server]);

    simulation.block_on(repair.adopt_imported_replicas(|_| true));
    let is_drained = (0..600).any(|_| {
        simulation.run_for(Duration::from_millis(100));
        cluster.count_remaining_replicas(server) == Some(0)
    });
    let other_servers = cluster.list_retaining_servers(content.root).into_iter().filter(|&other| other != server);
    assert_eq!((is_drained, other_servers.count()), (true, REPLICA_COUNT));
}

#[test]
fn peers_with_wrong_clocks_are_named() {
    const DAY_NS: i64 = 24 * 3600 * 1_000_000_000;
    let cluster = Cluster::start();
    cluster.wait_for_clean_status();
    cluster.simulation.set_wall_clock_offset(PeerId(0), DAY_NS);
    cluster.simulation.set_wall_clock_offset(WRITER, -DAY_NS);
    cluster.simulation.run_for(Duration::from_secs(10));
    for peer in (0..=WRITER.0).map(PeerId) {
        let detail = cluster.find_problem_detail(peer, "wrong_clock").unwrap();
        assert!(detail.ends_with(": peer-0, peer-6"), "{detail}");
    }
}

#[test]
fn file_whose_holders_have_all_lost_their_disks_is_reported_until_it_is_replaced() {
    let mut cluster = Cluster::start();
    let (_, content) = cluster.save_file("file");
    cluster.wait_for_clean_status();
    // One at a time, so that the shards keep their quorums, but without repair.
    cluster.simulation.set_message_filter(|message| match message.is_request::<CopyRequest>() {
        true => Verdict::Drop,
        false => Verdict::Deliver,
    });
    for holder in &content.holders {
        cluster.wipe_peer(holder.peer);
        cluster.simulation.run_for(Duration::from_secs(30));
    }
    cluster.simulation.clear_message_filter();
    cluster.simulation.run_for(Duration::from_secs(120));
    assert_eq!(cluster.list_problem_codes(WRITER), ["content_unavailable"]);
    cluster.save_file("file");
    cluster.wait_for_clean_status();
}

#[test]
fn file_whose_holders_were_all_restored_from_snapshots_of_their_last_boot_is_reported() {
    let mut cluster = Cluster::start();
    cluster.wait_for_clean_status();
    cluster.simulation.run_for(Duration::from_secs(30));
    let snapshots = Vec::from_iter((0..WRITER.0).map(|id| cluster.simulation.snapshot_disk(PeerId(id))));
    let (_, content) = cluster.save_file("file");
    cluster.wait_for_clean_status();
    cluster.simulation.set_message_filter(|message| match message.is_request::<CopyRequest>() {
        true => Verdict::Drop,
        false => Verdict::Deliver,
    });
    for holder in &content.holders {
        cluster.simulation.restore_disk(holder.peer, snapshots[holder.peer.0 as usize].clone());
        cluster.restart_peer(holder.peer);
        cluster.simulation.run_for(Duration::from_secs(30));
    }
    cluster.simulation.clear_message_filter();
    cluster.simulation.run_for(Duration::from_secs(120));
    assert_eq!(cluster.list_problem_codes(WRITER), ["content_unavailable"]);
}

#[test]
fn lost_file_whose_head_returns_after_the_restore_of_its_holders_is_reported() {
    let mut cluster = Cluster::start();
    cluster.wait_for_clean_status();
    cluster.simulation.run_for(Duration::from_secs(30));
    let snapshots = Vec::from_iter((0..WRITER.0).map(|id| cluster.simulation.snapshot_disk(PeerId(id))));
    let roster = cluster.get_repair(WRITER).roster.get_roster();
    let shard = roster.get_shard(roster.get_directory_shard(DirectoryId::ROOT)).unwrap();
    let acceptors = shard.get_acceptor_set().acceptors.clone();
    let unrestored = (0..WRITER.0).map(PeerId).find(|server| !acceptors.contains(server)).unwrap();
    let mut contents = (0..20).map(|index| cluster.save_file(&index.to_string()).1);
    contents.find(|content| list_other_servers(content).contains(&unrestored)).unwrap();
    cluster.simulation.run_for(Duration::from_secs(30));
    (0..=WRITER.0).for_each(|id| cluster.simulation.stop_peer(PeerId(id)));
    for &server in &acceptors {
        cluster.simulation.restore_disk(server, snapshots[server.0 as usize].clone());
        cluster.peers[server.0 as usize] = cluster.start_peer(server);
    }
    cluster.simulation.run_for(Duration::from_secs(60));
    cluster.peers[unrestored.0 as usize] = cluster.start_peer(unrestored);
    cluster.simulation.run_for(Duration::from_secs(120));
    assert_eq!(cluster.list_problem_codes(acceptors[0]), ["content_unavailable"]);
}
