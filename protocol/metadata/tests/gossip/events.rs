//! Streams of visible versions.

use futures::stream::{BoxStream, Fuse};
use futures::{FutureExt, StreamExt};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use meshdrive_metadata::gossip::Visibility;

use crate::cluster::*;
use crate::laptops::isolate_from_servers;
use crate::transactions::prepare_pair;
use crate::writer::{FilePair, WRITER, create_key, create_root_key};

pub struct Watcher(Fuse<BoxStream<'static, (FileKey, Entry)>>);

impl Watcher {
    pub fn start(cluster: &Cluster, peer: PeerId, tree: DirectoryId) -> Self {
        Self(
            cluster
                .block_on(cluster.get_peer(peer).metadata_reader.watch_tree(tree, Visibility::Newest, SECOND))
                .unwrap()
                .fuse(),
        )
    }

    /// Returns the events of the next [`VISIBILITY_LIMIT`].
    pub fn collect_events(&mut self, cluster: &Cluster) -> Vec<(FileKey, Version)> {
        cluster.run_for(VISIBILITY_LIMIT);
        std::iter::from_fn(|| self.0.next().now_or_never()?)
            .map(|(file_key, entry)| (file_key, entry.version))
            .collect()
    }
}

/// Starts a stream on `reader` after the intent of a transaction and before its commit.
fn watch_after_intent(reader: PeerId) -> (Cluster, FilePair, Watcher) {
    let (cluster, pair) = prepare_pair(reader);
    cluster.commit_intent(&pair);
    cluster.run_for(SECOND);
    let watcher = Watcher::start(&cluster, reader, DirectoryId::ROOT);
    (cluster, pair, watcher)
}

/// Starts a stream on `reader`, and commits a transaction whose secondary's content is unavailable.
fn watch_blocked_transaction(reader: PeerId) -> (Cluster, FilePair, Watcher) {
    let (cluster, pair) = prepare_pair(reader);
    let watcher = Watcher::start(&cluster, reader, DirectoryId::ROOT);
    cluster.set_available(pair.secondary.0, 2, false);
    cluster.commit_intent(&pair);
    cluster.commit_primary(&pair);
    (cluster, pair, watcher)
}

#[test]
fn stream_has_only_new_versions_below_its_tree() {
    for reader in list_readers() {
        let cluster = Cluster::start();
        let tree = cluster.create_directory(create_root_key("tree"));
        let (file_key, child_key) = (create_key(tree, "file"), create_key(tree, "child"));
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        while cluster.write_file(file_key) < 4 {}
        cluster.run_for(SECOND);
        let mut watcher = Watcher::start(&cluster, reader, tree);
        cluster.write_file(create_root_key("outside"));
        cluster.write_file(file_key);
        // The file is saved before its parent, and waits for it.
        let nested_key = create_key(DirectoryId::derive(child_key, 1), "nested");
        cluster.write_file(nested_key);
        assert_eq!(watcher.collect_events(&cluster), [(file_key, 5)]);
        cluster.create_directory(child_key);
        assert_eq!(watcher.collect_events(&cluster), [(child_key, 1), (nested_key, 1)]);
    }
}

#[test]
fn versions_missed_during_a_partition_arrive_in_order() {
    for reader in list_readers() {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        let mut watcher = Watcher::start(&cluster, reader, DirectoryId::ROOT);
        cluster.isolate_site(SLOW_SITE);
        let expected: Vec<_> = (0..5).map(|_| (file_key, cluster.write_file(file_key))).collect();
        cluster.heal_network();
        assert_eq!(watcher.collect_events(&cluster), expected);
    }
}

#[test]
fn blocked_transaction_delays_only_its_own_parts() {
    for reader in list_readers() {
        let ((cluster, pair, mut watcher), other_key) = (watch_blocked_transaction(reader), create_root_key("other"));
        cluster.write_file(other_key);
        assert_eq!(watcher.collect_events(&cluster), [(other_key, 1)]);
        cluster.set_available(pair.secondary.0, 2, true);
        let events = watcher.collect_events(&cluster);
        assert!(events == [pair.primary, pair.secondary] || events == [pair.secondary, pair.primary], "{events:?}");
    }
}

#[test]
fn stream_continues_while_each_server_is_wiped_and_the_laptop_pauses() {
    let (mut cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(3));
    cluster.write_file(create_root_key("older"));
    cluster.run_for(SECOND);
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    for server in (0..SERVERS_PER_SITE).map(|index| get_server(3, index)) {
        cluster.wipe_disk(server);
        cluster.write_file(file_key);
        cluster.restart_peer(server);
        cluster.run_for(SECOND * 15);
    }
    cluster.pause_peer(laptop);
    while cluster.write_file(file_key) < 6 {}
    cluster.run_for(SECOND * 20);
    cluster.resume_peer(laptop);
    assert_eq!(watcher.collect_events(&cluster), (1..=6).map(|version| (file_key, version)).collect::<Vec<_>>());
    assert!(!watcher.0.is_done());
}

#[test]
fn stream_ends_when_the_laptop_has_lost_every_session() {
    let (cluster, laptop) = (Cluster::start(), get_laptop(3));
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.suspend_peer(laptop);
    cluster.run_for(SECOND * 120);
    cluster.write_file(create_root_key("file"));
    cluster.resume_peer(laptop);
    assert_eq!(watcher.collect_events(&cluster), []);
    assert!(watcher.0.is_done());
}

#[test]
fn server_that_is_ahead_of_the_stream_causes_no_gap() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(SLOW_SITE));
    let [leading_server, lagging_server] = [0, 1].map(|index| &cluster.get_peer(get_server(SLOW_SITE, index)).heads);
    cluster.drop_gossip();
    let [first_head, second_head, third_head] = [(); 3].map(|()| {
        cluster.write_file(file_key);
        cluster.get_peer(WRITER).heads.get_head(LogId::File(file_key)).unwrap()
    });
    leading_server.add_verified_record(second_head);
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.run_for(SECOND);
    lagging_server.add_verified_record(first_head);
    assert_eq!(watcher.collect_events(&cluster), [(file_key, 1)]);
    leading_server.add_verified_record(third_head);
    assert_eq!(watcher.collect_events(&cluster), [(file_key, 2), (file_key, 3)]);
}

#[test]
fn reopened_stream_reaches_a_server_that_had_dropped_its_tree() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(SLOW_SITE));
    let leading_server = &cluster.get_peer(get_server(SLOW_SITE, 0)).heads;
    let write_through_leading_server = |file_key| {
        cluster.write_file(file_key);
        leading_server.add_verified_record(cluster.get_peer(WRITER).heads.get_head(LogId::File(file_key)).unwrap());
        cluster.run_for(SECOND / 10);
    };
    cluster.drop_gossip();
    drop(Watcher::start(&cluster, laptop, DirectoryId::ROOT));
    // The next poll of this server has no tree, while the other server still holds a poll that has it.
    write_through_leading_server(create_root_key("other"));
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    write_through_leading_server(file_key);
    cluster.run_for(SECOND * 10);
    write_through_leading_server(file_key);
    assert_eq!(watcher.collect_events(&cluster), [(file_key, 1), (file_key, 2)]);
}

#[test]
fn intent_from_before_the_stream_gets_its_event_although_the_primary_head_was_skipped() {
    for reader in list_readers() {
        let (cluster, pair, mut watcher) = watch_after_intent(reader);
        cluster.isolate_site(SLOW_SITE);
        cluster.commit_primary(&pair);
        cluster.write_file(pair.primary.0);
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.heal_network();
        cluster.run_for(VISIBILITY_LIMIT);
        assert_eq!(watcher.collect_events(&cluster), [pair.primary, (pair.primary.0, 3), pair.secondary]);
    }
}

#[test]
fn intent_that_only_the_laptop_has_does_not_skip_the_version_before_it() {
    let laptop = get_laptop(SLOW_SITE);
    let (cluster, mut pair) = prepare_pair(laptop);
    let (primary_key, secondary_key) = (pair.primary.0, pair.secondary.0);
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.drop_gossip();
    pair.secondary.1 = cluster.write_file(secondary_key) + 1;
    cluster.commit_intent(&pair);
    cluster.commit_primary(&pair);
    cluster.write_file(primary_key);
    let get_head = |file_key| cluster.get_peer(WRITER).heads.get_head(LogId::File(file_key)).unwrap();
    cluster.get_peer(laptop).heads.add_verified_record(get_head(secondary_key));
    cluster.get_peer(get_server(SLOW_SITE, 0)).heads.add_verified_record(get_head(primary_key));
    let expected = [(primary_key, 2), (primary_key, 3), (secondary_key, 2), (secondary_key, 3)];
    assert_eq!(watcher.collect_events(&cluster), expected);
}

#[test]
fn later_version_does_not_skip_the_event_of_a_blocked_transaction() {
    for reader in list_readers() {
        let (cluster, pair, mut watcher) = watch_blocked_transaction(reader);
        cluster.write_file(pair.primary.0);
        assert_eq!(watcher.collect_events(&cluster), [pair.primary, (pair.primary.0, 3)]);
        cluster.set_available(pair.secondary.0, 2, true);
        assert_eq!(watcher.collect_events(&cluster), [pair.secondary]);
    }
}

#[test]
fn version_whose_check_times_out_is_never_left_out() {
    for (reader, is_answered) in list_readers().into_iter().flat_map(|reader| [(reader, false), (reader, true)]) {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        let mut watcher = Watcher::start(&cluster, reader, DirectoryId::ROOT);
        cluster.stall_content_checks(reader);
        cluster.set_available(file_key, 2, false);
        while cluster.write_file(file_key) < 3 {}
        cluster.run_for(SECOND * 20);
        assert_eq!(watcher.collect_events(&cluster), [(file_key, 1)]);
        cluster.set_available(file_key, 2, is_answered);
        cluster.run_for(SECOND * 50);
        let expected = if is_answered { vec![(file_key, 2), (file_key, 3)] } else { Vec::new() };
        assert_eq!(watcher.collect_events(&cluster), expected);
        assert_eq!(watcher.0.is_done(), !is_answered);
    }
}

#[test]
fn stream_ends_when_skipped_versions_cannot_be_fetched() {
    let (cluster, file_key, server) = (Cluster::start(), create_root_key("file"), get_server(SLOW_SITE, 0));
    let mut watcher = Watcher::start(&cluster, server, DirectoryId::ROOT);
    cluster.isolate_site(SLOW_SITE);
    while cluster.write_file(file_key) < 2 {}
    let head = cluster.get_peer(WRITER).heads.get_head(LogId::File(file_key)).unwrap();
    cluster.get_peer(server).heads.add_verified_record(head);
    cluster.run_for(SECOND * 70);
    assert_eq!(watcher.collect_events(&cluster), []);
    assert!(watcher.0.is_done());
}

#[test]
fn stream_that_begins_between_an_intent_and_its_commit_has_both_parts() {
    for reader in list_readers() {
        let (cluster, pair, mut watcher) = watch_after_intent(reader);
        cluster.commit_primary(&pair);
        let events = watcher.collect_events(&cluster);
        assert!(events == [pair.primary, pair.secondary] || events == [pair.secondary, pair.primary], "{events:?}");
    }
}

#[test]
fn new_session_does_not_hide_a_version_that_the_old_one_lacks() {
    let (mut cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(SLOW_SITE));
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.drop_gossip();
    cluster.write_file(file_key);
    for server in (0..SERVERS_PER_SITE).map(|index| get_server(SLOW_SITE, index)) {
        cluster.wipe_disk(server);
        cluster.restart_peer(server);
        cluster.run_for(SECOND * 15);
    }
    assert_eq!(watcher.collect_events(&cluster), [(file_key, 1)]);
}

#[test]
fn event_is_prompt_whichever_two_servers_pause() {
    for running_index in 0..SERVERS_PER_SITE {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        let mut watcher = Watcher::start(&cluster, get_laptop(SLOW_SITE), DirectoryId::ROOT);
        cluster.write_file(file_key);
        cluster.block_on(watcher.0.next()).unwrap();
        for index in (0..SERVERS_PER_SITE).filter(|&index| index != running_index) {
            cluster.pause_peer(get_server(SLOW_SITE, index));
        }
        cluster.write_file(file_key);
        cluster.run_for(WAN_LATENCY * 4);
        assert_eq!(watcher.0.next().now_or_never().flatten().map(|(_, entry)| entry.version), Some(2));
    }
}

#[test]
fn stream_ends_if_its_only_continuous_server_is_cut_off_from_the_others() {
    let (mut cluster, laptop) = (Cluster::start(), get_laptop(2));
    let mut watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
    cluster.run_for(SECOND);
    isolate_from_servers(&cluster, get_server(2, 0));
    (1..SERVERS_PER_SITE).for_each(|index| cluster.restart_peer(get_server(2, index)));
    cluster.run_for(VISIBILITY_LIMIT * 4);
    cluster.write_file(create_root_key("file"));
    assert!(!watcher.collect_events(&cluster).is_empty() || watcher.0.is_done());
}

#[test]
fn event_stream_waits_for_content_that_seems_unavailable_and_ends_if_it_omits_that() {
    for (reader, is_restored) in list_readers().into_iter().flat_map(|reader| [(reader, false), (reader, true)]) {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        let (metadata_reader, prefix) = (&cluster.get_peer(reader).metadata_reader, Some(String::new()));
        let watch = metadata_reader.watch_path(DirectoryId::ROOT, Vec::new(), prefix, Visibility::Newest, SECOND);
        let mut watcher = Watcher(cluster.block_on(watch).unwrap().fuse());
        cluster.set_available(file_key, 2, false);
        while cluster.write_file(file_key) < 3 {}
        assert_eq!(watcher.collect_events(&cluster), [(file_key, 1)]);
        cluster.set_available(file_key, 2, is_restored);
        cluster.run_for(SECOND * 10);
        let expected = if is_restored { vec![(file_key, 2), (file_key, 3)] } else { vec![(file_key, 3)] };
        assert_eq!(watcher.collect_events(&cluster), expected);
        assert_eq!(watcher.0.is_done(), !is_restored);
    }
}

#[test]
fn silent_holder_ends_no_event_stream() {
    for reader in list_readers() {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        let (metadata_reader, prefix) = (&cluster.get_peer(reader).metadata_reader, Some(String::new()));
        let watch = metadata_reader.watch_path(DirectoryId::ROOT, Vec::new(), prefix, Visibility::Newest, SECOND);
        let mut watcher = Watcher(cluster.block_on(watch).unwrap().fuse());
        cluster.silence_holders();
        cluster.set_available(file_key, 2, false);
        while cluster.write_file(file_key) < 3 {}
        cluster.run_for(SECOND * 30);
        cluster.set_available(file_key, 2, true);
        assert_eq!(watcher.collect_events(&cluster), [1, 2, 3].map(|version| (file_key, version)));
    }
}
