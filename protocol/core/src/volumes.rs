//! Volumes, homes and scopes.
//!
//! A *volume* is a top-level directory with a row in the roster and a final root entry. Each directory ID below it has its
//! number, and no transaction crosses its boundary. A volume with a *home* has its own shard, whose acceptors are at one site.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::entry::{Entry, EntryKind};
use crate::ids::{DirectoryId, FileKey, NameHash, RosterVersion, ShardId, SiteId, VolumeId};
use crate::path::fold_name;

/// The most volumes that a drive can have had. Every peer holds every row in memory.
pub const MAX_VOLUME_COUNT: usize = 4096;
/// The most of those with a home.
pub const MAX_HOME_COUNT: usize = 256;

/// Shards that never wait for those of another scope. No transaction, fence or history epoch crosses scopes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// All shards that directory IDs select by their hash.
    HashShards,
    /// The one shard of a home.
    Home(ShardId),
}

/// Where the quorum and the first replicas of a volume are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// The site of the acceptors. An admin can change it.
    pub site: SiteId,
    /// The shard of all logs in the volume. It never changes.
    pub shard: ShardId,
}

/// One row of the volume table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volume {
    /// Index in the table.
    pub id: VolumeId,
    /// The name in the drive's root directory. It never changes.
    pub name: String,
    /// The log of that name, which is in a hash shard. Its first version is the root entry.
    pub root: FileKey,
    /// Whether there is one is fixed at the creation.
    pub home: Option<Home>,
    /// The version of the first roster with this row.
    pub created_at: RosterVersion,
    /// Whether an admin has deleted the volume. Its name, root entry and shard stay.
    pub is_deleted: bool,
    /// The most bytes that its newest versions should have.
    pub quota_bytes: Option<u64>,
    /// Who may read and write it.
    pub access: std::sync::Arc<crate::access::VolumeAccess>,
}

impl Volume {
    /// Returns the scope of the logs below the root entry.
    pub fn get_scope(&self) -> Scope {
        self.home.map_or(Scope::HashShards, |home| Scope::Home(home.shard))
    }
}

/// All volumes that a drive has had.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VolumeTable {
    pub(crate) rows: Vec<Volume>,
    /// The volume of each shard after the hash shards.
    pub(crate) home_volumes: Vec<VolumeId>,
    pub(crate) volume_by_name_hash: BTreeMap<NameHash, VolumeId>,
    /// The names are folded.
    pub(crate) volume_by_name: BTreeMap<String, VolumeId>,
}

impl VolumeTable {
    /// Returns all rows, deleted volumes included, indexed by [`VolumeId`].
    pub fn list_rows(&self) -> &[Volume] {
        &self.rows
    }

    /// Appends `volume`, whose ID is the next index, and whose home has the last row of [`crate::roster::Roster::shards`].
    pub fn add_row(&mut self, volume: Volume) {
        self.volume_by_name.insert(fold_name(&volume.name), volume.id);
        self.home_volumes.extend(volume.home.map(|_| volume.id));
        self.volume_by_name_hash.insert(volume.root.name_hash, volume.id);
        self.rows.push(volume);
    }

    /// Returns the row of the existing volume `id`.
    pub fn get_row_mut(&mut self, id: VolumeId) -> &mut Volume {
        &mut self.rows[usize::from(id.0)]
    }
}

impl Entry {
    /// Returns whether this is the root entry of a volume. No version follows it, so it is current without a quorum.
    pub fn is_volume_root(&self) -> bool {
        self.kind == EntryKind::Directory && self.directory_id.is_some_and(DirectoryId::is_volume_root)
    }
}

impl VolumeId {
    /// Returns the first bytes of each directory ID in this volume.
    pub fn get_key_prefix(self) -> [u8; 8] {
        std::array::from_fn(|index| DirectoryId::for_volume_root(self).0[index])
    }
}
