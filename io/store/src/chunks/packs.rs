//! Operations that combine the index with the pack files.

mod probing;
mod quarantine;
pub(crate) mod reclamation;
mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bytes::Bytes;
use event_listener::Event;
use meshdrive_core::chunk_store::{ProtectionCounts, Usage};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Database, StorageError};
use meshdrive_core::ids::ObjectId;
use meshdrive_platform::is_transient_error;
use parking_lot::Mutex;

use self::reclamation::Reclaimer;
use super::buffer::ObjectBuffer;
use super::disk::Disk;
use super::index::{Index, LOCATIONS, Location, Pack, WriteClass};
use super::job_queue::{IoMode, JobQueue};
use super::pack_directory::{Extent, PackId};
use super::pack_files::{PackFile, PackFiles};
use crate::blocking::run_disk_call;
use crate::byte_cache::ByteCache;
use crate::error::convert_io_error;

/// A written copy of an object that the index may be pointed to. Its pack is not reclaimed while this exists.
pub(super) struct ObjectCopy {
    pub id: ObjectId,
    pub extent: Extent,
    /// The descriptor that wrote the copy, which is certain to report a failed write-back.
    pub file: Arc<PackFile>,
    pub _reservation: Arc<()>,
}

pub(super) struct Packs {
    pub database: Arc<dyn Database>,
    pub disk: Disk,
    pub files: PackFiles,
    pub index: DiskMutex<Index>,
    pub protection_counts: ProtectionCounts,
    pub memory_cache: Mutex<ByteCache<ObjectId, Bytes>>,
    /// Its lock is taken before that of `protection_counts`.
    pub buffer: Mutex<ObjectBuffer>,
    pub reclaimer: Reclaimer,
    /// Bounds the threads that read and write objects.
    pub io_queue: JobQueue,
    /// The bytes of the objects that wait in `io_queue` or are being written.
    pub unwritten_bytes: AtomicU64,
    pub corrupt_count: AtomicU64,
    /// The key of the last quarantined copy that was read again.
    pub quarantine_cursor: Mutex<Option<Vec<u8>>>,
    pub probe_count: AtomicU64,
    /// See [`super::ChunkStore::has_unverified_packs`].
    pub unverified_packs: Mutex<BTreeSet<PackId>>,
    /// Held while one of them is read.
    pub verification_lock: futures::lock::Mutex<()>,
    pub lost_pin_count: AtomicU64,
    pub pin_lost: Event,
    /// The value of [`Index::retention_change_count`] that is known to be durable.
    pub synced_change_count: AtomicU64,
    /// Counts the cache entries that were added to the index, and those of them whose rows are known to be durable.
    pub cache_entry_count: AtomicU64,
    pub synced_cache_entry_count: AtomicU64,
}

impl Packs {
    /// Runs `operation` on a thread that may block.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let packs = self.clone();
        self.io_queue.run_job(move || operation(&packs)).await
    }

    /// Returns the location of `id` unless its bytes are known to be missing or damaged.
    pub fn find_location(&self, id: ObjectId) -> Option<Location> {
        let location: Location = self.database.get_value(LOCATIONS, &id.0)?;
        if self.index.lock().is_usable(location) {
            return Some(location);
        }
        // The object may have moved, and its pack been deleted, since the read without the lock.
        let index = self.index.lock();
        index.get_location(id).filter(|&location| index.is_usable(location))
    }

    pub fn find_in_memory(&self, id: ObjectId) -> Option<Bytes> {
        let cached_object = self.memory_cache.lock().get(&id);
        cached_object.or_else(|| self.buffer.lock().get(id))
    }

    pub fn is_protected(&self, id: ObjectId) -> bool {
        self.protection_counts.lock().contains_key(&id)
    }

    /// Reads `id` from the disk and verifies it. See [`Self::reject_copy`] for a copy that fails.
    pub fn read_object(&self, id: ObjectId) -> io::Result<Option<Bytes>> {
        self.buffer.lock().unreadable_ids.remove(&id);
        while let Some(location) = self.database.get_value::<Location>(LOCATIONS, &id.0) {
            match self.files.read_extent(location.extent) {
                Ok(bytes) if ObjectId::compute(&bytes) == id => {
                    self.accept_copy(id, location);
                    return Ok(Some(bytes.into()));
                }
                Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                    self.disk.record_error("read a pack", Some(location.extent.pack), &error);
                    // Any other error means that the stored bytes may be lost.
                    if is_transient_error(&error) && !location.is_quarantined() {
                        self.buffer.lock().unreadable_ids.insert(id, ());
                        return Err(error);
                    }
                }
                _ => {}
            }
            if self.reject_copy(id, location.extent) {
                break;
            }
        }
        Ok(None)
    }

    /// Rejects the copies that end after their pack's file. An open descriptor would go on reading a deleted file.
    pub fn check_pack_files(&self) {
        let get_length = |(&id, pack): (&PackId, &Pack)| (id, pack.statistics.length);
        let index = self.index.lock();
        let used_packs = index.packs.iter().filter(|(_, pack)| pack.statistics.usage != Usage::default());
        let expected_lengths: Vec<_> = used_packs.map(get_length).collect();
        drop(index);
        for (pack, expected_length) in expected_lengths {
            if self.files.read_length(pack).is_none_or(|length| length >= expected_length) {
                continue;
            }
            // A write may be in progress. Indexed objects are written, so the length is read again after their rows.
            let read_extent = |id: ObjectId| Some((id, self.database.get_value::<Location>(LOCATIONS, &id.0)?.extent));
            let members: Vec<_> =
                Index::list_members(&*self.database, pack).into_iter().filter_map(read_extent).collect();
            let length = self.files.read_length(pack).unwrap_or(u64::MAX);
            for (id, extent) in members {
                if extent.pack == pack && extent.offset + extent.length > length {
                    self.index.lock().seal_pack(pack);
                    self.reject_copy(id, extent);
                }
            }
        }
    }

    pub fn write_copy(
        self: &Arc<Self>,
        class: WriteClass,
        id: ObjectId,
        bytes: &[u8],
    ) -> Result<ObjectCopy, StorageError> {
        let (extent, _reservation) = self.index.lock().allocate_extent(class, bytes.len() as u64);
        let write_bytes = |file: Arc<PackFile>| file.write_at(extent.offset, bytes).map(|()| file);
        let file = run_disk_call(|| self.files.open_pack(extent.pack, true).and_then(write_bytes));
        let copy = file.map(|file| ObjectCopy { id, extent, file, _reservation });
        copy.map_err(|error| {
            // The fault may be this file's alone.
            self.index.lock().seal_pack(extent.pack);
            self.request_reclamation();
            self.handle_write_error(Some(extent.pack), error)
        })
    }

    /// Writes a verified copy of each of `ids` that is stored and intact.
    pub fn copy_objects(
        self: &Arc<Self>,
        class: WriteClass,
        ids: &[ObjectId],
    ) -> Result<Vec<ObjectCopy>, StorageError> {
        let mut copies = Vec::new();
        for &id in ids {
            let cached_bytes = self.find_in_memory(id);
            let bytes = cached_bytes.map_or_else(|| self.read_object(id), |bytes| Ok(Some(bytes)));
            if let Some(bytes) = bytes.map_err(convert_io_error)? {
                copies.push(self.write_copy(class, id, &bytes)?);
            }
        }
        Ok(copies)
    }

    pub async fn sync_copies(self: &Arc<Self>, copies: &[ObjectCopy]) -> Result<(), StorageError> {
        let files: BTreeMap<PackId, _> = copies.iter().map(|copy| (copy.extent.pack, copy.file.clone())).collect();
        for (pack, file) in files {
            let start_time = Instant::now();
            let result = file.sync().await;
            if self.files.io_mode == IoMode::ThreadPool {
                self.disk.record_sync(start_time.elapsed());
            }
            // An open descriptor goes on writing and syncing a deleted file.
            let result = result.and_then(|()| match run_disk_call(|| self.files.read_length(pack)) {
                Some(0) if copies.iter().any(|copy| copy.extent.pack == pack && copy.extent.length > 0) => {
                    Err(io::ErrorKind::NotFound.into())
                }
                _ => Ok(()),
            });
            if let Err(error) = result {
                let mut index = self.index.lock();
                index.seal_pack(pack);
                index.get_pack(pack).needs_verification = true;
                drop(index);
                return Err(self.handle_write_error(Some(pack), error));
            }
            self.append_members(pack, copies);
        }
        Ok(())
    }

    /// Adds those of `copies` that are in `pack` to its member list. The index alone suffices, so a failure is only logged.
    fn append_members(&self, pack: PackId, copies: &[ObjectCopy]) {
        let members = copies.iter().filter(|copy| copy.extent.pack == pack).map(|copy| (copy.id, copy.extent));
        if let Some(lists) = &self.files.member_lists
            && let Err(error) = run_disk_call(|| lists.append_members(pack, members))
        {
            self.disk.record_error("write a list of members", None, &error);
        }
    }

    /// Makes the first `change_count` changes of retained objects durable in the index.
    pub async fn sync_index(&self, change_count: u64) -> Result<(), StorageError> {
        if self.synced_change_count.load(Ordering::SeqCst) < change_count {
            self.database.sync().await?;
            self.synced_change_count.fetch_max(change_count, Ordering::SeqCst);
        }
        Ok(())
    }

    pub fn handle_write_error(self: &Arc<Self>, pack: Option<PackId>, error: io::Error) -> StorageError {
        self.disk.record_error("write a pack", pack, &error);
        let error = convert_io_error(error);
        if error == StorageError::NoSpace {
            self.request_eviction();
        }
        error
    }
}
