//! The results of drive operations. Their JSON forms are those of the HTTP API.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::conflicts::Conflict;
use crate::entry::ExtendedAttributes;
use crate::interface::{BaseKind, Etag, FileId, Problem};
use crate::path::DrivePath;

/// Whether a path is a file or a directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FileKind {
    /// A file or a symbolic link.
    #[default]
    File,
    /// A directory.
    Directory,
}

/// One version of one path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionInfo {
    /// The path, as it was spelled when it was created.
    #[serde(deserialize_with = "DrivePath::deserialize_unbounded")]
    pub path: DrivePath,
    /// Versions compare within one `file_id`. It changes only when a directory above the path is moved.
    pub file_id: FileId,
    /// Starts at 1 and rises by 1 with each write or delete.
    pub version: u64,
    /// Unique to this version, with its quotes.
    pub etag: Etag,
    /// Length in bytes.
    pub size: u64,
    /// Versions with one `content_id` have the same bytes, as after a change of attributes. Null if there are no bytes.
    #[serde(default)]
    pub content_id: Option<String>,
    /// Whether this version is a deletion.
    pub deleted: bool,
    /// File or directory.
    pub kind: FileKind,
    /// The ID of a directory, which a move keeps. The `file_id` of each of its entries begins with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_id: Option<String>,
    /// The lease epoch under which it was saved.
    pub lease_epoch: u64,
    /// The version of the drive key that seals it.
    pub key_version: u32,
    /// The member who saved it.
    pub member: String,
    /// The peer on which it was saved.
    pub peer: String,
    /// The peers that gave receipts for its content.
    pub replicas: Vec<String>,
    /// The saving peer's clock at the save, in nanoseconds since 1970.
    pub saved_ns: i64,
    /// Modification time in nanoseconds since 1970.
    pub modified_ns: i64,
    /// Unix permission bits.
    pub mode: u32,
    /// Whether the content is the target of a symbolic link.
    pub symlink: bool,
    /// Absent if there are none.
    #[serde(default, skip_serializing_if = "ExtendedAttributes::is_empty")]
    pub extended_attributes: ExtendedAttributes,
    /// How its writer knew the base version. Null for a write without one, and for versions of earlier releases.
    #[serde(default)]
    pub base: Option<BaseKind>,
    /// The member whose version it replaced, if `base` is `inferred` or `doubtful`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_member: Option<String>,
    /// Present if the file is a conflict copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<Box<Conflict>>,
    /// Whether the content has expired or is purged. Only a history, and a call that names a version or a time, say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expired: bool,
    /// The path from which a move brought this version. Only a history that traces moves has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<DrivePath>,
    /// The path to which this deletion moved the entry. Only a history that traces moves has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<DrivePath>,
    /// Up to 4 files from which moves, or copies from another volume, have brought this one. Later versions keep them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_file_ids: Vec<FileId>,
    /// Up to 4 earlier versions with the same bytes, from which only moves and changes of attributes have led to this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub same_content_etags: Vec<Etag>,
}

/// One name in a directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DirectoryEntry {
    /// The name as it was spelled.
    pub name: String,
    /// File or directory.
    pub kind: FileKind,
    /// False if no version of the file can be fetched now. Then `size`, `version` and `etag` are absent.
    pub available: bool,
    /// Whether the entry is a deletion, which only a listing with `deleted=true` has. `kind` is that of what it deleted.
    #[serde(default)]
    pub deleted: bool,
    /// Whether the content has expired or is purged, which only a listing with `at` has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expired: bool,
    /// Length in bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// The length that the manifest states, also if the file is not `available`. Only the peer itself has it.
    #[serde(skip)]
    pub manifest_size: Option<u64>,
    /// The `If-Match` that replaces or deletes a file that is not `available`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unavailable_etag: Option<Etag>,
    /// Versions compare within one `file_id`.
    pub file_id: FileId,
    /// As in a version object.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub content_id: Option<String>,
    /// As in a version object. With `deleted=true`, also the ID of a deleted directory that had this name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_id: Option<String>,
    /// The exposed version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// The etag of that version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etag: Option<Etag>,
    /// The member who saved it.
    pub member: String,
    /// The peer on which it was saved.
    pub peer: String,
    /// The saving peer's clock at the save, in nanoseconds since 1970.
    pub saved_ns: i64,
    /// Modification time in nanoseconds since 1970.
    pub modified_ns: i64,
    /// Unix permission bits.
    pub mode: u32,
    /// Whether the content is the target of a symbolic link.
    pub symlink: bool,
    /// Absent if there are none.
    #[serde(default, skip_serializing_if = "ExtendedAttributes::is_empty")]
    pub extended_attributes: ExtendedAttributes,
    /// Present if the file is a conflict copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<Box<Conflict>>,
    /// The member who acquired a lease and has not released it. The lease may have expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lease_member: Option<String>,
    /// Whether the write of this version has followed the listing's `mark`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub after_mark: bool,
}

impl DirectoryEntry {
    /// Returns the etag with which a write replaces the listed version, also if its content cannot be fetched.
    pub fn get_base_etag(&self) -> Option<Etag> {
        self.etag.or(self.unavailable_etag)
    }
}

/// One page of a directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DirectoryPage {
    /// The entries of this page.
    pub entries: Vec<DirectoryEntry>,
    /// Selects the next page; null on the last one.
    pub next_cursor: Option<String>,
}

/// One page of a path's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    /// Oldest first, unless the request says otherwise.
    pub versions: Vec<VersionInfo>,
    /// Selects the next page; null on the last one.
    pub next_cursor: Option<String>,
}

/// A lease that the caller holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaseGrant {
    /// The file that the path leads to.
    pub file_id: FileId,
    /// The fencing token to send with writes, renewals and the release.
    pub lease_epoch: u64,
    /// The lifetime after the acquisition and after each renewal.
    pub ttl_ms: u64,
    /// The newest version of the path; 0 if it was never written.
    pub version: u64,
    /// The etag of that version; null if no file exists.
    pub etag: Option<Etag>,
}

/// A live lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaseHolder {
    /// The member who holds it.
    pub member: String,
    /// The peer on which it was acquired.
    pub peer: String,
    /// Time until it expires, unless it is renewed.
    pub remaining_ms: u64,
}

/// The progress of one pin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinStatus {
    /// The pinned file or directory.
    pub path: DrivePath,
    /// The size of the newest versions under `path`.
    pub total_bytes: u64,
    /// How much of that is on this peer.
    pub local_bytes: u64,
    /// Whether the whole tree has been listed and is on this peer.
    pub complete: bool,
    /// Why the pin is not complete, unless it only needs time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}

/// What a call does with the pins of a site's servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinAction {
    /// Changes nothing.
    List,
    /// Pins the path.
    Add(DrivePath),
    /// Ends the pin of the path, if there is one.
    Remove(DrivePath),
}

/// The pins of one server of a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerPins {
    /// The server's name.
    pub server: String,
    /// Its pins after the call, or none with `error`.
    pub pins: Vec<PinStatus>,
    /// Why the server has not confirmed the call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// The space of the whole drive, in bytes of content. The servers store 3 times as much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DriveSpace {
    /// Current and retained versions.
    pub used_bytes: u64,
    /// What still fits on the reachable servers.
    pub available_bytes: u64,
}
