//! Reads never go backward, and an unavailable file never looks deleted.

use meshdrive_core::ids::DirectoryId;
use meshdrive_metadata::gossip::{ReadError, ReadPolicy, Visibility};

use crate::cluster::*;
use crate::writer::create_root_key;

#[test]
fn read_falls_back_only_to_the_version_at_the_watermark() {
    for reader in list_readers() {
        let (cluster, file_key) = (Cluster::start(), create_root_key("file"));
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        cluster.set_available(file_key, 2, false);
        cluster.write_file(file_key);
        cluster.run_for(SECOND);
        assert_eq!(cluster.read_version(reader, file_key, LOCAL), Ok(1));
        assert!(matches!(cluster.read_version(reader, file_key, LATEST), Err(ReadError::Unavailable(_))));

        cluster.set_available(file_key, 2, true);
        assert_eq!(cluster.read_version(reader, file_key, LOCAL), Ok(2));
        cluster.set_available(file_key, 2, false);
        for policy in [LOCAL, OFFLINE] {
            assert!(matches!(cluster.read_version(reader, file_key, policy), Err(ReadError::Unavailable(_))));
            let entries = cluster.list_entries(reader, DirectoryId::ROOT, policy).unwrap();
            assert_eq!(entries.iter().map(|entry| entry.is_available).collect::<Vec<_>>(), [false]);
        }
    }
}

#[test]
fn own_write_raises_the_watermark() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(0));
    cluster.wait_for_version(laptop, file_key, cluster.write_file(file_key));
    cluster.get_peer(laptop).metadata_reader.raise_watermark(file_key, cluster.write_file_from(laptop, file_key));
    cluster.set_available(file_key, 2, false);
    assert!(matches!(cluster.read_version(laptop, file_key, LOCAL), Err(ReadError::Unavailable(_))));
}

#[test]
fn old_disk_shows_neither_its_head_nor_its_watermark() {
    for reader in list_readers() {
        let (mut cluster, file_key) = (Cluster::start(), create_root_key("file"));
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        let old_disk = cluster.snapshot_disk(reader);
        // The reader's site never hears of version 2.
        cluster.drop_gossip();
        cluster.write_file(file_key);
        assert_eq!(cluster.read_version(reader, file_key, LATEST), Ok(2));
        cluster.isolate_site(SLOW_SITE);
        cluster.restore_disk(reader, old_disk);
        cluster.restart_peer(reader);
        assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::CatchingUp(_))));
        assert!(matches!(cluster.list_entries(reader, DirectoryId::ROOT, LOCAL), Err(ReadError::CatchingUp(_))));
        assert_eq!(cluster.read_version(reader, file_key, OFFLINE), Ok(1));

        cluster.set_available(file_key, 2, false);
        cluster.heal_network();
        cluster.wait_until_ready(reader);
        assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::Unavailable(_))));
        cluster.set_available(file_key, 2, true);
        assert_eq!(cluster.read_version(reader, file_key, LOCAL), Ok(2));
    }
}

#[test]
fn empty_disk_does_not_make_a_file_look_deleted_to_an_offline_read() {
    for reader in list_readers() {
        let (mut cluster, file_key) = (Cluster::start(), create_root_key("file"));
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        cluster.isolate_peer(reader);
        cluster.wipe_disk(reader);
        cluster.restart_peer(reader);
        assert!(matches!(cluster.read_version(reader, file_key, OFFLINE), Err(ReadError::CatchingUp(_))));
        assert!(matches!(cluster.list_entries(reader, DirectoryId::ROOT, OFFLINE), Err(ReadError::CatchingUp(_))));
    }
}

#[test]
fn latest_listing_needs_no_gossip() {
    for reader in list_readers() {
        let cluster = Cluster::start();
        cluster.drop_gossip();
        cluster.write_file(create_root_key("file"));
        assert_eq!(cluster.list_entries(reader, DirectoryId::ROOT, LOCAL).unwrap().len(), 0);
        assert_eq!(cluster.list_entries(reader, DirectoryId::ROOT, LATEST).unwrap().len(), 1);
    }
}

#[test]
fn peeked_version_counts_as_returned_only_once_it_is_recorded() {
    let (mut cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(2));
    let returned_policy = ReadPolicy { visibility: Visibility::Returned, ..LOCAL };
    let metadata_reader = cluster.get_peer(laptop).metadata_reader.clone();
    let peek_next_version = || {
        let policy = ReadPolicy { visibility: Visibility::Peek, min_version: cluster.write_file(file_key), ..LOCAL };
        cluster.block_on(metadata_reader.get_entry(file_key, policy)).unwrap().unwrap()
    };
    metadata_reader.record_returned(file_key, peek_next_version());
    let second_version = peek_next_version();
    assert_eq!(cluster.read_version(laptop, file_key, returned_policy), Ok(1));
    metadata_reader.record_returned(file_key, second_version);
    peek_next_version();
    assert_eq!(cluster.read_version(laptop, file_key, returned_policy), Ok(2));

    cluster.isolate_peer(laptop);
    cluster.set_available(file_key, 3, false);
    cluster.stop_peer(laptop);
    cluster.restart_peer(laptop);
    assert_eq!(cluster.read_version(laptop, file_key, OFFLINE), Ok(2));
}

#[test]
fn acknowledged_retry_of_an_old_write_proves_no_watermark() {
    for reader in list_readers() {
        let (mut cluster, file_key) = (Cluster::start(), create_root_key("file"));
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        let old_disk = cluster.snapshot_disk(reader);
        cluster.wait_for_version(reader, file_key, cluster.write_file(file_key));
        cluster.isolate_peer(reader);
        cluster.restore_disk(reader, old_disk);
        cluster.restart_peer(reader);
        cluster.get_peer(reader).metadata_reader.raise_watermark(file_key, 1);
        assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::CatchingUp(_))));
        cluster.set_available(file_key, 2, false);
        cluster.heal_network();
        cluster.wait_until_ready(reader);
        assert!(matches!(cluster.read_version(reader, file_key, LOCAL), Err(ReadError::Unavailable(_))));
    }
}
