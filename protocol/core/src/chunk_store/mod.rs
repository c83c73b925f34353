//! What protocol code needs from the store of a peer's encrypted objects.

mod disk_health;
mod protection;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::disk_health::{DiskHealth, SLOW_SYNC_LATENCY};
pub use self::protection::{Protection, ProtectionCounts};
use crate::environment::StorageError;
use crate::ids::ObjectId;

/// The IDs in one page of `iterate_retained_pages`.
const PAGE_LENGTH: usize = 512;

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

/// The encrypted objects of one peer, in pack files.
#[async_trait]
pub trait ChunkStore: Send + Sync {
    /// Stores `object`, whose hash the caller has verified to be `id`, as an evictable cache entry. It does not sync,
    /// unless it replaces a damaged copy that is retained.
    async fn put(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError>;

    /// Like [`ChunkStore::put`], but keeps `object` in a bounded buffer in memory if the disk is full or failing, so
    /// that it can still be read.
    async fn put_or_buffer(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError>;

    /// Like [`ChunkStore::put_or_buffer`], for an object that will probably be retained. It is written among retained
    /// objects, so [`ChunkStore::retain`] need not copy it, nor wait for it after [`ChunkStore::write_back_pack`].
    async fn put_for_retention(&self, id: ObjectId, object: Bytes) -> Result<(), StorageError>;

    /// Keeps a short `object` in memory, so that [`ChunkStore::retain`] writes its only copy. Returns its ID, which it adds
    /// to `protection`, unless the caller has to [put](ChunkStore::put) it.
    fn stage_object(&self, object: &[u8], protection: &Protection) -> Option<ObjectId>;

    /// Returns whether `id` is in memory, and waits for its first write.
    fn is_staged(&self, id: ObjectId) -> bool;

    /// Makes the index rows of all cache entries durable, so that they outlive this process. Their bytes are not synced.
    async fn sync_cache_index(&self) -> Result<(), StorageError>;

    /// Returns the disk space for objects that are neither retained nor protected.
    fn get_cache_quota(&self) -> u64;

    /// Returns the bytes of the objects that [`ChunkStore::put`] holds in memory until the disk takes them.
    fn get_unwritten_bytes(&self) -> u64;

    /// Returns the object with the hash `id`. A copy that fails verification is dropped, or quarantined if it is retained.
    async fn get(&self, id: ObjectId) -> Option<Bytes>;

    /// Like [`ChunkStore::get`], but neither reads nor fills the memory cache. A scrub uses it.
    async fn read_from_disk(&self, id: ObjectId) -> Option<Bytes>;

    /// Returns whether a copy of `id` is stored and its last read did not fail, without verifying it.
    fn contains(&self, id: ObjectId) -> bool;

    /// Returns whether `id` is on the disk with `retention`, without verifying it. A cache entry does not count.
    fn is_retained(&self, retention: Retention, id: ObjectId) -> bool;

    /// Returns the bytes of `id`, if it is on the disk.
    fn get_length(&self, id: ObjectId) -> Option<u64>;

    /// Returns whether `id` was retained with `retention` and has not been released, even if its copy is damaged.
    fn has_retention(&self, retention: Retention, id: ObjectId) -> bool;

    /// Keeps `ids`, stored or not yet, from being evicted until the result is dropped.
    fn protect(&self, ids: &[ObjectId]) -> Protection;

    /// Makes `ids` durable and exempt from eviction, and returns those that are missing or corrupt.
    ///
    /// Objects that are retained already are not read again. A cache entry of an earlier run is verified first.
    async fn retain(&self, retention: Retention, ids: &[ObjectId]) -> Result<Vec<ObjectId>, StorageError>;

    /// Ends `retention` of `ids`. An object with no other retention becomes a cache entry.
    fn release(&self, retention: Retention, ids: &[ObjectId]);

    /// Returns, in order, the first `limit` IDs with `retention` that are greater than `after`.
    fn list_retained(&self, retention: Retention, after: Option<ObjectId>, limit: usize) -> Vec<ObjectId>;

    /// Returns whether the database was lost, and the replicas were found in the packs. Whatever named them is lost too, so
    /// none may be released before [`ChunkStore::finish_import`].
    fn has_imported_replicas(&self) -> bool;

    /// Records that the imported replicas that are still needed are known again.
    fn finish_import(&self);

    /// Returns the bytes of all stored objects.
    fn get_usage(&self) -> Usage;

    /// Returns the number of copies dropped or quarantined since the store was opened.
    fn get_corrupt_count(&self) -> u64;

    /// Returns a number that rises whenever a retained object is lost, also while the store was closed.
    ///
    /// It is stored in the database, so it may be compared only with values that the same database holds.
    fn get_loss_count(&self) -> u64;

    /// Returns a number that rises whenever a pinned object is quarantined. It starts above 0 if a pack was incomplete.
    fn get_lost_pin_count(&self) -> u64;

    /// Returns [`ChunkStore::get_lost_pin_count`] as soon as it differs from `known_count`.
    async fn wait_for_lost_pins(&self, known_count: u64) -> u64;

    /// Returns the free space, speed and recent errors of the disk. It visits the statistics of every pack.
    fn get_health(&self) -> DiskHealth;

    /// Returns [`DiskHealth::is_impaired`] in constant time, with the space of the last [`ChunkStore::get_health`].
    fn is_impaired(&self) -> bool;

    /// Returns whether so little space is free that the cache is evicted whatever its quota.
    fn needs_eviction(&self) -> bool;

    /// Syncs the pack of the cache entry `id` if that is large and takes no more objects, or is for retained ones.
    ///
    /// The disk then writes a long upload while it arrives, and [`ChunkStore::retain`] has little left to sync.
    async fn write_back_pack(&self, id: ObjectId);

    /// Returns whether a pack with retained objects may have changed before the start, and has not been read since.
    fn has_unverified_packs(&self) -> bool;

    /// Records the change times of the packs that are still open, before a clean stop. A later write changes them again.
    fn record_open_packs(&self);

    /// Reads the unverified packs that contain `ids`, which quarantines their damaged objects.
    async fn verify_objects(&self, ids: &[ObjectId]);

    /// Returns the protection of `upload_id`, which lasts until [`Self::release_upload`].
    fn protect_upload(&self, upload_id: u64) -> Arc<Protection>;

    /// Makes the protection of `upload_id` cover `id` after a restart too. It does not sync.
    fn store_upload_protection(&self, upload_id: u64, id: ObjectId);

    /// Returns the uploads that have a protection, in ascending order.
    fn list_protected_uploads(&self) -> Vec<u64>;

    /// Ends the protection of `upload_id`.
    fn release_upload(&self, upload_id: u64);
}

impl dyn ChunkStore + '_ {
    /// Iterates over the IDs with `retention` that are greater than `after`, in non-empty pages that are read on demand.
    pub fn iterate_retained_pages(
        &self,
        retention: Retention,
        mut after: Option<ObjectId>,
    ) -> impl Iterator<Item = Vec<ObjectId>> {
        std::iter::from_fn(move || {
            let page = self.list_retained(retention, after, PAGE_LENGTH);
            after = Some(*page.last()?);
            Some(page)
        })
    }
}
