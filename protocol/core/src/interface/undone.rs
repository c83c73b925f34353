//! What a restore from backups or a recovery has undone.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::interface::{Etag, FileId, VersionInfo};
use crate::path::DrivePath;

/// Names one version of one file, on any branch of the drive's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VersionRef {
    /// The file.
    pub file_id: FileId,
    /// The version, with the history epoch in which it was saved.
    pub etag: Etag,
}

impl From<&VersionInfo> for VersionRef {
    fn from(info: &VersionInfo) -> Self {
        Self { file_id: info.file_id, etag: info.etag }
    }
}

/// Whether the drive has a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VersionStatus {
    /// It is in its file's history.
    Saved,
    /// It was undone. It or a later version has been saved again, under a new etag or as a conflict copy.
    SavedAgain,
    /// It was undone, and a client's copy may be the only one.
    Undone,
}

/// What one peer knows to be undone, and has not put right yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoneList {
    /// The saves.
    pub saves: Vec<UndoneSaveInfo>,
    /// The revocations and purges.
    pub changes: Vec<UndoneChangeInfo>,
}

/// An undone save that is not saved again yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoneSaveInfo {
    /// Where it belongs, as far as this peer knows.
    pub path: DrivePath,
    /// Its number before it was undone.
    pub version: u64,
    /// The member who saved it.
    pub member: String,
    /// The saving peer's clock at the save, in nanoseconds since 1970.
    pub saved_ns: i64,
    /// Length in bytes.
    pub size: u64,
    /// Whether all of its content is on this peer.
    pub local: bool,
    /// Why the last attempt to save it again failed; null before the first.
    pub cause: Option<String>,
}

/// An undone revocation or purge that no admin has repeated or dismissed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoneChangeInfo {
    /// `remove`, `set_role`, `revoke` or `purge`, as in the audit trail.
    pub action: String,
    /// What it changed.
    pub detail: String,
    /// Whether an admin's peer repeats it by itself.
    pub automatic: bool,
}

/// One page of the files of recovered homes that continue from an earlier version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RollbackReport {
    /// The files. A page may have none although further pages follow.
    pub files: Vec<RollbackInfo>,
    /// The `cursor` of the next request, or null after the last page.
    pub next_cursor: Option<FileId>,
}

/// A file whose newest version lacked its content, or another part of its move or file set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RollbackInfo {
    /// The file.
    pub path: DrivePath,
    /// That version.
    pub replaced_version: u64,
    /// When it was saved, in nanoseconds since 1970.
    pub replaced_saved_ns: i64,
    /// The version that is saved again, or null if the file is deleted.
    pub restored_version: Option<u64>,
    /// When that was first saved.
    pub restored_saved_ns: Option<i64>,
    /// Why the file is unchanged, or null.
    pub error: Option<String>,
}
