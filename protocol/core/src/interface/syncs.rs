//! The state of a synchronized directory or a mount, as its process reports it to its peer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::path::DrivePath;

/// The most files that one [`SyncStatus`] lists.
pub const MAX_SYNC_FILE_COUNT: usize = 1000;
/// A running process repeats an unchanged report this often.
pub const SYNC_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// One synchronized directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncStatus {
    /// Identifies the pair of `local_path` and `path`.
    pub id: String,
    /// The local directory.
    pub local_path: String,
    /// The tree on the drive.
    pub path: DrivePath,
    /// Whether its process runs. If not, the other fields are those of its last report.
    pub running: bool,
    /// Whether it has listed the tree, follows its changes, and has met no outage since.
    pub connected: bool,
    /// Why changes wait for the user, and what to do.
    pub paused: Option<String>,
    /// The files whose local content the drive has confirmed.
    pub saved_count: usize,
    /// The files and directories with a change that has not been saved or fetched.
    pub pending_count: usize,
    /// Those of them with a local change.
    #[serde(default)]
    pub unsaved_count: usize,
    /// The refused edits in the directory.
    pub conflict_count: usize,
    /// At most 1,000 of the entries that are not simply saved.
    pub files: Vec<SyncFile>,
}

/// The mounts of one user of a machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MountStatus {
    /// Identifies the directory that stores their unsaved edits.
    pub id: String,
    /// The edits whose saves have failed.
    pub unsaved_count: usize,
}

/// The sum of the reports that a peer has got from its synchronized directories and mounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingWork {
    /// The local changes that the drive does not have.
    pub unsaved_count: u64,
    /// The synchronized directories that wait for their user.
    pub paused_count: u64,
}

/// One entry of a synchronized directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncFile {
    /// Its path on the drive, where it need not exist yet.
    pub path: DrivePath,
    /// Its state.
    pub state: SyncFileState,
    /// The holder of the lease of a locked file.
    pub member: Option<String>,
    /// What it waits for, or what is wrong.
    pub detail: String,
}

/// Why an entry is listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SyncFileState {
    /// A change has not been saved or fetched yet.
    Pending,
    /// It is a refused edit, which someone has to merge and delete.
    Conflict,
    /// Another peer holds its lease.
    Locked,
    /// It cannot be saved or fetched until the user acts.
    Failed,
    /// It has the name of a temporary file or a lock file, and stays on this machine.
    Ignored,
}
