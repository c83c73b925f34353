//! The parameters of drive operations.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::conflicts::Conflict;
pub use crate::entry::BaseKind;
use crate::entry::{ContentId, ExtendedAttributes};
use crate::ids::{DirectoryId, FileKey};
use crate::interface::{DriveError, DriveResult, DriveStream, Etag, FileId, TreeMark};
use crate::lineage::Lineage;
use crate::path::{DrivePath, MAX_NAME_BYTES};

/// The longest wait without progress, unless a call names its own.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The lifetime of a lease, unless the acquisition names its own.
pub const DEFAULT_LEASE_TTL: Duration = Duration::from_secs(10);
/// The most files in one file set. Each of their records names all the others.
pub const MAX_FILE_SET_PARTS: usize = 64;

/// How recent a read must be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Consistency {
    /// The newest version exposed on this peer, and never an older one than it has shown before.
    #[default]
    Local,
    /// Asks a quorum; linearizable.
    Latest,
    /// Answers even if this peer has not caught up since it started.
    Offline,
}

/// What a history says about moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum MoveTracing {
    /// A move is a deletion at one path and a version at another.
    #[default]
    Ignore,
    /// The two versions of a move name each other's path.
    Link,
    /// The history also has the file's versions at its earlier and later paths.
    Follow,
}

/// Selects the version that a read returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadOptions {
    /// How recent the version must be.
    pub consistency: Consistency,
    /// Reads exactly this version.
    pub version: Option<u64>,
    /// Waits for this version or a later one.
    pub min_version: u64,
    /// On a pinned path, describes a file's last downloaded version until the next one is complete. A listing with
    /// this option never obliges a laptop that then goes offline to serve a version that it does not have.
    pub prefer_pinned: bool,
    /// Reads the tree as it was at this time, in nanoseconds since 1970, by the clocks of the writers.
    pub at: Option<i64>,
    /// Lists and describes deleted entries too.
    pub deleted: bool,
    /// With `version`, and for a history, reads this file, whichever one the path leads to.
    pub file_key: Option<FileKey>,
    /// What a history says about moves.
    pub moves: MoveTracing,
    /// Whether a history begins with the newest version.
    pub newest_first: bool,
    /// A listing of the current entries sets `after_mark` in those whose writes have followed this mark.
    pub mark: Option<TreeMark>,
    /// The longest wait without progress.
    pub timeout: Duration,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            consistency: Consistency::Local,
            version: None,
            min_version: 0,
            prefer_pinned: false,
            at: None,
            deleted: false,
            file_key: None,
            moves: MoveTracing::Ignore,
            newest_first: false,
            mark: None,
            timeout: DEFAULT_TIMEOUT,
        }
    }
}

/// Returns the cursor of the page that follows `version` in the history of `file_key`.
pub fn format_history_cursor(file_key: FileKey, version: u64) -> String {
    format!("{}-{version}", file_key.directory)
}

/// File metadata to set in a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attributes {
    /// Modification time in nanoseconds since 1970. Default: the time of the save if the content changes.
    pub modified_ns: Option<i64>,
    /// Unix permission bits. Default: those of the base version, or 0o644 (0o755 for a directory).
    pub mode: Option<u32>,
    /// Whether the content is the target of a symbolic link. Default: false if the content changes.
    pub symlink: Option<bool>,
    /// How the writer knew the base version. Default: `named` if the write has its etag.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BaseKind>,
    /// Marks the file as a conflict copy. Default: the mark of the base version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<Box<Conflict>>,
    /// Replaces all extended attributes. Default: those of the base version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extended_attributes: Option<ExtendedAttributes>,
    /// Describes the undone version that the write saves again. Only a peer's own process can set it.
    #[serde(skip)]
    pub original: Option<Box<Lineage>>,
    /// The content ID of a version with the same bytes. Only a peer's own process can set it.
    #[serde(skip)]
    pub content_id: Option<ContentId>,
}

impl Attributes {
    /// Returns those that a move can set.
    pub fn select_for_move(&self) -> Self {
        Self { modified_ns: self.modified_ns, mode: self.mode, base: self.base, ..Self::default() }
    }
}

/// The preconditions and metadata of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteOptions {
    /// The etag of the version that the client's change is based on.
    pub base_etag: Option<Etag>,
    /// The epoch of the lease that the client holds.
    pub lease_epoch: Option<u64>,
    /// Whether the save or deletion of a file also ends that lease, in the same commit. In a file set it ends the lease
    /// of the first part.
    pub releases_lease: bool,
    /// Whether the creation of a directory is refused if it exists, as that of a file always is without `base_etag`.
    pub must_create: bool,
    /// Lets a move replace a directory, or replace a file by one, in one commit. The versions below a replaced directory
    /// are deleted if they have these etags, and otherwise go to `lost+found`. The HTTP API does not have it.
    pub replaced_entries: Option<Arc<[Etag]>>,
    /// The directory that the path, the destination of a move or the first part of a file set must be an entry of.
    pub parent_id: Option<DirectoryId>,
    /// The etag that the source of a copy must have. A restore of the drive can give its number to another version.
    pub source_etag: Option<Etag>,
    /// A retry with the same key, through any peer of the same member, returns the first result.
    pub idempotency_key: Option<String>,
    /// Metadata of the new version.
    pub attributes: Attributes,
    /// The longest wait without progress.
    pub timeout: Duration,
}

impl Default for WriteOptions {
    fn default() -> Self {
        Self {
            base_etag: None,
            lease_epoch: None,
            releases_lease: false,
            must_create: false,
            replaced_entries: None,
            parent_id: None,
            source_etag: None,
            idempotency_key: None,
            attributes: Attributes::default(),
            timeout: DEFAULT_TIMEOUT,
        }
    }
}

/// How the body of a write combines with the base version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// The body is the whole file. It needs a base etag if the file exists.
    Replace,
    /// The body follows the newest version, or creates the file. A base etag is optional.
    Append,
    /// The body overwrites the bytes from `offset`, and may extend the file. It needs a base etag.
    Patch {
        /// At most the size of the base version.
        offset: u64,
    },
    /// Overwrites several ranges and sets the size, as one version. It needs a base etag.
    Edit {
        /// Ascending and disjoint. The body is their concatenation. They cover every byte past the base's end.
        ranges: Vec<Range<u64>>,
        /// The size of the new version.
        size: u64,
    },
    /// The content is that of an earlier version, and the body is ignored. It needs a base etag if the file exists.
    Restore {
        /// The version to copy.
        version: u64,
    },
}

/// The bytes of a write.
pub struct Body {
    /// The bytes. If the stream fails, nothing is saved.
    pub stream: DriveStream<Bytes>,
    /// The exact length, if known. If the stream has another length, nothing is saved.
    pub length: Option<u64>,
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self { length: Some(bytes.len() as u64), stream: stream::iter([Ok(bytes)]).boxed() }
    }
}

/// What one part of a file set does to its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum PartChange {
    /// The body is the whole file.
    #[default]
    Replace,
    /// The body overwrites several ranges. It needs a base etag.
    Edit {
        /// The `[start, end)` offsets of the body: ascending, disjoint, and covering every byte past the base's end.
        ranges: Vec<[u64; 2]>,
        /// The size of the new version.
        size: u64,
    },
    /// Deletes the file. It needs a base etag and an empty body.
    Delete,
    /// Saves a past version of any file again, with its attributes. It needs an empty body.
    Copy {
        /// The file that has the version.
        file_id: FileId,
        /// The version to copy.
        version: u64,
    },
}

/// One file of a file set.
pub struct FileSetPart {
    /// Where to save it.
    pub path: DrivePath,
    /// The version that it replaces; needed if the file exists.
    pub base_etag: Option<Etag>,
    /// The epoch of the lease that the client holds on `path`.
    pub lease_epoch: Option<u64>,
    /// Metadata of the new version.
    pub attributes: Attributes,
    /// How `body` combines with the base version.
    pub change: PartChange,
    /// The content.
    pub body: Body,
}

/// An atomic rename.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// The file or directory to move.
    pub from: DrivePath,
    /// Its new path. Missing parent directories are created.
    pub to: DrivePath,
    /// The etag of `from`. A move without it is refused.
    pub from_etag: Option<Etag>,
    /// The etag of the file that the move replaces.
    pub to_etag: Option<Etag>,
    /// The epoch of the lease that the client holds on `from`.
    pub from_lease_epoch: Option<u64>,
    /// The epoch of the lease that the client holds on `to`.
    pub to_lease_epoch: Option<u64>,
}

/// Selects one page of a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRequest {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most items to return; at most and by default 1,000.
    pub limit: Option<usize>,
}

impl Conflict {
    /// Fails unless each field could be a name.
    pub fn check_names(&self) -> DriveResult<()> {
        let is_name = |text: &String| (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains(['/', '\0']);
        match [&self.original_name, &self.member].into_iter().chain(&self.other_member).all(is_name) {
            true => Ok(()),
            false => Err(DriveError::InvalidRequest(format!(
                "each field of conflict must have 1 to {MAX_NAME_BYTES} bytes, and no slash or NUL"
            ))),
        }
    }
}
