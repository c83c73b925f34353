//! Reads, and the availability check.

use std::time::Duration;

use meshdrive_blocks::transfer::Placement;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::{Availability, StripeSet};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::Verdict;

use crate::cluster::{Cluster, TestPeer, WAN_ROUND_TRIP};
use crate::files::{FILE_KEY, LARGE_LENGTH, SMALL_LENGTH, TIMEOUT, assert_copies, assert_round_trips};
use crate::uploads::make_first_site_slow;

/// The laptop of the slow site, which holds no replicas.
const READER: PeerId = PeerId(2);
const WRITER: PeerId = PeerId(5);

fn start_cluster() -> Cluster {
    Cluster::start_with(4, 2, 1, make_first_site_slow)
}

fn corrupt_packs(peer: &TestPeer) {
    for entry in walkdir::WalkDir::new(&peer.directory).into_iter().flatten().filter(|entry| entry.path().is_file()) {
        let bytes: Vec<u8> = std::fs::read(entry.path()).unwrap().iter().map(|byte| !byte).collect();
        std::fs::write(entry.path(), bytes).unwrap();
    }
}

#[test]
fn cold_read_of_an_appended_file_takes_one_round_trip() {
    let cluster = start_cluster();
    let mut file = cluster.save_file(WRITER, None, 1000);
    // Appends of this length are too long to be merged.
    for _ in 0..70 {
        file = cluster.run(cluster.get_peer(WRITER).save_file(Some(&file), 3500)).unwrap();
    }
    assert_eq!(file.tree.root.height, 2);
    for max_received_bytes in [255_000, 260_000] {
        let (result, elapsed) = cluster.measure(cluster.get_peer(READER).read_file(&file));
        result.unwrap();
        assert_round_trips(elapsed, 1);
        assert_copies(cluster.count_wan_bytes(0, "received"), max_received_bytes, 1.0);
        file = cluster.save_file(WRITER, Some(&file), 1000);
    }
}

#[test]
fn paused_gateway_costs_no_round_trip() {
    for gateway in [PeerId(0), PeerId(1)] {
        let cluster = start_cluster();
        let file = cluster.save_file(WRITER, None, SMALL_LENGTH);
        cluster.simulation.pause_peer(gateway);
        let (result, elapsed) = cluster.measure(cluster.get_peer(READER).read_file(&file));
        result.unwrap();
        assert_round_trips(elapsed, 1);
    }
}

#[test]
fn unanswered_fetch_for_a_laptop_does_not_block_later_reads_of_its_gateway() {
    for gateway in [PeerId(0), PeerId(1)] {
        let cluster = start_cluster();
        let file = cluster.save_file(WRITER, None, SMALL_LENGTH);
        cluster.simulation.set_message_filter(|message| {
            let is_lost = message.method == Method::FETCH_OBJECTS && message.destination > READER;
            if is_lost { Verdict::Drop } else { Verdict::Deliver }
        });
        cluster.run(cluster.get_peer(READER).read_file(&file)).unwrap_err();
        cluster.simulation.clear_message_filter();
        cluster.run_for(TIMEOUT * 2);
        cluster.run(cluster.get_peer(gateway).read_file(&file)).unwrap();
    }
}

#[test]
fn small_read_bypasses_the_paused_gateways_of_a_small_site_at_once() {
    for server_count in [1, 2] {
        let cluster = Cluster::start(4, server_count as usize, 1);
        let (reader, writer) = (PeerId(server_count), PeerId(server_count * 2 + 1));
        let file = cluster.save_file(writer, None, SMALL_LENGTH);
        (0..server_count).for_each(|gateway| cluster.simulation.pause_peer(PeerId(gateway)));
        let (result, elapsed) = cluster.measure(cluster.get_peer(reader).read_file(&file));
        result.unwrap();
        // Each gateway costs one ping timeout of 20 ms.
        assert_round_trips(elapsed - Duration::from_millis(20) * server_count, 1);
    }
}

#[test]
fn read_succeeds_without_gateways_and_with_two_holders_paused() {
    for length in [SMALL_LENGTH, LARGE_LENGTH] {
        let cluster = start_cluster();
        let file = cluster.save_file(WRITER, None, length);
        let placement = Placement::from_holders(&file.content.holders);
        placement.iterate_stripe_holders(0).skip(1).for_each(|holder| cluster.simulation.pause_peer(holder));
        [PeerId(0), PeerId(1), WRITER].into_iter().for_each(|peer| cluster.remove_peer(peer));
        cluster.run(cluster.get_peer(READER).read_file(&file)).unwrap();
    }
}

#[test]
fn read_at_a_slow_site_outlasts_a_slow_chunk_but_not_a_partition() {
    let cluster = start_cluster();
    let [first, second] = [(); 2].map(|()| cluster.save_file(WRITER, None, SMALL_LENGTH));
    cluster.run_for(Duration::from_secs(1));
    cluster.simulation.set_message_filter(|message| {
        let is_slow = message.source.0 >= 3 && message.payload.len() >= SMALL_LENGTH;
        if is_slow { Verdict::Delay(TIMEOUT * 3 / 2) } else { Verdict::Deliver }
    });
    cluster.run(cluster.get_peer(READER).read_file(&first)).unwrap();
    let peers: Vec<PeerId> = (0..12).map(PeerId).collect();
    cluster.simulation.partition_network(&peers[..3], &peers[3..]);
    let (result, elapsed) = cluster.measure(cluster.get_peer(READER).read_file(&second));
    assert!(result.is_err() && elapsed <= TIMEOUT, "took {elapsed:?}");
}

#[test]
fn corrupt_copies_are_never_served_and_are_fetched_again() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, SMALL_LENGTH);
    let holders = file.list_holders();
    holders[1..].iter().for_each(|&holder| corrupt_packs(cluster.get_peer(holder)));
    cluster.run(cluster.get_peer(READER).read_file(&file)).unwrap();
    (0..3).for_each(|index| corrupt_packs(&cluster.peers[index]));
    for reader in [READER, holders[1]] {
        cluster.run(cluster.get_peer(reader).read_file(&file)).unwrap();
        assert!(cluster.get_peer(reader).store.get_corrupt_count() > 0);
    }
    // The holder that dropped its copies retains them again before its next receipt.
    cluster.save_file(WRITER, Some(&file), 100);
}

#[test]
fn corrupt_local_chunk_fails_the_fetch_and_not_the_later_stream() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, 1000);
    corrupt_packs(cluster.get_peer(WRITER));
    cluster.simulation.isolate_peer(WRITER);
    let download =
        cluster.get_peer(WRITER).block_service.begin_download(FILE_KEY, file.content, Priority::Interactive, TIMEOUT);
    assert!(cluster.run(download.fetch_chunks(&[file.tree], &|_| {})).is_err());
}

#[test]
fn content_that_repair_moved_is_found() {
    let cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LARGE_LENGTH);
    let sources = Placement::from_holders(&file.content.holders);
    let new_holder = &cluster.peers[0].block_service;
    cluster.run(new_holder.acquire_reference(FILE_KEY, file.tree.root, StripeSet::ALL, sources, TIMEOUT)).unwrap();
    file.list_holders().into_iter().for_each(|holder| cluster.remove_peer(holder));
    assert!(cluster.run(cluster.peers[8].is_available(&file)));
    cluster.run(cluster.peers[11].read_file(&file)).unwrap();
}

#[test]
fn availability_needs_a_confirmation_since_the_holders_last_start() {
    let mut cluster = Cluster::start(3, 1, 1);
    let file = cluster.save_file(PeerId(1), None, SMALL_LENGTH);
    assert_eq!(cluster.measure(cluster.peers[3].is_available(&file)), (true, Duration::ZERO));

    file.list_holders().into_iter().for_each(|holder| cluster.restart_peer(holder));
    let (is_available, elapsed) = cluster.measure(cluster.peers[3].is_available(&file));
    assert!(is_available && !elapsed.is_zero());
    assert_eq!(cluster.measure(cluster.peers[3].is_available(&file)), (true, Duration::ZERO));

    file.list_holders().into_iter().for_each(|holder| cluster.wipe_peer(holder));
    assert!(!cluster.run(cluster.peers[3].is_available(&file)));
    assert!(matches!(cluster.run(cluster.peers[3].read_file(&file)), Err(ContentError::Unavailable(_))));
    assert!(cluster.run(cluster.peers[1].is_available(&file)), "the writer has a local copy");
}

#[test]
fn read_after_a_prefetch_needs_no_further_round_trip_and_no_second_copy() {
    let cluster = Cluster::start_with(5, 1, 1, |spec| spec.peers[0].kind = PeerKind::Laptop);
    let (reader, file) = (cluster.get_peer(PeerId(1)), cluster.save_file(WRITER, None, SMALL_LENGTH));
    cluster.run_for(Duration::from_secs(1));
    reader.block_service.clone().prefetch_recent_content(FILE_KEY);
    // The record is shorter than the content, so it arrives first.
    cluster.run_for(WAN_ROUND_TRIP * 9 / 10);
    let (result, elapsed) = cluster.measure(reader.read_file(&file));
    result.unwrap();
    assert!(elapsed < WAN_ROUND_TRIP / 2, "took {elapsed:?}");

    cluster.run_for(Duration::from_secs(60));
    cluster.get_peer(PeerId(0)).block_service.clone().prefetch_recent_content(FILE_KEY);
    cluster.run_for(Duration::from_secs(1));
    assert_copies(cluster.count_wan_bytes(0, "received"), SMALL_LENGTH, 1.05);
}

#[test]
fn copy_on_any_peer_of_a_cut_off_site_serves_its_other_peers() {
    let (servers, reader, neighbor) = ([0, 1, 2].map(PeerId), PeerId(3), PeerId(4));
    for (source, length) in [(servers[0], SMALL_LENGTH), (servers[2], LARGE_LENGTH), (neighbor, LARGE_LENGTH)] {
        let mut cluster = Cluster::start_with(4, 3, 2, make_first_site_slow);
        let [file, remote_file] = [length; 2].map(|length| cluster.save_file(PeerId(8), None, length));
        cluster.run(cluster.get_peer(source).read_file(&file)).unwrap();
        (0..5).map(PeerId).filter(|&peer| peer != source).for_each(|peer| cluster.wipe_peer(peer));
        (5..20).for_each(|peer| cluster.remove_peer(PeerId(peer)));

        let reader = cluster.get_peer(reader);
        assert!(cluster.run(reader.is_available(&file)) && !cluster.run(reader.is_available(&remote_file)));
        cluster.run(reader.read_file(&file)).unwrap();
        let located = cluster.run(reader.block_service.locate_content(FILE_KEY, &file.content, TIMEOUT));
        assert_eq!(located.holders, file.content.holders, "a copy counts as a replica");
    }
}
