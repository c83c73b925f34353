//! Refuses the calls that this peer has no access for, and supplies the keys of the others.
//!
//! The acceptors enforce write access, and the keys read access. These checks give the clear error. They also stop a peer
//! that has keys but no entry, as an admin's or a former reader's does.

use std::time::Duration;

use meshdrive_core::access::AccessLevel;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DirectoryId, FileKey, KeyVersion, PathHash, RosterVersion, ShardId};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;

use crate::namespace::Namespace;
use crate::namespace::damaged_manifests::resolve_name;

impl Namespace {
    fn build_refusal(&self, roster: &Roster, directory: DirectoryId) -> DriveError {
        DriveError::Forbidden(roster.explain_refusal(self.environment.peer_id, directory.get_volume_id()))
    }

    /// Fails if this peer may not read the entries of `directory`.
    pub(crate) fn check_read_access(&self, directory: DirectoryId) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if roster.is_hidden(self.environment.peer_id, directory) {
            Err(self.build_refusal(&roster, directory))
        } else {
            Ok(())
        }
    }

    /// Fails if this peer may not read `path`. Any peer may list the root directory.
    pub fn check_path_access(&self, path: &DrivePath) -> DriveResult<()> {
        if path.is_root() { Ok(()) } else { self.check_read_access(self.find_top_directory(path)) }
    }

    /// Fails if this peer may not read the log `file_key`.
    pub(crate) fn check_log_access(&self, file_key: FileKey) -> DriveResult<()> {
        self.check_read_access(self.roster.get_roster().get_governing_directory(file_key))
    }

    /// Returns the root directory of the volume that `path` is in or names, or else that of the drive.
    pub(crate) fn find_top_directory(&self, path: &DrivePath) -> DirectoryId {
        self.find_volume(path).map_or(DirectoryId::ROOT, |volume| DirectoryId::for_volume_root(volume.id))
    }

    /// Refuses a write to `path` without write access, and waits for the key of its volume.
    pub(crate) async fn check_write_access(&self, path: &DrivePath, timeout: Duration) -> DriveResult<()> {
        let (own_id, mut top, mut roster) =
            (self.environment.peer_id, self.find_top_directory(path), self.roster.get_roster());
        if !roster.may_write(own_id, top) && !self.metadata_reader.context.is_cut_off(ShardId::ROSTER) {
            // A grant may not have arrived yet. Without a quorum the local roster decides.
            _ = self.consensus.reader.read_latest(LogId::Roster, timeout).await;
            (top, roster) = (self.find_top_directory(path), self.roster.get_roster());
        }
        if !roster.may_write(own_id, top) {
            return Err(self.build_refusal(&roster, top));
        }
        if roster.find_closed_volume(top).is_some() {
            self.wait_for_undone_removals(true, timeout).await?;
        }
        self.wait_for_key(top, roster.key_version, timeout).await
    }

    /// Returns the `result` of a write that began at roster version `start_version`, unless it is a refusal that proves nothing.
    ///
    /// A peer that loses a closed volume during a write can no longer read the log in which that write may be decided.
    pub fn qualify_refusal<T>(&self, start_version: RosterVersion, result: DriveResult<T>) -> DriveResult<T> {
        if !matches!(result, Err(DriveError::Forbidden(_))) {
            return result;
        }
        let (roster, own_id) = (self.roster.get_roster(), self.environment.peer_id);
        let is_lost = |volume: &Volume| {
            let mut levels =
                (start_version..=roster.version).map(|it| roster.get_access_at(own_id, Some(volume.id), it));
            volume.is_closed()
                && levels.any(|level| level == Some(AccessLevel::Write))
                && levels.any(|level| level.is_none())
        };
        if roster.iterate_volumes().any(is_lost) { Err(DriveError::OutcomeUnknown) } else { result }
    }

    /// Waits until this peer has the key of a closed `directory`. After a removal, some writer must first draw it.
    pub(crate) async fn wait_for_key(
        &self,
        directory: DirectoryId,
        key_version: KeyVersion,
        timeout: Duration,
    ) -> DriveResult<()> {
        let mut roster = self.roster.get_roster();
        if roster.find_closed_volume(directory).is_none() {
            return Ok(());
        }
        let deadline = self.environment.get_time().saturating_add(timeout);
        while let Err(error) = self.get_sealing_key(directory, key_version) {
            let (timeout, change) =
                (self.environment.get_remaining_time(deadline), self.roster.wait_for_version(roster.version + 1));
            if !matches!(error, DriveError::CatchingUp(_)) {
                return Err(error);
            }
            roster = self.environment.run_with_timeout(timeout, Box::pin(change)).await.or(Err(error))?;
        }
        Ok(())
    }

    /// Returns the key that opens the manifests of `directory` under `key_version`.
    pub fn get_manifest_key(&self, directory: DirectoryId, key_version: KeyVersion) -> DriveResult<SecretKey> {
        self.check_read_access(directory)?;
        self.roster
            .get_manifest_key(directory, key_version)
            .ok_or_else(|| self.describe_missing_key(directory, key_version))
    }

    /// Returns the key that seals new manifests of `directory` under `key_version`.
    pub fn get_sealing_key(&self, directory: DirectoryId, key_version: KeyVersion) -> DriveResult<SecretKey> {
        self.check_read_access(directory)?;
        self.roster
            .get_sealing_key(directory, key_version)
            .ok_or_else(|| self.describe_missing_key(directory, key_version))
    }

    fn describe_missing_key(&self, directory: DirectoryId, key_version: KeyVersion) -> DriveError {
        match self.roster.get_roster().find_closed_volume(directory) {
            Some(volume) => DriveError::CatchingUp(format!(
                "this peer waits for the key of volume {:?}, which any of its writers or an admin grants while online. If \
                 that does not help, an admin must run `meshdrive volume rotate`",
                volume.name
            )),
            None if self.roster.find_incomplete_rotation().is_some() => {
                DriveError::CatchingUp("this peer is fetching the newest drive key".to_owned())
            }
            None => DriveError::Forbidden(format!("this peer has no grant for key version {key_version}")),
        }
    }

    /// Returns the key that hashes the names in `directory`.
    pub fn get_naming_key(&self, directory: DirectoryId) -> DriveResult<SecretKey> {
        self.check_read_access(directory)?;
        self.roster.get_directory_naming_key(directory).ok_or_else(|| {
            match self.roster.get_roster().find_closed_volume(directory) {
                Some(volume) => self.describe_missing_key(directory, volume.access.key_versions[0]),
                None => DriveError::CatchingUp("this peer has no key grant yet".to_owned()),
            }
        })
    }

    /// Returns the log of `name` in `directory`.
    pub fn resolve_child(&self, directory: DirectoryId, name: &str) -> DriveResult<FileKey> {
        let file_key = match self.get_naming_key(directory) {
            Ok(naming_key) => resolve_name(&naming_key, directory, name),
            // A guest cannot hash the names of the root directory. The roster has those of the volumes.
            Err(error @ DriveError::Forbidden(_)) if directory == DirectoryId::ROOT => {
                self.roster.get_roster().find_path_volume(&DrivePath::ROOT.join(name)?).ok_or(error)?.root
            }
            Err(error) => return Err(error),
        };
        self.check_log_access(file_key).map(|()| file_key)
    }

    /// Returns the hashes of the root directory, of each directory below it and, last, of `path`.
    ///
    /// It needs no access, so that a former reader can still remove its pin.
    pub fn hash_ancestors(&self, path: &DrivePath) -> DriveResult<Vec<PathHash>> {
        let top = self.find_top_directory(path);
        match self.roster.get_directory_naming_key(top) {
            Some(naming_key) => Ok(path.hash_ancestors(&naming_key)),
            None if path.is_root() => Ok(vec![PathHash::ROOT]),
            None => Ok(path.hash_ancestors(&self.get_naming_key(top)?)),
        }
    }
}
