//! Sets aside the retained copies that fail a read.
//!
//! Such a copy may be the last one, and the fault may pass: a link is reset, or a disk is mounted again. So it stops
//! counting as stored, but keeps its row and its bytes until it reads again, is durably replaced, or is released.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::ObjectId;

use super::Packs;
use crate::chunks::index::{LOCATIONS, Location, QUARANTINED_LOCATIONS, WriteClass};
use crate::chunks::pack_directory::Extent;

/// The quarantined copies that one round reads at most.
const MAX_REREAD_COUNT: usize = 1024;
/// A round ends after this many failures, because the read of a bad sector takes seconds.
const MAX_FAILED_REREAD_COUNT: usize = 16;

impl Packs {
    /// Quarantines the damaged copy of `id` at `extent` if it is retained, and otherwise drops it. Returns `false` if the
    /// object has moved.
    pub(super) fn reject_copy(&self, id: ObjectId, extent: Extent) -> bool {
        let mut index = self.index.lock();
        let Some(location) = index.get_location(id).filter(|location| location.extent == extent) else { return false };
        if location.is_retained() {
            // The descriptor may belong to a deleted file, or to a disk that has been mounted again.
            index.seal_pack(extent.pack);
            self.files.close_pack(extent.pack);
        }
        if location.is_quarantined() {
            return true;
        }
        self.memory_cache.lock().remove(&id);
        index.replace_location(id, Some(location), location.is_retained().then(|| location.with_quarantine(true)));
        self.corrupt_count.fetch_add(1, Ordering::SeqCst);
        drop(index);
        // Cache entries are not synced, so a power loss damages thousands of them.
        if location.is_retained() {
            tracing::warn!(%id, pack = extent.pack, offset = extent.offset, "dropped a corrupt object into quarantine");
        }
        if location.has_retention(Retention::Pin) {
            self.lost_pin_count.fetch_add(1, Ordering::SeqCst);
            self.pin_lost.notify(usize::MAX);
        }
        true
    }

    /// Ends the quarantine of the copy of `id` at `location`, which has just been verified.
    pub(super) fn accept_copy(&self, id: ObjectId, location: Location) {
        if !location.is_quarantined() {
            return;
        }
        let (mut index, Extent { pack, offset, length }) = (self.index.lock(), location.extent);
        if let Some(old) = index.get_location(id).filter(|old| old.extent == location.extent) {
            index.replace_location(id, Some(old), Some(old.with_quarantine(false)));
            if let Some(recovered_length) = &mut index.get_pack(pack).recovered_length {
                *recovered_length = (offset + length).max(*recovered_length);
            }
            tracing::info!(%id, pack, offset, "a quarantined object is readable again");
        }
    }

    /// Reads the next quarantined copies again.
    pub fn reread_quarantined_copies(&self) {
        let mut cursor = self.quarantine_cursor.lock();
        let rows =
            self.database.scan_prefix::<Location>(QUARANTINED_LOCATIONS, &[], cursor.as_deref(), MAX_REREAD_COUNT);
        let (is_last_page, mut failure_count) = (rows.len() < MAX_REREAD_COUNT, 0);
        for (key, _) in rows {
            let is_intact = key[..].try_into().is_ok_and(|id| matches!(self.read_object(ObjectId(id)), Ok(Some(_))));
            failure_count += usize::from(!is_intact);
            *cursor = Some(key);
            if failure_count == MAX_FAILED_REREAD_COUNT {
                return;
            }
        }
        cursor.take_if(|_| is_last_page);
    }

    /// Returns whether `id` is retained, but its copy is missing or damaged.
    pub fn needs_replacement(&self, id: ObjectId) -> bool {
        let location = self.database.get_value::<Location>(LOCATIONS, &id.0);
        location.is_some_and(|location| location.is_retained() && !self.index.lock().is_usable(location))
    }

    /// Replaces the damaged copy of `id` by a synced one of `object`, with the same retention.
    pub async fn replace_copy(self: &Arc<Self>, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        let bytes = object.clone();
        let write_copy = move |packs: &Arc<Self>| {
            if !packs.disk.measure_space().admits_cache_entry(bytes.len() as u64) {
                return Err(packs.handle_write_error(None, io::ErrorKind::StorageFull.into()));
            }
            packs.write_copy(WriteClass::BulkDurable, id, &bytes)
        };
        let copy = self.run_blocking(write_copy).await?;
        self.sync_copies(std::slice::from_ref(&copy)).await?;
        let mut index = self.index.lock();
        let old = index.get_location(id);
        let retention_mask = old.map_or(0, |old| old.with_quarantine(false).retention_mask);
        index.replace_location(id, old, Some(Location { extent: copy.extent, retention_mask }));
        self.memory_cache.lock().insert(id, object, copy.extent.length as usize);
        drop((index, copy));
        self.request_reclamation();
        Ok(())
    }
}
