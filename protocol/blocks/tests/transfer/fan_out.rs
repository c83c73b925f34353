//! Many peers fetch one large file at once.

use std::time::Duration;

use futures::future::{join, try_join_all};
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::ids::{PathHash, PeerId};
use meshdrive_simenv::{NetworkFaults, Verdict};

use crate::cluster::Cluster;
use crate::files::{LARGE_LENGTH, PATH_HASH, PendingSave, assert_copies};
use crate::uploads::make_first_site_slow;

const SITE_COUNT: u16 = 6;
const WRITER: PeerId = PeerId(11);

fn start_cluster() -> Cluster {
    Cluster::start_with(SITE_COUNT, 2, 4, make_first_site_slow)
}

#[test]
fn concurrent_readers_share_the_load_and_each_chunk_enters_a_site_once() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LARGE_LENGTH);
    let laptops = cluster.peers.chunks(6).flat_map(|site| &site[2..]);
    cluster.run(try_join_all(laptops.clone().map(|peer| peer.read_file(&file)))).unwrap();
    (0..SITE_COUNT.into())
        .for_each(|site| assert_copies(cluster.count_wan_bytes(site, "received"), LARGE_LENGTH, 1.02));
    laptops.for_each(|laptop| assert_copies(laptop.count_sent_bytes(), LARGE_LENGTH, 1.03));
    cluster.peers.iter().for_each(|peer| assert_copies(peer.count_bytes("sent", "lan"), LARGE_LENGTH, 1.1));
    // The servers send one copy to their laptops, and at most one more to the upstream server of the slow site.
    let servers = cluster.peers.chunks(6).flat_map(|site| &site[..2]);
    let server_bytes = servers.map(|server| server.count_bytes("sent", "lan")).sum();
    assert_copies(server_bytes, LARGE_LENGTH * usize::from(SITE_COUNT + 1), 1.03);
    assert_copies(cluster.get_peer(WRITER).count_sent_bytes(), LARGE_LENGTH, 1.02);
    assert_eq!(cluster.count_wan_bytes(0, "sent"), 0, "a slow site forwards nothing");
}

#[test]
fn laptops_do_not_bypass_gateways_that_are_merely_busy() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LARGE_LENGTH);
    let delay = Verdict::Delay(Duration::from_millis(200));
    cluster
        .simulation
        .set_message_filter(move |message| if message.source.0 % 6 < 2 { delay } else { Verdict::Deliver });
    let laptops = cluster.peers.chunks(6).flat_map(|site| &site[2..]);
    cluster.run(try_join_all(laptops.clone().map(|peer| peer.read_file(&file)))).unwrap();
    assert_eq!(laptops.map(|peer| peer.count_bytes("received", "wan")).sum::<usize>(), 0);
}

#[test]
fn readers_finish_although_neighbors_fail_and_messages_are_lost() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LARGE_LENGTH);
    let faults = NetworkFaults { loss_probability: 0.001, duplication_probability: 0.01, ..NetworkFaults::default() };
    cluster.simulation.set_network_faults(faults);
    let is_failing = |index: &usize| index % 5 == 1;
    let inject_faults = async {
        cluster.simulation.sleep(Duration::from_millis(500)).await;
        (0..cluster.peers.len())
            .filter(is_failing)
            .for_each(|index| cluster.simulation.pause_peer(PeerId(index as u32)));
    };
    let survivors = cluster.peers.iter().enumerate().filter(|(index, _)| !is_failing(index));
    let reads = try_join_all(survivors.map(|(_, peer)| peer.read_file(&file)));
    let failing_reads = (0..cluster.peers.len()).filter(is_failing).map(|index| cluster.peers[index].read_file(&file));
    let background = join(join(futures::future::join_all(failing_reads), inject_faults), std::future::pending::<()>());
    let result = cluster.run(async {
        tokio::select! {
            biased;
            _ = background => unreachable!("it includes a pending future"),
            result = reads => result,
        }
    });
    result.unwrap();
}

#[test]
fn cancelled_download_stops_and_its_successor_finishes() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LARGE_LENGTH);
    let (cancelled, successor) = (&cluster.peers[2], &cluster.peers[3]);
    let cancelled_read = cancelled.environment.run_with_timeout(Duration::from_millis(250), cancelled.read_file(&file));
    let (cancelled_result, result) = cluster.run(join(cancelled_read, successor.read_file(&file)));
    assert!(cancelled_result.is_err() && result.is_ok());
    cluster.run_for(Duration::from_secs(5));
    assert_copies(cancelled.count_bytes("received", "lan"), LARGE_LENGTH, 0.5);
}

#[test]
fn chunks_reach_pinned_peers_before_the_save_ends_and_are_not_retained() {
    let cluster = start_cluster();
    let (pinned, unpinned) = ([2, 3, 14, 35].map(|index| &cluster.peers[index]), &cluster.peers[4]);
    pinned.iter().for_each(|peer| peer.block_service.set_pinned_paths(vec![PATH_HASH]));
    unpinned.block_service.set_pinned_paths(vec![PathHash([9; 16])]);
    let mut save = PendingSave::begin(cluster.get_peer(WRITER), None, 2 * LARGE_LENGTH);
    cluster.run(save.add_bytes(LARGE_LENGTH)).unwrap();
    cluster.run_for(Duration::from_secs(5));
    assert!(pinned.iter().all(|peer| peer.store.get_usage().cached_bytes >= LARGE_LENGTH as u64));
    assert_eq!(unpinned.store.get_usage().cached_bytes, 0);
    drop(save);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.peers.iter().all(|peer| peer.store.get_usage().retained_bytes == 0));
    assert!(cluster.peers.iter().all(|peer| peer.block_service.list_references(None, 1).is_empty()));
}
