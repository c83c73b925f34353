//! Decides whether a rename may replace a file.
//!
//! Samba calls `stat` on the target, compares the result with the client's `ReplaceIfExists`, and then calls a plain `rename`.
//! So the client has agreed only if that `stat` has found a file.

use hashlink::LruCache;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use crate::volume::Volume;

const MAX_PATH_COUNT: usize = 4096;
/// One lookup for Samba's `stat`, and one for its `rename`. The kernel caches no name of a gateway's file.
const REQUIRED_LOOKUP_COUNT: u8 = 2;

/// The number of consecutive successful lookups, by thread ID and path.
pub(super) struct LookupCounts(Mutex<LruCache<(u32, DrivePath), u8>>);

impl Default for LookupCounts {
    fn default() -> Self {
        Self(LruCache::new(MAX_PATH_COUNT).into())
    }
}

impl Volume {
    /// Records the result of the kernel's lookup of `path` for the thread.
    pub(in crate::volume) fn record_gateway_lookup(&self, thread_id: u32, path: DrivePath, is_found: bool) {
        let Some(gateway) = self.gateway.get() else { return };
        let (key, mut counts) = ((thread_id, path), gateway.lookup_counts.0.lock());
        let count = counts.remove(&key).unwrap_or(0);
        if is_found {
            counts.insert(key, count.saturating_add(1));
        }
    }

    /// Returns whether the thread's rename of a file to `path` must fail if `path` exists, because Samba has found no file there.
    pub(in crate::volume) fn is_unexpected_target(&self, thread_id: u32, path: &DrivePath) -> bool {
        let Some(gateway) = self.gateway.get() else { return false };
        let (key, mut counts) = ((thread_id, path.clone()), gateway.lookup_counts.0.lock());
        let is_unexpected = counts.get(&key).is_none_or(|count| *count < REQUIRED_LOOKUP_COUNT);
        if is_unexpected {
            // The lookup for the kernel's repetition after `ESTALE` must not count as the second one.
            counts.remove(&key);
        }
        is_unexpected
    }
}
