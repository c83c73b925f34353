//! What admins are told when one peer changes many files, as ransomware does.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::path::DrivePath;

/// A series of overwrites, renames and deletions by one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MassChange {
    /// The peer's owner.
    pub member: String,
    /// The peer on which the changes were saved.
    pub peer: String,
    /// Saves that have replaced the content of a file.
    pub overwrite_count: u64,
    /// Renames of files and directories, and deletions in file sets.
    pub rename_count: u64,
    /// Deletions of files.
    pub deletion_count: u64,
    /// An RFC 3339 time just before the first change.
    pub since: String,
    /// When a server saw the last change, in nanoseconds since 1970.
    pub last_change_ns: i64,
    /// Directories that contain the changes. It omits those that this peer cannot read.
    pub paths: Vec<DrivePath>,
    /// Whether `paths` omits any outside `unreadable_volumes`.
    pub has_other_paths: bool,
    /// The closed volumes with changes that this peer cannot read.
    pub unreadable_volumes: Vec<String>,
    /// The commands that give this peer's member access to `unreadable_volumes`, which `command` needs.
    pub grant_commands: Vec<String>,
    /// The directory that contains all changes.
    pub common_path: DrivePath,
    /// The command that undoes the member's changes in `common_path`.
    pub command: String,
}
