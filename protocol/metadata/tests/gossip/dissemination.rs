//! How soon a saved version reaches the other peers.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_metadata::gossip::ReadPolicy;
use meshdrive_simenv::Message;

use crate::cluster::*;
use crate::writer::{WRITER, create_root_key};

/// Saves a new file on `writer`, and returns the virtual time from its success until all waiting `readers` have it.
pub fn measure_visibility(cluster: &Cluster, writer: PeerId, readers: impl Iterator<Item = PeerId>) -> Duration {
    let file_key = create_root_key(&format!("{:?}", cluster.get_time()));
    let start_read = |reader| {
        let metadata_reader = cluster.get_peer(reader).metadata_reader.clone();
        let policy = ReadPolicy { min_version: 1, timeout: SECOND * 30, ..LOCAL };
        cluster.spawn_on(reader, async move { metadata_reader.get_entry(file_key, policy).await })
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
fn proposal_reaches_another_site_before_it_is_decided_and_is_not_returned() {
    let (cluster, file_key, reader) = (Cluster::start(), create_root_key("file"), get_laptop(2));
    let metadata_reader = cluster.get_peer(reader).metadata_reader.clone();
    let observation = cluster.spawn_on(reader, async move {
        let proposal = metadata_reader.wait_for_proposal(file_key, 0).await.unwrap();
        (proposal.get_version(), metadata_reader.get_entry(file_key, LOCAL).await)
    });
    cluster.write_file_from(get_laptop(0), file_key);
    assert_eq!(cluster.block_on(observation).unwrap(), (1, Ok(None)));
}

#[test]
fn announcement_takes_half_a_round_trip_and_one_more_hop_to_a_slow_site() {
    let cluster = Cluster::start();
    cluster.drop_messages(|message| message.method == PROPOSAL_UPDATE);
    for writer in [WRITER, get_laptop(2)] {
        let readers = iterate_peers().filter(|&peer| get_site(peer) != SLOW_SITE);
        assert!(measure_visibility(&cluster, writer, readers) <= HALF_ROUND_TRIP);
        assert!(measure_visibility(&cluster, writer, iterate_peers()) <= HALF_ROUND_TRIP * 2);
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

/// Saves a file on `writer` at the slow site, and returns all messages until any late announcement would have left.
fn record_slow_save(cluster: &Cluster, writer: PeerId) -> Vec<Message> {
    cluster.record_messages(|| {
        assert!(measure_visibility(cluster, writer, iterate_peers()) <= HALF_ROUND_TRIP * 2);
        cluster.run_for(VISIBILITY_LIMIT);
    })
}

/// Returns the source and destination of each request of `method`, sorted, with repetitions.
fn list_routes(messages: &[Message], method: Method) -> Vec<(PeerId, PeerId)> {
    let requests = messages.iter().filter(|message| message.method == method && !message.is_reply);
    let mut routes: Vec<_> = requests.map(|message| (message.source, message.destination)).collect();
    routes.sort_unstable();
    routes
}

/// Returns a route from `source` to each other server of `site`.
fn iterate_site_routes(source: PeerId, site: u32) -> impl Iterator<Item = (PeerId, PeerId)> {
    let routes = (0..SERVERS_PER_SITE).map(move |index| (source, get_server(site, index)));
    routes.filter(|(source, destination)| source != destination)
}

#[test]
fn record_leaves_a_slow_site_once() {
    let cluster = Cluster::start();
    for writer in list_readers() {
        let messages = record_slow_save(&cluster, writer);
        let (announcements, votes) = (list_routes(&messages, ANNOUNCE), list_routes(&messages, PROPOSAL_UPDATE));
        let is_slow =
            |(source, destination): (PeerId, PeerId)| [source, destination].map(|peer| get_site(peer) == SLOW_SITE);
        let (_, relay) = announcements.iter().copied().find(|&route| is_slow(route) == [true, false]).unwrap();
        assert!(votes.iter().all(|&route| is_slow(route) == [false, false]));
        let assemblers: BTreeSet<PeerId> = votes.iter().map(|&(_, assembler)| assembler).collect();
        assert!(assemblers.iter().copied().map(get_site).eq(0..SLOW_SITE), "assemblers: {assemblers:?}");

        // The push: to the writer's site, once over its uplink, and from the relay to every other server.
        let mut expected = vec![(writer, relay)];
        expected.extend(iterate_site_routes(writer, SLOW_SITE));
        expected.extend((0..SITE_COUNT).flat_map(|site| iterate_site_routes(relay, site)));
        // The assembled certificate: within each site, and once into the slow site, from the first assembler.
        for &assembler in &assemblers {
            expected.extend(iterate_site_routes(assembler, get_site(assembler)).chain([(assembler, assembler)]));
        }
        // A file selects the same index at every site, and at site 0 a server's ID is its index.
        let supplier = *assemblers.first().unwrap();
        let slow_server = get_server(SLOW_SITE, supplier.0);
        expected.extend(iterate_site_routes(slow_server, SLOW_SITE).chain([(supplier, slow_server)]));
        expected.sort_unstable();
        assert_eq!(announcements, expected);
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
fn anti_entropy_and_notices_deliver_a_record_that_a_site_missed() {
    let cluster = Cluster::start();
    let is_missed = |message: &Message| [SLOW_SITE, 2].contains(&get_site(message.destination));
    cluster.drop_messages(move |message| [ANNOUNCE, PROPOSAL_UPDATE].contains(&message.method) && is_missed(message));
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
    cluster.wait_for_version(get_laptop(SLOW_SITE), file_key, cluster.write_file(file_key));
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
