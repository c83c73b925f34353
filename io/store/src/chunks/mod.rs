//! Chunks and index pages in append-only pack files, indexed in the [`Database`].

mod buffer;
mod disk;
mod disk_set;
mod index;
mod job_queue;
mod member_lists;
mod operations;
mod pack_directory;
mod pack_files;
mod packs;
mod retention;
mod upload_protections;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::Bytes;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Database, StorageError, Table};
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

use self::disk::Disk;
use self::disk_set::DiskSet;
use self::index::{Index, LOCATIONS, Location, WriteClass};
use self::job_queue::{IoMode, JobQueue};
use self::member_lists::MemberLists;
use self::pack_directory::SystemDirectory;
pub use self::pack_directory::{PackDescriptor, PackDirectory, PackId};
use self::pack_files::PackFiles;
use self::packs::Packs;
use self::packs::reclamation::Reclaimer;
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

/// The limits of a [`PackStore`].
#[derive(Clone, Copy, Debug)]
pub struct PackStoreOptions {
    /// Disk space for objects that are neither retained nor protected.
    pub cache_quota: u64,
    /// Memory for recently used objects.
    pub memory_cache_bytes: usize,
}

/// The [`ChunkStore`] of one peer, and its maintenance.
pub struct PackStore {
    packs: Arc<Packs>,
    cache_quota: u64,
    /// Selects the next overflow pack.
    overflow_count: AtomicU8,
    upload_protections: UploadProtections,
}

impl PackStore {
    /// The table from which [`PackStore::rebuild_index`] derives the store's others.
    pub const LOCATION_TABLE: Table = LOCATIONS;

    /// Completes the index of the packs in these directories, of which `database` has only some rows of
    /// [`PackStore::LOCATION_TABLE`].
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
        options: PackStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_on_disks(directory, &[], database, options)
    }

    /// Like [`PackStore::open`], with further packs in `extra_directories`, each of which is on a disk of its own.
    pub fn open_on_disks(
        directory: &Path,
        extra_directories: &[PathBuf],
        database: Arc<dyn Database>,
        options: PackStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        let directory = create_directory(directory, extra_directories)?;
        Self::open_with_mode(directory, database, options, IoMode::ThreadPool, None)
    }

    /// Like [`PackStore::open_on_disks`], for a server, whose copies may be the last ones. Its retained objects outlive the
    /// database, and it notices packs that have changed since the last run.
    pub fn open_for_replicas(
        directory: &Path,
        extra_directories: &[PathBuf],
        database: Arc<dyn Database>,
        options: PackStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        let (lists, directory) = (MemberLists::new(directory), create_directory(directory, extra_directories)?);
        Self::open_with_mode(directory, database, options, IoMode::ThreadPool, Some(lists))
    }

    /// Like [`PackStore::open`], for tests on virtual time: it uses no other thread and no clock, and
    /// reclaims space only in [`PackStore::reclaim_space`].
    pub fn open_synchronous(
        directory: &Path,
        database: Arc<dyn Database>,
        options: PackStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_simulated(create_directory(directory, &[])?, database, options)
    }

    /// Like [`PackStore::open_synchronous`], on the files of a simulated `directory`.
    pub fn open_simulated(
        directory: Arc<dyn PackDirectory>,
        database: Arc<dyn Database>,
        options: PackStoreOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_with_mode(directory, database, options, IoMode::CallingThread, None)
    }

    fn open_with_mode(
        directory: Arc<dyn PackDirectory>,
        database: Arc<dyn Database>,
        options: PackStoreOptions,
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

    fn choose_cache_class(&self, unwritten_bytes: u64) -> WriteClass {
        if unwritten_bytes < MIN_OVERFLOW_BACKLOG_BYTES || self.cache_quota < MIN_OVERFLOW_QUOTA {
            return WriteClass::Cache;
        }
        WriteClass::OverflowCache(self.overflow_count.fetch_add(1, Ordering::Relaxed) % OVERFLOW_PACK_COUNT)
    }

    /// Frees the copies of objects in memory. They stay on the disk, unless it did not take them.
    pub fn clear_memory_cache(&self) {
        self.packs.memory_cache.lock().clear();
        self.packs.buffer.lock().evict_objects(0, |id| self.packs.is_protected(id));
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

impl Drop for PackStore {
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
