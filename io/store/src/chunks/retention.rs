//! Turns cache entries into durable objects: first their bytes are synced, then the index.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::chunk_store::{Protection, Retention};
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::ObjectId;

use super::MAX_INLINE_WRITE_BYTES;
use super::index::{Index, Location, WriteClass};
use super::pack_directory::{Extent, PackId};
use super::packs::reclamation::is_dense;
use super::packs::{ObjectCopy, Packs};
use crate::blocking::run_disk_call;
use crate::error::convert_io_error;

/// Retaining this much is bulk work. It is above the largest small save, 1 MiB, with its index pages.
const BULK_BYTES: u64 = 2 << 20;
/// Packs that one call syncs or copies at a time.
const MAX_CONCURRENT_PACKS: usize = 2;

/// The cache entries of one pack that a call retains.
type PackEntries = Vec<(ObjectId, Extent)>;

fn count_bytes(entries: &PackEntries) -> u64 {
    entries.iter().map(|(_, extent)| extent.length).sum()
}

fn choose_durable_class(byte_count: u64) -> WriteClass {
    if byte_count >= BULK_BYTES { WriteClass::BulkDurable } else { WriteClass::SmallDurable }
}

impl Packs {
    /// See [`meshdrive_core::chunk_store::ChunkStore::write_back_pack`].
    pub async fn write_back_pack(&self, id: ObjectId) {
        let Some(Location { extent, .. }) = self.find_location(id) else { return };
        let is_due = |index: &Index| {
            index.is_open_for(WriteClass::BulkDurable, extent.pack)
                || (extent.offset >= BULK_BYTES && index.is_sealed(extent.pack))
        };
        let is_due = is_due(&self.index.lock());
        if is_due && let Ok(file) = run_disk_call(|| self.files.open_pack(extent.pack, false)) {
            // The descriptor reports a failure to the next sync too, and a later descriptor's copies are written again.
            file.sync().await.ok();
        }
    }

    pub async fn retain_objects(
        self: &Arc<Self>,
        retention: Retention,
        ids: &[ObjectId],
    ) -> Result<Vec<ObjectId>, StorageError> {
        let _protection = Protection::new(&self.protection_counts, ids.iter().copied());
        let mut seen_ids = HashSet::new();
        let mut pending_ids: Vec<ObjectId> = ids.iter().copied().filter(|id| seen_ids.insert(*id)).collect();
        let mut missing_ids = Vec::new();
        self.verify_objects(&pending_ids).await;
        self.retain_buffered_objects(retention, &pending_ids).await?;
        // A later pass finds the objects that an earlier one dropped as corrupt.
        while !pending_ids.is_empty() {
            let mut packs: BTreeMap<PackId, PackEntries> = BTreeMap::new();
            for id in std::mem::take(&mut pending_ids) {
                match self.extend_retention(retention, id) {
                    None => missing_ids.push(id),
                    Some(location) if location.is_retained() => {}
                    Some(Location { extent, .. }) => {
                        packs.entry(extent.pack).or_default().push((id, extent));
                        pending_ids.push(id);
                    }
                }
            }
            let byte_count = packs.values().map(count_bytes).sum();
            self.check_space(byte_count)?;
            let class = choose_durable_class(byte_count);
            let tasks = stream::iter(packs).map(|(pack, entries)| self.retain_entries(retention, class, pack, entries));
            tasks.buffer_unordered(MAX_CONCURRENT_PACKS).try_collect::<()>().await?;
        }
        let change_count = self.index.lock().retention_change_count;
        self.sync_index(change_count).await.inspect_err(|_| self.request_eviction())?;
        Ok(missing_ids)
    }

    /// Writes those of `ids` that are in memory only, directly to a durable pack.
    async fn retain_buffered_objects(
        self: &Arc<Self>,
        retention: Retention,
        ids: &[ObjectId],
    ) -> Result<(), StorageError> {
        let objects = Vec::from_iter(ids.iter().filter_map(|&id| Some((id, self.buffer.lock().get(id)?))));
        let mut new_objects = Vec::new();
        for (id, object) in objects.iter().cloned() {
            if self.needs_replacement(id) {
                self.replace_copy(id, object).await?;
            } else if !self.find_location(id).is_some_and(Location::is_retained) {
                new_objects.push((id, object));
            }
        }
        let byte_count = new_objects.iter().map(|(_, object)| object.len() as u64).sum();
        self.check_space(byte_count)?;
        let write_copies = move |packs: &Arc<Self>| -> Result<_, _> {
            new_objects
                .iter()
                .map(|(id, object)| packs.write_copy(choose_durable_class(byte_count), *id, object))
                .collect()
        };
        let is_short = byte_count <= MAX_INLINE_WRITE_BYTES;
        let copies = if is_short { write_copies(self) } else { self.run_blocking(write_copies).await };
        self.retain_copies(retention, copies?).await?;
        for (id, object) in objects {
            self.memory_cache.lock().insert(id, object.clone(), object.len());
            self.buffer.lock().remove(id);
        }
        Ok(())
    }

    /// Fails if retaining `byte_count` bytes of cache entries would use the reserve.
    fn check_space(self: &Arc<Self>, byte_count: u64) -> Result<(), StorageError> {
        if byte_count == 0 {
            return Ok(());
        }
        let space = self.disk.measure_space();
        if space.needs_eviction() {
            self.request_reclamation();
        }
        let has_room = |evictable_bytes| space.get_available_bytes(evictable_bytes) >= byte_count;
        if !has_room(0) && !has_room(self.count_evictable_bytes()) {
            self.disk.record_error("retain objects", None, &std::io::ErrorKind::StorageFull.into());
            return Err(StorageError::NoSpace);
        }
        Ok(())
    }

    /// Returns the location of `id`, and adds `retention` to it if it is durable already.
    fn extend_retention(&self, retention: Retention, id: ObjectId) -> Option<Location> {
        let mut index = self.index.lock();
        let location = index.get_location(id).filter(|&location| index.is_usable(location))?;
        if location.is_retained() && !location.has_retention(retention) {
            let retention_mask = location.retention_mask | retention as u8;
            index.replace_location(id, Some(location), Some(Location { retention_mask, ..location }));
        }
        Some(location)
    }

    async fn retain_entries(
        self: &Arc<Self>,
        retention: Retention,
        class: WriteClass,
        pack: PackId,
        entries: PackEntries,
    ) -> Result<(), StorageError> {
        let ids: Vec<ObjectId> = entries.iter().map(|(id, _)| *id).collect();
        let is_in_memory = |id| self.memory_cache.lock().get(id).is_some();
        let copies = if let Some(copies) = self.adopt_entries(pack, &entries)? {
            copies
        } else if count_bytes(&entries) <= MAX_INLINE_WRITE_BYTES && ids.iter().all(is_in_memory) {
            self.copy_objects(class, &ids)?
        } else {
            self.run_blocking(move |packs| packs.copy_objects(class, &ids)).await?
        };
        self.retain_copies(retention, copies).await
    }

    /// Syncs `copies`, and then points the index to them.
    async fn retain_copies(
        self: &Arc<Self>,
        retention: Retention,
        mut copies: Vec<ObjectCopy>,
    ) -> Result<(), StorageError> {
        if copies.iter().any(|copy| !copy.file.has_seen_all_writes) {
            copies = self.run_blocking(|packs| packs.rewrite_intact_copies(copies)).await?;
        }
        self.sync_copies(&copies).await?;
        for copy in &copies {
            let mut index = self.index.lock();
            let old = index.get_location(copy.id);
            let retention_mask = old.map_or(0, |old| old.with_quarantine(false).retention_mask) | retention as u8;
            index.replace_location(copy.id, old, Some(Location { extent: copy.extent, retention_mask }));
        }
        Ok(())
    }

    /// Reads `copies` back, and writes the intact ones again in place. After a failed write-back, the page cache has their
    /// bytes although the disk does not, and no sync would write them.
    ///
    /// The pack of a damaged one is marked, so that the next pass verifies and drops the object.
    fn rewrite_intact_copies(self: &Arc<Self>, copies: Vec<ObjectCopy>) -> Result<Vec<ObjectCopy>, StorageError> {
        let mut intact_copies = Vec::new();
        for copy in copies {
            let Extent { pack, offset, .. } = copy.extent;
            match self.files.read_extent(copy.extent).ok().filter(|bytes| ObjectId::compute(bytes) == copy.id) {
                Some(bytes) => {
                    copy.file.write_at(offset, &bytes).map_err(|error| self.handle_write_error(Some(pack), error))?;
                    intact_copies.push(copy);
                }
                None => self.index.lock().get_pack(pack).needs_verification = true,
            }
        }
        Ok(intact_copies)
    }

    /// Returns `entries` as their own copies if they are most of the large pack `id`, or if that takes retained objects
    /// anyway. That spares writing them again.
    fn adopt_entries(&self, id: PackId, entries: &PackEntries) -> Result<Option<Vec<ObjectCopy>>, StorageError> {
        let (byte_count, mut index) = (count_bytes(entries), self.index.lock());
        let Some(pack) = index.packs.get(&id).filter(|pack| !pack.needs_verification && !pack.is_being_reclaimed)
        else {
            return Ok(None);
        };
        let (statistics, reservation) = (pack.statistics, pack.reservation.clone());
        if !index.is_open_for(WriteClass::BulkDurable, id) {
            let used_bytes = statistics.usage.retained_bytes + byte_count;
            if used_bytes < BULK_BYTES || !is_dense(used_bytes, statistics.length) {
                return Ok(None);
            }
            index.seal_pack(id);
        }
        let file = self.files.open_pack(id, false).map_err(convert_io_error)?;
        let adopt_entry =
            |&(id, extent)| ObjectCopy { id, extent, file: file.clone(), _reservation: reservation.clone() };
        Ok(Some(entries.iter().map(adopt_entry).collect()))
    }
}
