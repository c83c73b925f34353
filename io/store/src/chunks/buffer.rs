//! Objects that are in memory only, because the disk cannot take them or cannot return its copy, or because they are
//! about to be retained.

use bytes::Bytes;
use hashlink::{LinkedHashMap, LruCache};
use meshdrive_core::ids::ObjectId;

const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Staged objects use at most this much, and leave the rest to those that the disk has refused.
const MAX_STAGED_BYTES: usize = 16 << 20;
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
        self.insert_within(MAX_BUFFERED_BYTES, id, object, is_protected)
    }

    /// Like [`Self::insert`], for an object that the disk can take instead.
    pub fn stage_object(&mut self, id: ObjectId, object: &[u8], is_protected: impl Fn(ObjectId) -> bool) -> bool {
        self.insert_within(MAX_STAGED_BYTES, id, object, is_protected)
    }

    fn insert_within(
        &mut self,
        max_bytes: usize,
        id: ObjectId,
        object: &[u8],
        is_protected: impl Fn(ObjectId) -> bool,
    ) -> bool {
        if self.objects.to_back(&id).is_some() {
            return true;
        }
        let entry_bytes = object.len() + ENTRY_OVERHEAD_BYTES;
        if self.used_bytes + entry_bytes > max_bytes {
            self.evict_objects(max_bytes / 2, is_protected);
        }
        let has_room = self.used_bytes + entry_bytes <= max_bytes;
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
