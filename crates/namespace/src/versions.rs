//! Seals new versions, and opens and describes decided ones.

use std::time::Duration;

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::{Entry, EntryKind, Manifest};
use meshdrive_core::ids::{DirectoryId, FileKey, KeyVersion, LeaseEpoch, PeerId, RequestId};
use meshdrive_drive::{Attributes, DriveError, DrivePath, DriveResult, FileKind, VersionInfo};
use meshdrive_lease::BuildContext;

use crate::{Namespace, PreparedContent};

const DEFAULT_FILE_MODE: u32 = 0o644;
pub(crate) const DEFAULT_DIRECTORY_MODE: u32 = 0o755;
/// The permission, set-ID and sticky bits.
const MODE_MASK: u32 = 0o7777;

/// An entry with its decrypted manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// The entry's log.
    pub file_key: FileKey,
    /// The entry.
    pub entry: Entry,
    /// The plaintext of `entry.manifest`.
    pub manifest: Manifest,
}

impl FileVersion {
    /// Returns the etag, with its quotes.
    pub fn get_etag(&self) -> String {
        format!("\"{}-{}\"", self.entry.version, hex::encode(&self.entry.manifest.salt[..8]))
    }

    /// Returns whether this version is a file.
    pub fn is_file(&self) -> bool {
        self.entry.kind == EntryKind::File
    }

    /// Returns whether this version is a deletion.
    pub fn is_tombstone(&self) -> bool {
        self.entry.kind == EntryKind::Tombstone
    }

    /// Returns the directory's ID if this version is a directory.
    pub fn get_directory_id(&self) -> Option<DirectoryId> {
        self.entry.directory_id.filter(|_| self.entry.kind == EntryKind::Directory)
    }
}

/// What a quorum of promises shows of one file log.
#[derive(Clone)]
pub(crate) struct LogState {
    pub file_key: FileKey,
    pub head_slot: u64,
    /// The newest version, which may be a tombstone.
    pub current: Option<FileVersion>,
    /// The key version and lease epoch of the next entry.
    pub key_version: KeyVersion,
    pub lease_epoch: LeaseEpoch,
}

impl LogState {
    /// Returns the file or directory that exists now.
    pub fn get_existing(&self) -> Option<&FileVersion> {
        self.current.as_ref().filter(|version| !version.is_tombstone())
    }

    /// Returns the ID of the directory that is at this path, or that was removed from it.
    pub fn get_retained_directory_id(&self) -> Option<DirectoryId> {
        self.current.as_ref()?.entry.directory_id
    }

    pub fn get_version(&self) -> u64 {
        self.current.as_ref().map_or(0, |version| version.entry.version)
    }
}

/// A version before it is sealed.
#[derive(Clone)]
pub(crate) struct NewVersion {
    pub kind: EntryKind,
    pub directory_id: Option<DirectoryId>,
    pub manifest: Manifest,
    pub content: PreparedContent,
}

impl NewVersion {
    pub fn with_attributes(mut self, attributes: Attributes) -> Self {
        self.manifest.modified_ns = attributes.modified_ns.unwrap_or(self.manifest.modified_ns);
        self.manifest.mode = attributes.mode.unwrap_or(self.manifest.mode) & MODE_MASK;
        self.manifest.is_symlink =
            attributes.symlink.unwrap_or(self.manifest.is_symlink) && self.kind == EntryKind::File;
        self
    }
}

impl Namespace {
    /// Returns an empty version of `kind` that follows `state`. An existing file keeps its spelling and its mode.
    pub(crate) fn draft_version(&self, state: &LogState, kind: EntryKind, name: &str) -> NewVersion {
        let existing = state.get_existing().map(|version| &version.manifest);
        let is_directory = kind == EntryKind::Directory;
        let default_mode = if is_directory { DEFAULT_DIRECTORY_MODE } else { DEFAULT_FILE_MODE };
        let manifest = Manifest {
            name: existing.map_or(name, |manifest| &manifest.name).to_owned(),
            mode: existing.map_or(default_mode, |manifest| manifest.mode),
            modified_ns: self.environment.runtime.get_wall_time_ns(),
            ..Manifest::default()
        };
        let new_id = is_directory.then(|| DirectoryId::derive(state.file_key, state.get_version() + 1));
        NewVersion {
            kind,
            directory_id: state.get_retained_directory_id().or(new_id),
            manifest,
            content: PreparedContent::default(),
        }
    }

    /// Returns a copy of `source`, called `name`, that follows `state`.
    pub(crate) async fn copy_version(
        &self,
        source: &FileVersion,
        state: &LogState,
        name: &str,
        timeout: Duration,
    ) -> DriveResult<NewVersion> {
        Ok(NewVersion {
            kind: source.entry.kind,
            directory_id: source.get_directory_id().or(state.get_retained_directory_id()),
            manifest: Manifest { name: name.to_owned(), ..source.manifest.clone() },
            content: self.copier.copy_content(source, state.file_key, state.key_version, timeout).await?,
        })
    }

    /// Seals `new_version` as the successor of `state`.
    pub(crate) fn seal_version(
        &self,
        state: &LogState,
        new_version: &NewVersion,
        request_id: RequestId,
    ) -> DriveResult<FileVersion> {
        let version = state.get_version() + 1;
        let manifest = Manifest {
            size: new_version.content.size,
            content_key: new_version.content.content_key.clone(),
            saved_ns: self.environment.runtime.get_wall_time_ns(),
            ..new_version.manifest.clone()
        };
        let drive_key = self.get_drive_key(state.key_version)?;
        let entry = Entry {
            version,
            kind: new_version.kind,
            request_id,
            author: self.environment.peer_id,
            lease_epoch: state.lease_epoch,
            directory_id: new_version.directory_id,
            content: new_version.content.content.clone(),
            transaction: None,
            previous_part_version: state.current.as_ref().map_or(0, |base| base.entry.get_last_part_version()),
            manifest: manifest.seal(
                &drive_key,
                state.key_version,
                (state.file_key, version),
                self.environment.draw_bytes(),
            ),
        };
        Ok(FileVersion { file_key: state.file_key, entry, manifest })
    }

    /// Decrypts the manifest of `entry`.
    pub fn open_version(&self, file_key: FileKey, entry: Entry) -> DriveResult<FileVersion> {
        let drive_key = self.get_drive_key(entry.manifest.key_version)?;
        let manifest = entry.manifest.open(&drive_key, (file_key, entry.version)).map_err(|error| {
            DriveError::Unavailable(format!("cannot open version {} of file {file_key}: {error}", entry.version))
        })?;
        Ok(FileVersion { file_key, entry, manifest })
    }

    pub(crate) fn open_log_state(&self, file_key: FileKey, context: &BuildContext) -> DriveResult<LogState> {
        Ok(LogState {
            file_key,
            head_slot: context.head.as_ref().map_or(0, |head| head.slot),
            current: context.entry.clone().map(|entry| self.open_version(file_key, entry)).transpose()?,
            key_version: context.roster.key_version,
            lease_epoch: context.lease_epoch,
        })
    }

    /// Returns the client's view of `version`, whose directory is at `parent`.
    pub(crate) fn describe_version(&self, parent: &DrivePath, version: &FileVersion) -> VersionInfo {
        let FileVersion { file_key, entry, manifest } = version;
        let (member, peer) = self.get_member_and_peer_names(entry.author);
        let holders = entry.content.iter().flat_map(|content| &content.holders).map(|holder| holder.peer);
        VersionInfo {
            // Only a directory move can push a stored path past the length limit. Such a path is shown by its name.
            path: parent.join(&manifest.name).or_else(|_| manifest.name.parse()).unwrap_or_default(),
            file_id: file_key.to_string(),
            version: entry.version,
            etag: version.get_etag(),
            size: manifest.size,
            deleted: version.is_tombstone(),
            kind: if entry.kind == EntryKind::Directory { FileKind::Directory } else { FileKind::File },
            lease_epoch: entry.lease_epoch,
            key_version: entry.manifest.key_version,
            member,
            peer,
            replicas: self.list_peer_names(holders),
            saved_ns: manifest.saved_ns,
            modified_ns: manifest.modified_ns,
            mode: manifest.mode,
            symlink: manifest.is_symlink,
        }
    }

    pub(crate) fn get_member_and_peer_names(&self, peer: PeerId) -> (String, String) {
        let roster = self.roster.get_roster();
        roster.get_peer(peer).map(|peer| (roster.get_member(peer).name.clone(), peer.name.clone())).unwrap_or_default()
    }

    pub(crate) fn list_peer_names(&self, peers: impl Iterator<Item = PeerId>) -> Vec<String> {
        let peers: std::collections::BTreeSet<PeerId> = peers.collect();
        peers.into_iter().map(|peer| self.get_member_and_peer_names(peer).1).collect()
    }

    /// Returns the drive key with `key_version`.
    pub fn get_drive_key(&self, key_version: KeyVersion) -> DriveResult<SecretKey> {
        let build_error = || DriveError::Forbidden(format!("this peer has no grant for key version {key_version}"));
        self.roster.get_drive_key(key_version).ok_or_else(build_error)
    }

    /// Returns the key that hashes names.
    pub fn get_naming_key(&self) -> DriveResult<SecretKey> {
        self.roster.get_naming_key().ok_or_else(|| DriveError::CatchingUp("this peer has no key grant yet".to_owned()))
    }
}
