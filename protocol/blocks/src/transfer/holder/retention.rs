//! Finds the stripes of a tree that this server retains. Cache entries do not count, because they can be evicted.

use std::collections::HashSet;

use hashlink::LruCache;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, ObjectId};

use crate::transfer::BlockService;
use crate::transfer::policy::placement::is_in_share;
use crate::transfer::tree_walk::read_children;

/// Versions of a file share most subtrees, which are checked once while they are among this many.
const MAX_CACHED_SUBTREES: usize = 1 << 16;

/// Changes whenever an object may have ceased to be retained.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RetentionEpoch {
    sweep_count: u64,
    corrupt_count: u64,
}

/// The subtrees that are known to be retained, and the objects that a running sweep must spare.
pub struct RetentionCache {
    epoch: RetentionEpoch,
    /// Index pages, each with a file that owns all objects of its share.
    subtrees: LruCache<(FileKey, TreeRoot), StripeSet>,
    /// While a sweep runs: the objects that were retained or confirmed since it began.
    marked_ids: Option<HashSet<ObjectId>>,
}

impl Default for RetentionCache {
    fn default() -> Self {
        Self { epoch: RetentionEpoch::default(), subtrees: LruCache::new(MAX_CACHED_SUBTREES), marked_ids: None }
    }
}

impl RetentionCache {
    /// Returns the current epoch. `corrupt_count` is the store's.
    pub fn refresh_epoch(&mut self, corrupt_count: u64) -> RetentionEpoch {
        if corrupt_count > self.epoch.corrupt_count {
            self.epoch.corrupt_count = corrupt_count;
            self.subtrees.clear();
        }
        self.epoch
    }

    /// Returns whether the share `stripes` of `subtree` is known to be retained.
    pub fn is_retained(&mut self, file_key: FileKey, subtree: TreeRoot, stripes: StripeSet) -> bool {
        self.subtrees.get(&(file_key, subtree)).is_some_and(|retained| stripes.0 & !retained.0 == 0)
    }

    /// Records the result of a check that began in `epoch`.
    pub fn add_subtree(&mut self, file_key: FileKey, subtree: TreeRoot, stripes: StripeSet, epoch: RetentionEpoch) {
        if epoch == self.epoch && stripes.0 != 0 && subtree.height > 0 {
            let known = self.subtrees.peek(&(file_key, subtree)).map_or(0, |retained| retained.0);
            self.subtrees.insert((file_key, subtree), StripeSet(known | stripes.0));
        }
    }

    /// Keeps a running sweep from releasing `ids`. It is called before they are retained or checked.
    pub fn mark_objects(&mut self, ids: &[ObjectId]) {
        if let Some(marked_ids) = &mut self.marked_ids {
            marked_ids.extend(ids);
        }
    }

    pub fn is_marked(&self, id: ObjectId) -> bool {
        self.marked_ids.as_ref().is_some_and(|marked_ids| marked_ids.contains(&id))
    }

    /// Forgets the subtrees of the files that pass `is_swept`. A sweep calls it before it lists their replica references.
    pub fn remove_subtrees(&mut self, is_swept: impl Fn(&FileKey) -> bool) {
        self.epoch.sweep_count += 1;
        self.subtrees.retain(|(file_key, _), _| !is_swept(file_key));
    }

    pub fn begin_sweep(&mut self) {
        self.marked_ids = Some(HashSet::new());
    }

    pub fn end_sweep(&mut self) {
        self.marked_ids = None;
    }
}

impl BlockService {
    /// Returns the stripes of `root` that this server has a replica reference on for `file_key`, and retains
    /// completely. It cancels a release of that share that has begun.
    pub async fn find_retained_stripes(&self, file_key: FileKey, root: TreeRoot) -> StripeSet {
        // If the replica reference is released and swept during the check, `epoch` keeps the result out of the cache.
        let epoch = {
            let mut reference_tracker = self.holder.reference_tracker.lock();
            reference_tracker.marked_shares.remove(&(file_key, root));
            reference_tracker.retention.refresh_epoch(self.store.get_corrupt_count())
        };
        let Some(reference) = self.get_reference(file_key, root) else { return StripeSet::default() };
        let stripes = self.check_subtree(file_key, root, reference.stripes, epoch).await;
        tokio::task::consume_budget().await;
        stripes
    }

    /// Returns those of `stripes` in which `root` has no chunk, or none if an index page is missing.
    pub(crate) async fn find_empty_stripes(&self, root: TreeRoot, mut stripes: StripeSet) -> StripeSet {
        let mut stack = vec![root];
        while let Some(object) = stack.pop().filter(|_| stripes.0 != 0) {
            if object.height == 0 {
                stripes.0 &= !(1 << StripeSet::get_stripe(object.id));
            } else {
                let Ok(children) = read_children(&*self.store, object).await else { return StripeSet::default() };
                stack.extend(children);
            }
        }
        stripes
    }

    /// Returns those of `stripes` whose objects below `subtree` are all retained.
    async fn check_subtree(
        &self,
        file_key: FileKey,
        subtree: TreeRoot,
        mut stripes: StripeSet,
        epoch: RetentionEpoch,
    ) -> StripeSet {
        {
            let cache = &mut self.holder.reference_tracker.lock().retention;
            if stripes.0 == 0 || !is_in_share(subtree, stripes) || cache.is_retained(file_key, subtree, stripes) {
                return stripes;
            }
            cache.mark_objects(&[subtree.id]);
            // The acquisition may have failed, and the objects be retained for another file.
            self.ensure_owner(file_key, subtree.id);
        }
        if !self.store.is_retained(Retention::Replica, subtree.id) {
            let lost_stripes = if subtree.height > 0 { u64::MAX } else { 1 << StripeSet::get_stripe(subtree.id) };
            return StripeSet(stripes.0 & !lost_stripes);
        }
        if subtree.height > 0 {
            let Ok(children) = read_children(&*self.store, subtree).await else { return StripeSet::default() };
            for child in children {
                stripes = Box::pin(self.check_subtree(file_key, child, stripes, epoch)).await;
            }
        }
        self.holder.reference_tracker.lock().retention.add_subtree(file_key, subtree, stripes, epoch);
        stripes
    }
}
