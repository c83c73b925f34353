//! The traffic of a large fleet that starts on overloaded machines.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::Verdict;

use crate::cluster::{Cluster, SECOND};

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
        let is_ready = |id| cluster.get_peer(PeerId(id)).catalog.list_unsynced_shards().is_empty();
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
