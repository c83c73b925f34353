//! Which servers have which scopes in their catalogs, and which scopes an answer has.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_consensus::heads::QueuedLogs;
use meshdrive_core::ids::{DirectoryId, PeerId, VolumeId};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::{Scope, Volume};

use super::{CATALOG_SERVER_COUNT, Catalog};
use crate::namespace::errors::convert_read_error;

/// The homes that an answer for the root directory lacks.
pub(super) type OmittedHomes = BTreeSet<VolumeId>;

/// Returns the servers whose catalogs have the home of `volume`, so that its site needs no other.
fn list_home_servers<'a>(roster: &'a Roster, volume: &Volume) -> &'a [PeerId] {
    let row =
        volume.home.filter(|_| !volume.is_deleted && !volume.is_closed()).and_then(|home| roster.get_shard(home.shard));
    let acceptors = row.map_or(&[][..], |row| &row.get_acceptor_set().acceptors);
    &acceptors[..acceptors.len().min(CATALOG_SERVER_COUNT)]
}

/// Returns the root directories in `scope`. None has a subtree row of another below it.
pub(super) fn list_root_directories(roster: &Roster, scope: Scope) -> Vec<DirectoryId> {
    let volumes = roster.volumes.list_rows().iter().filter(|volume| volume.get_scope() == scope && !volume.is_closed());
    let drive_root = (scope == Scope::HashShards).then_some(DirectoryId::ROOT);
    drive_root.into_iter().chain(volumes.map(|volume| DirectoryId::for_volume_root(volume.id))).collect()
}

impl Catalog {
    /// Returns the peers whose catalogs have `path`.
    pub(super) fn list_servers(&self, path: &DrivePath) -> Vec<PeerId> {
        if self.find_closed_volume(path).is_some() {
            return vec![self.namespace.environment.peer_id];
        }
        let (roster, volume) = (self.namespace.roster.get_roster(), self.namespace.find_volume(path));
        let mut servers = BTreeSet::from_iter(self.namespace.metadata_reader.list_top_servers(CATALOG_SERVER_COUNT));
        servers.extend(volume.iter().flat_map(|volume| list_home_servers(&roster, volume)));
        servers.into_iter().collect()
    }

    /// Returns the logs that this server's catalog should have, if it should have any.
    pub(super) fn select_logs(&self) -> Option<QueuedLogs> {
        let (roster, own_id) = (self.namespace.roster.get_roster(), self.namespace.environment.peer_id);
        if self.namespace.metadata_reader.list_top_servers(CATALOG_SERVER_COUNT).contains(&own_id) {
            return Some(QueuedLogs::All);
        }
        let volumes = roster.iterate_volumes().filter(|volume| list_home_servers(&roster, volume).contains(&own_id));
        Some(BTreeSet::from_iter(volumes.map(|volume| volume.id)))
            .filter(|ids| !ids.is_empty())
            .map(QueuedLogs::Volumes)
    }

    /// Fails unless this server's catalog has all logs below `path`.
    pub(super) fn check_tables(&self, path: &DrivePath) -> DriveResult<()> {
        let top = self.namespace.find_volume(path).map_or(DirectoryId::ROOT, |it| DirectoryId::for_volume_root(it.id));
        let heads = &self.namespace.heads;
        match heads.is_initial_scan_complete() && heads.get_queued_logs().is_some_and(|logs| logs.contains(top)) {
            true => Ok(()),
            false => Err(DriveError::CatchingUp("it is being built".to_owned())),
        }
    }

    pub(super) fn get_scope(&self, path: &DrivePath) -> Scope {
        self.namespace.find_volume(path).map_or(Scope::HashShards, |volume| volume.get_scope())
    }

    /// Returns the homes below `path`.
    fn list_homes(&self, path: &DrivePath) -> Vec<Volume> {
        let roster = self.namespace.roster.get_roster();
        roster
            .iterate_volumes()
            .filter(|volume| path.is_root() && volume.home.is_some() && !volume.is_closed())
            .cloned()
            .collect()
    }

    /// Syncs the scope of `path`, and the homes below it. Returns those homes that have succeeded.
    pub(super) async fn sync_scopes(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Vec<Volume>> {
        let mut homes = self.list_homes(path);
        let scopes = [self.get_scope(path)].into_iter().chain(homes.iter().map(Volume::get_scope));
        let mut results = join_all(scopes.map(|scope| self.namespace.metadata_reader.sync_scope(scope, timeout))).await;
        results.remove(0).map_err(convert_read_error)?;
        let mut results = results.into_iter();
        homes.retain(|_| results.next().is_some_and(|result| result.is_ok()));
        Ok(homes)
    }

    /// Updates the tables of the scope of `path`, and of `synced_homes`. The caller holds the tables' lock.
    pub(super) async fn update_scopes(
        &self,
        path: &DrivePath,
        synced_homes: Vec<Volume>,
        timeout: Duration,
    ) -> DriveResult<OmittedHomes> {
        self.update_tables(self.get_scope(path), timeout).await?;
        let mut omitted = OmittedHomes::from_iter(self.list_homes(path).iter().map(|volume| volume.id));
        for volume in synced_homes {
            if self.update_tables(volume.get_scope(), timeout).await.is_ok() {
                omitted.remove(&volume.id);
            }
        }
        Ok(omitted)
    }

    /// Returns whether `directory` is the root directory of a deleted volume.
    pub(super) fn is_deleted_volume(&self, directory: DirectoryId) -> bool {
        directory.is_volume_root()
            && self.namespace.roster.get_roster().get_directory_volume(directory).is_none_or(|volume| volume.is_deleted)
    }

    /// Returns whether an answer without the homes in `omitted` has the entries of `directory`.
    pub(super) fn is_included(&self, directory: DirectoryId, omitted: &OmittedHomes) -> bool {
        let is_closed =
            directory.is_volume_root() && self.namespace.roster.get_roster().find_closed_volume(directory).is_some();
        !is_closed
            && !self.is_deleted_volume(directory)
            && directory.get_volume_id().is_none_or(|id| !omitted.contains(&id))
    }

    pub(super) fn list_volume_paths(&self, omitted: &OmittedHomes) -> Vec<DrivePath> {
        let roster = self.namespace.roster.get_roster();
        omitted.iter().filter_map(|&id| roster.get_volume(id)?.name.parse().ok()).collect()
    }
}
