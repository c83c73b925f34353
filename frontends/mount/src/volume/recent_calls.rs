//! The recent calls of each process that change the meaning of a later one. The tables are bounded, and in memory only.

use std::sync::{Arc, Weak};

use hashlink::LruCache;
use meshdrive_core::interface::Etag;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{MAX_RECENT_CALLERS, MAX_REMOVED_FILES};
use crate::inodes::Inode;
use crate::processes::ProcessKey;

pub struct RecentCalls {
    /// Who has last deleted each file or renamed it away, and when, by folded path.
    removals: Mutex<LruCache<String, (ProcessKey, Instant)>>,
    /// The file that each process created last, which may be the temporary file of a save.
    last_created_files: Mutex<LruCache<ProcessKey, Weak<Inode>>>,
    /// The file that each process opened for writing last.
    last_written_paths: Mutex<LruCache<ProcessKey, DrivePath>>,
    /// The reason for keeping each file that a process created last before a refusal, in case it deletes that file.
    refused_creations: Mutex<LruCache<(ProcessKey, DrivePath), String>>,
    /// When each process last failed to find, open or read a file because the drive was unreachable.
    read_failure_times: Mutex<LruCache<ProcessKey, Instant>>,
    /// The file beside which the rename of a directory has saved a conflict copy of each version.
    copies: Mutex<LruCache<Etag, DrivePath>>,
}

impl RecentCalls {
    pub fn new() -> Self {
        Self {
            removals: Mutex::new(LruCache::new(MAX_REMOVED_FILES)),
            last_created_files: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            last_written_paths: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            refused_creations: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            read_failure_times: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            copies: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
        }
    }

    pub fn record_removal(&self, process: ProcessKey, path: &DrivePath) {
        self.removals.lock().insert(path.fold(), (process, Instant::now()));
    }

    /// Returns when `process` removed the file at `path`, if that is this mount's last removal there.
    pub fn find_removal_time(&self, process: ProcessKey, path: &DrivePath) -> Option<Instant> {
        self.removals.lock().get(&path.fold()).filter(|(remover, _)| *remover == process).map(|(_, time)| *time)
    }

    pub fn record_creation(&self, process: ProcessKey, inode: &Arc<Inode>) {
        self.last_created_files.lock().insert(process, Arc::downgrade(inode));
    }

    pub fn find_last_created_file(&self, process: ProcessKey) -> Option<Arc<Inode>> {
        self.last_created_files.lock().get(&process)?.upgrade()
    }

    pub fn record_written_path(&self, process: ProcessKey, path: DrivePath) {
        self.last_written_paths.lock().insert(process, path);
    }

    pub fn find_last_written_path(&self, process: ProcessKey) -> Option<DrivePath> {
        self.last_written_paths.lock().get(&process).cloned()
    }

    pub fn record_refused_creation(&self, process: ProcessKey, path: DrivePath, reason: String) {
        self.refused_creations.lock().insert((process, path), reason);
    }

    pub fn take_refused_creation(&self, process: ProcessKey, path: &DrivePath) -> Option<String> {
        self.refused_creations.lock().remove(&(process, path.clone()))
    }

    pub fn record_read_failure(&self, process: ProcessKey) {
        self.read_failure_times.lock().insert(process, Instant::now());
    }

    pub fn find_read_failure_time(&self, process: ProcessKey) -> Option<Instant> {
        self.read_failure_times.lock().get(&process).copied()
    }

    pub fn record_copy(&self, etag: Etag, path: DrivePath) {
        self.copies.lock().insert(etag, path);
    }

    pub fn has_copy(&self, etag: Etag, path: &DrivePath) -> bool {
        self.copies.lock().get(&etag) == Some(path)
    }
}
