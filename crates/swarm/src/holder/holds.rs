//! Holds: the durable record of which trees this server keeps replicas of. They are the roots of garbage collection.

use std::collections::HashSet;

use hashlink::LruCache;
use meshdrive_content::ContentError;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, ObjectId};
use meshdrive_store::Retention;
use serde::{Deserialize, Serialize};

use crate::policy::placement::is_in_share;
use crate::service::Swarm;
use crate::tree_walk::TreeWalk;

/// File key, root ID and height, to [`Hold`].
const HOLDS: Table = Table(60);
/// Files whose last synced tree is remembered, so that the receipt for an append checks only what changed.
const MAX_SYNCED_TREES: usize = 4096;

/// This server's promise to keep every index page of `root`, and its chunks in `stripes`.
///
/// A hold is written before its objects are fetched, so it does not prove that they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The log whose record may name the tree.
    pub file_key: FileKey,
    /// The tree.
    pub root: TreeRoot,
    /// The union of the stripes of all receipts.
    pub stripes: StripeSet,
    /// Drawn again before and after each receipt, so that a release can tell whether one was given meanwhile.
    pub nonce: u64,
}

/// A tree whose objects in `stripes` were all retained when the store had dropped `corrupt_count` copies.
#[derive(Clone, Copy)]
pub struct SyncedTree {
    pub root: TreeRoot,
    pub stripes: StripeSet,
    pub corrupt_count: u64,
}

/// Its lock orders receipts, releases and sweeps.
pub struct Ledger {
    /// Each entry has a hold, so no sweep releases its objects.
    synced_trees: LruCache<FileKey, SyncedTree>,
    /// The holds that running acquisitions write or build on, once for each use.
    busy_trees: Vec<(FileKey, TreeRoot)>,
    /// While a sweep runs: the objects retained since it began.
    spared_ids: Option<HashSet<ObjectId>>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self { synced_trees: LruCache::new(MAX_SYNCED_TREES), busy_trees: Vec::new(), spared_ids: None }
    }
}

/// A hold that is being acquired. Until it is dropped, neither that hold nor the one of `known_root` is released.
pub struct Acquisition<'a> {
    swarm: &'a Swarm,
    file_key: FileKey,
    tree: SyncedTree,
    /// A tree of the same file whose objects are known to be retained.
    pub known_root: Option<TreeRoot>,
}

impl<'a> Acquisition<'a> {
    /// Writes the hold, without a sync.
    pub fn begin(swarm: &'a Swarm, file_key: FileKey, root: TreeRoot, stripes: StripeSet) -> Self {
        let corrupt_count = swarm.store.get_corrupt_count();
        let mut ledger = swarm.holder.ledger.lock();
        swarm.write_hold(file_key, root, stripes);
        let is_usable = |known: &&SyncedTree| known.corrupt_count == corrupt_count && stripes.0 & !known.stripes.0 == 0;
        let known_root = ledger.synced_trees.get(&file_key).filter(is_usable).map(|known| known.root);
        ledger.busy_trees.extend(known_root.into_iter().chain([root]).map(|root| (file_key, root)));
        Self { swarm, file_key, tree: SyncedTree { root, stripes, corrupt_count }, known_root }
    }

    /// Keeps a running sweep from releasing `ids`. It is called before they are retained.
    pub fn spare_objects(&self, ids: &[ObjectId]) {
        if let Some(spared_ids) = &mut self.swarm.holder.ledger.lock().spared_ids {
            spared_ids.extend(ids);
        }
    }

    /// Records that every object of the hold is synced.
    pub fn finish(self) {
        let mut ledger = self.swarm.holder.ledger.lock();
        self.swarm.write_hold(self.file_key, self.tree.root, self.tree.stripes);
        ledger.synced_trees.insert(self.file_key, self.tree);
    }
}

impl Drop for Acquisition<'_> {
    fn drop(&mut self) {
        let busy_trees = &mut self.swarm.holder.ledger.lock().busy_trees;
        for root in self.known_root.into_iter().chain([self.tree.root]) {
            if let Some(index) = busy_trees.iter().position(|tree| *tree == (self.file_key, root)) {
                busy_trees.swap_remove(index);
            }
        }
    }
}

/// One pass of mark-and-sweep collection: mark the objects of all holds, then release the others through this guard.
pub struct Sweep<'a> {
    swarm: &'a Swarm,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

impl Sweep<'_> {
    /// Turns the replicas `ids` into cache entries, except those that a receipt has covered since the sweep began.
    pub fn release_objects(&self, ids: &[ObjectId]) {
        let ledger = self.swarm.holder.ledger.lock();
        let is_spared = |id: &ObjectId| ledger.spared_ids.as_ref().is_some_and(|spared_ids| spared_ids.contains(id));
        let ids: Vec<ObjectId> = ids.iter().copied().filter(|id| !is_spared(id)).collect();
        self.swarm.store.release(Retention::Replica, &ids);
    }
}

impl Drop for Sweep<'_> {
    fn drop(&mut self) {
        self.swarm.holder.ledger.lock().spared_ids = None;
    }
}

impl Swarm {
    /// Returns this server's hold on `root` for `file_key`.
    pub fn get_hold(&self, file_key: FileKey, root: TreeRoot) -> Option<Hold> {
        self.environment.database.get_value(HOLDS, &encode_key(file_key, root))
    }

    /// Returns the first `limit` holds after `after`, ordered by file key.
    pub fn list_holds(&self, after: Option<&Hold>, limit: usize) -> Vec<Hold> {
        let after = after.map(|hold| encode_key(hold.file_key, hold.root));
        let rows = self.environment.database.scan_prefix(HOLDS, &[], after.as_deref(), limit);
        rows.into_iter().map(|(_, hold)| hold).collect()
    }

    /// Returns the objects that `hold` covers, without those below `known_root`. Fails if an index page is missing.
    pub async fn list_held_objects(
        &self,
        hold: &Hold,
        known_root: Option<TreeRoot>,
    ) -> Result<Vec<ObjectId>, ContentError> {
        Ok(select_share(TreeWalk::new(hold.root, known_root).list_objects(&self.store).await?, hold.stripes))
    }

    /// Deletes `hold` and returns true, unless a receipt for it has begun or been given since it was read.
    /// It waits for a running [`Sweep`] to end. The next sweep releases the objects.
    pub async fn release_hold(&self, hold: &Hold) -> bool {
        let _guard = self.holder.sweep_lock.lock().await;
        let mut ledger = self.holder.ledger.lock();
        let is_unused = !ledger.busy_trees.contains(&(hold.file_key, hold.root))
            && self.get_hold(hold.file_key, hold.root) == Some(*hold);
        if is_unused {
            if ledger.synced_trees.peek(&hold.file_key).is_some_and(|tree| tree.root == hold.root) {
                ledger.synced_trees.remove(&hold.file_key);
            }
            self.environment.database.delete_value(HOLDS, encode_key(hold.file_key, hold.root));
        }
        is_unused
    }

    /// Begins a sweep. It must begin before the first hold is listed for marking.
    pub async fn begin_sweep(&self) -> Sweep<'_> {
        let guard = self.holder.sweep_lock.lock().await;
        self.holder.ledger.lock().spared_ids = Some(HashSet::new());
        Sweep { swarm: self, _guard: guard }
    }

    /// Adds `stripes` to a hold and draws its nonce. The caller holds the ledger's lock.
    fn write_hold(&self, file_key: FileKey, root: TreeRoot, stripes: StripeSet) {
        let stripes = StripeSet(stripes.0 | self.get_hold(file_key, root).map_or(0, |hold| hold.stripes.0));
        let hold = Hold { file_key, root, stripes, nonce: self.environment.draw_u64() };
        self.environment.database.put_value(HOLDS, encode_key(file_key, root), &hold);
    }
}

/// Returns the index pages among `objects`, and the chunks in `stripes`.
pub fn select_share(objects: Vec<TreeRoot>, stripes: StripeSet) -> Vec<ObjectId> {
    objects.into_iter().filter(|&object| is_in_share(object, stripes)).map(|object| object.id).collect()
}

fn encode_key(file_key: FileKey, root: TreeRoot) -> Vec<u8> {
    [&file_key.to_bytes()[..], &root.id.0, &[root.height]].concat()
}
