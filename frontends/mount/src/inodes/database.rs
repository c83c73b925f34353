//! The state that the inodes of one SQLite database share.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Arc, Weak};

use fuser::{Errno, LockOwner};
use meshdrive_core::interface::VersionInfo;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Inode;
use crate::draft::Draft;
use crate::processes::{Caller, ProcessKey};
use crate::sqlite::{LogCursor, Sidecar};

/// What an inode is in a [`Database`].
#[derive(Clone)]
pub enum DatabaseRole {
    Main(Arc<Database>),
    Sidecar(Weak<Database>, Sidecar),
}

/// The main file as SQLite sees it while it has a log: `base`, with the pages that checkpoints have copied since.
/// Readers of older snapshots rely on it, while the inode's own draft and version advance with each commit.
pub struct CheckpointedFile {
    pub draft: Draft,
    pub base: Arc<VersionInfo>,
}

/// Exists from the first sign that an inode is a database until its last handle is released. It counts as one handle of
/// the inode's `Writer`.
pub struct Database {
    pub main: Weak<Inode>,
    /// Held during a refresh, and while a handle or a lock is added.
    pub refresh_lock: tokio::sync::Mutex<()>,
    pub state: Mutex<DatabaseState>,
}

#[derive(Default)]
pub struct DatabaseState {
    /// The last one to use the database.
    pub caller: Caller,
    /// Those that have taken one of SQLite's locks or opened a sidecar. Other processes see an ordinary file.
    pub connected_processes: HashSet<ProcessKey>,
    pub sidecars: BTreeMap<Sidecar, Arc<Inode>>,
    /// The sidecars whose names have been looked up on the drive.
    pub checked_sidecars: BTreeSet<Sidecar>,
    /// The sidecars that were found on the drive, and are deleted there once their effect is saved.
    pub stored_sidecars: Vec<VersionInfo>,
    /// The versions that get a conflict copy first, because a stored sidecar may belong to another state of the database.
    pub displaced_versions: Vec<VersionInfo>,
    pub has_active_journal: bool,
    pub log_cursor: LogCursor,
    /// Whether a commit is saved that its writer may not have entered into the `-shm` file yet.
    pub has_unindexed_commit: bool,
    /// Whether the local files hold a state that the drive lacks, or the reverse. Nothing is saved until a refresh.
    pub is_diverged: bool,
    /// What a refresh adds to the change counter that the connections read. It rises with each version that repeats the
    /// counter, as a rollback, a commit to a log and a second commit under an exclusive lock do.
    pub change_counter_offset: u32,
    pub last_change_time: Option<Instant>,
    pub last_refresh_time: Option<Instant>,
    /// The owner of the last transaction that was refused its write lock and has not ended, with the error and its time.
    pub last_refusal: Option<(LockOwner, Errno, Instant)>,
}
