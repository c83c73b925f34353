//! A slow site gets only the records that it uses, and still shows every saved version.

use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId};
use meshdrive_core::record::LogId;
use meshdrive_metadata::gossip::ReadError;
use meshdrive_simenv::Message;

use crate::cluster::*;
use crate::events::Watcher;
use crate::writer::{WRITER, create_key, create_root_key};

const FILE_COUNT: usize = 300;

/// Starts a drive with one directory, which the slow site has never used.
fn start_with_directory() -> (Cluster, DirectoryId) {
    let cluster = Cluster::start();
    let directory = cluster.create_directory(create_root_key("directory"));
    // By then each server is back at its best upstream server, which was not the first to answer.
    cluster.run_for(SECOND * 10);
    (cluster, directory)
}

/// Saves `file_count` files in `directory`, and waits for their notices.
fn write_files(cluster: &Cluster, directory: DirectoryId, file_count: usize) -> Vec<FileKey> {
    let file_keys = Vec::from_iter((0..file_count).map(|index| create_key(directory, &index.to_string())));
    file_keys.iter().for_each(|&file_key| _ = cluster.write_file(file_key));
    cluster.run_for(SECOND * 2);
    file_keys
}

fn iterate_slow_servers() -> impl Iterator<Item = PeerId> {
    (0..SERVERS_PER_SITE).map(|index| get_server(SLOW_SITE, index))
}

/// Returns the number of heads of `file_keys` that the slow site's servers store.
fn count_stored_heads(cluster: &Cluster, file_keys: &[FileKey]) -> usize {
    let count_heads =
        |server| file_keys.iter().filter(|&&key| cluster.get_peer(server).heads.get_slot(LogId::File(key)) > 0).count();
    iterate_slow_servers().map(count_heads).sum()
}

fn assert_all_slots_known(cluster: &Cluster) {
    for server in iterate_slow_servers() {
        let expected = cluster.get_peer(WRITER).heads.get_fingerprint();
        assert_eq!(cluster.get_peer(server).heads.get_known_fingerprint(), expected, "server {server}");
    }
}

fn count_inbound_bytes(messages: &[Message]) -> usize {
    let is_inbound =
        |message: &&Message| get_site(message.destination) == SLOW_SITE && get_site(message.source) != SLOW_SITE;
    messages.iter().filter(is_inbound).map(|message| message.payload.len()).sum()
}

#[test]
fn save_in_an_unused_directory_costs_each_server_a_notice() {
    let (cluster, directory) = start_with_directory();
    cluster.read_version(get_laptop(SLOW_SITE), create_root_key("directory"), LOCAL).unwrap();
    let (start_time, mut file_keys) = (cluster.get_time(), Vec::new());
    let busy_bytes =
        count_inbound_bytes(&cluster.record_messages(|| file_keys = write_files(&cluster, directory, FILE_COUNT)));
    let idle_bytes = count_inbound_bytes(&cluster.record_messages(|| cluster.run_for(cluster.get_time() - start_time)));
    assert!(busy_bytes - idle_bytes <= 45 * FILE_COUNT * SERVERS_PER_SITE as usize, "{busy_bytes} - {idle_bytes}");
    assert_eq!(count_stored_heads(&cluster, &file_keys), 0);
    assert_all_slots_known(&cluster);
}

#[test]
fn read_and_listing_fetch_deferred_heads() {
    for reader in list_readers() {
        let (cluster, directory) = start_with_directory();
        let file_keys = write_files(&cluster, directory, FILE_COUNT);
        let start_time = cluster.get_time();
        assert_eq!(cluster.read_version(reader, file_keys[0], LOCAL), Ok(1));
        assert!(cluster.get_time() - start_time < WAN_LATENCY * 3);
        let prefetch_count = usize::from(reader == get_laptop(SLOW_SITE));
        assert_eq!(cluster.list_prefetched_files(), file_keys[..prefetch_count]);
        assert_eq!(cluster.list_entries(reader, directory, LOCAL), cluster.list_entries(WRITER, directory, LOCAL));
        assert_all_slots_known(&cluster);
    }
}

#[test]
fn laptop_waits_for_a_slow_fetch_although_it_has_an_older_head() {
    let ((cluster, directory), laptop) = (start_with_directory(), get_laptop(SLOW_SITE));
    let file_key = write_files(&cluster, directory, 1)[0];
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL).unwrap().len(), 1);
    cluster.run_for(SECOND * 700);
    write_files(&cluster, directory, 2);
    assert!(iterate_slow_servers().all(|server| cluster.get_peer(server).heads.get_deferred_head(file_key).is_some()));
    cluster.drop_messages(|message| message.method == Method::FETCH_HEADS);
    assert_eq!(cluster.read_version(laptop, file_key, LOCAL), Ok(2));
    assert_eq!(cluster.list_entries(laptop, directory, LOCAL).unwrap().len(), 2);
}

#[test]
fn restarts_and_a_failed_upstream_server_fetch_no_deferred_head() {
    let (mut cluster, directory) = start_with_directory();
    let file_keys = write_files(&cluster, directory, FILE_COUNT);
    cluster.block_on(cluster.get_peer(get_server(SLOW_SITE, 0)).environment.database.sync()).unwrap();
    let messages = cluster.record_messages(|| cluster.run_for(SECOND));
    cluster.crash_peer(
        messages.iter().find(|message| message.method == READ_NOTICES && !message.is_reply).unwrap().destination,
    );
    for peer in list_readers() {
        cluster.restart_peer(peer);
        cluster.wait_until_ready(peer);
    }
    cluster.run_for(SECOND * 1000);
    assert_eq!(count_stored_heads(&cluster, &file_keys), 0);
    assert_eq!(cluster.read_version(get_laptop(SLOW_SITE), file_keys[0], LOCAL), Ok(1));
}

#[test]
fn notices_deliver_used_watched_and_held_files_whose_pushes_are_lost() {
    let (cluster, laptop) = (Cluster::start(), get_laptop(SLOW_SITE));
    let [used, watched, held] = ["used", "watched", "held"].map(|name| cluster.create_directory(create_root_key(name)));
    cluster.run_for(SECOND);
    let mut watcher = Watcher::start(&cluster, laptop, watched);
    assert_eq!(cluster.read_version(laptop, create_key(used, "file"), LOCAL), Ok(0));
    cluster.hold_content(create_key(held, "file"));
    cluster.drop_messages(|message| message.method == ANNOUNCE && get_site(message.destination) == SLOW_SITE);
    let nested = cluster.create_directory(create_key(watched, "nested"));
    let file_keys = [used, nested, held].map(|directory| create_key(directory, "file"));
    file_keys.iter().for_each(|&file_key| _ = cluster.write_file(file_key));
    cluster.run_for(SECOND * 2);
    assert_eq!(count_stored_heads(&cluster, &file_keys), file_keys.len() * SERVERS_PER_SITE as usize);
    assert_eq!(cluster.read_version(laptop, file_keys[0], LOCAL), Ok(1));
    assert_eq!(watcher.collect_events(&cluster), [(create_key(watched, "nested"), 1), (file_keys[1], 1)]);
}

#[test]
fn stream_omits_the_versions_that_were_deferred_before_it() {
    for reader in list_readers() {
        let (cluster, directory) = start_with_directory();
        let file_keys = write_files(&cluster, directory, 2);
        let mut watcher = Watcher::start(&cluster, reader, directory);
        assert_eq!(cluster.read_version(reader, file_keys[1], LOCAL), Ok(1));
        cluster.write_file(file_keys[0]);
        assert_eq!(watcher.collect_events(&cluster), [(file_keys[0], 2)]);
    }
}

#[test]
fn cut_off_site_serves_an_older_head_only_to_peers_for_which_it_is_not_backward() {
    let ((mut cluster, directory), [server, laptop]) = (start_with_directory(), list_readers());
    let old_file = write_files(&cluster, directory, 1)[0];
    iterate_slow_servers().for_each(|server| cluster.wait_for_version(server, old_file, 1));
    cluster.run_for(SECOND * 700);
    let new_file = write_files(&cluster, directory, 2)[1];
    // Before this start, the laptop may have returned version 2 at another site.
    cluster.restart_peer(laptop);
    cluster.wait_until_ready(laptop);
    cluster.isolate_site(SLOW_SITE);
    cluster.run_for(SECOND * 10);
    assert_eq!(cluster.read_version(server, old_file, LOCAL), Ok(1));
    assert_eq!(cluster.read_version(laptop, old_file, OFFLINE), Ok(1));
    for (reader, file_key) in [(laptop, old_file), (laptop, new_file), (server, new_file)] {
        assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::Unavailable(_))));
    }
    cluster.heal_network();
    cluster.wait_for_version(laptop, old_file, 2);
    cluster.wait_for_version(server, new_file, 1);
}

#[test]
fn quorum_refutes_a_false_notice() {
    let ((cluster, directory), server) = (start_with_directory(), get_server(SLOW_SITE, 0));
    let (file_key, heads) = (write_files(&cluster, directory, 1)[0], &cluster.get_peer(server).heads);
    heads.defer_head(
        file_key,
        meshdrive_consensus::heads::DeferredHead { slot: 1000, ..heads.get_deferred_head(file_key).unwrap() },
    );
    assert_eq!(cluster.read_version(server, file_key, LOCAL), Ok(1));
    assert_all_slots_known(&cluster);
}

/// Restarts a slow server with an empty disk while its site's laptop watches the drive, and returns the bytes that it
/// receives until it is ready.
fn measure_new_server(file_count: usize) -> usize {
    let ((mut cluster, directory), [server, laptop]) = (start_with_directory(), list_readers());
    let file_keys = write_files(&cluster, directory, file_count);
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.wipe_disk(server);
    cluster.restart_peer(server);
    let messages = cluster.record_messages(|| cluster.wait_until_ready(server));
    assert_all_slots_known(&cluster);
    assert_eq!(cluster.read_version(server, file_keys[0], LOCAL), Ok(1));
    assert_eq!(cluster.list_entries(server, directory, LOCAL).unwrap().len(), file_count);
    cluster.write_file(file_keys[1]);
    assert_eq!(watcher.collect_events(&cluster), [(file_keys[1], 2)]);
    messages.iter().filter(|message| message.destination == server).map(|message| message.payload.len()).sum()
}

#[test]
fn new_server_gets_only_a_notice_of_each_file() {
    let [small, large] = [1100, 11000].map(measure_new_server);
    assert!(large - small < 45 * 9900, "{small} and {large} bytes");
}

#[test]
fn new_server_continues_its_first_sync_at_another_upstream_server() {
    let ((mut cluster, directory), server) = (start_with_directory(), get_server(SLOW_SITE, 0));
    let file_keys = write_files(&cluster, directory, 3000);
    cluster.wipe_disk(server);
    cluster.restart_peer(server);
    let count_known_heads = || cluster.get_peer(server).heads.get_known_fingerprint().head_count;
    let messages = cluster.record_messages(|| assert!(cluster.run_until(SECOND * 10, || count_known_heads() > 1000)));
    assert!(count_known_heads() < 3000);
    assert!(matches!(
        cluster.read_version(server, file_keys[0], OFFLINE),
        Err(ReadError::CatchingUp(_) | ReadError::Unavailable(_))
    ));
    let upstream_server = messages.iter().find(|message| message.method == Method::LIST_NOTICES).unwrap().destination;
    cluster.isolate_peer(upstream_server);
    cluster.run_for(SECOND * 30);
    cluster.heal_network();
    cluster.wait_until_ready(server);
    assert_all_slots_known(&cluster);
    assert!(count_stored_heads(&cluster, &file_keys) < 200);
    assert_eq!(cluster.list_entries(server, directory, LOCAL).unwrap().len(), file_keys.len());
}
