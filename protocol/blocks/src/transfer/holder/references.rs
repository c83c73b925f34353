//! Replica references: the durable record of which trees this server keeps replicas of. They are the roots of garbage
//! collection.

use std::collections::{BTreeMap, BTreeSet};

use hashlink::LruCache;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, ObjectId};
use serde::{Deserialize, Serialize};

use super::retention::{RetentionCache, RetentionEpoch};
use crate::transfer::BlockService;

/// File key, root ID and height, to [`ReplicaReference`].
const REFERENCES: Table = Table(60);
/// Like [`REFERENCES`], for the replica references that repair need not visit until they are written again. A replica
/// reference is in only one of them.
const ARCHIVED_REFERENCES: Table = Table(62);
/// Has a row for each replica reference whose share was released as a surplus.
const RELEASED_SHARES: Table = Table(160);
/// Files whose last synced tree is remembered, so that the receipt for an append checks only what changed.
const MAX_SYNCED_TREES: usize = 4096;

/// This server's promise to keep every index page of `root`, and its chunks in `stripes`.
///
/// A replica reference is written before its objects are fetched, so it does not prove that they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReference {
    /// The log whose record may name the tree.
    pub file_key: FileKey,
    /// The tree.
    pub root: TreeRoot,
    /// The union of the stripes of all receipts. A replica reference without stripes covers only a delta, or monitors the copies
    /// of other servers.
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

/// Receives the file of each replica reference that was written or has left the archive. It must not call the block
/// service.
type ReferenceObserver = Box<dyn Fn(FileKey) + Send + Sync>;

/// Its lock orders receipts, releases and sweeps.
pub struct ReferenceTracker {
    /// Each entry has a replica reference, so no sweep releases its objects.
    synced_trees: LruCache<FileKey, SyncedTree>,
    /// The replica references that running acquisitions write or build on, once for each use.
    busy_trees: Vec<(FileKey, TreeRoot)>,
    acquisition_count: u64,
    /// The shares that may be released, because this server has given no statement about them since.
    pub marked_shares: BTreeSet<(FileKey, TreeRoot)>,
    /// By the number of a running acquisition, the objects that it is about to retain.
    incoming_ids: BTreeMap<u64, Vec<ObjectId>>,
    pub retention: RetentionCache,
    observer: ReferenceObserver,
}

impl Default for ReferenceTracker {
    fn default() -> Self {
        Self {
            synced_trees: LruCache::new(MAX_SYNCED_TREES),
            busy_trees: Vec::new(),
            acquisition_count: 0,
            marked_shares: BTreeSet::new(),
            incoming_ids: BTreeMap::new(),
            retention: RetentionCache::default(),
            observer: Box::new(drop),
        }
    }
}

impl ReferenceTracker {
    /// Spares the objects of the running acquisitions. Their replica references mark nothing until their roots have
    /// arrived.
    pub fn begin_sweep(&mut self) {
        self.retention.begin_sweep();
        self.incoming_ids.values().for_each(|ids| self.retention.mark_objects(ids));
    }
}

/// Whether a retired server may begin an [`Acquisition`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RetirementPolicy {
    Refuse,
    /// For objects that the store retains already. No receipt may follow.
    Allow,
}

/// A replica reference that is being acquired. Until it is dropped, neither that replica reference nor the one of
/// `known_root` is released.
pub struct Acquisition<'a> {
    block_service: &'a BlockService,
    number: u64,
    file_key: FileKey,
    tree: SyncedTree,
    epoch: RetentionEpoch,
    /// A tree of the same file whose objects are known to be retained.
    pub known_root: Option<TreeRoot>,
}

impl<'a> Acquisition<'a> {
    /// Writes the replica reference, without a sync. Fails if this server is retired.
    pub fn begin(
        block_service: &'a BlockService,
        file_key: FileKey,
        root: TreeRoot,
        stripes: StripeSet,
    ) -> Result<Self, ContentError> {
        Self::begin_with_policy(block_service, file_key, root, stripes, RetirementPolicy::Refuse)
    }

    /// Like [`Self::begin`], but `policy` decides what a retired server does.
    pub fn begin_with_policy(
        block_service: &'a BlockService,
        file_key: FileKey,
        root: TreeRoot,
        stripes: StripeSet,
        policy: RetirementPolicy,
    ) -> Result<Self, ContentError> {
        let corrupt_count = block_service.store.get_corrupt_count();
        let mut reference_tracker = block_service.holder.reference_tracker.lock();
        if policy == RetirementPolicy::Refuse && block_service.get_topology().is_retired {
            return Err(ContentError::Unavailable("this server is draining, and takes no new replicas".to_owned()));
        }
        reference_tracker.acquisition_count += 1;
        block_service.write_reference(&reference_tracker, file_key, root, stripes);
        let is_usable = |known: &&SyncedTree| known.corrupt_count == corrupt_count && stripes.0 & !known.stripes.0 == 0;
        let known_root = reference_tracker.synced_trees.get(&file_key).filter(is_usable).map(|known| known.root);
        reference_tracker.busy_trees.extend(known_root.into_iter().chain([root]).map(|root| (file_key, root)));
        let epoch = reference_tracker.retention.refresh_epoch(corrupt_count);
        let (number, tree) = (reference_tracker.acquisition_count, SyncedTree { root, stripes, corrupt_count });
        Ok(Self { block_service, number, file_key, tree, epoch, known_root })
    }

    /// Returns whether the share of `subtree` is known to be retained already.
    pub fn is_retained(&self, subtree: TreeRoot) -> bool {
        let mut reference_tracker = self.block_service.holder.reference_tracker.lock();
        reference_tracker.retention.is_retained(self.file_key, subtree, self.tree.stripes)
    }

    /// Keeps each sweep that overlaps this acquisition from releasing `ids`. It is called before they are retained.
    pub fn mark_objects(&self, ids: &[ObjectId]) {
        let mut reference_tracker = self.block_service.holder.reference_tracker.lock();
        reference_tracker.retention.mark_objects(ids);
        self.block_service.add_owner(self.file_key, ids);
        reference_tracker.incoming_ids.entry(self.number).or_default().extend(ids);
    }

    /// Records that every object of the replica reference is synced. `new_objects` are those that the acquisition
    /// retained.
    pub fn finish(self, new_objects: &[TreeRoot]) {
        let mut reference_tracker = self.block_service.holder.reference_tracker.lock();
        self.block_service.write_reference(&reference_tracker, self.file_key, self.tree.root, self.tree.stripes);
        reference_tracker.synced_trees.insert(self.file_key, self.tree);
        for &object in new_objects {
            reference_tracker.retention.add_subtree(self.file_key, object, self.tree.stripes, self.epoch);
        }
    }
}

impl Drop for Acquisition<'_> {
    fn drop(&mut self) {
        let ReferenceTracker { busy_trees, incoming_ids, .. } =
            &mut *self.block_service.holder.reference_tracker.lock();
        incoming_ids.remove(&self.number);
        for root in self.known_root.into_iter().chain([self.tree.root]) {
            if let Some(index) = busy_trees.iter().position(|tree| *tree == (self.file_key, root)) {
                busy_trees.swap_remove(index);
            }
        }
    }
}

impl BlockService {
    /// Calls `observer` with the file of each replica reference that is written or leaves the archive, after it is
    /// readable.
    pub fn set_reference_observer(&self, observer: ReferenceObserver) {
        self.holder.reference_tracker.lock().observer = observer;
    }

    /// Returns this server's replica reference on `root` for `file_key`, archived or not.
    pub fn get_reference(&self, file_key: FileKey, root: TreeRoot) -> Option<ReplicaReference> {
        // The replica reference may leave the archive between the first two reads.
        self.find_reference(file_key, root, &[REFERENCES, ARCHIVED_REFERENCES, REFERENCES])
            .map(|(_, reference)| reference)
    }

    fn find_reference(&self, file_key: FileKey, root: TreeRoot, tables: &[Table]) -> Option<(Table, ReplicaReference)> {
        let key = encode_key(file_key, root);
        tables.iter().find_map(|&table| Some((table, self.environment.database.get_value(table, &key)?)))
    }

    /// Returns the first `limit` replica references after `after` that are not archived, ordered by file key.
    pub fn list_references(&self, after: Option<&ReplicaReference>, limit: usize) -> Vec<ReplicaReference> {
        self.scan_references(REFERENCES, &[], after, limit)
    }

    /// Like [`Self::list_references`], for one file.
    pub fn list_file_references(
        &self,
        file_key: FileKey,
        after: Option<&ReplicaReference>,
        limit: usize,
    ) -> Vec<ReplicaReference> {
        self.scan_references(REFERENCES, &file_key.to_bytes(), after, limit)
    }

    /// Like [`Self::list_references`], for the archived ones.
    pub fn list_archived_references(&self, after: Option<&ReplicaReference>, limit: usize) -> Vec<ReplicaReference> {
        self.scan_references(ARCHIVED_REFERENCES, &[], after, limit)
    }

    /// Like [`Self::list_archived_references`], for one file.
    pub fn list_archived_file_references(
        &self,
        file_key: FileKey,
        after: Option<&ReplicaReference>,
        limit: usize,
    ) -> Vec<ReplicaReference> {
        self.scan_references(ARCHIVED_REFERENCES, &file_key.to_bytes(), after, limit)
    }

    fn scan_references(
        &self,
        table: Table,
        prefix: &[u8],
        after: Option<&ReplicaReference>,
        limit: usize,
    ) -> Vec<ReplicaReference> {
        let after = after.map(|reference| encode_key(reference.file_key, reference.root));
        let rows = self.environment.database.scan_prefix(table, prefix, after.as_deref(), limit);
        rows.into_iter().map(|(_, reference)| reference).collect()
    }

    /// Archives `reference`, unless a receipt for it has begun or been given since it was read. It waits for a running
    /// [`super::Sweep`] to end.
    pub async fn archive_reference(&self, reference: &ReplicaReference) {
        let _guard = self.holder.sweep_lock.lock().await;
        let reference_tracker = self.holder.reference_tracker.lock();
        if !reference_tracker.busy_trees.contains(&(reference.file_key, reference.root))
            && self
                .find_reference(reference.file_key, reference.root, &[REFERENCES])
                .is_some_and(|(_, stored)| stored == *reference)
        {
            self.move_reference(reference, REFERENCES, ARCHIVED_REFERENCES);
        }
    }

    /// Takes the replica reference on `root` out of the archive, and returns it if it was there.
    pub fn unarchive_reference(&self, file_key: FileKey, root: TreeRoot) -> Option<ReplicaReference> {
        let reference_tracker = self.holder.reference_tracker.lock();
        let (_, reference) = self.find_reference(file_key, root, &[ARCHIVED_REFERENCES])?;
        self.move_reference(&reference, ARCHIVED_REFERENCES, REFERENCES);
        (reference_tracker.observer)(file_key);
        Some(reference)
    }

    fn move_reference(&self, reference: &ReplicaReference, source: Table, destination: Table) {
        let (mut batch, key) = (WriteBatch::default(), encode_key(reference.file_key, reference.root));
        if source != destination {
            batch.delete(source, key.clone());
        }
        batch.put(destination, key, reference);
        self.environment.database.write(batch);
    }

    /// Returns how many acquisitions this server has begun, if it is retired and none is running. While the result stays
    /// the same, the server has gained no replica reference and given no receipt.
    pub fn get_final_acquisition_count(&self) -> Option<u64> {
        let reference_tracker = self.holder.reference_tracker.lock();
        (self.get_topology().is_retired && reference_tracker.busy_trees.is_empty())
            .then_some(reference_tracker.acquisition_count)
    }

    /// Generates the nonce of the replica reference on `root` again, if it exists. That cancels a release that is based
    /// on an earlier read.
    pub fn renew_reference(&self, file_key: FileKey, root: TreeRoot) {
        let reference_tracker = self.holder.reference_tracker.lock();
        if let Some(reference) = self.get_reference(file_key, root) {
            self.write_reference(&reference_tracker, file_key, root, reference.stripes);
        }
    }

    /// Has the effect of an acquisition of all of `root` and returns true, if the last one of `file_key` has synced that.
    ///
    /// The new nonce is durable with the next sync, which a vote needs anyway.
    pub(super) fn renew_synced_tree(&self, file_key: FileKey, root: TreeRoot) -> bool {
        let expected = (root, StripeSet::ALL, self.store.get_corrupt_count());
        let mut reference_tracker = self.holder.reference_tracker.lock();
        let known = reference_tracker.synced_trees.get(&file_key).map(|it| (it.root, it.stripes, it.corrupt_count));
        let is_synced = known == Some(expected) && !self.get_topology().is_retired;
        if is_synced {
            reference_tracker.acquisition_count += 1;
            self.write_reference(&reference_tracker, file_key, root, StripeSet::ALL);
        }
        is_synced
    }

    /// Deletes `reference` and returns true, unless a receipt for it has begun or been given since it was read.
    /// It waits for a running [`super::Sweep`] to end. The next sweep releases the objects.
    pub async fn release_reference(&self, reference: &ReplicaReference) -> bool {
        let _guard = self.holder.sweep_lock.lock().await;
        let mut reference_tracker = self.holder.reference_tracker.lock();
        let is_unused = self.prepare_release(&mut reference_tracker, reference);
        if is_unused {
            let (mut batch, key) = (WriteBatch::default(), encode_key(reference.file_key, reference.root));
            batch.delete(RELEASED_SHARES, key.clone());
            batch.delete(REFERENCES, key);
            self.queue_released_share(&mut batch, reference);
            self.environment.database.write(batch);
            self.release_delta(reference);
        }
        is_unused
    }

    /// Begins the release of the share of `reference`. It must precede the requests to the other holders.
    pub fn mark_share(&self, reference: &ReplicaReference) {
        self.holder.reference_tracker.lock().marked_shares.insert((reference.file_key, reference.root));
    }

    /// Ends what [`Self::mark_share`] has begun, without a release.
    pub fn unmark_share(&self, reference: &ReplicaReference) {
        self.holder.reference_tracker.lock().marked_shares.remove(&(reference.file_key, reference.root));
    }

    /// Like [`Self::release_reference`], but keeps `reference` without stripes. It also fails if this server has given a
    /// statement about the tree since [`Self::mark_share`].
    pub async fn release_share(&self, reference: &ReplicaReference) -> bool {
        let _guard = self.holder.sweep_lock.lock().await;
        let mut reference_tracker = self.holder.reference_tracker.lock();
        let is_marked = reference_tracker.marked_shares.remove(&(reference.file_key, reference.root));
        let is_released = is_marked && self.prepare_release(&mut reference_tracker, reference);
        if is_released {
            let (mut batch, key) = (WriteBatch::default(), encode_key(reference.file_key, reference.root));
            batch.put(RELEASED_SHARES, key.clone(), &());
            self.queue_released_share(&mut batch, reference);
            batch.put(REFERENCES, key, &ReplicaReference { stripes: StripeSet::default(), ..*reference });
            self.environment.database.write(batch);
        }
        is_released
    }

    /// Returns whether this server has released its share of `reference`, and only monitors the other copies.
    pub fn is_monitoring(&self, reference: &ReplicaReference) -> bool {
        reference.stripes.0 == 0
            && self.environment.database.get(RELEASED_SHARES, &encode_key(reference.file_key, reference.root)).is_some()
    }

    /// Returns false if a receipt for `reference` has begun or been given since it was read. Otherwise no later receipt
    /// builds on its tree.
    fn prepare_release(&self, reference_tracker: &mut ReferenceTracker, reference: &ReplicaReference) -> bool {
        let is_unused = !reference_tracker.busy_trees.contains(&(reference.file_key, reference.root))
            && self
                .find_reference(reference.file_key, reference.root, &[REFERENCES])
                .is_some_and(|(_, stored)| stored == *reference);
        let synced_trees = &mut reference_tracker.synced_trees;
        if is_unused && synced_trees.peek(&reference.file_key).is_some_and(|tree| tree.root == reference.root) {
            synced_trees.remove(&reference.file_key);
        }
        is_unused
    }

    /// Adds `stripes` to a replica reference, draws its nonce and takes it out of the archive.
    fn write_reference(
        &self,
        reference_tracker: &ReferenceTracker,
        file_key: FileKey,
        root: TreeRoot,
        stripes: StripeSet,
    ) {
        let stored = self.find_reference(file_key, root, &[REFERENCES, ARCHIVED_REFERENCES]);
        let stripes = StripeSet(stripes.0 | stored.map_or(0, |(_, reference)| reference.stripes.0));
        let reference = ReplicaReference { file_key, root, stripes, nonce: self.environment.generate_u64() };
        self.move_reference(&reference, stored.map_or(REFERENCES, |(table, _)| table), REFERENCES);
        (reference_tracker.observer)(file_key);
    }
}

pub fn encode_key(file_key: FileKey, root: TreeRoot) -> Vec<u8> {
    [&file_key.to_bytes()[..], &root.id.0, &[root.height]].concat()
}
