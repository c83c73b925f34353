//! The parts of a move or file set become visible together.

use meshdrive_core::ids::{DirectoryId, PeerId, Version};
use meshdrive_metadata::gossip::{ReadError, ReadPolicy, Visibility};

use crate::cluster::*;
use crate::writer::{FilePair, create_key, create_root_key};

/// Starts a cluster in which `reader` has returned version 1 of two files, and describes their versions 2.
pub fn prepare_pair(reader: PeerId) -> (Cluster, FilePair) {
    let cluster = Cluster::start();
    let [primary, secondary] = ["map.shp", "map.dbf"].map(create_root_key);
    for file_key in [primary, secondary] {
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
    }
    (cluster, FilePair { primary: (primary, 2), primary_slot: 2, secondary: (secondary, 2) })
}

/// Asserts that reads and a listing show the `expected` versions of the primary and the secondary.
fn assert_versions(cluster: &Cluster, reader: PeerId, pair: &FilePair, expected: [Version; 2]) {
    cluster.run_for(SECOND);
    let file_keys = [pair.primary.0, pair.secondary.0];
    let entries = cluster.list_entries(reader, DirectoryId::ROOT, LOCAL).unwrap();
    let find_listed = |file_key| entries.iter().find(|listed| listed.file_key == file_key && listed.is_available);
    assert_eq!(file_keys.map(|file_key| find_listed(file_key).unwrap().entry.version), expected);
    assert_eq!(file_keys.map(|file_key| cluster.read_version(reader, file_key, LOCAL).unwrap()), expected);
}

/// Lets only the primary record reach the slow site, and then cuts that site off.
fn commit_pair_with_lost_intent(cluster: &Cluster, pair: &FilePair) {
    cluster.drop_gossip();
    cluster.commit_intent(pair);
    cluster.run_for(VISIBILITY_LIMIT);
    cluster.drop_repair_and(&[]);
    cluster.commit_primary(pair);
    cluster.run_for(SECOND);
    cluster.isolate_site(SLOW_SITE);
}

#[test]
fn intent_takes_effect_with_its_primary_record() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        cluster.commit_intent(&pair);
        assert_versions(&cluster, reader, &pair, [1, 1]);
        cluster.commit_primary(&pair);
        cluster.wait_for_version(reader, pair.secondary.0, 2);
        assert_versions(&cluster, reader, &pair, [2, 2]);
    }
}

#[test]
fn outcome_is_found_after_the_primary_log_has_moved_on() {
    for (reader, is_committed) in list_readers().into_iter().flat_map(|reader| [(reader, false), (reader, true)]) {
        let (cluster, pair) = prepare_pair(reader);
        cluster.isolate_site(SLOW_SITE);
        cluster.commit_intent(&pair);
        if is_committed {
            cluster.commit_primary(&pair);
        }
        while cluster.write_file(pair.primary.0) < 3 {}
        cluster.heal_network();
        cluster.run_for(VISIBILITY_LIMIT);
        assert_versions(&cluster, reader, &pair, [3, 1 + Version::from(is_committed)]);
    }
}

#[test]
fn part_that_gossip_lost_is_fetched_or_blocks_the_other() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        commit_pair_with_lost_intent(&cluster, &pair);
        assert_versions(&cluster, reader, &pair, [1, 1]);
        cluster.heal_network();
        assert_versions(&cluster, reader, &pair, [2, 2]);
    }
}

#[test]
fn unavailable_part_blocks_the_other_and_never_falls_back_behind_it() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        cluster.set_available(pair.secondary.0, 2, false);
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        assert_versions(&cluster, reader, &pair, [1, 1]);
        cluster.set_available(pair.secondary.0, 2, true);
        assert_eq!(cluster.read_version(reader, pair.primary.0, LOCAL), Ok(2));
        cluster.set_available(pair.secondary.0, 2, false);
        assert!(matches!(cluster.read_version(reader, pair.secondary.0, LOCAL), Err(ReadError::Unavailable(_))));
    }
}

#[test]
fn part_passes_if_the_stored_head_of_the_other_is_superseded_and_collected() {
    for policy in [LOCAL, LATEST] {
        let laptop = get_laptop(SLOW_SITE);
        let (cluster, pair) = prepare_pair(laptop);
        // The first change of a file is pushed, and ends its subscription.
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.write_file(pair.primary.0);
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.set_available(pair.primary.0, 2, false);
        assert_eq!(cluster.read_version(laptop, pair.secondary.0, policy), Ok(2));
    }
}

#[test]
fn latest_read_of_an_intent_asks_the_primary_log() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        cluster.drop_gossip();
        cluster.commit_intent(&pair);
        assert_eq!(cluster.read_version(reader, pair.secondary.0, LATEST), Ok(1));
        cluster.commit_primary(&pair);
        assert_eq!(cluster.read_version(reader, pair.secondary.0, LATEST), Ok(2));
        assert_versions(&cluster, reader, &pair, [2, 2]);
    }
}

#[test]
fn part_waits_for_the_directories_of_the_other() {
    for (reader, is_recreated) in list_readers().into_iter().flat_map(|reader| [(reader, false), (reader, true)]) {
        let ((cluster, pair), top_key) = (prepare_pair(reader), create_root_key("top"));
        if is_recreated {
            cluster.create_directory(top_key);
            cluster.remove_directory(top_key);
            cluster.wait_for_version(reader, top_key, 2);
        }
        cluster.drop_gossip();
        let top_directory = cluster.create_directory(top_key);
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.drop_repair_and(&[]);
        let directory = cluster.create_directory(create_key(top_directory, "nested"));
        let pair = FilePair { secondary: (create_key(directory, "map.dbf"), 1), ..pair };
        let ancestors = [(top_key, if is_recreated { 3 } else { 1 }), (create_key(top_directory, "nested"), 1)];
        cluster.commit_intent_below(&pair, &ancestors);
        cluster.commit_primary(&pair);
        cluster.run_for(SECOND);
        cluster.isolate_site(SLOW_SITE);
        assert_eq!(cluster.read_version(reader, pair.primary.0, LOCAL), Ok(1));

        cluster.heal_network();
        cluster.clear_message_filter();
        cluster.wait_for_version(reader, pair.primary.0, 2);
        assert_eq!(cluster.read_version(reader, top_key, LOCAL), Ok(if is_recreated { 3 } else { 1 }));
    }
}

#[test]
fn part_that_a_reply_named_still_needs_the_other() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        let pair = FilePair { secondary: (create_root_key("new.dbf"), 1), ..pair };
        commit_pair_with_lost_intent(&cluster, &pair);
        cluster.read_version(reader, pair.primary.0, LOCAL).unwrap();
        cluster.get_peer(reader).metadata_reader.raise_watermark(pair.primary.0, 2);
        for file_key in [pair.primary.0, pair.secondary.0] {
            assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::Unavailable(_))));
        }
        cluster.heal_network();
        assert_versions(&cluster, reader, &pair, [2, 1]);
    }
}

#[test]
fn part_in_a_directory_that_no_log_has_blocks_nothing() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        let pair = FilePair { secondary: (create_key(DirectoryId([7; 16]), "orphan"), 1), ..pair };
        cluster.commit_intent_below(&pair, &[(create_root_key("lost"), 1)]);
        cluster.commit_primary(&pair);
        cluster.wait_for_version(reader, pair.primary.0, 2);
    }
}

#[test]
fn later_version_of_one_part_needs_the_other() {
    for (reader, is_transaction) in list_readers().into_iter().flat_map(|reader| [(reader, false), (reader, true)]) {
        let (cluster, pair) = prepare_pair(reader);
        cluster.drop_gossip();
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.drop_repair_and(&[]);
        if is_transaction {
            let later_pair =
                FilePair { primary: (pair.primary.0, 3), primary_slot: 3, secondary: (create_root_key("map.prj"), 1) };
            cluster.commit_intent(&later_pair);
            cluster.commit_primary(&later_pair);
        }
        while cluster.write_file(pair.primary.0) < 4 {}
        cluster.run_for(SECOND);
        cluster.isolate_site(SLOW_SITE);
        assert_eq!(cluster.read_version(reader, pair.primary.0, LOCAL), Ok(1));
        cluster.heal_network();
        assert_versions(&cluster, reader, &pair, [4, 2]);
    }
}

#[test]
fn later_version_passes_without_the_content_of_the_other_part_but_raises_its_watermark() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        cluster.set_available(pair.secondary.0, 2, false);
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        cluster.wait_for_version(reader, pair.primary.0, cluster.write_file(pair.primary.0));
        assert!(matches!(cluster.read_version(reader, pair.secondary.0, LOCAL), Err(ReadError::Unavailable(_))));
    }
}

#[test]
fn isolated_site_shows_later_versions_of_a_transaction_that_it_received() {
    for reader in list_readers() {
        let (cluster, pair) = prepare_pair(reader);
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        cluster.write_file(pair.secondary.0);
        cluster.write_file(pair.primary.0);
        cluster.run_for(SECOND);
        cluster.isolate_site(SLOW_SITE);
        assert_versions(&cluster, reader, &pair, [3, 3]);
    }
}

#[test]
fn read_of_a_part_or_a_later_version_ends_the_fallback_of_the_other_part() {
    for (version, is_pinned) in [(2, true), (3, true), (3, false)] {
        let reader = get_laptop(SLOW_SITE);
        let (cluster, pair) = prepare_pair(reader);
        let metadata_reader = &cluster.get_peer(reader).metadata_reader;
        let get_entry = |file_key| cluster.block_on(metadata_reader.get_entry(file_key, LOCAL)).unwrap().unwrap();
        metadata_reader.record_pinned(pair.secondary.0, &get_entry(pair.secondary.0));
        cluster.commit_intent(&pair);
        cluster.commit_primary(&pair);
        if version == 3 {
            assert_eq!(cluster.write_file(pair.primary.0), 3);
        }
        cluster.wait_for_version(reader, pair.primary.0, version);
        let primary_entry = get_entry(pair.primary.0);
        if is_pinned {
            metadata_reader.record_pinned(pair.primary.0, &primary_entry);
        }
        cluster.set_available(pair.secondary.0, 2, false);
        assert_eq!(cluster.read_version(reader, pair.secondary.0, OFFLINE), Ok(1));
        metadata_reader.record_delivered(pair.primary.0, &primary_entry);
        let result = cluster.read_version(reader, pair.secondary.0, OFFLINE);
        assert!(matches!(result, Err(ReadError::Unavailable(_))), "version {version}, pinned {is_pinned}: {result:?}");
    }
}

/// Lets only the new name of a transaction reach a laptop. Returns `is_available` of that name in a listing with
/// `policy`, or `None` if it is not listed.
fn list_partial_new_name(is_known_absent: bool, policy: ReadPolicy) -> Result<Option<bool>, ReadError> {
    let reader = get_laptop(SLOW_SITE);
    let (cluster, pair) = prepare_pair(reader);
    let new_key = create_root_key("new.shp");
    if is_known_absent {
        assert_eq!(cluster.list_entries(reader, DirectoryId::ROOT, LOCAL).unwrap().len(), 2);
    }
    commit_pair_with_lost_intent(&cluster, &FilePair { primary: (new_key, 1), primary_slot: 1, ..pair });
    let entries = cluster.list_entries(reader, DirectoryId::ROOT, policy)?;
    Ok(entries.iter().find(|listed| listed.file_key == new_key).map(|listed| listed.is_available))
}

#[test]
fn new_name_of_a_partial_transaction_is_listed_only_for_a_pin() {
    assert_eq!(list_partial_new_name(true, LOCAL), Ok(None));
    assert_eq!(list_partial_new_name(true, ReadPolicy { visibility: Visibility::Peek, ..LOCAL }), Ok(Some(false)));
}

#[test]
fn listing_fails_if_the_state_of_a_name_before_its_partial_transaction_is_unknown() {
    assert!(matches!(list_partial_new_name(false, LOCAL), Err(ReadError::Unavailable(_))));
}
