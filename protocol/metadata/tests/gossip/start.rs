//! The start of a whole fleet: on overloaded machines, and with a server missing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId};
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::Verdict;

use crate::cluster::{Cluster, LATEST, LOCAL, SECOND};

const SERVER_COUNT: u32 = 100;
const SHARD_COUNT: u16 = 64;

/// Starts a fleet whose messages all get `verdict`, and returns the requests that a server sends during `run`, on average.
fn count_requests(verdict: Verdict, run: impl FnOnce(&Cluster)) -> u32 {
    let layout = Vec::from_iter((0..SERVER_COUNT).map(|id| (id / 4, PeerKind::Server)));
    let (cluster, request_count) = (Cluster::launch_peers(&layout, SHARD_COUNT), Arc::new(AtomicU32::new(0)));
    let counter = request_count.clone();
    cluster.set_message_filter(move |message| {
        counter.fetch_add(u32::from(!message.is_reply), Ordering::Relaxed);
        verdict
    });
    run(&cluster);
    request_count.load(Ordering::Relaxed) / SERVER_COUNT
}

#[test]
fn slow_start_costs_few_requests_for_each_pair_of_servers() {
    let request_count = count_requests(Verdict::Delay(SECOND), |cluster| {
        let is_ready = |id| cluster.get_peer(PeerId(id)).metadata_reader.list_unsynced_shards().is_empty();
        while !(0..SERVER_COUNT).all(is_ready) {
            assert!(cluster.get_time() < SECOND * 60, "the servers did not catch up");
            cluster.run_for(SECOND / 10);
        }
    });
    assert!(request_count < 9 * SERVER_COUNT, "{request_count} requests");
}

#[test]
fn server_without_any_reply_does_not_poll_all_others_each_second() {
    let request_count = count_requests(Verdict::Drop, |cluster| cluster.run_for(SECOND * 20));
    assert!(request_count < 12 * SERVER_COUNT, "{request_count} requests");
}

#[test]
fn restart_without_one_server_leaves_exactly_its_shards_unreadable() {
    assert!((1..16).contains(&count_readable_shards_after_restart(false)));
}

#[test]
fn restart_without_an_acceptor_of_the_roster_begins_no_epoch() {
    assert_eq!(count_readable_shards_after_restart(true), 0);
}

/// Restarts all peers but one server, which `is_roster_acceptor` or not, and checks each shard.
fn count_readable_shards_after_restart(is_roster_acceptor: bool) -> usize {
    let laptop = PeerId(8);
    let servers = (0..8).map(|id| (id % 2, PeerKind::Server));
    let mut cluster = Cluster::launch_peers(&Vec::from_iter(servers.chain([(0, PeerKind::Laptop)])), 16);
    cluster.wait_until_ready(laptop);
    let roster_acceptors = cluster.genesis.get_roster().roster_shard.get_acceptor_set().acceptors.clone();
    let missing_server = (1..8).map(PeerId).rfind(|id| roster_acceptors.contains(id) == is_roster_acceptor).unwrap();
    (0..=laptop.0).for_each(|id| cluster.crash_peer(PeerId(id)));
    (0..=laptop.0).map(PeerId).filter(|&peer| peer != missing_server).for_each(|peer| cluster.restart_peer(peer));
    cluster.run_for(SECOND * 20);
    let (roster, mut readable_count) = (cluster.genesis.get_roster(), 0);
    for (id, shard) in roster.iterate_file_shards() {
        let file_key =
            FileKey { directory: DirectoryId(u128::from(id.0).to_le_bytes()), name_hash: NameHash(Default::default()) };
        let is_readable = !is_roster_acceptor && !shard.get_acceptor_set().acceptors.contains(&missing_server);
        readable_count += usize::from(is_readable);
        for (peer, policy) in [(PeerId(0), LOCAL), (laptop, LOCAL), (laptop, LATEST)] {
            assert_eq!(cluster.read_version(peer, file_key, policy).is_ok(), is_readable, "shard {id} on peer {peer}");
        }
    }
    readable_count
}
