//! Counts what one pin has and what it still needs.

use std::collections::BTreeMap;

use meshdrive_core::ids::{FileKey, Version};
use meshdrive_drive::{DrivePath, PinStatus};
use meshdrive_store::Protection;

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
    /// Versions that this peer saved and the pin has not retained yet.
    pub own_saves: BTreeMap<(FileKey, Version), Protection>,
    /// Whether `pending` covers the whole pinned tree.
    pub is_listed: bool,
}

impl PinProgress {
    pub fn new(complete_bytes: u64) -> Self {
        Self { complete_bytes, pending: BTreeMap::new(), own_saves: BTreeMap::new(), is_listed: false }
    }

    pub fn release_own_saves(&mut self, file_key: FileKey, max_version: Version) {
        self.own_saves.extract_if((file_key, 0)..=(file_key, max_version), |_, _| true).for_each(drop);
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
