//! Returns space to the file system: moves what must stay out of a pack, then deletes the pack's file.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::ObjectId;
use parking_lot::{Condvar, Mutex};

use super::Packs;
use crate::chunks::index::{Index, Location, PackStatistics, WriteClass};
use crate::chunks::pack_directory::PackId;

/// The delay before a pack that was in use, or could not be compacted, is examined again.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns whether `used_bytes` are at least 3/4 of `pack_length`. Such a pack is not compacted, so freeing one byte
/// copies fewer than three.
pub(crate) fn is_dense(used_bytes: u64, pack_length: u64) -> bool {
    pack_length > 0 && used_bytes * 4 >= pack_length * 3
}

/// Returns whether most of a pack was released or has moved, so that it is worth compacting even below the quota.
fn is_sparse(pack: PackStatistics) -> bool {
    2 * if pack.was_retained { pack.usage.retained_bytes } else { pack.usage.cached_bytes } < pack.length
}

/// What happens to the cache entries of a reclaimed pack that no protection covers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CachePolicy {
    Evict,
    Keep,
}

#[derive(Default)]
struct ReclaimerState {
    /// The thread exists only while there is work.
    thread: Option<JoinHandle<()>>,
    is_running: bool,
    is_requested: bool,
    is_disk_full: bool,
    is_closed: bool,
}

pub(crate) struct Reclaimer {
    cache_quota: u64,
    /// The part of `cache_quota` that metadata takes.
    metadata_bytes: AtomicU64,
    state: Mutex<ReclaimerState>,
    state_changed: Condvar,
}

impl Reclaimer {
    pub fn new(cache_quota: u64) -> Self {
        Self { cache_quota, metadata_bytes: AtomicU64::new(0), state: Mutex::default(), state_changed: Condvar::new() }
    }

    /// Stops the thread after its current pack.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let thread = state.thread.take();
        drop(state);
        self.state_changed.notify_one();
        if thread.is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the reclamation thread panicked");
        }
    }
}

impl Packs {
    /// Returns the bytes that evicting the whole cache would free.
    pub fn count_evictable_bytes(&self) -> u64 {
        let index = self.index.lock();
        let packs = index.packs.values().filter(|pack| pack.quarantined_count == 0).map(|pack| pack.statistics);
        let candidates = packs.filter(|pack| !is_dense(pack.usage.retained_bytes, pack.length));
        candidates.map(|pack| pack.length - pack.usage.retained_bytes).sum()
    }

    /// See [`crate::PackStore::charge_metadata`].
    pub fn charge_metadata(self: &Arc<Self>, byte_count: u64) {
        let byte_count = byte_count.min(self.reclaimer.cache_quota / 4 * 3);
        if self.reclaimer.metadata_bytes.swap(byte_count, Ordering::Relaxed) < byte_count {
            self.request_reclamation();
        }
    }

    /// Evicts the oldest cache pack even below the quota, because the disk is full.
    pub fn request_eviction(self: &Arc<Self>) {
        self.reclaimer.state.lock().is_disk_full = true;
        self.request_reclamation();
    }

    /// Enforces the quota and compacts sparse packs, in the background.
    pub fn request_reclamation(self: &Arc<Self>) {
        let mut state = self.reclaimer.state.lock();
        state.is_requested = true;
        self.reclaimer.state_changed.notify_one();
        if !state.is_running && !state.is_closed {
            let packs = self.clone();
            match std::thread::Builder::new().name("reclamation".into()).spawn(move || packs.run_reclamation()) {
                Ok(thread) => (state.thread, state.is_running) = (Some(thread), true),
                Err(error) => tracing::warn!(%error, "cannot start the reclamation thread"),
            }
        }
    }

    fn run_reclamation(self: &Arc<Self>) {
        let mut deferred_packs = BTreeSet::new();
        let mut retry_time = Instant::now() + RETRY_DELAY;
        let mut state = self.reclaimer.state.lock();
        while !state.is_closed && (state.is_requested || !deferred_packs.is_empty()) {
            if !state.is_requested {
                self.reclaimer.state_changed.wait_until(&mut state, retry_time);
            }
            if Instant::now() >= retry_time {
                deferred_packs.clear();
                retry_time = Instant::now() + RETRY_DELAY;
            }
            state.is_requested = false;
            let is_disk_full = std::mem::take(&mut state.is_disk_full);
            drop(state);
            block_on(self.reclaim_packs(&mut deferred_packs, is_disk_full, || self.reclaimer.state.lock().is_closed));
            state = self.reclaimer.state.lock();
        }
        state.is_running = false;
    }

    /// Reclaims packs until none is worth it or `is_closed` holds. Those that must wait are added to `deferred_packs`.
    pub async fn reclaim_packs(
        self: &Arc<Self>,
        deferred_packs: &mut BTreeSet<PackId>,
        mut is_disk_full: bool,
        is_closed: impl Fn() -> bool,
    ) {
        while let Some((pack, cache_policy)) = self.select_pack(deferred_packs, is_disk_full)
            && !is_closed()
        {
            let result = self.reclaim_pack(pack, cache_policy).await;
            if result.inspect_err(|error| tracing::debug!(pack, %error, "cannot reclaim a pack")) == Ok(true) {
                is_disk_full = false;
            } else {
                deferred_packs.insert(pack);
            }
        }
    }

    /// Selects a sparse pack or, above the quota, the oldest one that is not dense with retained objects.
    fn select_pack(&self, deferred_packs: &BTreeSet<PackId>, is_disk_full: bool) -> Option<(PackId, CachePolicy)> {
        let is_disk_full = is_disk_full || self.disk.measure_space().needs_eviction();
        let index = self.index.lock();
        let packs = index.packs.iter().filter(|(_, pack)| pack.quarantined_count == 0);
        let packs = packs.map(|(&id, pack)| (id, pack.statistics));
        let candidates: Vec<_> = packs
            .filter(|(id, pack)| !is_dense(pack.usage.retained_bytes, pack.length) && !deferred_packs.contains(id))
            .collect();
        if let Some(&(id, pack)) = candidates.iter().find(|(id, pack)| is_sparse(*pack) && index.is_sealed(*id)) {
            return Some((id, if pack.was_retained || is_disk_full { CachePolicy::Evict } else { CachePolicy::Keep }));
        }
        let cache_bytes: u64 = candidates.iter().map(|(_, pack)| pack.length - pack.usage.retained_bytes).sum();
        // The quota is checked when a pack is sealed, so there must be room for the next one.
        let metadata_bytes = self.reclaimer.metadata_bytes.load(Ordering::Relaxed);
        let is_over_quota = cache_bytes + index.cache_pack_bytes + metadata_bytes > self.reclaimer.cache_quota;
        candidates.first().filter(|_| is_over_quota || is_disk_full).map(|(id, _)| (*id, CachePolicy::Evict))
    }

    /// Empties and deletes `pack`. Returns `false` if it is being written, is dense with protected objects, or has a
    /// quarantined one.
    async fn reclaim_pack(self: &Arc<Self>, pack: PackId, cache_policy: CachePolicy) -> Result<bool, StorageError> {
        if !self.begin_reclamation(pack) {
            return Ok(false);
        }
        let (mut retained_ids, mut cached_ids) = (Vec::new(), Vec::new());
        for id in Index::list_members(&*self.database, pack) {
            let (mut index, protection_counts) = (self.index.lock(), self.protection_counts.lock());
            let Some(location) = index.get_location(id).filter(|location| location.extent.pack == pack) else {
                continue;
            };
            if location.is_retained() {
                retained_ids.push(id);
            } else if cache_policy == CachePolicy::Keep || protection_counts.contains_key(&id) {
                cached_ids.push(id);
            } else {
                self.memory_cache.lock().remove(&id);
                index.replace_location(id, Some(location), None);
            }
        }
        self.relocate_objects(pack, WriteClass::Cache, &cached_ids).await?;
        self.relocate_objects(pack, WriteClass::BulkDurable, &retained_ids).await?;
        if !Index::list_members(&*self.database, pack).is_empty() {
            return Ok(false);
        }
        let last_relocation = self.index.lock().get_pack(pack).last_relocation;
        self.sync_index(last_relocation).await?;
        self.files.delete_pack(pack).map_err(|error| self.handle_write_error(Some(pack), error))?;
        self.index.lock().remove_pack(pack);
        Ok(true)
    }

    /// If this returns `true`, the pack gains no member and none of its cache entries becomes retained in place.
    fn begin_reclamation(&self, id: PackId) -> bool {
        let mut protected_ids = Index::list_members(&*self.database, id);
        protected_ids.retain(|member| self.is_protected(*member));
        let locations = protected_ids.into_iter().filter_map(|member| self.find_location(member));
        let protected_bytes: u64 =
            locations.filter(|location| !location.is_retained()).map(|location| location.extent.length).sum();
        let mut index = self.index.lock();
        let pack = index.get_pack(id);
        let used_bytes = pack.statistics.usage.retained_bytes + protected_bytes;
        if Arc::strong_count(&pack.reservation) > 1 || is_dense(used_bytes, pack.statistics.length) {
            return false;
        }
        pack.is_being_reclaimed = true;
        index.seal_pack(id);
        true
    }

    async fn relocate_objects(
        self: &Arc<Self>,
        pack: PackId,
        class: WriteClass,
        ids: &[ObjectId],
    ) -> Result<(), StorageError> {
        let copies = self.copy_objects(class, ids)?;
        if class != WriteClass::Cache {
            self.sync_copies(&copies).await?;
        }
        for copy in &copies {
            let mut index = self.index.lock();
            if let Some(old) = index.get_location(copy.id).filter(|location| location.extent.pack == pack) {
                let new = Location { extent: copy.extent, ..old.with_quarantine(false) };
                index.replace_location(copy.id, Some(old), Some(new));
            }
        }
        Ok(())
    }
}
