//! Which servers repair asks for copies.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, StripeSet};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, list_other_servers};
use crate::repair::replication::CopyRequest;
use crate::repair::server_view::ServerView;
use crate::transfer::ReplicaReference;

const SETTLING_TIME: Duration = Duration::from_secs(60);

impl Cluster {
    /// Starts a drive whose servers are at the sites with these indexes.
    fn start_at_sites(site_indexes: [usize; 6]) -> Self {
        Self::start_with(|spec| {
            let sites: Vec<_> = spec.peers.iter().map(|peer| peer.site.clone()).collect();
            spec.peers.iter_mut().zip(site_indexes).for_each(|(peer, index)| peer.site = sites[index].clone());
        })
    }

    /// Saves a version that only the servers with these IDs hold.
    fn save_file_on(&self, servers: [u32; 3]) -> (FileKey, Content) {
        let file_key = self.get_file_key("file");
        let first = self.prepare_content(file_key).content.unwrap();
        let content = self.commit_content("file", self.prepare_existing_tree(file_key, &first, &servers.map(PeerId)));
        list_other_servers(&content).into_iter().for_each(|server| self.drop_replica(server, file_key, content.root));
        (file_key, content)
    }

    fn refuse_copies(&self, server: PeerId) {
        let refuse_copy = |_, _, _: CopyRequest| ready(Err::<Holder, _>("the disk is full".to_owned()));
        self.get_repair(server).environment.serve(&Arc::new(()), refuse_copy);
    }
}

#[test]
fn third_copy_is_made_although_the_whole_second_site_refuses() {
    let cluster = Cluster::start_at_sites([0, 0, 0, 1, 1, 1]);
    let (_, content) = cluster.save_file_on([0, 1, 3]);
    [4, 5].map(PeerId).into_iter().for_each(|server| cluster.refuse_copies(server));
    cluster.simulation.crash_peer(PeerId(3));
    cluster.simulation.run_for(SETTLING_TIME);
    assert_eq!(cluster.count_retaining_hosts(content.root), REPLICA_COUNT);
}

#[test]
fn copy_is_made_by_the_last_server_that_accepts_it() {
    for accepting_server in (2..6).map(PeerId) {
        let mut cluster = Cluster::start_at_sites([0; 6]);
        let (_, content) = cluster.save_file_on([0, 1, 2]);
        cluster.wipe_peer(PeerId(2));
        let servers = (2..6).map(PeerId).filter(|&server| server != accepting_server);
        servers.for_each(|server| cluster.refuse_copies(server));
        cluster.simulation.run_for(SETTLING_TIME);
        assert!(cluster.list_retaining_servers(content.root).contains(&accepting_server));
    }
}

#[test]
fn replicas_spread_to_a_second_site_when_it_appears() {
    let mut cluster = Cluster::start_at_sites([0, 0, 0, 0, 0, 1]);
    let (_, content) = cluster.save_file_on([0, 1, 5]);
    cluster.simulation.crash_peer(PeerId(5));
    cluster.simulation.run_for(SETTLING_TIME);
    assert_eq!(cluster.count_retaining_hosts(content.root), REPLICA_COUNT);
    cluster.wipe_peer(PeerId(5));
    cluster.simulation.run_for(SETTLING_TIME);
    assert!(cluster.list_retaining_servers(content.root).contains(&PeerId(5)));
    cluster.wait_for_clean_status();
}

#[test]
fn superseded_tree_that_has_expired_elsewhere_is_not_copied() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let server = list_other_servers(&content)[0];
    cluster.request_stripes(server, (file_key, &content), StripeSet(1), 1, None).unwrap();
    cluster.save_file("file");
    content.holders.iter().for_each(|holder| cluster.drop_replica(holder.peer, file_key, content.root));
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    cluster.simulation.set_message_filter(move |message| {
        counter.fetch_add(usize::from(message.is_request::<CopyRequest>()), Ordering::Relaxed);
        Verdict::Deliver
    });
    cluster.restart_peer(server);
    cluster.simulation.run_for(SETTLING_TIME);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[test]
fn superseded_tree_whose_other_stripes_were_on_removed_servers_is_no_deficit() {
    let cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let (repair, own_share) = (cluster.get_repair(PeerId(0)), StripeSet(1));
    let reference = ReplicaReference { file_key, root: content.root, stripes: own_share, nonce: 0 };
    let mut state = repair.retention_states.load_retention_state(reference).state;
    state.idle_since = Some(Duration::ZERO);
    state.holders = vec![repair.build_own_holder(own_share), Holder { peer: PeerId(1), ..content.holders[0] }];
    let mut view = ServerView::clone(&repair.build_view());
    assert!(!state.has_expired_elsewhere(&view));
    view.servers.remove(&PeerId(1));
    assert!(state.has_expired_elsewhere(&view));
}
