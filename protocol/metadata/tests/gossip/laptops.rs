//! What a laptop stores and sends.

use std::time::Duration;

use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, PeerId};
use meshdrive_core::roster::PeerKind;
use meshdrive_metadata::gossip::ReadError;
use meshdrive_simenv::Verdict;

use crate::cluster::*;
use crate::writer::{create_key, create_root_key};

const FILE_COUNT: usize = 40;

fn fill_directory(cluster: &Cluster, directory: DirectoryId) {
    for index in 0..FILE_COUNT {
        cluster.write_file(create_key(directory, &index.to_string()));
    }
    cluster.run_for(SECOND);
}

#[test]
fn read_fetches_one_head_and_its_subscription_ends_with_one_push() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("0"), get_laptop(2));
    fill_directory(&cluster, DirectoryId::ROOT);
    cluster.wait_for_version(laptop, file_key, 1);
    assert_eq!(cluster.get_peer(laptop).heads.get_fingerprint().head_count, 1);
    cluster.run_for(SECOND);
    let messages = cluster.record_messages(|| cluster.wait_for_version(laptop, file_key, 1));
    assert!(messages.iter().all(|message| message.method != LOOK_UP_FILES));

    while cluster.write_file(file_key) < 5 {}
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_peer(laptop).heads.list_directory(DirectoryId::ROOT, None, 1)[0].get_version(), 2);
    assert_eq!(cluster.read_version(laptop, file_key, LOCAL), Ok(5));
}

#[test]
fn subscription_survives_lost_pushes_restarts_and_failover() {
    let (mut cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(SLOW_SITE));
    let site_servers = [0, 1, 2].map(|index| get_server(SLOW_SITE, index));
    let faults: [&dyn Fn(&mut Cluster); 3] = [
        &|cluster| cluster.drop_messages(|message| message.method == POLL),
        &|cluster| site_servers.iter().for_each(|&server| cluster.restart_peer(server)),
        &|cluster| site_servers.iter().for_each(|&server| cluster.crash_peer(server)),
    ];
    for (version, inject_fault) in (0..).zip(faults) {
        assert_eq!(cluster.read_version(laptop, file_key, LOCAL), Ok(version));
        cluster.run_for(SECOND);
        inject_fault(&mut cluster);
        cluster.write_file(file_key);
        cluster.run_for(SECOND);
        cluster.clear_message_filter();
        cluster.wait_for_version(laptop, file_key, version + 1);
        cluster.run_for(VISIBILITY_LIMIT);
    }
}

#[test]
fn idle_laptop_returns_to_its_site_and_sends_one_poll_a_second() {
    let (mut cluster, laptop) = (Cluster::start(), get_laptop(3));
    (0..SERVERS_PER_SITE).for_each(|index| cluster.crash_peer(get_server(3, index)));
    cluster.run_for(SECOND * 20);
    (0..SERVERS_PER_SITE).for_each(|index| cluster.restart_peer(get_server(3, index)));
    cluster.run_for(SECOND * 10);
    let mut polls = cluster.record_messages(|| cluster.run_for(SECOND * 30));
    polls.retain(|message| message.source == laptop && message.method == POLL);
    assert!(polls.iter().all(|poll| get_site(poll.destination) == 3));
    assert!((1..=30).contains(&polls.len()), "{} polls", polls.len());
}

#[test]
fn caught_up_laptop_without_servers_answers_from_stored_heads() {
    let (mut cluster, laptop) = (Cluster::start(), get_laptop(2));
    let directory = cluster.create_directory(create_root_key("directory"));
    let [read_key, unread_key] = ["read", "unread"].map(create_root_key);
    cluster.write_file(unread_key);
    cluster.wait_for_version(laptop, read_key, cluster.write_file(read_key));
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL), Ok(Vec::new()));
    cluster.stop_peer(laptop);
    cluster.write_file(read_key);
    fill_directory(&cluster, directory);
    cluster.restart_peer(laptop);
    cluster.wait_until_ready(laptop);

    cluster.isolate_peer(laptop);
    cluster.run_for(VISIBILITY_LIMIT);
    let start_time = cluster.get_time();
    assert_eq!(cluster.read_version(laptop, read_key, LOCAL), Ok(2));
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL).unwrap().len(), FILE_COUNT);
    assert_eq!(cluster.read_version(laptop, create_key(directory, "missing"), LOCAL), Ok(0));
    assert_eq!(cluster.get_time() - start_time, Duration::ZERO);
    assert!(matches!(cluster.read_version(laptop, unread_key, LOCAL), Err(ReadError::Unavailable(_))));
    assert!(matches!(cluster.list_entries(laptop, DirectoryId::ROOT, LOCAL), Err(ReadError::Unavailable(_))));

    cluster.heal_network();
    cluster.wait_for_version(laptop, unread_key, 1);
}

#[test]
fn directory_is_found_by_its_id() {
    let (cluster, file_key) = (Cluster::start(), create_root_key("directory"));
    let directory = cluster.create_directory(file_key);
    cluster.run_for(SECOND);
    for reader in list_readers() {
        let find_key = |directory| {
            let found = cluster.block_on(cluster.get_peer(reader).metadata_reader.find_directory(directory, LOCAL));
            found.unwrap().map(|(file_key, _)| file_key)
        };
        assert_eq!(find_key(directory), Some(file_key));
        assert_eq!(find_key(DirectoryId([7; 16])), None);
    }
}

#[test]
fn laptop_without_servers_reads_its_own_write() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(2));
    cluster.write_file_from(laptop, file_key);
    cluster.isolate_peer(laptop);
    assert_eq!(cluster.read_version(laptop, file_key, LOCAL), Ok(1));
}

#[test]
fn laptop_looks_beyond_a_server_that_cannot_sync() {
    for site in [SLOW_SITE - 1, SLOW_SITE] {
        let mut layout = vec![(0, PeerKind::Server); 7];
        layout.extend([(site, PeerKind::Server), (site, PeerKind::Laptop)]);
        let (mut cluster, home_server, laptop) = (Cluster::start_with_layout(&layout), PeerId(7), PeerId(8));
        let remote_servers: Vec<_> = (0..7).map(PeerId).collect();
        cluster.partition_network(&[home_server, laptop], &remote_servers);
        cluster.restart_peer(laptop);
        cluster.run_for(SECOND * 20);
        cluster.heal_network();
        cluster.partition_network(&[home_server], &remote_servers);
        cluster.wait_until_ready(laptop);
    }
}

#[test]
fn concurrent_reads_of_one_file_share_a_lookup() {
    let cluster = Cluster::start();
    let reads =
        (0..20).map(|_| cluster.get_peer(get_laptop(2)).metadata_reader.get_entry(create_root_key("file"), LOCAL));
    let messages = cluster.record_messages(|| drop(cluster.block_on(futures::future::try_join_all(reads)).unwrap()));
    let lookups = messages.iter().filter(|message| message.method == LOOK_UP_FILES && !message.is_reply);
    assert_eq!(lookups.count(), SERVERS_PER_SITE as usize);
}

const ONLY_SERVER: PeerId = PeerId(7);
const DEPENDENT_LAPTOP: PeerId = PeerId(8);

fn start_site_with_one_server() -> Cluster {
    let mut layout = vec![(0, PeerKind::Server); 7];
    layout.extend([(1, PeerKind::Server), (1, PeerKind::Laptop)]);
    Cluster::start_with_layout(&layout)
}

#[test]
fn subscription_needs_no_wan_round_trip_while_the_only_server_fails_and_returns() {
    let (mut cluster, file_key) = (start_site_with_one_server(), create_root_key("file"));
    cluster.write_file_from(PeerId(0), file_key);
    cluster.run_for(SECOND);
    cluster.wait_for_version(DEPENDENT_LAPTOP, file_key, 1);
    cluster.run_for(SECOND);
    cluster.pause_peer(ONLY_SERVER);
    for step in 0..100 {
        if step == 60 {
            cluster.restart_peer(ONLY_SERVER);
        }
        let start_time = cluster.get_time();
        assert_eq!(cluster.read_version(DEPENDENT_LAPTOP, file_key, LOCAL), Ok(1));
        assert!(cluster.get_time() - start_time < WAN_LATENCY, "step {step}");
        cluster.run_for(SECOND / 4);
    }
    cluster.write_file_from(PeerId(0), file_key);
    cluster.run_for(WAN_LATENCY * 4);
    assert_eq!(cluster.read_version(DEPENDENT_LAPTOP, file_key, LOCAL), Ok(2));
}

#[test]
fn lookup_prefetches_content_only_without_a_reply_on_the_lan() {
    let (cluster, file_keys) = (start_site_with_one_server(), ["quiet", "first", "later"].map(create_root_key));
    for file_key in file_keys {
        assert_eq!(cluster.read_version(DEPENDENT_LAPTOP, file_key, LOCAL), Ok(0));
        cluster.run_for(SECOND * 10);
        cluster.crash_peer(ONLY_SERVER);
    }
    assert_eq!(cluster.list_prefetched_files(), file_keys[1..]);
}

#[test]
fn connected_laptop_waits_for_a_slow_page_and_never_lists_its_stored_heads() {
    let (cluster, laptop) = (Cluster::start(), get_laptop(2));
    let directory = cluster.create_directory(create_root_key("directory"));
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL), Ok(Vec::new()));
    fill_directory(&cluster, directory);
    let delay_pages = |delay| {
        cluster.set_message_filter(move |message| match message.method == Method::QUERY_HEADS && message.is_reply {
            true => Verdict::Delay(delay),
            false => Verdict::Deliver,
        })
    };
    delay_pages(LOCAL.timeout * 2);
    assert!(matches!(cluster.list_entries(laptop, directory, LOCAL), Err(ReadError::Unavailable(_))));
    delay_pages(LOCAL.timeout * 3 / 4);
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL).unwrap().len(), FILE_COUNT);
}

/// Cuts `server` off from the other servers, but not from the laptops.
pub fn isolate_from_servers(cluster: &Cluster, server: PeerId) {
    let is_other_server = |&peer: &PeerId| peer != server && peer != get_laptop(get_site(peer));
    cluster.partition_network(&[server], &Vec::from_iter(iterate_peers().filter(is_other_server)));
}

#[test]
fn laptop_ignores_a_server_that_is_cut_off_from_the_other_servers() {
    for server_index in 0..SERVERS_PER_SITE {
        let (cluster, laptop) = (Cluster::start(), get_laptop(2));
        let directory = cluster.create_directory(create_root_key("directory"));
        isolate_from_servers(&cluster, get_server(2, server_index));
        cluster.run_for(VISIBILITY_LIMIT * 2);
        fill_directory(&cluster, directory);
        for index in 0..FILE_COUNT / 2 {
            assert_eq!(cluster.read_version(laptop, create_key(directory, &index.to_string()), LOCAL), Ok(1));
        }
        assert_eq!(cluster.list_entries(laptop, directory, LOCAL).unwrap().len(), FILE_COUNT);
    }
}

#[test]
fn laptop_lists_a_directory_whose_heads_take_longer_than_the_timeout_to_arrive() {
    let (cluster, laptop) = (Cluster::start(), get_laptop(2));
    let directory = cluster.create_directory(create_root_key("directory"));
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL), Ok(Vec::new()));
    fill_directory(&cluster, directory);
    let head = cluster.get_peer(crate::writer::WRITER).heads.list_directory(directory, None, 1).remove(0);
    let total_bytes = meshdrive_core::codec::encode(&head).len() * FILE_COUNT;
    let byte_delay = LOCAL.timeout * 3 / 2 / total_bytes as u32;
    // The congestion also drops the probes.
    cluster.set_message_filter(move |message| match message.method {
        Method::QUERY_HEADS if message.is_reply => Verdict::Delay(byte_delay * message.payload.len() as u32),
        Method::LOOK_UP_FILES => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let (metadata_reader, mut after, mut entry_count) = (&cluster.get_peer(laptop).metadata_reader, None, 0);
    while entry_count == 0 || after.is_some() {
        let page = cluster.block_on(metadata_reader.list_directory(directory, after, usize::MAX, LOCAL)).unwrap();
        assert!(!page.entries.is_empty() || (page.next.is_some() && page.next != after), "the page makes no progress");
        (after, entry_count) = (page.next, entry_count + page.entries.len());
    }
    assert_eq!(entry_count, FILE_COUNT);
}

#[test]
fn laptop_that_loses_its_servers_just_after_a_reply_lists_its_stored_heads() {
    for timeout in [SECOND * 2, SECOND * 5 / 2, SECOND * 3, SECOND * 4] {
        let (cluster, laptop) = (Cluster::start(), get_laptop(2));
        let directory = cluster.create_directory(create_root_key("directory"));
        fill_directory(&cluster, directory);
        // The simulated transport knows the arrival time only of a delayed reply.
        cluster.set_message_filter(|message| match message.method {
            Method::QUERY_HEADS if message.is_reply => Verdict::Delay(SECOND / 10),
            _ => Verdict::Deliver,
        });
        let expected = cluster.list_entries(laptop, directory, LOCAL).unwrap();
        cluster.set_message_filter(|_| Verdict::Drop);
        // The replies of the other servers arrive.
        cluster.run_for(SECOND * 3 / 20);
        let policy = meshdrive_metadata::gossip::ReadPolicy { timeout, ..LOCAL };
        assert_eq!(cluster.list_entries(laptop, directory, policy), Ok(expected), "timeout {timeout:?}");
    }
}
