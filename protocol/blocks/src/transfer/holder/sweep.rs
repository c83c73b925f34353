//! Mark-and-sweep collection of the replicas that no replica reference covers.

use std::collections::{BTreeSet, HashMap, HashSet};

use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::ids::{FileKey, ObjectId};

use super::ReplicaReference;
use super::owners::ReleasedTree;
use crate::transfer::BlockService;
use crate::transfer::policy::placement::is_in_share;
use crate::transfer::tree_walk::read_children;

/// One collection: mark the objects of replica references, then release others. It marks either all files, or the owners
/// of the objects that it may release.
pub struct Sweep<'a> {
    block_service: &'a BlockService,
    marked_ids: HashSet<ObjectId>,
    /// The file that was marked last, and its objects with the stripes in which their subtrees are marked.
    visited: (Option<FileKey>, HashMap<ObjectId, StripeSet>),
    /// Whether marking also records the owners.
    adds_owners: bool,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

impl BlockService {
    /// Begins a sweep. It must begin before the first replica reference is listed for marking. Replica references may
    /// leave the archive meanwhile, so the archived ones are listed first.
    pub async fn begin_sweep(&self) -> Sweep<'_> {
        let sweep = self.create_sweep().await;
        self.holder.reference_tracker.lock().retention.remove_subtrees(|_| true);
        sweep
    }

    /// Like [`Self::begin_sweep`], for a sweep that releases no objects but `ids`. Returns the files that it has to mark.
    pub async fn begin_partial_sweep(&self, ids: &[ObjectId]) -> (Sweep<'_>, BTreeSet<FileKey>) {
        let (sweep, mut owners) = (self.create_sweep().await, BTreeSet::new());
        for &id in ids {
            owners.extend(self.list_owners(id));
            tokio::task::consume_budget().await;
        }
        self.holder.reference_tracker.lock().retention.remove_subtrees(|file_key| owners.contains(file_key));
        (sweep, owners)
    }

    async fn create_sweep(&self) -> Sweep<'_> {
        let guard = self.holder.sweep_lock.lock().await;
        self.holder.reference_tracker.lock().begin_sweep();
        let (marked_ids, visited) = Default::default();
        Sweep { block_service: self, marked_ids, visited, adds_owners: !self.has_all_owners(), _guard: guard }
    }

    /// Adds the objects of `tree` to `ids`. Fails if a retained index page cannot be read.
    pub async fn add_released_objects(
        &self,
        tree: ReleasedTree,
        ids: &mut BTreeSet<ObjectId>,
        visited_ids: &mut HashSet<ObjectId>,
    ) -> Result<(), ContentError> {
        ids.extend(tree.delta_ids);
        let mut stack = Vec::from_iter(tree.root);
        while let Some(object) = stack.pop() {
            ids.insert(object.id);
            if object.height > 0 && visited_ids.insert(object.id) {
                stack.extend(self.read_retained_children(object).await?);
            }
        }
        Ok(())
    }

    async fn read_retained_children(&self, page: TreeRoot) -> Result<Vec<TreeRoot>, ContentError> {
        match read_children(&*self.store, page).await {
            // No acquisition has completed. The next one retains all objects below this page again.
            Err(_) if !self.store.has_retention(Retention::Replica, page.id) => Ok(Vec::new()),
            result => result,
        }
    }
}

impl Sweep<'_> {
    fn mark_object(&mut self, file_key: FileKey, id: ObjectId) {
        self.marked_ids.insert(id);
        if self.adds_owners {
            self.block_service.add_owner(file_key, &[id]);
        }
    }

    /// Marks the objects of `reference`. A subtree that consecutive replica references of one file share is read once.
    ///
    /// It marks the rest and fails if a retained index page cannot be read. The children of that page then look unused.
    pub async fn mark_reference(&mut self, reference: &ReplicaReference) -> Result<(), ContentError> {
        for id in self.block_service.get_delta(reference.file_key, reference.root).unwrap_or_default() {
            self.mark_object(reference.file_key, id);
        }
        if self.visited.0 != Some(reference.file_key) {
            self.visited = (Some(reference.file_key), HashMap::new());
        }
        if reference.stripes.0 == 0 {
            return Ok(());
        }
        let (mut stack, mut result) = (vec![reference.root], Ok(()));
        while let Some(object) = stack.pop() {
            if is_in_share(object, reference.stripes) {
                let stripes = self.visited.1.entry(object.id).or_default();
                let is_new = reference.stripes.0 & !stripes.0 != 0;
                stripes.0 |= reference.stripes.0;
                if is_new {
                    self.mark_object(reference.file_key, object.id);
                }
                if is_new && object.height > 0 {
                    match self.block_service.read_retained_children(object).await {
                        Ok(children) => stack.extend(children),
                        Err(error) => result = Err(error),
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
        let is_unused = |id: &ObjectId| !self.marked_ids.contains(id) && !reference_tracker.retention.is_marked(*id);
        let ids: Vec<ObjectId> = ids.iter().copied().filter(is_unused).collect();
        self.block_service.store.release(Retention::Replica, &ids);
        self.block_service.delete_owners(&ids);
    }
}

impl Drop for Sweep<'_> {
    fn drop(&mut self) {
        self.block_service.holder.reference_tracker.lock().retention.end_sweep();
    }
}
