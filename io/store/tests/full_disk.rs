//! A full disk fails syncs and receipts, loses nothing, and needs no restart afterwards.

use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::environment::{Database, StorageError, Table};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};

#[test]
#[ignore = "needs MESHDRIVE_SMALL_FILE_SYSTEM, a directory on a file system of its own with 1 to 16 MiB"]
fn full_disk_is_reported_and_recovered_from() {
    let directory = tempfile::tempdir_in(std::env::var("MESHDRIVE_SMALL_FILE_SYSTEM").unwrap()).unwrap();
    let open_stores = || {
        let database: Arc<dyn Database> = SqliteDatabase::open(&directory.path().join("database"), 0).unwrap();
        let options = PackStoreOptions { cache_quota: u64::MAX, memory_cache_bytes: 0 };
        (database.clone(), PackStore::open(&directory.path().join("packs"), database, options).unwrap())
    };
    let objects = [1, 2].map(|byte| Bytes::from(vec![byte; 100_000]));
    let save_object = |store: &PackStore, object: &Bytes| {
        let id = ObjectId::compute(object);
        let _protection = store.protect(&[id]);
        block_on(store.put(id, object.clone())).and_then(|()| block_on(store.retain(Retention::Replica, &[id])))
    };
    let (database, store) = open_stores();
    assert_eq!(save_object(&store, &objects[0]), Ok(Vec::new()));

    let filler = directory.path().join("filler");
    assert!(std::fs::write(&filler, vec![0; 16 << 20]).is_err());
    database.put_value(Table(0), "key", &objects[0]);
    assert_eq!(block_on(database.sync()), Err(StorageError::NoSpace));
    assert_eq!(database.get_value(Table(0), b"key").as_ref(), Some(&objects[0]));
    database.put_value(Table(0), "key", &objects[1]);
    assert_eq!(save_object(&store, &objects[1]), Err(StorageError::NoSpace));

    std::fs::remove_file(filler).unwrap();
    assert_eq!(save_object(&store, &objects[1]), Ok(Vec::new()));
    drop((database, store));
    let (database, store) = open_stores();
    assert_eq!(database.get_value(Table(0), b"key").as_ref(), Some(&objects[1]));
    for object in objects {
        assert_eq!(block_on(store.get(ObjectId::compute(&object))), Some(object));
    }
}
