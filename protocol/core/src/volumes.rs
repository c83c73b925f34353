//! Volumes, homes and scopes.
//!
//! A *volume* is a top-level directory with a row in the roster and a final root entry. Each directory ID below it has its
//! number, and no transaction crosses its boundary. A volume with a *home* has its own shard, whose acceptors are at one site.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, EntryKind};
use crate::environment::{Database, Table};
use crate::ids::{DirectoryId, FileKey, NameHash, RosterVersion, ShardId, SiteId, Version, VolumeId};
use crate::path::{DrivePath, fold_name};
use crate::record::LogId;
use crate::roster::Roster;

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
    rows: Vec<Volume>,
    /// The volume of each shard after the hash shards.
    home_volumes: Vec<VolumeId>,
    volume_by_name_hash: BTreeMap<NameHash, VolumeId>,
}

impl VolumeTable {
    /// Returns all rows, deleted volumes included, indexed by [`VolumeId`].
    pub fn list_rows(&self) -> &[Volume] {
        &self.rows
    }

    /// Appends `volume`, whose ID is the next index, and whose home has the last row of [`Roster::shards`].
    pub fn add_row(&mut self, volume: Volume) {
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

impl Roster {
    /// Returns the row of volume `id`, also if it is deleted.
    pub fn get_volume(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.rows.get(usize::from(id.0))
    }

    /// Returns the volumes that are not deleted.
    pub fn iterate_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.rows.iter().filter(|volume| !volume.is_deleted)
    }

    /// Returns the volume that contains `directory`, or whose root directory it is.
    pub fn get_directory_volume(&self, directory: DirectoryId) -> Option<&Volume> {
        self.get_volume(directory.get_volume_id()?)
    }

    /// Returns the volume whose root entry belongs in the log `file_key`.
    pub fn find_volume_by_root(&self, file_key: FileKey) -> Option<&Volume> {
        let id = self.volumes.volume_by_name_hash.get(&file_key.name_hash)?;
        self.get_volume(*id).filter(|volume| volume.root == file_key)
    }

    /// Returns the volume that the first name of `path` names, also if it is deleted.
    pub fn find_path_volume(&self, path: &DrivePath) -> Option<&Volume> {
        let name = fold_name(path.iterate_names().next().filter(|_| !self.volumes.rows.is_empty())?);
        self.volumes.rows.iter().find(|volume| fold_name(&volume.name) == name)
    }

    /// Returns the volume whose home has `shard`.
    pub fn get_shard_volume(&self, shard: ShardId) -> Option<&Volume> {
        let index = usize::from(shard.0).checked_sub(self.count_hash_shards())?;
        self.get_volume(*self.volumes.home_volumes.get(index)?)
    }

    /// Returns the site that should have the acceptors and the first replicas of `shard`. A deleted home has none.
    pub fn get_home_site(&self, shard: ShardId) -> Option<SiteId> {
        Some(self.get_shard_volume(shard).filter(|volume| !volume.is_deleted)?.home?.site)
    }

    /// Counts the shards that belong to no home. Their number never changes.
    pub fn count_hash_shards(&self) -> usize {
        self.shards.len() - self.volumes.home_volumes.len()
    }

    /// Returns the shard that holds all entries of `directory`.
    ///
    /// A record names a roster that has the row of its volume, so no log ever changes its shard.
    pub fn get_directory_shard(&self, directory: DirectoryId) -> ShardId {
        match self.get_directory_volume(directory).and_then(|volume| volume.home) {
            Some(home) => home.shard,
            None => ShardId(directory.get_shard_hash() % self.count_hash_shards() as u16),
        }
    }

    /// Returns the scope of `shard`. The roster's own shard counts as a hash shard.
    pub fn get_shard_scope(&self, shard: ShardId) -> Scope {
        self.get_shard_volume(shard).map_or(Scope::HashShards, Volume::get_scope)
    }

    /// Returns the scope of the entries of `directory`.
    pub fn get_directory_scope(&self, directory: DirectoryId) -> Scope {
        self.get_directory_volume(directory).map_or(Scope::HashShards, Volume::get_scope)
    }

    /// Returns the scope of the shard that decides `log`.
    pub fn get_log_scope(&self, log: LogId) -> Scope {
        self.get_shard_scope(self.get_log_shard(log))
    }

    /// Returns the scope of the paths below `path`.
    pub fn get_path_scope(&self, path: &DrivePath) -> Scope {
        self.find_path_volume(path).map_or(Scope::HashShards, Volume::get_scope)
    }

    /// Returns the hash shards' scope, then that of each home, deleted ones included.
    pub fn iterate_scopes(&self) -> impl Iterator<Item = Scope> + use<> {
        let home_shards = iterate_shard_ids(self.count_hash_shards()..self.shards.len());
        [Scope::HashShards].into_iter().chain(home_shards.map(Scope::Home))
    }

    /// Returns the file shards of `scope`, in ascending order. A home that this roster lacks has none.
    pub fn iterate_scope_shards(&self, scope: Scope) -> impl Iterator<Item = ShardId> + use<> {
        iterate_shard_ids(match scope {
            Scope::HashShards => 0..self.count_hash_shards(),
            Scope::Home(shard) if self.get_shard_volume(shard).is_some() => shard.0.into()..usize::from(shard.0) + 1,
            Scope::Home(_) => 0..0,
        })
    }

    /// Like [`DirectoryId::derive`], but the first version of a volume's name is the volume's root directory.
    pub fn derive_directory_id(&self, file_key: FileKey, version: Version) -> DirectoryId {
        match self.find_volume_by_root(file_key).filter(|_| version == 1) {
            Some(volume) => DirectoryId::for_volume_root(volume.id),
            None => DirectoryId::derive(file_key, version),
        }
    }
}

impl VolumeId {
    /// Returns the first bytes of each directory ID in this volume.
    pub fn get_key_prefix(self) -> [u8; 8] {
        std::array::from_fn(|index| DirectoryId::for_volume_root(self).0[index])
    }
}

impl dyn Database {
    /// Returns the first `limit` rows of `scope` whose keys follow `after`. Each key of `table` begins with a directory ID.
    pub fn scan_scope<T: DeserializeOwned>(
        &self,
        table: Table,
        (roster, scope): (&Roster, Scope),
        after: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        if let Scope::Home(shard) = scope {
            let prefix = roster.get_shard_volume(shard).map(|volume| volume.id.get_key_prefix());
            return prefix.map_or(Vec::new(), |prefix| self.scan_prefix(table, &prefix, after, limit));
        }
        let find_home =
            |key: &[u8]| roster.get_directory_volume(DirectoryId(*key.first_chunk()?)).filter(|it| it.home.is_some());
        let (mut rows, mut after) = (Vec::new(), after.map(<[u8]>::to_vec));
        loop {
            let page = self.scan_prefix::<T>(table, &[], after.as_deref(), limit - rows.len());
            let is_last_page = page.len() < limit - rows.len();
            // The rest of a home is skipped unread.
            after = page.last().map(|(key, _)| match find_home(key) {
                Some(volume) => [&volume.id.get_key_prefix()[..], &vec![u8::MAX; key.len()]].concat(),
                None => key.clone(),
            });
            rows.extend(page.into_iter().filter(|(key, _)| find_home(key).is_none()));
            if is_last_page || rows.len() == limit {
                return rows;
            }
        }
    }
}

fn iterate_shard_ids(indices: Range<usize>) -> impl Iterator<Item = ShardId> {
    indices.map(|index| ShardId(index as u16))
}
