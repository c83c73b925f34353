//! Objects that are in memory only, because the disk cannot take them or cannot return its copy.

use bytes::Bytes;
use hashlink::{LinkedHashMap, LruCache};
use meshdrive_core::ids::ObjectId;

const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The approximate memory of one entry besides its object.
const ENTRY_OVERHEAD_BYTES: usize = 160;
const MAX_UNREADABLE_COUNT: usize = 1 << 16;

pub(super) struct ObjectBuffer {
    /// Oldest first.
    objects: LinkedHashMap<ObjectId, Bytes>,
    used_bytes: usize,
    /// The objects whose last read from the disk failed for a cause that passes, so that their copies stay indexed.
    pub unreadable_ids: LruCache<ObjectId, ()>,
}

impl Default for ObjectBuffer {
    fn default() -> Self {
        Self { objects: LinkedHashMap::new(), used_bytes: 0, unreadable_ids: LruCache::new(MAX_UNREADABLE_COUNT) }
    }
}

impl ObjectBuffer {
    pub fn get(&self, id: ObjectId) -> Option<Bytes> {
        self.objects.get(&id).cloned()
    }

    /// Returns `false` if the protected objects leave no room for `object`.
    pub fn insert(&mut self, id: ObjectId, object: &[u8], is_protected: impl Fn(ObjectId) -> bool) -> bool {
        self.remove(id);
        let entry_bytes = object.len() + ENTRY_OVERHEAD_BYTES;
        if self.used_bytes + entry_bytes > MAX_BUFFERED_BYTES {
            self.evict_objects(MAX_BUFFERED_BYTES / 2, is_protected);
        }
        let has_room = self.used_bytes + entry_bytes <= MAX_BUFFERED_BYTES;
        if has_room {
            // `object` may be a slice of a much larger message.
            self.objects.insert(id, Bytes::copy_from_slice(object));
            self.used_bytes += entry_bytes;
        }
        has_room
    }

    pub fn remove(&mut self, id: ObjectId) {
        self.used_bytes -= self.objects.remove(&id).map_or(0, |object| object.len() + ENTRY_OVERHEAD_BYTES);
    }

    /// Drops the oldest unprotected objects until at most `target_bytes` are used.
    pub fn evict_objects(&mut self, target_bytes: usize, is_protected: impl Fn(ObjectId) -> bool) {
        let ids: Vec<ObjectId> = self.objects.keys().copied().filter(|&id| !is_protected(id)).collect();
        for id in ids {
            if self.used_bytes > target_bytes {
                self.remove(id);
            }
        }
    }
}
