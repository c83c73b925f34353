//! Starts only the downloads that fit on the disk, since the link may be paid by the byte.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::content_tree::Tree;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::ids::FileKey;

pub(super) struct PinSpace {
    store: Arc<dyn ChunkStore>,
    /// What the running downloads will retain.
    reserved_bytes: DiskMutex<u64>,
}

pub(super) struct SpaceReservation<'a> {
    space: &'a PinSpace,
    byte_count: u64,
}

impl PinSpace {
    pub fn new(store: Arc<dyn ChunkStore>) -> Self {
        Self { store, reserved_bytes: DiskMutex::default() }
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.store.get_health().available_bytes.saturating_sub(*self.reserved_bytes.lock())
    }

    /// Returns whether one of `blocked`, which has the bytes that each file needs, would fit with `freed_bytes` more.
    pub fn would_admit(&self, blocked: &BTreeMap<FileKey, u64>, freed_bytes: u64) -> bool {
        blocked.values().min().is_some_and(|&needed| needed <= self.get_available_bytes().saturating_add(freed_bytes))
    }

    /// Returns the further space that retaining `chunks` takes.
    pub async fn count_needed_bytes(&self, chunks: &[Tree]) -> u64 {
        let (mut byte_count, mut counted_ids) = (0, HashSet::new());
        for (id, length) in chunks.iter().flat_map(Tree::iterate_objects).collect::<Vec<_>>() {
            tokio::task::consume_budget().await;
            let is_retained = |reason| self.store.is_retained(reason, id);
            if counted_ids.insert(id) && ![Retention::Pin, Retention::Replica].into_iter().any(is_retained) {
                byte_count = length.saturating_add(byte_count);
            }
        }
        byte_count
    }

    pub fn reserve_bytes(&self, byte_count: u64) -> Option<SpaceReservation<'_>> {
        let mut reserved_bytes = self.reserved_bytes.lock();
        if byte_count > 0 && *reserved_bytes + byte_count > self.store.get_health().available_bytes {
            return None;
        }
        *reserved_bytes += byte_count;
        Some(SpaceReservation { space: self, byte_count })
    }
}

impl Drop for SpaceReservation<'_> {
    fn drop(&mut self) {
        *self.space.reserved_bytes.lock() -= self.byte_count;
    }
}
