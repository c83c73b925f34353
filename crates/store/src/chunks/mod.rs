//! Chunks and index pages in append-only pack files, indexed in the [`Database`].

mod index;
mod job_queue;
mod pack_files;
mod packs;
mod protection;
mod reclamation;
mod retention;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::Bytes;
use meshdrive_core::environment::{Database, StorageError};
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::index::{Index, LOCATIONS, Location, PINNED_LOCATIONS, WriteClass};
use self::job_queue::{IoMode, JobQueue};
use self::pack_files::PackFiles;
use self::packs::Packs;
pub use self::protection::Protection;
use self::reclamation::Reclaimer;
use crate::OpenError;
use crate::byte_cache::ByteCache;

/// Copying this much into the page cache costs about as much as handing the work to another thread.
const MAX_INLINE_WRITE_BYTES: u64 = 64 << 10;
/// Reads and writes of objects that run at a time, each on a thread that ends when idle.
const MAX_IO_THREADS: usize = 6;
/// While this much waits for the disk, cache entries go to [`OVERFLOW_PACK_COUNT`] packs at once.
const MIN_OVERFLOW_BACKLOG_BYTES: u64 = 2 << 20;
const OVERFLOW_PACK_COUNT: u8 = 4;
/// The quota is checked only when a pack is full, so it must be far larger than the overflow packs.
const MIN_OVERFLOW_QUOTA: u64 = 1 << 30;
/// Index rows that [`ChunkStore::list_retained`] reads at a time.
const SCAN_ROW_COUNT: usize = 512;

/// The limits of a [`ChunkStore`].
#[derive(Clone, Copy, Debug)]
pub struct ChunkStoreOptions {
    /// Disk space for objects that are neither retained nor protected.
    pub cache_quota: u64,
    /// Memory for recently used objects.
    pub memory_cache_bytes: usize,
}

/// A reason to keep an object. It is evictable again when every reason is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// This peer gave a receipt for it.
    Replica = 1,
    /// It belongs to a pinned path.
    Pin = 2,
}

/// Bytes of stored objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Replicas and pins.
    pub retained_bytes: u64,
    /// All other objects.
    pub cached_bytes: u64,
}

/// The encrypted objects of one peer.
pub struct ChunkStore {
    packs: Arc<Packs>,
    cache_quota: u64,
    /// Selects the next overflow pack.
    overflow_count: AtomicU8,
}

impl ChunkStore {
    /// Opens or creates the store whose packs are in `directory` and whose index is in `database`.
    pub fn open(
        directory: &Path,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_with_mode(directory, database, options, IoMode::ThreadPool)
    }

    /// Like [`ChunkStore::open`], for tests on virtual time: it uses no other thread, and so never reclaims space.
    pub fn open_synchronous(
        directory: &Path,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_with_mode(directory, database, options, IoMode::CallingThread)
    }

    fn open_with_mode(
        directory: &Path,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
        io_mode: IoMode,
    ) -> Result<Arc<Self>, OpenError> {
        let convert_error = |error| OpenError::from_io(directory, error);
        let files = PackFiles::open(directory, io_mode).map_err(convert_error)?;
        let file_lengths = files.list_lengths().map_err(convert_error)?;
        let index = Index::load(database.clone(), &file_lengths, options.cache_quota);
        for &orphan in file_lengths.keys().filter(|pack| !index.packs.contains_key(pack)) {
            files.delete_pack(orphan).map_err(convert_error)?;
        }
        let has_packs = !index.packs.is_empty();
        let packs = Arc::new(Packs {
            database,
            files,
            index: Mutex::new(index),
            protection_counts: Arc::default(),
            memory_cache: Mutex::new(ByteCache::new(options.memory_cache_bytes)),
            reclaimer: Reclaimer::new(options.cache_quota),
            io_queue: JobQueue::new(io_mode, MAX_IO_THREADS),
            unwritten_bytes: 0.into(),
            corrupt_count: 0.into(),
            synced_change_count: 0.into(),
        });
        if io_mode == IoMode::CallingThread {
            packs.reclaimer.close();
        } else if has_packs {
            packs.request_reclamation();
        }
        Ok(Arc::new(Self { packs, cache_quota: options.cache_quota, overflow_count: 0.into() }))
    }

    /// Stores `object`, whose hash the caller has verified to be `id`, as an evictable cache entry. It does not sync.
    pub async fn put(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        let is_intact = |location: Location| {
            location.is_retained()
                || self.packs.index.lock().packs.get(&location.extent.pack).is_some_and(|pack| !pack.needs_verification)
        };
        if self.packs.find_location(id).is_some_and(is_intact) {
            Ok(())
        } else if object.len() as u64 <= MAX_INLINE_WRITE_BYTES {
            add_cache_entry(&self.packs, WriteClass::Cache, id, object)
        } else {
            let length = object.len() as u64;
            let class = self.choose_cache_class(self.packs.unwritten_bytes.fetch_add(length, Ordering::Relaxed));
            scopeguard::defer! { self.packs.unwritten_bytes.fetch_sub(length, Ordering::Relaxed); }
            self.packs.run_blocking(move |packs| add_cache_entry(packs, class, id, object)).await
        }
    }

    fn choose_cache_class(&self, unwritten_bytes: u64) -> WriteClass {
        if unwritten_bytes < MIN_OVERFLOW_BACKLOG_BYTES || self.cache_quota < MIN_OVERFLOW_QUOTA {
            return WriteClass::Cache;
        }
        WriteClass::OverflowCache(self.overflow_count.fetch_add(1, Ordering::Relaxed) % OVERFLOW_PACK_COUNT)
    }

    /// Returns the bytes of the objects that [`ChunkStore::put`] holds in memory until the disk takes them.
    pub fn get_unwritten_bytes(&self) -> u64 {
        self.packs.unwritten_bytes.load(Ordering::Relaxed)
    }

    /// Returns the object with the hash `id`. A copy that fails verification is dropped, even if it is retained.
    pub async fn get(&self, id: ObjectId) -> Option<Bytes> {
        if let Some(object) = self.packs.memory_cache.lock().get(&id) {
            return Some(object);
        }
        let object = self.read_from_disk(id).await?;
        self.packs.memory_cache.lock().insert(id, object.clone(), object.len());
        Some(object)
    }

    /// Like [`ChunkStore::get`], but neither reads nor fills the memory cache. A scrub uses it.
    pub async fn read_from_disk(&self, id: ObjectId) -> Option<Bytes> {
        self.packs.database.get(LOCATIONS, &id.0)?;
        let result = self.packs.run_blocking(move |packs| packs.read_object(id)).await;
        result.inspect_err(|error| tracing::warn!(%id, %error, "cannot read an object")).ok()?
    }

    /// Frees the copies of objects in memory. They stay on the disk.
    pub fn clear_memory_cache(&self) {
        self.packs.memory_cache.lock().clear();
    }

    /// Returns whether a copy of `id` is stored, without verifying it.
    pub fn contains(&self, id: ObjectId) -> bool {
        self.packs.find_location(id).is_some()
    }

    /// Keeps `ids`, stored or not yet, from being evicted until the result is dropped.
    pub fn protect(&self, ids: impl IntoIterator<Item = ObjectId>) -> Protection {
        Protection::new(&self.packs.protection_counts, ids)
    }

    /// Makes `ids` durable and exempt from eviction, and returns those that are missing or corrupt.
    ///
    /// Objects that are retained already are not read again. A cache entry of an earlier run is verified first.
    pub async fn retain(&self, retention: Retention, ids: &[ObjectId]) -> Result<Vec<ObjectId>, StorageError> {
        self.packs.retain_objects(retention, ids).await
    }

    /// Ends `retention` of `ids`. An object with no other retention becomes a cache entry.
    pub fn release(&self, retention: Retention, ids: &[ObjectId]) {
        let mut has_released = false;
        for &id in ids {
            let mut index = self.packs.index.lock();
            if let Some(old) = index.get_location(id).filter(|location| location.has_retention(retention)) {
                let retention_mask = old.retention_mask & !(retention as u8);
                index.replace_location(id, Some(old), Some(Location { retention_mask, ..old }));
                has_released = true;
            }
        }
        if has_released {
            self.packs.request_reclamation();
        }
    }

    /// Iterates over the IDs with `retention` that are greater than `after`, in non-empty pages that are read on demand.
    pub fn iterate_retained_pages(
        &self,
        retention: Retention,
        mut after: Option<ObjectId>,
    ) -> impl Iterator<Item = Vec<ObjectId>> {
        std::iter::from_fn(move || {
            let page = self.list_retained(retention, after, SCAN_ROW_COUNT);
            after = Some(*page.last()?);
            Some(page)
        })
    }

    /// Returns, in order, the first `limit` IDs with `retention` that are greater than `after`.
    pub fn list_retained(&self, retention: Retention, after: Option<ObjectId>, limit: usize) -> Vec<ObjectId> {
        let table = if retention == Retention::Pin { PINNED_LOCATIONS } else { LOCATIONS };
        let (mut ids, mut last_key) = (Vec::new(), after.map(|id| id.0.to_vec()));
        while ids.len() < limit {
            let rows = self.packs.database.scan_prefix::<Location>(table, &[], last_key.as_deref(), SCAN_ROW_COUNT);
            let Some((key, _)) = rows.last() else { break };
            last_key = Some(key.clone());
            let retained_rows = rows.into_iter().filter(|(_, location)| location.has_retention(retention));
            ids.extend(retained_rows.filter_map(|(key, _)| key.try_into().ok().map(ObjectId)));
        }
        ids.truncate(limit);
        ids
    }

    /// Returns the bytes of all stored objects.
    pub fn get_usage(&self) -> Usage {
        self.packs.index.lock().packs.values().fold(Usage::default(), |total, pack| Usage {
            retained_bytes: total.retained_bytes + pack.statistics.usage.retained_bytes,
            cached_bytes: total.cached_bytes + pack.statistics.usage.cached_bytes,
        })
    }

    /// Returns the number of copies dropped as corrupt since the store was opened.
    pub fn get_corrupt_count(&self) -> u64 {
        self.packs.corrupt_count.load(Ordering::SeqCst)
    }
}

impl Drop for ChunkStore {
    fn drop(&mut self) {
        self.packs.reclaimer.close();
    }
}

fn add_cache_entry(packs: &Arc<Packs>, class: WriteClass, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
    let copy = packs.write_copy(class, id, &object)?;
    let (extent, mut index) = (copy.extent, packs.index.lock());
    let old = index.get_location(id);
    if !old.is_some_and(|old| old.is_retained() && index.is_within_file(old.extent)) {
        index.replace_location(id, old, Some(Location { extent, retention_mask: 0 }));
    }
    packs.memory_cache.lock().insert(id, object, extent.length as usize);
    drop(copy);
    if index.is_sealed(extent.pack) {
        packs.request_reclamation();
    }
    Ok(())
}
