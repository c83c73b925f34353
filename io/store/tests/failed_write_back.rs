//! A write-back that fails while no descriptor of the pack is open. No later sync reports it, and reads find the bytes in
//! the page cache.
#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{PackDescriptor, PackDirectory, PackId, PackStore, PackStoreOptions, SqliteDatabase};
use parking_lot::Mutex;

const MIB: u64 = 1 << 20;

#[derive(Default)]
struct State {
    /// The writes in the page cache, by their pack and offset.
    cached_writes: BTreeMap<(PackId, u64), Vec<u8>>,
    durable_ids: BTreeSet<ObjectId>,
}

#[derive(Clone, Default)]
struct Directory(Arc<Mutex<State>>);

/// Its unsynced writes never reach the disk once it is closed.
struct Descriptor {
    directory: Directory,
    pack: PackId,
    dirty_ids: Mutex<Vec<ObjectId>>,
}

impl PackDirectory for Directory {
    fn get_path(&self) -> &Path {
        Path::new("")
    }

    fn measure_space(&self) -> Option<(u64, u64)> {
        None
    }

    fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>> {
        Ok(BTreeMap::new())
    }

    fn read_length(&self, pack: PackId) -> io::Result<u64> {
        let state = self.0.lock();
        let last_write = state.cached_writes.range((pack, 0)..=(pack, u64::MAX)).next_back();
        Ok(last_write.map_or(0, |((_, offset), bytes)| offset + bytes.len() as u64))
    }

    fn open_file(&self, pack: PackId, _: bool) -> io::Result<Box<dyn PackDescriptor>> {
        Ok(Box::new(Descriptor { directory: self.clone(), pack, dirty_ids: Mutex::default() }))
    }

    fn remove_file(&self, _: PackId) -> io::Result<()> {
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}

impl PackDescriptor for Descriptor {
    fn read_length(&self) -> io::Result<u64> {
        self.directory.read_length(self.pack)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.directory.0.lock().cached_writes[&(self.pack, offset)]);
        Ok(())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.directory.0.lock().cached_writes.insert((self.pack, offset), bytes.to_vec());
        self.dirty_ids.lock().push(ObjectId::compute(bytes));
        Ok(())
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.directory.0.lock().durable_ids.extend(self.dirty_ids.lock().drain(..));
        Ok(())
    }
}

#[test]
fn objects_of_a_reopened_pack_are_written_again_before_they_are_retained() {
    let (temporary_directory, directory) = (tempfile::tempdir().unwrap(), Directory::default());
    let database = SqliteDatabase::open(&temporary_directory.path().join("database"), 1 << 20).unwrap();
    // This quota gives packs of 2 MiB, the least that is retained in place.
    let options = PackStoreOptions { cache_quota: 16 * MIB, memory_cache_bytes: 0 };
    let store = PackStore::open_simulated(Arc::new(directory.clone()), database, options).unwrap();
    let protection = store.protect(&[]);
    // They fill more packs than stay open.
    let ids = Vec::from_iter((0..340_u64).map(|number| {
        let bytes = number.to_le_bytes().repeat(MIB as usize / 8);
        let id = ObjectId::compute(&bytes);
        protection.add(id);
        block_on(store.put(id, bytes.into())).unwrap();
        id
    }));
    assert_eq!(block_on(store.retain(Retention::Replica, &ids[..2])), Ok(Vec::new()));
    assert!(ids[..2].iter().all(|id| directory.0.lock().durable_ids.contains(id)));
}
