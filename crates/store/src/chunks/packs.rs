//! Operations that combine the index with the pack files.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use meshdrive_core::environment::{Database, StorageError};
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

use super::index::{Index, LOCATIONS, Location, WriteClass};
use super::job_queue::JobQueue;
use super::pack_files::{Extent, PackFile, PackFiles, PackId};
use super::protection::ProtectionCounts;
use super::reclamation::Reclaimer;
use crate::byte_cache::ByteCache;
use crate::error::convert_io_error;

/// `EIO` on Linux and macOS: the disk cannot read a sector.
const MEDIA_ERROR_CODE: i32 = 5;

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
    pub files: PackFiles,
    pub index: Mutex<Index>,
    pub protection_counts: ProtectionCounts,
    pub memory_cache: Mutex<ByteCache<ObjectId, Bytes>>,
    pub reclaimer: Reclaimer,
    /// Bounds the threads that read and write objects.
    pub io_queue: JobQueue,
    /// The bytes of the objects that wait in `io_queue` or are being written.
    pub unwritten_bytes: AtomicU64,
    pub corrupt_count: AtomicU64,
    /// The value of [`Index::retention_change_count`] that is known to be durable.
    pub synced_change_count: AtomicU64,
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

    /// Returns the location of `id` unless its bytes are known to be missing.
    pub fn find_location(&self, id: ObjectId) -> Option<Location> {
        let location: Location = self.database.get_value(LOCATIONS, &id.0)?;
        if self.index.lock().is_within_file(location.extent) {
            return Some(location);
        }
        // The object may have moved, and its pack been deleted, since the read without the lock.
        let index = self.index.lock();
        index.get_location(id).filter(|location| index.is_within_file(location.extent))
    }

    /// Reads `id` from the disk and verifies it. A corrupt copy is dropped.
    pub fn read_object(&self, id: ObjectId) -> io::Result<Option<Bytes>> {
        while let Some(Location { extent, .. }) = self.database.get_value(LOCATIONS, &id.0) {
            match self.files.read_extent(extent) {
                Ok(bytes) if ObjectId::compute(&bytes) == id => return Ok(Some(bytes.into())),
                Err(error) if !is_data_loss(&error) => return Err(error),
                _ => {}
            }
            let mut index = self.index.lock();
            if let Some(location) = index.get_location(id).filter(|location| location.extent == extent) {
                // Cache entries are not synced, so a power loss damages thousands of them.
                if location.is_retained() {
                    tracing::warn!(%id, pack = extent.pack, offset = extent.offset, "dropped a corrupt object");
                }
                self.corrupt_count.fetch_add(1, Ordering::SeqCst);
                self.memory_cache.lock().remove(&id);
                index.replace_location(id, Some(location), None);
            }
        }
        Ok(None)
    }

    pub fn write_copy(
        self: &Arc<Self>,
        class: WriteClass,
        id: ObjectId,
        bytes: &[u8],
    ) -> Result<ObjectCopy, StorageError> {
        let (extent, _reservation) = self.index.lock().allocate_extent(class, bytes.len() as u64);
        let file =
            self.files.open_pack(extent.pack, true).and_then(|file| file.write_at(extent.offset, bytes).map(|()| file));
        let copy = file.map(|file| ObjectCopy { id, extent, file, _reservation });
        copy.map_err(|error| self.handle_write_error(error))
    }

    /// Writes a verified copy of each of `ids` that is stored and intact.
    pub fn copy_objects(
        self: &Arc<Self>,
        class: WriteClass,
        ids: &[ObjectId],
    ) -> Result<Vec<ObjectCopy>, StorageError> {
        let mut copies = Vec::new();
        for &id in ids {
            let cached_bytes = self.memory_cache.lock().get(&id);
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
            if let Err(error) = file.sync().await {
                let mut index = self.index.lock();
                index.seal_pack(pack);
                index.get_pack(pack).needs_verification = true;
                return Err(self.handle_write_error(error));
            }
        }
        Ok(())
    }

    /// Makes the first `change_count` changes of retained objects durable in the index.
    pub async fn sync_index(&self, change_count: u64) -> Result<(), StorageError> {
        if self.synced_change_count.load(Ordering::SeqCst) < change_count {
            self.database.sync().await?;
            self.synced_change_count.fetch_max(change_count, Ordering::SeqCst);
        }
        Ok(())
    }

    fn handle_write_error(self: &Arc<Self>, error: io::Error) -> StorageError {
        let error = convert_io_error(error);
        if error == StorageError::NoSpace {
            self.request_eviction();
        }
        error
    }
}

/// Tells lost data from errors that pass, such as a lack of descriptors.
fn is_data_loss(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(MEDIA_ERROR_CODE)
}
