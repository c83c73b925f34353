//! Retention, eviction, reclamation and corruption in the chunk store.
#![cfg(test)]

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention, Usage};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

fn open_store(directory: &Path, cache_quota: u64) -> Arc<PackStore> {
    let database = SqliteDatabase::open(&directory.join("database"), 1 << 20).unwrap();
    let options = PackStoreOptions { cache_quota, memory_cache_bytes: 0 };
    PackStore::open(&directory.join("packs"), database, options).unwrap()
}

fn create_object(number: u64, length: u64) -> (ObjectId, Bytes) {
    let bytes = number.to_le_bytes().repeat(length as usize / 8);
    (ObjectId::compute(&bytes), bytes.into())
}

fn list_ids(numbers: Range<u64>, length: u64) -> Vec<ObjectId> {
    numbers.map(|number| create_object(number, length).0).collect()
}

fn put_objects(store: &PackStore, numbers: Range<u64>, length: u64) -> Vec<ObjectId> {
    let objects = numbers.map(|number| create_object(number, length));
    objects.map(|(id, bytes)| block_on(store.put(id, bytes)).map(|()| id).unwrap()).collect()
}

fn retain_new_objects(store: &PackStore, numbers: Range<u64>, length: u64) -> Vec<ObjectId> {
    let _protection = store.protect(&list_ids(numbers.clone(), length));
    let ids = put_objects(store, numbers, length);
    assert_eq!(block_on(store.retain(Retention::Replica, &ids)), Ok(Vec::new()));
    ids
}

fn are_readable(store: &PackStore, ids: &[ObjectId]) -> bool {
    ids.iter()
        .all(|&id| store.contains(id) && block_on(store.get(id)).is_some_and(|bytes| ObjectId::compute(&bytes) == id))
}

fn list_packs(directory: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(directory.join("packs")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn count_pack_bytes(directory: &Path) -> u64 {
    list_packs(directory).iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false at the deadline");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn retentions_are_independent_and_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    let mut ids = retain_new_objects(&store, 0..5, KIB);
    ids.sort();
    let missing_id = create_object(9, KIB).0;
    assert_eq!(block_on(store.retain(Retention::Pin, &[ids[0], missing_id, ids[0]])), Ok(vec![missing_id]));
    store.release(Retention::Replica, &ids[..2]);
    drop(store);

    let store = open_store(directory.path(), u64::MAX);
    assert_eq!(store.list_retained(Retention::Pin, None, 10), ids[..1]);
    assert_eq!(store.list_retained(Retention::Replica, None, 2), ids[2..4]);
    assert_eq!(store.list_retained(Retention::Replica, Some(ids[3]), 2), ids[4..]);
    assert_eq!(store.get_usage(), Usage { retained_bytes: 4 * KIB, cached_bytes: KIB });
    assert!(are_readable(&store, &ids));
}

#[test]
fn objects_that_are_put_for_retention_are_written_once_and_share_packs() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    // The sixth share spans two packs.
    for first_number in (0..21).step_by(3) {
        let numbers = first_number..first_number + 3;
        for (id, bytes) in numbers.clone().map(|number| create_object(number, MIB)) {
            block_on(store.put_for_retention(id, bytes)).unwrap();
            block_on(store.write_back_pack(id));
        }
        assert_eq!(store.get_usage().cached_bytes, 3 * MIB);
        assert_eq!(block_on(store.retain(Retention::Replica, &list_ids(numbers, MIB))), Ok(Vec::new()));
    }
    assert_eq!(count_pack_bytes(directory.path()), 21 * MIB);
    assert!(list_packs(directory.path()).len() <= 3);
    drop(store);

    let store = open_store(directory.path(), u64::MAX);
    assert_eq!(store.get_usage(), Usage { retained_bytes: 21 * MIB, cached_bytes: 0 });
    assert!(are_readable(&store, &list_ids(0..21, MIB)));
}

#[test]
fn eviction_spares_retained_and_protected_objects() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), MIB);
    let retained_ids = retain_new_objects(&store, 0..16, 4 * KIB);
    let scattered_ids = list_ids(1000..2000, 4 * KIB).into_iter().step_by(10);
    let protected_ids: Vec<_> = list_ids(100..600, 4 * KIB).into_iter().chain(scattered_ids).collect();
    let protection = store.protect(&protected_ids);
    put_objects(&store, 100..3000, 4 * KIB);
    wait_until(|| count_pack_bytes(directory.path()) <= 4 * MIB);
    assert!(are_readable(&store, &protected_ids));
    drop(protection);
    wait_until(|| count_pack_bytes(directory.path()) <= MIB + 64 * KIB);
    assert!(are_readable(&store, &retained_ids));
}

#[test]
fn metadata_takes_up_to_three_quarters_of_the_quota() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), 8 * MIB);
    let ids = put_objects(&store, 0..96, 64 * KIB);
    wait_until(|| count_pack_bytes(directory.path()) == 6 * MIB);
    store.charge_metadata(4 * MIB);
    wait_until(|| count_pack_bytes(directory.path()) <= 4 * MIB);
    store.charge_metadata(1000 * MIB);
    wait_until(|| count_pack_bytes(directory.path()) <= 2 * MIB);
    drop(store);
    assert!(are_readable(&open_store(directory.path(), 8 * MIB), &ids[80..]));
}

#[test]
fn bulk_retention_writes_each_byte_once_and_release_frees_it() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), 1000 * MIB);
    let ids = retain_new_objects(&store, 0..20, MIB);
    assert_eq!(count_pack_bytes(directory.path()), 20 * MIB);
    store.release(Retention::Replica, &ids[1..]);
    wait_until(|| count_pack_bytes(directory.path()) == MIB);
    drop(store);
    assert!(are_readable(&open_store(directory.path(), 0), &ids[..1]));
}

#[test]
fn corrupt_copy_is_neither_served_nor_retained_and_can_be_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), MIB);
    // Enough cache entries that their pack is never compacted, which would find further corrupt copies.
    let (retained_ids, cached_ids) = (retain_new_objects(&store, 0..1, KIB), put_objects(&store, 1..10, KIB));
    drop(store);
    for path in list_packs(directory.path()) {
        std::fs::write(&path, vec![0xee; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let store = open_store(directory.path(), MIB);
    assert_eq!(block_on(store.get(retained_ids[0])), None);
    assert_eq!(block_on(store.retain(Retention::Replica, &cached_ids[..1])).unwrap(), cached_ids[..1]);
    assert_eq!((store.get_corrupt_count(), store.contains(retained_ids[0])), (2, false));
    assert!(are_readable(&store, &retain_new_objects(&store, 0..3, KIB)));
}

#[test]
fn objects_of_a_deleted_pack_get_no_receipt() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_store(directory.path(), MIB), 0..1, KIB);
    std::fs::remove_dir_all(directory.path().join("packs")).unwrap();
    let store = open_store(directory.path(), MIB);
    assert!(!store.contains(ids[0]));
    assert_eq!(block_on(store.retain(Retention::Replica, &ids)), Ok(ids));
}

#[test]
fn concurrent_retention_release_and_compaction_lose_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), 256 * KIB);
    let run_client = |client: u64| {
        let mut kept_ids = Vec::new();
        for start in (client * 1000..).step_by(8).take(40) {
            let ids = retain_new_objects(&store, start..start + 8, 8 * KIB);
            store.release(Retention::Replica, &ids[1..]);
            kept_ids.push(ids[0]);
            assert!(are_readable(&store, &kept_ids));
        }
        kept_ids
    };
    let kept_ids = std::thread::scope(|scope| {
        [0, 1, 2, 3].map(|client| scope.spawn(move || run_client(client))).map(|thread| thread.join().unwrap()).concat()
    });
    let retained_bytes = kept_ids.len() as u64 * 8 * KIB;
    wait_until(|| count_pack_bytes(directory.path()) <= retained_bytes * 4 / 3 + 256 * KIB);
    assert_eq!((store.get_usage().retained_bytes, store.get_corrupt_count()), (retained_bytes, 0));
    drop(store);
    assert!(are_readable(&open_store(directory.path(), 0), &kept_ids));
}

#[test]
fn reads_that_are_no_longer_polled_block_no_other_call() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    let ids = retain_new_objects(&store, 0..1, MIB);
    let mut stalled_reads: Vec<_> = (0..32).map(|_| store.get(ids[0]).boxed()).collect();
    stalled_reads.retain_mut(|read| read.now_or_never().is_none());
    let other_store = store.clone();
    let other_client =
        std::thread::spawn(move || are_readable(&other_store, &retain_new_objects(&other_store, 1..2, MIB)));
    wait_until(|| other_client.is_finished());
    assert!(other_client.join().unwrap());
}

#[test]
fn pack_whose_descriptor_was_closed_is_verified_before_it_is_retained_in_place() {
    let directory = tempfile::tempdir().unwrap();
    // This quota gives packs of 2 MiB, the least that is retained in place.
    let store = open_store(directory.path(), 16 * MIB);
    let _protection = store.protect(&list_ids(0..340, MIB));
    let ids = put_objects(&store, 0..2, MIB);
    let [first_pack] = &list_packs(directory.path())[..] else { panic!("expected one pack") };
    put_objects(&store, 2..340, MIB);
    // A write-back that failed while no descriptor was open leaves such a file, and no error.
    let mut bytes = std::fs::read(first_pack).unwrap();
    bytes[0] ^= 1;
    std::fs::write(first_pack, bytes).unwrap();
    assert_eq!(block_on(store.retain(Retention::Replica, &ids)), Ok(vec![ids[0]]));
    assert!(are_readable(&store, &ids[1..]));
}

#[test]
fn copy_whose_read_fails_with_any_lasting_error_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_store(directory.path(), MIB), 0..1, KIB);
    let store = open_store(directory.path(), MIB);
    for path in list_packs(directory.path()) {
        // Opening the pack now fails with `EISDIR`.
        let _ = std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path));
    }
    assert_eq!(block_on(store.get(ids[0])), None);
    assert!(!store.contains(ids[0]) && store.get_health().has_io_errors);
}

#[test]
fn pinned_objects_of_a_pack_that_is_deleted_while_open_are_reported() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    let ids = put_objects(&store, 0..3, KIB);
    block_on(store.retain(Retention::Pin, &ids)).unwrap();
    block_on(store.check_pack_files());
    assert_eq!(store.get_lost_pin_count(), 0);
    list_packs(directory.path()).iter().for_each(|path| std::fs::remove_file(path).unwrap());
    block_on(store.check_pack_files());
    assert_eq!(block_on(store.wait_for_lost_pins(0)), 3);
    assert!(!store.is_retained(Retention::Pin, ids[0]));
}

#[test]
fn no_object_is_retained_in_a_pack_that_was_deleted_while_open() {
    // Small objects are copied to a durable pack, and large ones stay in that of the cache.
    for length in [KIB, MIB] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), u64::MAX);
        block_on(store.retain(Retention::Pin, &put_objects(&store, 0..1, KIB))).unwrap();
        put_objects(&store, 1..2, length);
        list_packs(directory.path()).iter().for_each(|path| std::fs::remove_file(path).unwrap());
        let ids = put_objects(&store, 2..10, length);
        // Each failure seals one deleted pack.
        assert_eq!((0..3).find_map(|_| block_on(store.retain(Retention::Pin, &ids)).ok()), Some(Vec::new()));
        block_on(store.check_pack_files());
        assert!(ids.iter().all(|&id| store.is_retained(Retention::Pin, id)), "objects of {length} bytes");
    }
}

#[test]
fn loss_count_rises_only_with_a_loss_and_survives_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let reopen_store = || open_store(directory.path(), MIB);
    let store = reopen_store();
    let ids = retain_new_objects(&store, 0..4, KIB);
    store.release(Retention::Replica, &ids[..1]);
    drop(store);
    assert_eq!(reopen_store().get_loss_count(), 0);

    std::fs::remove_dir_all(directory.path().join("packs")).unwrap();
    let loss_count = reopen_store().get_loss_count();
    assert!(loss_count > 0 && reopen_store().get_loss_count() >= loss_count);
}

/// Inverts every byte of every pack, in place. A second call restores them.
fn invert_packs(directory: &Path) {
    for path in list_packs(directory) {
        let bytes: Vec<u8> = std::fs::read(&path).unwrap().iter().map(|byte| !byte).collect();
        std::fs::write(path, bytes).unwrap();
    }
}

#[test]
fn retained_copy_counts_again_after_a_passing_read_error() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_store(directory.path(), MIB), 0..2, KIB);
    let store = open_store(directory.path(), MIB);
    let pack = list_packs(directory.path()).into_iter().max().unwrap();
    // Opening the pack now fails with `EISDIR`.
    std::fs::rename(&pack, directory.path().join("moved")).unwrap();
    std::fs::create_dir(&pack).unwrap();
    assert!(ids.iter().all(|&id| block_on(store.get(id)).is_none() && !store.is_retained(Retention::Replica, id)));
    drop(store);

    std::fs::remove_dir(&pack).unwrap();
    std::fs::rename(directory.path().join("moved"), &pack).unwrap();
    let store = open_store(directory.path(), 0);
    assert!(!store.contains(ids[0]) && store.get_loss_count() > 0);
    block_on(store.reread_quarantined_copies());
    assert!(ids.iter().all(|&id| store.is_retained(Retention::Replica, id)) && are_readable(&store, &ids));
}

#[test]
fn compaction_keeps_the_pack_of_an_unreadable_copy() {
    let directory = tempfile::tempdir().unwrap();
    let database = SqliteDatabase::open(&directory.path().join("database"), 1 << 20).unwrap();
    let options = PackStoreOptions { cache_quota: 0, memory_cache_bytes: 0 };
    let store = PackStore::open_synchronous(&directory.path().join("packs"), database, options).unwrap();
    let ids = retain_new_objects(&store, 0..8, KIB);
    store.release(Retention::Replica, &ids[1..]);
    invert_packs(directory.path());
    block_on(store.reclaim_space());
    assert!(!store.contains(ids[0]));
    invert_packs(directory.path());
    block_on(store.reread_quarantined_copies());
    assert!(are_readable(&store, &ids[..1]));
}

#[test]
fn quarantined_copy_ends_with_its_replacement_or_its_release() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_store(directory.path(), MIB), 0..2, KIB);
    invert_packs(directory.path());
    let store = open_store(directory.path(), 0);
    assert!(ids.iter().all(|&id| block_on(store.get(id)).is_none()));
    put_objects(&store, 0..1, KIB);
    assert!(store.is_retained(Retention::Replica, ids[0]));
    store.release(Retention::Replica, &ids[1..]);
    wait_until(|| count_pack_bytes(directory.path()) == KIB);
    assert!(are_readable(&store, &ids[..1]));
}

#[test]
fn one_probe_quarantines_all_copies_on_a_failed_disk() {
    let directory = tempfile::tempdir().unwrap();
    // Each run has packs of its own.
    let ids = [0..3, 3..6].map(|numbers| retain_new_objects(&open_store(directory.path(), MIB), numbers, KIB)).concat();
    let store = open_store(directory.path(), MIB);
    for path in list_packs(directory.path()) {
        // The pack still has a length, but opening it fails with `EISDIR`.
        let _ = std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path));
    }
    block_on(store.probe_retained_copies());
    assert!(ids.iter().all(|&id| !store.is_retained(Retention::Replica, id)));
}

fn open_replica_store(directory: &Path) -> Arc<PackStore> {
    let database = SqliteDatabase::open(&directory.join("database"), 1 << 20).unwrap();
    let options = PackStoreOptions { cache_quota: 0, memory_cache_bytes: 0 };
    PackStore::open_for_replicas(&directory.join("packs"), &[], database, options).unwrap()
}

#[test]
fn packs_of_an_earlier_release_are_verified_once_and_then_outlive_the_database() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_store(directory.path(), u64::MAX), 0..5, KIB);
    let store = open_replica_store(directory.path());
    assert!(store.has_unverified_packs());
    block_on(store.verify_packs());
    drop(store);
    let store = open_replica_store(directory.path());
    assert!(!store.has_unverified_packs() && !store.has_imported_replicas());
    drop(store);

    let paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).for_each(|path| std::fs::remove_file(path).unwrap());
    let store = open_replica_store(directory.path());
    assert!(store.has_unverified_packs() && store.has_imported_replicas());
    assert!(ids.iter().all(|&id| store.is_retained(Retention::Replica, id)) && are_readable(&store, &ids));
}

#[test]
fn object_in_a_changed_pack_is_verified_before_it_is_retained_again() {
    let directory = tempfile::tempdir().unwrap();
    let ids = retain_new_objects(&open_replica_store(directory.path()), 1..2, KIB);
    list_packs(directory.path()).iter().for_each(|path| std::fs::write(path, [0; KIB as usize]).unwrap());
    assert_eq!(block_on(open_replica_store(directory.path()).retain(Retention::Replica, &ids)), Ok(ids));
}

#[test]
fn name_of_a_removed_pack_is_not_used_again() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    let ids = retain_new_objects(&store, 0..5, KIB);
    let old_packs = list_packs(directory.path());
    store.release(Retention::Replica, &ids);
    drop(store);
    let store = open_store(directory.path(), 0);
    wait_until(|| list_packs(directory.path()).is_empty());
    drop(store);
    retain_new_objects(&open_store(directory.path(), u64::MAX), 0..5, KIB);
    assert!(list_packs(directory.path()).iter().all(|path| !old_packs.contains(path)));
}
