//! The volume and the scope that a path, a directory or a shard belongs to.

use std::ops::Range;

use crate::ids::{DirectoryId, FileKey, ShardId, SiteId, Version, VolumeId};
use crate::path::{DrivePath, fold_name};
use crate::record::LogId;
use crate::roster::Roster;
use crate::volumes::{Scope, Volume};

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
        self.get_volume(*self.volumes.volume_by_name.get(&name)?)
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
    ///
    /// A recovery uses version numbers again, and the directory of a lost version may have survived under another name. So
    /// each recovery of the log's shard changes the IDs.
    pub fn derive_directory_id(&self, file_key: FileKey, version: Version) -> DirectoryId {
        let recoveries = self.shard_recovery_key_versions.get(&self.get_directory_shard(file_key.directory));
        let key_version = recoveries.and_then(|key_versions| key_versions.last().copied()).unwrap_or(0);
        match self.find_volume_by_root(file_key).filter(|_| version == 1) {
            Some(volume) => DirectoryId::for_volume_root(volume.id),
            None => DirectoryId::derive(file_key, version ^ (u64::from(key_version) << 40)),
        }
    }
}

fn iterate_shard_ids(indices: Range<usize>) -> impl Iterator<Item = ShardId> {
    indices.map(|index| ShardId(index as u16))
}
