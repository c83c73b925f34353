//! Counts what one pin has and what it still needs.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::ids::{FileKey, Version};
use meshdrive_drive::{DrivePath, PinStatus};

/// A version that is not completely local yet.
pub(super) struct PendingFile {
    pub version: Version,
    pub size: u64,
    pub local_bytes: u64,
    /// The size of the complete version that it will replace.
    pub replaced_size: u64,
}

pub(super) struct PinProgress {
    /// The size of each file's last complete version, summed.
    pub complete_bytes: u64,
    pub pending: BTreeMap<FileKey, PendingFile>,
    /// Files that became complete without being pending. The follower may have seen their deletion before that.
    pub unannounced: BTreeSet<FileKey>,
    /// Whether `pending` covers the whole pinned tree.
    pub is_listed: bool,
}

impl PinProgress {
    pub fn new(complete_bytes: u64) -> Self {
        Self { complete_bytes, pending: BTreeMap::new(), unannounced: BTreeSet::new(), is_listed: false }
    }

    /// Records that the complete version of `file_key`, which had `old_size`, now has `new_size`.
    pub fn replace_file(&mut self, file_key: FileKey, old_size: u64, new_size: u64) {
        self.complete_bytes = self.complete_bytes - old_size + new_size;
        match self.pending.get_mut(&file_key) {
            Some(file) => file.replaced_size = new_size,
            None => _ = self.unannounced.insert(file_key),
        }
    }

    pub fn describe_pin(&self, path: &DrivePath) -> PinStatus {
        let sum_pending = |get_bytes: fn(&PendingFile) -> u64| self.pending.values().map(get_bytes).sum::<u64>();
        let current_bytes = self.complete_bytes - sum_pending(|file| file.replaced_size);
        PinStatus {
            path: path.clone(),
            total_bytes: current_bytes + sum_pending(|file| file.size),
            // The last byte counts once the file is synced, so equal counts mean that the laptop can be switched off.
            local_bytes: current_bytes + sum_pending(|file| file.local_bytes.min(file.size.saturating_sub(1))),
            complete: self.is_listed && self.pending.is_empty(),
        }
    }
}
