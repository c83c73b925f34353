//! The calls of protocol code.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use bytes::Bytes;
use meshdrive_core::chunk_store::{ChunkStore, DiskHealth, Protection, Retention, Usage};
use meshdrive_core::environment::{StorageError, wait_until};
use meshdrive_core::ids::ObjectId;

use super::index::{Index, LOCATIONS, Location, PINNED_LOCATIONS, WriteClass};
use super::{MAX_INLINE_WRITE_BYTES, PackStore};

/// Index rows that [`ChunkStore::list_retained`] reads at a time.
const SCAN_ROW_COUNT: usize = 512;

#[async_trait]
impl ChunkStore for PackStore {
    async fn put(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_in_class(None, id, object).await
    }

    async fn put_or_buffer(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_or_buffer_in_class(None, id, object).await
    }

    async fn put_for_retention(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError> {
        self.put_or_buffer_in_class(Some(WriteClass::BulkDurable), id, object).await
    }

    fn stage_object(&self, object: &[u8], protection: &Protection) -> Option<ObjectId> {
        let id = (object.len() as u64 <= MAX_INLINE_WRITE_BYTES).then(|| ObjectId::compute(object))?;
        protection.add(id);
        self.packs.buffer.lock().stage_object(id, object, |id| self.packs.is_protected(id)).then_some(id)
    }

    fn is_staged(&self, id: ObjectId) -> bool {
        self.packs.buffer.lock().get(id).is_some()
    }

    async fn sync_cache_index(&self) -> Result<(), StorageError> {
        let entry_count = self.packs.cache_entry_count.load(Ordering::SeqCst);
        if self.packs.synced_cache_entry_count.load(Ordering::SeqCst) < entry_count {
            self.packs.database.sync().await?;
            self.packs.synced_cache_entry_count.fetch_max(entry_count, Ordering::SeqCst);
        }
        Ok(())
    }

    fn get_cache_quota(&self) -> u64 {
        self.cache_quota
    }

    fn get_unwritten_bytes(&self) -> u64 {
        self.packs.unwritten_bytes.load(Ordering::Relaxed)
    }

    async fn get(&self, id: ObjectId) -> Option<Bytes> {
        if let Some(object) = self.packs.find_in_memory(id) {
            return Some(object);
        }
        let object = self.read_from_disk(id).await?;
        self.packs.memory_cache.lock().insert(id, object.clone(), object.len());
        Some(object)
    }

    async fn read_from_disk(&self, id: ObjectId) -> Option<Bytes> {
        self.packs.database.get(LOCATIONS, &id.0)?;
        self.packs.run_blocking(move |packs| packs.read_object(id)).await.ok()?
    }

    fn contains(&self, id: ObjectId) -> bool {
        let buffer = self.packs.buffer.lock();
        let (is_buffered, is_unreadable) = (buffer.get(id).is_some(), buffer.unreadable_ids.contains_key(&id));
        drop(buffer);
        is_buffered || !is_unreadable && self.packs.find_location(id).is_some()
    }

    fn is_retained(&self, retention: Retention, id: ObjectId) -> bool {
        self.packs.find_location(id).is_some_and(|location| location.has_retention(retention))
    }

    fn get_length(&self, id: ObjectId) -> Option<u64> {
        self.packs.find_location(id).map(|location| location.extent.length)
    }

    fn has_retention(&self, retention: Retention, id: ObjectId) -> bool {
        self.packs.index.lock().get_location(id).is_some_and(|location| location.has_retention(retention))
    }

    fn protect(&self, ids: &[ObjectId]) -> Protection {
        Protection::new(&self.packs.protection_counts, ids.iter().copied())
    }

    async fn retain(&self, retention: Retention, ids: &[ObjectId]) -> Result<Vec<ObjectId>, StorageError> {
        self.packs.retain_objects(retention, ids).await
    }

    fn release(&self, retention: Retention, ids: &[ObjectId]) {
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

    fn list_retained(&self, retention: Retention, after: Option<ObjectId>, limit: usize) -> Vec<ObjectId> {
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

    fn has_imported_replicas(&self) -> bool {
        self.packs.files.member_lists.is_some() && Index::has_imported_members(&*self.packs.database)
    }

    fn finish_import(&self) {
        Index::finish_import(&*self.packs.database);
    }

    fn get_usage(&self) -> Usage {
        self.packs.index.lock().packs.values().fold(Usage::default(), |total, pack| Usage {
            retained_bytes: total.retained_bytes + pack.statistics.usage.retained_bytes,
            cached_bytes: total.cached_bytes + pack.statistics.usage.cached_bytes,
        })
    }

    fn get_corrupt_count(&self) -> u64 {
        self.packs.corrupt_count.load(Ordering::SeqCst)
    }

    fn get_loss_count(&self) -> u64 {
        Index::read_loss_count(&*self.packs.database)
    }

    fn get_lost_pin_count(&self) -> u64 {
        self.packs.lost_pin_count.load(Ordering::SeqCst)
    }

    async fn wait_for_lost_pins(&self, known_count: u64) -> u64 {
        wait_until(&self.packs.pin_lost, || Some(self.get_lost_pin_count()).filter(|&count| count != known_count)).await
    }

    fn get_health(&self) -> DiskHealth {
        self.packs.disk.measure_health(self.get_usage().retained_bytes, self.packs.count_evictable_bytes())
    }

    fn is_impaired(&self) -> bool {
        self.packs.disk.get_last_health().is_impaired()
    }

    fn needs_eviction(&self) -> bool {
        self.packs.disk.measure_space().needs_eviction()
    }

    fn has_unverified_packs(&self) -> bool {
        !self.packs.unverified_packs.lock().is_empty()
    }

    fn record_open_packs(&self) {
        let packs = self.packs.index.lock().unrecorded_packs.clone();
        packs.into_iter().for_each(|pack| self.packs.record_change_time(pack, self.packs.files.read_change_time(pack)));
    }

    async fn verify_objects(&self, ids: &[ObjectId]) {
        self.packs.verify_objects(ids).await;
    }

    async fn write_back_pack(&self, id: ObjectId) {
        self.packs.write_back_pack(id).await;
    }

    fn protect_upload(&self, upload_id: u64) -> Arc<Protection> {
        self.upload_protections.protect_upload(upload_id, &self.packs.protection_counts)
    }

    fn store_upload_protection(&self, upload_id: u64, id: ObjectId) {
        self.upload_protections.store_protection(&*self.packs.database, upload_id, id);
    }

    fn list_protected_uploads(&self) -> Vec<u64> {
        self.upload_protections.list_uploads()
    }

    fn release_upload(&self, upload_id: u64) {
        self.upload_protections.release_upload(&*self.packs.database, upload_id);
    }
}
