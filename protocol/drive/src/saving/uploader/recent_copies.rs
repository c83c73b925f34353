//! Keeps the trees that moves, copies and attribute changes have encrypted again, for their next attempts.
//!
//! Any lease or no-op aborts an attempt. If each one encrypted and sent the file again, a long one would never end.

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{FileKey, KeyVersion};
use parking_lot::Mutex;

use crate::saving::uploader::ReencryptedTree;

/// A short tree keeps its objects in memory.
const MAX_TREE_COUNT: usize = 8;
const TREE_LIFETIME: Duration = Duration::from_secs(60);

/// The destination, the root of the source, and the only key version under which the new keys are sealed.
type CopyKey = (FileKey, TreeRoot, KeyVersion);

/// Each tree with the time at which it was stored.
pub(super) struct RecentCopies(Mutex<LruCache<CopyKey, (ReencryptedTree, MonotonicTime)>>);

impl Default for RecentCopies {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_TREE_COUNT)))
    }
}

impl RecentCopies {
    pub fn take_tree(&self, key: &CopyKey) -> Option<ReencryptedTree> {
        self.0.lock().remove(key).map(|(tree, _)| tree)
    }

    /// Keeps `tree` for [`TREE_LIFETIME`].
    pub fn store_tree(self: &Arc<Self>, environment: &Environment, key: CopyKey, tree: ReencryptedTree) {
        let (copies, store_time, expiry) = (self.clone(), environment.get_time(), environment.sleep(TREE_LIFETIME));
        self.0.lock().insert(key, (tree, store_time));
        environment.spawn(async move {
            expiry.await;
            let mut trees = copies.0.lock();
            if trees.peek(&key).is_some_and(|(_, time)| *time == store_time) {
                trees.remove(&key);
            }
        });
    }
}
