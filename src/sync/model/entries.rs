//! What is known of one path.

use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{DirectoryEntry, Etag, FileId, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};

/// The hash of a file's bytes, or of a link's target. The two never have the same one.
pub type ContentHash = u128;

/// What a path is on one side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A file or a symbolic link.
    #[default]
    File,
    /// A directory.
    Directory,
    /// A local journal or write-ahead log of SQLite that has content.
    Sidecar,
    /// An entry that cannot be read or saved. Nothing is done at or below it.
    Blocked,
}

/// Stays the same when a local file is renamed or written: its file number, and its creation time if that is known.
pub type Identity = (u64, Option<i64>);

/// The metadata that shows whether a local file has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The only field that is set for a directory, besides `is_mount_point`.
    pub identity: Identity,
    /// Length in bytes.
    pub size: u64,
    /// The modification time, which programs can set.
    pub modified_ns: i64,
    /// The time of the last change of content or metadata.
    pub changed_ns: i64,
    /// `None` on a system without modes.
    pub is_executable: Option<bool>,
    /// Whether it is a symbolic link.
    pub is_symlink: bool,
    /// The number of the file's other hard links.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub other_link_count: u64,
    /// Whether it is a directory at which a file system is mounted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_mount_point: bool,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Stamp {
    /// Returns whether the two differ at most as they do after a rename or a change of permissions.
    pub fn has_same_write(&self, other: &Self) -> bool {
        (self.identity, self.size, self.modified_ns) == (other.identity, other.size, other.modified_ns)
    }
}

/// A path in the local directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalEntry {
    /// The name as the drive would spell it.
    pub name: String,
    /// What it is.
    pub kind: Kind,
    /// Its metadata.
    pub stamp: Stamp,
}

/// One version of a path on the drive. The fields are those of [`VersionInfo`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteEntry {
    pub name: String,
    pub kind: Kind,
    pub file_id: FileId,
    pub version: u64,
    pub etag: Etag,
    pub size: u64,
    pub modified_ns: i64,
    pub mode: u32,
    pub symlink: bool,
    pub content_id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_id: Option<String>,
}

impl RemoteEntry {
    /// Returns whether this is the root directory of a volume.
    pub fn is_volume_root(&self) -> bool {
        self.directory_id.as_ref().is_some_and(|id| id.parse().is_ok_and(DirectoryId::is_volume_root))
    }

    /// Describes this version of the file at `path`, as far as is needed to read it.
    pub fn to_version(&self, path: DrivePath) -> VersionInfo {
        let Self { file_id, version, etag, size, modified_ns, mode, symlink, content_id, .. } = self.clone();
        VersionInfo {
            path,
            file_id,
            version,
            etag,
            size,
            modified_ns,
            mode,
            symlink,
            content_id,
            ..VersionInfo::default()
        }
    }
}

impl From<FileKind> for Kind {
    fn from(kind: FileKind) -> Self {
        match kind {
            FileKind::File => Self::File,
            FileKind::Directory => Self::Directory,
        }
    }
}

impl From<VersionInfo> for RemoteEntry {
    fn from(info: VersionInfo) -> Self {
        let VersionInfo { path, kind, file_id, version, etag, size, modified_ns, mode, symlink, content_id, .. } = info;
        let name = path.iterate_names().next_back().unwrap_or_default().to_owned();
        Self {
            name,
            kind: kind.into(),
            file_id,
            version,
            etag,
            size,
            modified_ns,
            mode,
            symlink,
            content_id,
            directory_id: info.directory_id,
        }
    }
}

impl From<DirectoryEntry> for RemoteEntry {
    fn from(entry: DirectoryEntry) -> Self {
        Self {
            name: entry.name,
            kind: if entry.available { entry.kind.into() } else { Kind::Blocked },
            file_id: entry.file_id,
            version: entry.version.unwrap_or_default(),
            etag: entry.etag.unwrap_or_default(),
            size: entry.size.unwrap_or_default(),
            modified_ns: entry.modified_ns,
            mode: entry.mode,
            symlink: entry.symlink,
            content_id: entry.content_id,
            directory_id: entry.directory_id,
        }
    }
}

/// A version that the directory had before a colleague's replaced it. A program may still have it in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedVersion {
    /// The file that has the version. It differs from the record's after a rename.
    pub file_id: FileId,
    /// Identifies the version. It is empty for a refused creation, which rests on none.
    pub etag: Etag,
    /// Its content.
    pub hash: ContentHash,
    /// What programs on this machine did with it.
    pub usage: VersionUsage,
}

/// The evidence that a program may have a [`ReplacedVersion`] in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionUsage {
    /// No program read it, or an editor with a lock file has since loaded a newer version.
    Unused,
    /// It was saved from this directory, or the file system does not record reads.
    Saved,
    /// It was fetched, and its access time showed a read.
    Read,
    /// It was saved or read before this many local saves, which another program may have made.
    Superseded(u8),
}

/// The state of a path when both sides last agreed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The base version, under the name that the local entry had.
    pub remote: RemoteEntry,
    /// The metadata of the local entry.
    pub stamp: Stamp,
    /// Whether a file with `stamp` may differ from the base version.
    pub is_dirty: bool,
    /// The metadata of a file that was found to have new content, although its size and time are those of `stamp`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overwritten_stamp: Option<Stamp>,
    /// The content of the base version.
    pub hash: ContentHash,
    /// The access time of a fetched file before any program could read it, if reads change that time.
    pub unread_accessed_ns: Option<i64>,
    /// The versions that colleagues' have replaced.
    pub replaced_versions: Vec<ReplacedVersion>,
    /// Whether the file may have been made read-only because of a colleague's lease.
    pub is_marked_read_only: bool,
    /// What a pull that did not finish may have left at the path. Only a pull may act on such a record.
    pub replaceable_contents: Vec<Option<ContentHash>>,
    /// Where a colleague has moved the file.
    pub destination: Destination,
}

impl Record {
    /// Returns the base after a rename to `remote`. A file keeps its recorded mode, so that a pull applies a new one.
    pub fn follow_rename(&self, remote: RemoteEntry) -> RemoteEntry {
        RemoteEntry { mode: if remote.kind == Kind::File { self.remote.mode } else { remote.mode }, ..remote }
    }
}

/// What the drive's history says about a recorded file that has left its path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// The history has not been read.
    #[default]
    Unknown,
    /// Renames lead to the file with this ID.
    File(FileId),
    /// No rename leads to an existing file.
    Deleted,
}

/// The three states of one path. `None` means that the path does not exist there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Node {
    /// The last observation of the local directory.
    pub local: Option<LocalEntry>,
    /// The last agreement.
    pub record: Option<Record>,
    /// The last observation of the drive.
    pub remote: Option<RemoteEntry>,
}

impl Node {
    /// Returns the local, the recorded and the remote kind.
    pub fn get_kinds(&self) -> [Option<Kind>; 3] {
        [
            self.local.as_ref().map(|local| local.kind),
            self.record.as_ref().map(|record| record.remote.kind),
            self.remote.as_ref().map(|remote| remote.kind),
        ]
    }

    /// Returns whether the local, the recorded and the remote entry are of `kind`.
    pub fn match_kind(&self, kind: Kind) -> [bool; 3] {
        self.get_kinds().map(|other| other == Some(kind))
    }

    /// Returns whether the local entry may differ from the record in more than its spelling.
    pub fn has_local_change(&self) -> bool {
        match (&self.local, &self.record) {
            (Some(local), Some(record)) => {
                record.is_dirty || (local.kind, local.stamp) != (record.remote.kind, record.stamp)
            }
            (local, record) => local.is_some() || record.is_some(),
        }
    }

    /// Returns whether the local file has gained or lost a hard link, which changes its stamp, and has no new write.
    pub fn has_only_new_link_count(&self) -> bool {
        self.local.as_ref().zip(self.record.as_ref()).is_some_and(|(LocalEntry { stamp, .. }, record)| {
            !record.is_dirty
                && stamp.has_same_write(&record.stamp)
                && stamp.other_link_count != record.stamp.other_link_count
        })
    }

    /// Returns whether the local file is known to replace the recorded one, by its size, its time or an earlier read.
    pub fn is_overwritten(&self) -> bool {
        self.local.as_ref().zip(self.record.as_ref()).is_some_and(|(LocalEntry { stamp, .. }, record)| {
            (stamp.size, stamp.modified_ns) != (record.stamp.size, record.stamp.modified_ns)
                || record.overwritten_stamp == Some(*stamp)
        })
    }

    /// Returns whether the drive has another version than the recorded one, or had one whose pull did not finish.
    pub fn has_remote_change(&self) -> bool {
        self.has_remote_version() || self.has_unapplied_mode()
    }

    /// As [`Self::has_remote_change`], but false if only the mode of the recorded version remains to be applied.
    pub fn has_remote_version(&self) -> bool {
        self.remote.as_ref().map(|remote| &remote.etag) != self.record.as_ref().map(|record| &record.remote.etag)
            || self.record.as_ref().is_some_and(|record| !record.replaceable_contents.is_empty())
    }

    /// Returns whether the drive's file has another mode than the record, as after [`Record::follow_rename`].
    fn has_unapplied_mode(&self) -> bool {
        self.record.as_ref().zip(self.remote.as_ref()).is_some_and(|(Record { remote: base, .. }, remote)| {
            (base.kind, remote.kind) == (Kind::File, Kind::File) && base.mode != remote.mode
        })
    }

    /// Returns whether the drive's entry is in the same directory as the recorded one, and not merely at its path.
    pub fn has_recorded_file_id(&self) -> bool {
        let entries = self.record.as_ref().zip(self.remote.as_ref());
        entries.is_some_and(|(record, remote)| record.remote.file_id == remote.file_id)
    }

    /// Returns whether the drive's entry is known to be the recorded directory, although its attributes may differ.
    pub fn has_recorded_directory_id(&self) -> bool {
        let recorded_id = self.record.as_ref().and_then(|record| record.remote.directory_id.as_ref());
        recorded_id.is_some() && recorded_id == self.remote.as_ref().and_then(|remote| remote.directory_id.as_ref())
    }

    /// Returns whether the recorded directory was a mounted file system, and none is mounted there now. Its files are
    /// then missing locally, but not deleted.
    pub fn is_unmounted(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.stamp.is_mount_point)
            && self.local.as_ref().is_none_or(|local| !local.stamp.is_mount_point)
            && self.match_kind(Kind::Directory)[2]
    }

    /// Returns whether a file system is mounted here that is not the recorded directory.
    pub fn has_other_file_system(&self) -> bool {
        let stamps = self.local.as_ref().zip(self.record.as_ref()).map(|(local, record)| (local.stamp, record.stamp));
        stamps.is_some_and(|(local, recorded)| local.is_mount_point && local.identity != recorded.identity)
    }

    /// Returns whether the local and the remote name differ from the recorded one, if all three exist.
    pub fn compare_spellings(&self) -> Option<[bool; 2]> {
        let recorded_name = &self.record.as_ref()?.remote.name;
        Some([&self.local.as_ref()?.name, &self.remote.as_ref()?.name].map(|name| name != recorded_name))
    }

    /// Returns whether nothing needs to be done.
    pub fn is_stable(&self) -> bool {
        !self.has_local_change()
            && !self.has_remote_change()
            && self.compare_spellings().is_none_or(|changes| changes == [false; 2])
    }
}
