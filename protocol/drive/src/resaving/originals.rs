//! Opens undone versions, and finds the paths that they belong at.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::path::{DrivePath, LOST_AND_FOUND, MAX_PATH_BYTES};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};
use meshdrive_metadata::namespace::FileVersion;

use super::Resaver;
use crate::undone_saves::{UndoneSave, iterate_rows};

/// An undone version with its decrypted manifest.
pub(super) struct Original {
    pub version: FileVersion,
    /// The name of the member who saved it.
    pub member: String,
    /// The closed volume in which it was saved. It is saved again in no other.
    pub closed_volume: Option<DrivePath>,
    /// The volume in which it was saved, if a restore has undone that. The drive's logs and directories with the same IDs
    /// are then those of an unrelated volume.
    pub undone_volume: Option<DrivePath>,
}

/// The parent and the name of each undone directory.
pub(super) type UndoneDirectories = BTreeMap<DirectoryId, (DirectoryId, String)>;

impl Original {
    /// Returns the directory that takes this version if its own is gone.
    pub fn get_fallback_directory(&self) -> DriveResult<DrivePath> {
        Ok(self.closed_volume.as_ref().unwrap_or(&DrivePath::ROOT).join(LOST_AND_FOUND)?)
    }

    /// Fails if a save in `parent` would disclose this version, because the restore has undone its closed volume too.
    pub fn check_destination(&self, roster: &Roster, parent: &DrivePath) -> DriveResult<()> {
        let is_closed = roster.find_path_volume(parent).is_some_and(|volume| volume.is_closed());
        match self.closed_volume.as_ref().filter(|volume| !(is_closed && parent.starts_with(volume))) {
            None => Ok(()),
            Some(volume) => Err(DriveError::Forbidden(format!(
                "it belongs in the closed volume {:?}, which an admin must create again",
                volume.as_str()
            ))),
        }
    }
}

impl Resaver {
    /// Decrypts the manifest of `entry`. Key versions and peer IDs repeat across roster branches, so each is tried.
    pub(super) fn open_original(&self, file_key: FileKey, entry: &Entry) -> DriveResult<Original> {
        let (key_version, current_roster) = (entry.manifest.key_version, self.roster.get_roster());
        let open = |key: Option<SecretKey>, roster: &Arc<Roster>| {
            let manifest = entry.manifest.open(&key?, (file_key, entry.version)).ok()?;
            DrivePath::ROOT.join(&manifest.name).ok()?;
            let closed_volume = roster.find_closed_volume(file_key.directory).map(|volume| volume.name.parse());
            Some((
                manifest,
                roster.get_member(roster.get_peer(entry.author)?).name.clone(),
                closed_volume.transpose().ok()?,
            ))
        };
        let mut branches = self.discarded_branches.lock();
        let load_branch = |index| self.roster.load_discarded_branch(index).ok();
        let branches = branches
            .get_or_insert_with(|| (0..self.roster.count_discarded_branches()).filter_map(load_branch).collect());
        let (manifest, member, closed_volume) =
            open(self.roster.get_manifest_key(file_key.directory, key_version), &current_roster)
                .or_else(|| {
                    branches.iter_mut().rev().find_map(|branch| {
                        open(branch.get_manifest_key(file_key.directory, key_version), &branch.roster)
                    })
                })
                .ok_or_else(|| {
                    DriveError::Forbidden(format!(
                        "no key of this peer opens version {} of file {file_key}",
                        entry.version
                    ))
                })?;
        let mut entry = entry.clone();
        let is_server = |peer| current_roster.get_peer(peer).is_some_and(|peer| peer.kind == PeerKind::Server);
        entry.content.iter_mut().for_each(|content| content.holders.retain(|holder| is_server(holder.peer)));
        let undone_volume = self.find_undone_volume(file_key, &entry);
        let version = FileVersion { file_key, entry, manifest, is_damaged: false };
        Ok(Original { version, member, closed_volume, undone_volume })
    }

    /// Returns [`Original::undone_volume`] for `entry`, which is the undone head of its row or an older version there.
    pub(super) fn find_undone_volume(&self, file_key: FileKey, entry: &Entry) -> Option<DrivePath> {
        file_key.directory.get_volume_id()?;
        let has_entry = |save: &UndoneSave| save.iterate_entries().any(|it| it.manifest.salt == entry.manifest.salt);
        let mut saves = self.iterate_rows(&file_key.to_bytes()).filter(has_entry);
        saves.find_map(|save| save.iterate_entries().find_map(|head| self.heads.find_undone_volume(file_key, head)))
    }

    pub(super) fn list_undone_directories(&self) -> UndoneDirectories {
        let mut directories = UndoneDirectories::new();
        for save in iterate_rows(&*self.environment.database, &[]) {
            for entry in save.iterate_entries().filter(|entry| entry.kind == EntryKind::Directory) {
                if let Some((id, original)) = entry.directory_id.zip(self.open_original(save.file_key, entry).ok()) {
                    directories.entry(id).or_insert((save.file_key.directory, original.version.manifest.name));
                }
            }
        }
        directories
    }

    /// Returns the present path of `directory`. If its creation is undone too, it continues the path of its parent.
    ///
    /// Returns `None` if this peer knows no name of a directory on that path. See [`Original::undone_volume`].
    pub(super) async fn find_directory_path(
        &self,
        (mut directory, undone_volume): (DirectoryId, Option<&DrivePath>),
        undone_directories: &UndoneDirectories,
        consistency: Consistency,
        timeout: Duration,
    ) -> DriveResult<Option<DrivePath>> {
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(consistency, timeout) };
        let mut names = Vec::<&str>::new();
        while names.len() < MAX_PATH_BYTES {
            // No server answers for a volume that the restore has undone.
            let has_volume =
                directory.get_volume_id().is_none_or(|id| self.roster.get_roster().get_volume(id).is_some());
            let path = match undone_volume {
                Some(volume) => directory.is_volume_root().then(|| volume.clone()),
                None if has_volume => self.namespace.find_directory_path(directory, policy).await?,
                None => None,
            };
            if let Some(path) = path {
                return Ok(names.iter().rev().try_fold(path, |path, name| path.join(name)).ok());
            }
            let Some((parent, name)) = undone_directories.get(&directory) else { break };
            directory = *parent;
            names.push(name);
        }
        Ok(None)
    }
}
