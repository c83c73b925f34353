//! Temporary exemption from eviction.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

/// The number of live protections of each object.
pub(super) type ProtectionCounts = Arc<Mutex<HashMap<ObjectId, u32>>>;

/// Keeps objects from being evicted until it is dropped, even above the cache quota.
pub struct Protection {
    counts: ProtectionCounts,
    ids: Mutex<HashSet<ObjectId>>,
}

impl Protection {
    pub(super) fn new(counts: &ProtectionCounts, ids: impl IntoIterator<Item = ObjectId>) -> Self {
        let protection = Self { counts: counts.clone(), ids: Mutex::default() };
        ids.into_iter().for_each(|id| protection.add(id));
        protection
    }

    /// Protects `id` too. It need not be stored yet.
    pub fn add(&self, id: ObjectId) {
        let mut ids = self.ids.lock();
        if ids.insert(id) {
            *self.counts.lock().entry(id).or_default() += 1;
        }
    }
}

impl Drop for Protection {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        for id in self.ids.get_mut().drain() {
            if let Entry::Occupied(entry) = counts.entry(id).and_modify(|count| *count -= 1)
                && *entry.get() == 0
            {
                entry.remove();
            }
        }
        if counts.is_empty() {
            counts.shrink_to_fit();
        }
    }
}
