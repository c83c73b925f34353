//! Temporary exemption from eviction.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::ids::ObjectId;

/// The number of live protections of each object.
pub type ProtectionCounts = Arc<Mutex<HashMap<ObjectId, u32>>>;

/// Keeps objects from being evicted until it is dropped, even above the cache quota.
pub struct Protection {
    counts: ProtectionCounts,
    ids: Mutex<HashSet<ObjectId>>,
}

impl Protection {
    /// Protects `ids` in the store that has `counts`.
    pub fn new(counts: &ProtectionCounts, ids: impl IntoIterator<Item = ObjectId>) -> Self {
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

    /// Ends this protection of `id`.
    pub fn remove(&self, id: ObjectId) {
        let mut ids = self.ids.lock();
        if ids.remove(&id) {
            decrement_count(&mut self.counts.lock(), id);
        }
    }
}

fn decrement_count(counts: &mut HashMap<ObjectId, u32>, id: ObjectId) {
    if let Entry::Occupied(entry) = counts.entry(id).and_modify(|count| *count -= 1)
        && *entry.get() == 0
    {
        entry.remove();
    }
}

impl Drop for Protection {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        self.ids.get_mut().drain().for_each(|id| decrement_count(&mut counts, id));
        if counts.is_empty() {
            counts.shrink_to_fit();
        }
    }
}
