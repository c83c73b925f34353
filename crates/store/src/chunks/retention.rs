//! Turns cache entries into durable objects: first their bytes are synced, then the index.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::ObjectId;

use super::index::{Location, WriteClass};
use super::pack_files::{Extent, PackId};
use super::packs::{ObjectCopy, Packs};
use super::reclamation::is_dense;
use super::{MAX_INLINE_WRITE_BYTES, Protection, Retention};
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

impl Packs {
    pub async fn retain_objects(
        self: &Arc<Self>,
        retention: Retention,
        ids: &[ObjectId],
    ) -> Result<Vec<ObjectId>, StorageError> {
        let _protection = Protection::new(&self.protection_counts, ids.iter().copied());
        let mut seen_ids = HashSet::new();
        let mut pending_ids: Vec<ObjectId> = ids.iter().copied().filter(|id| seen_ids.insert(*id)).collect();
        let mut missing_ids = Vec::new();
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
            let is_bulk = packs.values().map(count_bytes).sum::<u64>() >= BULK_BYTES;
            let class = if is_bulk { WriteClass::BulkDurable } else { WriteClass::SmallDurable };
            let tasks = stream::iter(packs).map(|(pack, entries)| self.retain_entries(retention, class, pack, entries));
            tasks.buffer_unordered(MAX_CONCURRENT_PACKS).try_collect::<()>().await?;
        }
        let change_count = self.index.lock().retention_change_count;
        self.sync_index(change_count).await.inspect_err(|_| self.request_eviction())?;
        Ok(missing_ids)
    }

    /// Returns the location of `id`, and adds `retention` to it if it is durable already.
    fn extend_retention(&self, retention: Retention, id: ObjectId) -> Option<Location> {
        let mut index = self.index.lock();
        let location = index.get_location(id).filter(|location| index.is_within_file(location.extent))?;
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
        let mut copies = if let Some(copies) = self.adopt_entries(pack, &entries)? {
            copies
        } else if count_bytes(&entries) <= MAX_INLINE_WRITE_BYTES && ids.iter().all(is_in_memory) {
            self.copy_objects(class, &ids)?
        } else {
            self.run_blocking(move |packs| packs.copy_objects(class, &ids)).await?
        };
        self.sync_copies(&copies).await?;
        if copies.iter().any(|copy| !copy.file.has_seen_all_writes) {
            copies = self.run_blocking(|packs| packs.select_intact_copies(copies)).await;
        }
        for copy in &copies {
            let mut index = self.index.lock();
            let old = index.get_location(copy.id);
            let retention_mask = old.map_or(0, |old| old.retention_mask) | retention as u8;
            index.replace_location(copy.id, old, Some(Location { extent: copy.extent, retention_mask }));
        }
        Ok(())
    }

    /// Reads `copies` back. The pack of a damaged one is marked, so that the next pass verifies and drops the object.
    fn select_intact_copies(&self, mut copies: Vec<ObjectCopy>) -> Vec<ObjectCopy> {
        copies.retain(|copy| {
            let is_intact = self.files.read_extent(copy.extent).is_ok_and(|bytes| ObjectId::compute(&bytes) == copy.id);
            self.index.lock().get_pack(copy.extent.pack).needs_verification |= !is_intact;
            is_intact
        });
        copies
    }

    /// Returns `entries` as their own copies if they are most of the large pack `id`, which spares writing them again.
    fn adopt_entries(&self, id: PackId, entries: &PackEntries) -> Result<Option<Vec<ObjectCopy>>, StorageError> {
        let (byte_count, mut index) = (count_bytes(entries), self.index.lock());
        let Some(pack) = index.packs.get(&id).filter(|pack| !pack.needs_verification && !pack.is_being_reclaimed)
        else {
            return Ok(None);
        };
        let (statistics, reservation) = (pack.statistics, pack.reservation.clone());
        if byte_count < BULK_BYTES || !is_dense(statistics.usage.retained_bytes + byte_count, statistics.length) {
            return Ok(None);
        }
        index.seal_pack(id);
        let file = self.files.open_pack(id, false).map_err(convert_io_error)?;
        let adopt_entry =
            |&(id, extent)| ObjectCopy { id, extent, file: file.clone(), _reservation: reservation.clone() };
        Ok(Some(entries.iter().map(adopt_entry).collect()))
    }
}
