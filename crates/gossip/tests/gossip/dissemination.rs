//! How soon a saved version reaches the other peers.

use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_gossip::ReadPolicy;

use crate::cluster::*;
use crate::writer::{WRITER, create_root_key};

/// Saves a new file on `writer`, and returns the virtual time from its success until all waiting `readers` have it.
fn measure_visibility(cluster: &Cluster, writer: PeerId, readers: impl Iterator<Item = PeerId>) -> Duration {
    let file_key = create_root_key(&format!("{:?}", cluster.get_time()));
    let start_read = |reader| {
        let catalog = cluster.get_peer(reader).catalog.clone();
        let policy = ReadPolicy { min_version: 1, timeout: SECOND * 30, ..LOCAL };
        cluster.spawn_on(reader, async move { catalog.get_entry(file_key, policy).await })
    };
    let reads: Vec<_> = readers.map(start_read).collect();
    cluster.write_file_from(writer, file_key);
    let save_time = cluster.get_time();
    for result in cluster.block_on(join_all(reads)) {
        assert_eq!(result.unwrap().unwrap().unwrap().version, 1);
    }
    cluster.get_time() - save_time
}

const HALF_ROUND_TRIP: Duration = WAN_LATENCY.saturating_add(Duration::from_millis(1));

#[test]
fn votes_bring_a_version_to_every_well_connected_site_with_its_success() {
    let cluster = Cluster::start();
    for writer in [WRITER, get_laptop(2), get_laptop(SLOW_SITE)] {
        let readers = iterate_peers().filter(|&peer| get_site(peer) != SLOW_SITE);
        assert!(measure_visibility(&cluster, writer, readers) <= WAN_LATENCY / 10);
        assert!(measure_visibility(&cluster, writer, iterate_peers()) <= HALF_ROUND_TRIP);
    }
}

#[test]
fn proposal_reaches_another_site_before_it_is_decided_and_is_not_shown() {
    let (cluster, file_key, reader) = (Cluster::start(), create_root_key("file"), get_laptop(2));
    let catalog = cluster.get_peer(reader).catalog.clone();
    let observation = cluster.spawn_on(reader, async move {
        let proposal = catalog.wait_for_proposal(file_key, 0).await.unwrap();
        (proposal.get_version(), catalog.get_entry(file_key, LOCAL).await)
    });
    cluster.write_file_from(get_laptop(0), file_key);
    assert_eq!(cluster.block_on(observation).unwrap(), (1, Ok(None)));
}

#[test]
fn announcement_reaches_every_peer_in_half_a_round_trip() {
    let cluster = Cluster::start();
    cluster.drop_messages(|message| message.method == PROPOSAL_UPDATE);
    for writer in [WRITER, get_laptop(2)] {
        assert!(measure_visibility(&cluster, writer, iterate_peers()) <= HALF_ROUND_TRIP);
    }
}

#[test]
fn two_paused_servers_of_the_reader_or_the_writer_cost_no_round_trip() {
    for (paused_site, running_index) in
        [0, 2].into_iter().flat_map(|site| (0..SERVERS_PER_SITE).map(move |index| (site, index)))
    {
        let cluster = Cluster::start();
        for index in (0..SERVERS_PER_SITE).filter(|&index| index != running_index) {
            cluster.pause_peer(get_server(paused_site, index));
        }
        let measure = || measure_visibility(&cluster, get_laptop(0), [get_laptop(2)].into_iter());
        assert!(measure() < WAN_LATENCY * 2);
        assert!(measure() <= HALF_ROUND_TRIP);
    }
}

#[test]
fn record_leaves_a_slow_site_once() {
    let cluster = Cluster::start();
    for writer in list_readers() {
        let messages = cluster.record_messages(|| {
            assert!(measure_visibility(&cluster, writer, iterate_peers()) <= HALF_ROUND_TRIP * 2);
            cluster.run_for(VISIBILITY_LIMIT);
        });
        let announcements: Vec<_> =
            messages.iter().filter(|message| message.method == ANNOUNCE && !message.is_reply).collect();
        let outbound = announcements
            .iter()
            .filter(|message| get_site(message.source) == SLOW_SITE && get_site(message.destination) != SLOW_SITE);
        assert_eq!(outbound.count(), 1);
        // A server gets the record from the proposer's relay and through an assembler, and at the writer's site from it.
        for server in iterate_peers() {
            let copy_count = announcements.iter().filter(|message| message.destination == server).count();
            assert!(copy_count <= 2 + usize::from(get_site(server) == SLOW_SITE), "{server}: {copy_count} copies");
        }
        assert!(!messages.iter().any(|message| {
            message.method == PROPOSAL_UPDATE
                && [message.source, message.destination].map(get_site).contains(&SLOW_SITE)
        }));
    }
}

#[test]
fn large_site_gets_three_copies_and_forwards_them() {
    let layout: Vec<_> = (0..10).map(|index| (u32::from(index >= 2), PeerKind::Server)).collect();
    let cluster = Cluster::start_with_layout(&layout);
    let messages = cluster
        .record_messages(|| assert!(measure_visibility(&cluster, WRITER, (0..10).map(PeerId)) <= HALF_ROUND_TRIP));
    let copies = messages
        .iter()
        .filter(|message| message.method == ANNOUNCE && message.source == WRITER && message.destination.0 >= 2);
    assert_eq!(copies.count(), 3);
}

#[test]
fn anti_entropy_delivers_a_record_that_a_site_missed() {
    let cluster = Cluster::start();
    cluster.drop_messages(|message| message.method == ANNOUNCE && get_site(message.destination) == SLOW_SITE);
    assert!(measure_visibility(&cluster, WRITER, iterate_peers()) <= VISIBILITY_LIMIT);
}

#[test]
fn acceptors_announce_a_record_that_its_proposer_does_not() {
    let cluster = Cluster::start();
    let writer = get_laptop(0);
    cluster.drop_messages(move |message| {
        [COMPARE_SHARDS, PROPOSAL_UPDATE].contains(&message.method)
            || (message.method == ANNOUNCE && message.source == writer)
    });
    assert!(measure_visibility(&cluster, writer, iterate_peers()) <= VISIBILITY_LIMIT);
}

#[test]
fn partitioned_site_serves_old_versions_and_converges_after_healing() {
    let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
    cluster.write_file(file_key);
    cluster.run_for(SECOND);
    cluster.isolate_site(SLOW_SITE);
    cluster.write_file(file_key);
    cluster.run_for(SECOND * 30);
    for reader in list_readers() {
        assert_eq!(cluster.read_version(reader, file_key, LOCAL), Ok(1));
    }
    cluster.heal_network();
    cluster.run_for(VISIBILITY_LIMIT);
    for reader in list_readers() {
        assert_eq!(cluster.read_version(reader, file_key, LOCAL), Ok(2));
    }
}
