//! A least-recently-used cache whose capacity is in bytes.

use std::borrow::Borrow;
use std::hash::Hash;

use hashlink::LruCache;

/// The approximate memory of one entry's list node, hash slot and allocation headers.
const ENTRY_OVERHEAD_BYTES: usize = 160;

pub(crate) struct ByteCache<K, V> {
    entries: LruCache<K, (V, usize)>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl<K: Eq + Hash, V: Clone> ByteCache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { entries: LruCache::new_unbounded(), used_bytes: 0, capacity_bytes }
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        self.entries.get(key).map(|(value, _)| value.clone())
    }

    /// Replaces the entry of `key` with one that owns `heap_bytes`, or with none if that exceeds the capacity.
    pub fn insert(&mut self, key: K, value: V, heap_bytes: usize) {
        self.remove(&key);
        let entry_bytes = heap_bytes + ENTRY_OVERHEAD_BYTES;
        if entry_bytes <= self.capacity_bytes {
            self.used_bytes += entry_bytes;
            self.entries.insert(key, (value, entry_bytes));
        }
        while self.used_bytes > self.capacity_bytes
            && let Some((_, (_, evicted_bytes))) = self.entries.remove_lru()
        {
            self.used_bytes -= evicted_bytes;
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.capacity_bytes);
    }

    /// Like [`ByteCache::insert`], but only if `key` has an entry.
    pub fn update<Q: Eq + Hash + ?Sized>(&mut self, key: &Q, value: &V, heap_bytes: usize)
    where
        K: Borrow<Q>,
    {
        if let Some((key, (_, entry_bytes))) = self.entries.remove_entry(key) {
            self.used_bytes -= entry_bytes;
            self.insert(key, value.clone(), heap_bytes);
        }
    }

    pub fn remove(&mut self, key: &K) {
        self.used_bytes -= self.entries.remove(key).map_or(0, |(_, entry_bytes)| entry_bytes);
    }
}
