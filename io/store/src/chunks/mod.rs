//! Chunks and index pages in append-only pack files, indexed in the [`Database`].

mod buffer;
mod disk;
mod disk_set;
mod index;
mod job_queue;
mod member_lists;
mod pack_directory;
mod pack_files;
mod packs;
mod protection;
mod retention;
mod upload_protections;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::Bytes;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Database, StorageError, Table, wait_until};
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::disk::Disk;
pub use self::disk::DiskHealth;
use self::disk_set::DiskSet;
use self::index::{Index, LOCATIONS, Location, PINNED_LOCATIONS, WriteClass};
use self::job_queue::{IoMode, JobQueue};
use self::member_lists::MemberLists;
use self::pack_directory::SystemDirectory;
pub use self::pack_directory::{PackDescriptor, PackDirectory, PackId};
use self::pack_files::PackFiles;
use self::packs::Packs;
use self::packs::reclamation::Reclaimer;
pub use self::protection::Protection;
use self::upload_protections::UploadProtections;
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
    upload_protections: UploadProtections,
}

impl ChunkStore {
    /// The table from which [`ChunkStore::rebuild_index`] derives the store's others.
    pub const LOCATION_TABLE: Table = LOCATIONS;

    /// Completes the index of the packs in these directories, of which `database` has only some rows of
    /// [`ChunkStore::LOCATION_TABLE`].
    pub fn rebuild_index(
        directory: &Path,
        extra_directories: &[PathBuf],
        database: Arc<dyn Database>,
    ) -> Result<(), OpenError> {
        let file_lengths = create_directory(directory, extra_directories)?.list_lengths();
        Index::rebuild(database, &file_lengths.map_err(|error| OpenError::from_io(directory, error))?);
        Ok(())
    }

    /// Opens or creates the store whose packs are in `directory` and whose index is in `database`.
    pub fn open(
        directory: &Path,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_on_disks(directory, &[], database, options)
    }

    /// Like [`ChunkStore::open`], with further packs in `extra_directories`, each of which is on a disk of its own.
    pub fn open_on_disks(
        directory: &Path,
        extra_directories: &[PathBuf],
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        let directory = create_directory(directory, extra_directories)?;
        Self::open_with_mode(directory, database, options, IoMode::ThreadPool, None)
    }

    /// Like [`ChunkStore::open_on_disks`], for a server, whose copies may be the last ones. Its retained objects outlive the
    /// database, and it notices packs that have changed since the last run.
    pub fn open_for_replicas(
        directory: &Path,
        extra_directories: &[PathBuf],
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        let (lists, directory) = (MemberLists::new(directory), create_directory(directory, extra_directories)?);
        Self::open_with_mode(directory, database, options, IoMode::ThreadPool, Some(lists))
    }

    /// Like [`ChunkStore::open`], for tests on virtual time: it uses no other thread and no clock, and
    /// reclaims space only in [`ChunkStore::reclaim_space`].
    pub fn open_synchronous(
        directory: &Path,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_simulated(create_directory(directory, &[])?, database, options)
    }

    /// Like [`ChunkStore::open_synchronous`], on the files of a simulated `directory`.
    pub fn open_simulated(
        directory: Arc<dyn PackDirectory>,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_with_mode(directory, database, options, IoMode::CallingThread, None)
    }

    fn open_with_mode(
        directory: Arc<dyn PackDirectory>,
        database: Arc<dyn Database>,
        options: ChunkStoreOptions,
        io_mode: IoMode,
        member_lists: Option<MemberLists>,
    ) -> Result<Arc<Self>, OpenError> {
        let convert_error = |error| OpenError::from_io(directory.get_path(), error);
        let file_lengths = directory.list_lengths().map_err(convert_error)?;
        if let Some(lists) = &member_lists {
            Index::import_members(database.clone(), &file_lengths, lists).map_err(convert_error)?;
        }
        let mut files = PackFiles::new(directory.clone(), io_mode);
        files.member_lists = member_lists;
        let (disk, mut index) =
            (Disk::new(directory.clone()), Index::load(database.clone(), &file_lengths, options.cache_quota));
        index.limit_pack_length(disk.measure_space().reserve_bytes);
        for &orphan in file_lengths.keys().filter(|pack| !index.packs.contains_key(pack)) {
            files.delete_pack(orphan).map_err(convert_error)?;
        }
        let has_packs = !index.packs.is_empty();
        let has_incomplete_pack = index.check_pack_lengths();
        let packs = Arc::new(Packs {
            disk,
            buffer: Mutex::default(),
            lost_pin_count: u64::from(has_incomplete_pack).into(),
            pin_lost: Default::default(),
            database,
            files,
            index: DiskMutex::new(index),
            protection_counts: Arc::default(),
            memory_cache: Mutex::new(ByteCache::new(options.memory_cache_bytes)),
            reclaimer: Reclaimer::new(options.cache_quota),
            io_queue: JobQueue::new(io_mode, MAX_IO_THREADS),
            unwritten_bytes: 0.into(),
            corrupt_count: 0.into(),
            probe_count: 0.into(),
            unverified_packs: Mutex::default(),
            verification_lock: Default::default(),
            quarantine_cursor: Mutex::default(),
            synced_change_count: 0.into(),
            cache_entry_count: 0.into(),
            synced_cache_entry_count: 0.into(),
        });
        let upload_protections = UploadProtections::load(&*packs.database, &packs.protection_counts);
        if packs.files.member_lists.is_some() {
            packs.compare_change_times();
        }
        if io_mode == IoMode::CallingThread {
            packs.reclaimer.close();
        } else if has_packs {
            packs.request_reclamation();
        }
        Ok(Arc::new(Self { packs, cache_quota: options.cache_quota, overflow_count: 0.into(), upload_protections }))
    }

    /// Stores `object`, whose hash the caller has verified to be `id`, as an evictable cache entry. It does not sync,
    /// unless it replaces a damaged copy that is retained.
    pub async fn put(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_in_class(None, id, object).await
    }

    /// Writes a long `object` to the pack of `class`, by default one of the cache.
    async fn put_in_class(&self, class: Option<WriteClass>, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        let is_intact = |location: Location| {
            location.is_retained()
                || self.packs.index.lock().packs.get(&location.extent.pack).is_some_and(|pack| !pack.needs_verification)
        };
        if self.packs.find_location(id).is_some_and(is_intact) {
            Ok(())
        } else if self.packs.needs_replacement(id) {
            self.packs.replace_copy(id, object).await
        } else if object.len() as u64 <= MAX_INLINE_WRITE_BYTES {
            add_cache_entry(&self.packs, WriteClass::Cache, id, object)
        } else {
            let length = object.len() as u64;
            let unwritten_bytes = self.packs.unwritten_bytes.fetch_add(length, Ordering::Relaxed);
            let class = class.unwrap_or_else(|| self.choose_cache_class(unwritten_bytes));
            scopeguard::defer! { self.packs.unwritten_bytes.fetch_sub(length, Ordering::Relaxed); }
            self.packs.run_blocking(move |packs| add_cache_entry(packs, class, id, object)).await
        }
    }

    /// Like [`ChunkStore::put`], but keeps `object` in a bounded buffer in memory if the disk is full or failing, so
    /// that it can still be read.
    pub async fn put_or_buffer(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_or_buffer_in_class(None, id, object).await
    }

    /// Like [`ChunkStore::put_or_buffer`], for an object that will probably be retained. It is written among retained
    /// objects, so [`ChunkStore::retain`] need not copy it, nor wait for it after [`ChunkStore::write_back_pack`].
    pub async fn put_for_retention(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_or_buffer_in_class(Some(WriteClass::BulkDurable), id, object).await
    }

    async fn put_or_buffer_in_class(
        &self,
        class: Option<WriteClass>,
        id: ObjectId,
        object: Bytes,
    ) -> Result<(), StorageError> {
        let result = if self.packs.buffer.lock().unreadable_ids.contains_key(&id) {
            Err(StorageError::Io(format!("the stored copy of object {id} cannot be read")))
        } else {
            self.put_in_class(class, id, object.clone()).await
        };
        result.or_else(|error| {
            let is_buffered = self.packs.buffer.lock().insert(id, &object, |id| self.packs.is_protected(id));
            is_buffered.then_some(()).ok_or(error)
        })
    }

    /// Keeps a short `object` in memory, so that [`ChunkStore::retain`] writes its only copy. Returns its ID, which it adds
    /// to `protection`, unless the caller has to [put](ChunkStore::put) it.
    pub fn stage_object(&self, object: &[u8], protection: &Protection) -> Option<ObjectId> {
        let id = (object.len() as u64 <= MAX_INLINE_WRITE_BYTES).then(|| ObjectId::compute(object))?;
        protection.add(id);
        self.packs.buffer.lock().stage_object(id, object, |id| self.packs.is_protected(id)).then_some(id)
    }

    /// Returns whether `id` is in memory, and waits for its first write.
    pub fn is_staged(&self, id: ObjectId) -> bool {
        self.packs.buffer.lock().get(id).is_some()
    }

    /// Makes the index rows of all cache entries durable, so that they outlive this process. Their bytes are not synced.
    pub async fn sync_cache_index(&self) -> Result<(), StorageError> {
        let entry_count = self.packs.cache_entry_count.load(Ordering::SeqCst);
        if self.packs.synced_cache_entry_count.load(Ordering::SeqCst) < entry_count {
            self.packs.database.sync().await?;
            self.packs.synced_cache_entry_count.fetch_max(entry_count, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Returns [`ChunkStoreOptions::cache_quota`].
    pub fn get_cache_quota(&self) -> u64 {
        self.cache_quota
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

    /// Returns the object with the hash `id`. A copy that fails verification is dropped, or quarantined if it is retained.
    pub async fn get(&self, id: ObjectId) -> Option<Bytes> {
        if let Some(object) = self.packs.find_in_memory(id) {
            return Some(object);
        }
        let object = self.read_from_disk(id).await?;
        self.packs.memory_cache.lock().insert(id, object.clone(), object.len());
        Some(object)
    }

    /// Like [`ChunkStore::get`], but neither reads nor fills the memory cache. A scrub uses it.
    pub async fn read_from_disk(&self, id: ObjectId) -> Option<Bytes> {
        self.packs.database.get(LOCATIONS, &id.0)?;
        self.packs.run_blocking(move |packs| packs.read_object(id)).await.ok()?
    }

    /// Frees the copies of objects in memory. They stay on the disk, unless it did not take them.
    pub fn clear_memory_cache(&self) {
        self.packs.memory_cache.lock().clear();
        self.packs.buffer.lock().evict_objects(0, |id| self.packs.is_protected(id));
    }

    /// Returns whether a copy of `id` is stored and its last read did not fail, without verifying it.
    pub fn contains(&self, id: ObjectId) -> bool {
        let buffer = self.packs.buffer.lock();
        let (is_buffered, is_unreadable) = (buffer.get(id).is_some(), buffer.unreadable_ids.contains_key(&id));
        drop(buffer);
        is_buffered || !is_unreadable && self.packs.find_location(id).is_some()
    }

    /// Returns whether `id` is on the disk with `retention`, without verifying it. A cache entry does not count.
    pub fn is_retained(&self, retention: Retention, id: ObjectId) -> bool {
        self.packs.find_location(id).is_some_and(|location| location.has_retention(retention))
    }

    /// Returns the bytes of `id`, if it is on the disk.
    pub fn get_length(&self, id: ObjectId) -> Option<u64> {
        self.packs.find_location(id).map(|location| location.extent.length)
    }

    /// Returns whether `id` was retained with `retention` and has not been released, even if its copy is damaged.
    pub fn has_retention(&self, retention: Retention, id: ObjectId) -> bool {
        self.packs.index.lock().get_location(id).is_some_and(|location| location.has_retention(retention))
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
                index.replace_location(id, Some(old), old.without_retention(retention));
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

    /// Returns whether the database was lost, and the replicas were found in the packs. Whatever named them is lost too, so
    /// none may be released before [`ChunkStore::finish_import`].
    pub fn has_imported_replicas(&self) -> bool {
        self.packs.files.member_lists.is_some() && Index::has_imported_members(&*self.packs.database)
    }

    /// Records that the imported replicas that are still needed are known again.
    pub fn finish_import(&self) {
        Index::finish_import(&*self.packs.database);
    }

    /// Returns the bytes of all stored objects.
    pub fn get_usage(&self) -> Usage {
        self.packs.index.lock().packs.values().fold(Usage::default(), |total, pack| Usage {
            retained_bytes: total.retained_bytes + pack.statistics.usage.retained_bytes,
            cached_bytes: total.cached_bytes + pack.statistics.usage.cached_bytes,
        })
    }

    /// Returns the number of copies dropped or quarantined since the store was opened.
    pub fn get_corrupt_count(&self) -> u64 {
        self.packs.corrupt_count.load(Ordering::SeqCst)
    }

    /// Returns a number that rises whenever a retained object is lost, also while the store was closed.
    ///
    /// It is stored in the database, so it may be compared only with values that the same database holds.
    pub fn get_loss_count(&self) -> u64 {
        Index::read_loss_count(&*self.packs.database)
    }

    /// Returns a number that rises whenever a pinned object is quarantined. It starts above 0 if a pack was incomplete.
    pub fn get_lost_pin_count(&self) -> u64 {
        self.packs.lost_pin_count.load(Ordering::SeqCst)
    }

    /// Returns [`ChunkStore::get_lost_pin_count`] as soon as it differs from `known_count`.
    pub async fn wait_for_lost_pins(&self, known_count: u64) -> u64 {
        wait_until(&self.packs.pin_lost, || Some(self.get_lost_pin_count()).filter(|&count| count != known_count)).await
    }

    /// Returns the free space, speed and recent errors of the disk. It visits the statistics of every pack.
    pub fn get_health(&self) -> DiskHealth {
        self.packs.disk.measure_health(self.get_usage().retained_bytes, self.packs.count_evictable_bytes())
    }

    /// Returns [`DiskHealth::is_impaired`] in constant time, with the space of the last [`ChunkStore::get_health`].
    pub fn is_impaired(&self) -> bool {
        self.packs.disk.get_last_health().is_impaired()
    }

    /// Returns whether so little space is free that the cache is evicted whatever its quota.
    pub fn needs_eviction(&self) -> bool {
        self.packs.disk.measure_space().needs_eviction()
    }

    /// Counts `byte_count` of metadata toward the cache quota, instead of the last call's. Metadata cannot be evicted, so
    /// it takes at most 3/4 of the quota.
    pub fn charge_metadata(&self, byte_count: u64) {
        self.packs.charge_metadata(byte_count);
    }

    /// Evicts and compacts packs as the background thread does, for a store that was opened without one.
    pub async fn reclaim_space(&self) {
        self.packs.reclaim_packs(&mut BTreeSet::new(), false, || false).await;
    }

    /// Reads some quarantined copies again. Those that are intact count as stored again.
    pub async fn reread_quarantined_copies(&self) {
        if self.packs.index.lock().packs.values().any(|pack| pack.quarantined_count > 0) {
            self.packs.run_blocking(|packs| packs.reread_quarantined_copies()).await;
        }
    }

    /// Reads a byte of one retained copy, and if that fails, quarantines the copies in all packs that cannot be read.
    pub async fn probe_retained_copies(&self) {
        self.packs.run_blocking(|packs| packs.probe_retained_copies()).await;
    }

    /// Drops or quarantines the objects of the pack files that were deleted or truncated.
    pub async fn check_pack_files(&self) {
        self.packs.run_blocking(|packs| packs.check_pack_files()).await;
    }

    /// Frees space if another program has filled the disk, and measures the disk again. A server calls it often.
    pub async fn maintain_disk(&self) {
        let maintain_disk = |packs: &Arc<Packs>| {
            if packs.disk.measure_space().needs_eviction() {
                packs.request_reclamation();
            }
            if let Err(error) = packs.disk.adjust_ballast().and_then(|()| packs.disk.probe_if_slow()) {
                packs.disk.record_error("write beside the packs", None, &error);
            }
        };
        self.packs.run_blocking(maintain_disk).await;
        self.get_health();
    }
}

impl Drop for ChunkStore {
    fn drop(&mut self) {
        self.packs.reclaimer.close();
    }
}

fn create_directory(path: &Path, extra_paths: &[PathBuf]) -> Result<Arc<dyn PackDirectory>, OpenError> {
    let directory = SystemDirectory::create(path).map_err(|error| OpenError::from_io(path, error))?;
    Ok(if extra_paths.is_empty() { Arc::new(directory) } else { Arc::new(DiskSet::open(directory, extra_paths)?) })
}

fn add_cache_entry(packs: &Arc<Packs>, class: WriteClass, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
    let space = packs.disk.measure_space();
    if space.needs_eviction() {
        packs.request_reclamation();
    }
    if !space.admits_cache_entry(object.len() as u64) {
        return Err(packs.handle_write_error(None, io::ErrorKind::StorageFull.into()));
    }
    let copy = packs.write_copy(class, id, &object)?;
    let (extent, mut index) = (copy.extent, packs.index.lock());
    let old = index.get_location(id);
    if !old.is_some_and(Location::is_retained) {
        index.replace_location(id, old, Some(Location { extent, retention_mask: 0 }));
        packs.cache_entry_count.fetch_add(1, Ordering::SeqCst);
    }
    packs.memory_cache.lock().insert(id, object, extent.length as usize);
    drop(copy);
    if index.is_sealed(extent.pack) {
        packs.request_reclamation();
    }
    Ok(())
}
