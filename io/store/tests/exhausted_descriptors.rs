//! A read that fails for a cause that passes loses no copy. The test has its own process, since it lowers a limit.
#![cfg(test)]

use bytes::Bytes;
use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};

#[test]
fn unreadable_copy_is_fetched_into_memory_and_stays_retained() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || {
        let database = SqliteDatabase::open(&directory.path().join("database"), 0).unwrap();
        let options = PackStoreOptions { cache_quota: u64::MAX, memory_cache_bytes: 0 };
        PackStore::open(&directory.path().join("packs"), database, options).unwrap()
    };
    let object = Bytes::from("object");
    let (id, store) = (ObjectId::compute(&object), open_store());
    block_on(store.put(id, object.clone())).unwrap();
    block_on(store.retain(Retention::Replica, &[id])).unwrap();
    drop(store);

    let store = open_store();
    rlimit::Resource::NOFILE.set(64, 64).unwrap();
    let files: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
    assert_eq!((block_on(store.get(id)), store.contains(id)), (None, false));
    block_on(store.put_or_buffer(id, object.clone())).unwrap();
    assert_eq!((block_on(store.get(id)), store.contains(id)), (Some(object.clone()), true));
    drop(files);
    store.clear_memory_cache();
    assert_eq!((block_on(store.get(id)), store.is_retained(Retention::Replica, id)), (Some(object), true));
}
