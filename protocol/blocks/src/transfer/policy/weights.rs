//! Rendezvous hashing in proportion to capacity.

use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::{DirectoryId, FileKey, ObjectId, VolumeId, compute_rendezvous_weight};
use serde::Serialize;

/// What the servers of a stored tree are ranked by. Trees that share objects should get the same servers.
#[derive(Clone, Copy, Serialize)]
pub enum PlacementKey {
    /// A file of one chunk has that under each of its names.
    Chunk(ObjectId),
    /// The versions of a longer file share chunks, and so do its names after a save by rename.
    Directory(DirectoryId),
    /// All trees of a home go to one server outside it, so that no shared object crosses the site's uplink twice.
    Home(VolumeId),
}

impl PlacementKey {
    /// Returns the key of `root`, which a version of `file_key` names.
    pub fn from_tree(file_key: FileKey, root: TreeRoot) -> Self {
        if root.height == 0 { Self::Chunk(root.id) } else { Self::Directory(file_key.directory) }
    }
}

/// Returns the score of `candidate` for `key`. Each candidate has the lowest with a probability proportional to its
/// `capacity`. Equal capacities give the order of [`compute_rendezvous_weight`].
pub fn compute_score(key: &impl Serialize, candidate: &impl Serialize, capacity: u64) -> u64 {
    let fraction = (compute_rendezvous_weight(key, candidate) as f64 + 1.0) / (u64::MAX as f64 + 1.0);
    // The bits of positive numbers have their order.
    (fraction.ln().abs() / capacity as f64).to_bits()
}
