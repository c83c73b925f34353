//! Records which files use each replica, so that a sweep after a release reads only those files.
//!
//! A server gives no statement about a tree before each object of its share has that file as an *owner*. An object keeps
//! its owners until it is released, so a missing update can only delay a release.

use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{FileKey, ObjectId};
use serde::{Deserialize, Serialize};

use super::ReplicaReference;
use crate::transfer::BlockService;

/// Has a row for each object ID and owner. The row with an empty key shows that no owner is missing.
const OWNERS: Table = Table(210);
/// Maps a random key to a [`ReleasedTree`], until it is swept.
const RELEASED_TREES: Table = Table(211);

/// A tree or a delta that a replica reference has ceased to cover.
#[derive(Serialize, Deserialize)]
pub struct ReleasedTree {
    /// It is absent if the replica reference had no stripes, or keeps them.
    pub root: Option<TreeRoot>,
    pub delta_ids: Vec<ObjectId>,
}

fn encode_key(id: ObjectId, file_key: FileKey) -> Vec<u8> {
    [id.0, file_key.to_bytes()].concat()
}

impl BlockService {
    fn get_database(&self) -> &(dyn Database + 'static) {
        &*self.environment.database
    }

    /// Returns whether the replica references of earlier releases, or of a salvaged database, have their owners.
    pub fn has_all_owners(&self) -> bool {
        self.get_database().get(OWNERS, &[]).is_some()
    }

    /// Makes [`Self::has_all_owners`] true.
    pub fn finish_owners(&self) {
        self.get_database().put_value(OWNERS, [], &());
    }

    pub(super) fn add_owner(&self, file_key: FileKey, ids: &[ObjectId]) {
        let mut batch = WriteBatch::default();
        ids.iter().for_each(|&id| batch.put(OWNERS, encode_key(id, file_key), &()));
        self.get_database().write(batch);
    }

    /// Like [`Self::add_owner`], for an object that probably has that owner.
    pub(super) fn ensure_owner(&self, file_key: FileKey, id: ObjectId) {
        if self.get_database().get(OWNERS, &encode_key(id, file_key)).is_none() {
            self.add_owner(file_key, &[id]);
        }
    }

    pub(super) fn list_owners(&self, id: ObjectId) -> Vec<FileKey> {
        let rows = self.get_database().iterate_prefix::<()>(OWNERS, id.0.to_vec());
        rows.filter_map(|(key, ())| Some(FileKey::from_bytes(*key.last_chunk()?))).collect()
    }

    pub(super) fn delete_owners(&self, ids: &[ObjectId]) {
        let mut batch = WriteBatch::default();
        for &id in ids {
            self.list_owners(id).into_iter().for_each(|file_key| batch.delete(OWNERS, encode_key(id, file_key)));
        }
        self.get_database().write(batch);
    }

    /// Iterates over the objects that have an owner, once for each. A failed acquisition leaves some that are not stored.
    pub fn iterate_owned_objects(&self) -> impl Iterator<Item = ObjectId> {
        let rows = self.get_database().iterate_prefix::<()>(OWNERS, Vec::new());
        rows.filter_map(|(key, ())| Some(ObjectId(*key.first_chunk()?)))
    }

    /// Has the next sweep check the share of `reference`, whose release `batch` writes.
    pub(super) fn queue_released_share(&self, batch: &mut WriteBatch, reference: &ReplicaReference) {
        if reference.stripes.0 != 0 {
            self.queue_released_tree(batch, &ReleasedTree { root: Some(reference.root), delta_ids: Vec::new() });
        }
    }

    pub(super) fn queue_released_tree(&self, batch: &mut WriteBatch, tree: &ReleasedTree) {
        batch.put(RELEASED_TREES, self.environment.generate_u64().to_be_bytes(), tree);
    }

    /// Iterates over the trees that wait for a sweep, each with its key for [`Self::delete_released_trees`].
    pub fn iterate_released_trees(&self) -> impl Iterator<Item = (Vec<u8>, ReleasedTree)> {
        self.get_database().iterate_prefix(RELEASED_TREES, Vec::new())
    }

    /// Records that the trees with these `keys` are swept.
    pub fn delete_released_trees(&self, keys: Vec<Vec<u8>>) {
        let mut batch = WriteBatch::default();
        keys.into_iter().for_each(|key| batch.delete(RELEASED_TREES, key));
        self.get_database().write(batch);
    }
}
