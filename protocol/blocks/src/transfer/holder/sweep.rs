//! Mark-and-sweep collection of the replicas that no replica reference covers.

use std::collections::HashMap;

use meshdrive_core::content::StripeSet;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::ids::ObjectId;
use meshdrive_store::Retention;

use super::ReplicaReference;
use crate::transfer::BlockService;
use crate::transfer::policy::placement::is_in_share;
use crate::transfer::tree_walk::read_children;

/// One collection: mark the objects of all replica references, then release the others.
pub struct Sweep<'a> {
    block_service: &'a BlockService,
    /// Each marked object, with the stripes in which its subtree is marked.
    marked: HashMap<ObjectId, StripeSet>,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

impl BlockService {
    /// Begins a sweep. It must begin before the first replica reference is listed for marking. Replica references may
    /// leave the archive meanwhile, so the archived ones are listed first.
    pub async fn begin_sweep(&self) -> Sweep<'_> {
        let guard = self.holder.sweep_lock.lock().await;
        self.holder.reference_tracker.lock().begin_sweep();
        Sweep { block_service: self, marked: HashMap::new(), _guard: guard }
    }
}

impl Sweep<'_> {
    /// Marks the objects of `reference`. A subtree that several replica references share is read once.
    ///
    /// It marks the rest and fails if a retained index page cannot be read. The children of that page then look unused.
    pub async fn mark_reference(&mut self, reference: &ReplicaReference) -> Result<(), ContentError> {
        for id in self.block_service.get_delta(reference.file_key, reference.root).unwrap_or_default() {
            self.marked.entry(id).or_default();
        }
        if reference.stripes.0 == 0 {
            return Ok(());
        }
        let (store, mut stack) = (&self.block_service.store, vec![reference.root]);
        let mut result = Ok(());
        while let Some(object) = stack.pop() {
            if is_in_share(object, reference.stripes) {
                let stripes = self.marked.entry(object.id).or_default();
                let is_new = reference.stripes.0 & !stripes.0 != 0;
                stripes.0 |= reference.stripes.0;
                if is_new && object.height > 0 {
                    match read_children(store, object).await {
                        Ok(children) => stack.extend(children),
                        Err(error) if store.has_retention(Retention::Replica, object.id) => result = Err(error),
                        // No acquisition has completed. The next one retains all objects below this page again.
                        Err(_) => {}
                    }
                }
            }
        }
        result
    }

    /// Turns those of the replicas `ids` into cache entries that are neither marked, nor covered by a receipt or a
    /// confirmation since the sweep began.
    pub fn release_objects(&self, ids: &[ObjectId]) {
        let reference_tracker = self.block_service.holder.reference_tracker.lock();
        let is_unused = |id: &ObjectId| !self.marked.contains_key(id) && !reference_tracker.retention.is_marked(*id);
        let ids: Vec<ObjectId> = ids.iter().copied().filter(is_unused).collect();
        self.block_service.store.release(Retention::Replica, &ids);
    }
}

impl Drop for Sweep<'_> {
    fn drop(&mut self) {
        self.block_service.holder.reference_tracker.lock().retention.end_sweep();
    }
}
