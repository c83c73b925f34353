//! Counts what one pin has and what it still needs.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, PathHash, Version};
use meshdrive_core::interface::{PinStatus, Problem};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::namespace::DeepestAncestor;

/// A version that is not completely local yet.
pub(super) struct PendingFile {
    pub version: Version,
    pub size: u64,
    pub local_bytes: u64,
    /// The size of the complete version that it will replace.
    pub replaced_size: u64,
    /// Whether the pin lacks the file, or its newest part of a transaction. It may then be the successor of a retired file.
    pub may_be_successor: bool,
    /// The version of that part, or 0.
    pub part_version: Version,
}

/// A file that has left its path, and that the pin still keeps.
pub(super) struct RetiredFile {
    pub size: u64,
    /// Until then, a new file under its name takes it as its previous version.
    pub release_time: MonotonicTime,
    /// Whether its move or file set has other parts in the pin. It is then also kept until the pin has those.
    pub has_successors: bool,
}

#[derive(Default)]
pub(super) struct PinProgress {
    /// The size of each file's last complete version, summed.
    pub complete_bytes: u64,
    pub pending: BTreeMap<FileKey, PendingFile>,
    /// Files that became complete without being pending. The follower may have seen their deletion before that.
    pub unannounced: BTreeSet<FileKey>,
    /// The older version that was read of each log whose newest version did not pass the visibility filter. That one
    /// gets no event if it preceded the subscription.
    pub outdated: BTreeMap<FileKey, Version>,
    pub retired: BTreeMap<FileKey, RetiredFile>,
    /// Where the pinned path led at the last listing.
    pub ancestor: Option<DeepestAncestor>,
    /// Whether `pending` covers the whole pinned tree.
    pub is_listed: bool,
    /// The names of the homes that are the exception to `is_listed`.
    pub omitted_homes: Vec<String>,
    /// Whether a directory is not recorded yet, so that it would have no previous tree.
    pub has_unrecorded_directories: bool,
    /// Whether the rows of an earlier run have been compared with the store.
    pub is_checked: bool,
    /// The size of each file whose last complete version has lost an object.
    pub damaged: BTreeMap<FileKey, u64>,
    /// The free space that each file needs before its download may start.
    pub blocked: BTreeMap<FileKey, u64>,
    /// The pin of the new path of its directory, which succeeds this one.
    pub successor: Option<PathHash>,
    /// Why downloads are paused.
    pub write_error: Option<String>,
}

impl PinProgress {
    pub fn new(complete_bytes: u64) -> Self {
        Self { complete_bytes, ..Self::default() }
    }

    /// Records that the complete version of `file_key`, which had `old_size`, now has `new_size`.
    pub fn replace_file(&mut self, file_key: FileKey, old_size: u64, new_size: u64) {
        self.complete_bytes = self.complete_bytes - old_size + new_size;
        self.damaged.remove(&file_key);
        self.retired.remove(&file_key);
        match self.pending.get_mut(&file_key) {
            Some(file) => file.replaced_size = new_size,
            None => _ = self.unannounced.insert(file_key),
        }
    }

    /// `is_verified` says that `damaged` is up to date.
    pub fn describe_pin(&self, path: &DrivePath, is_verified: bool) -> PinStatus {
        let sum_pending = |get_bytes: fn(&PendingFile) -> u64| self.pending.values().map(get_bytes).sum::<u64>();
        let retired_bytes: u64 = self.retired.values().map(|file| file.size).sum();
        let current_bytes = self.complete_bytes - retired_bytes - sum_pending(|file| file.replaced_size);
        let damaged = (self.damaged.iter())
            .filter(|(file_key, _)| !self.pending.contains_key(file_key) && !self.retired.contains_key(file_key));
        let intact_bytes = current_bytes - damaged.map(|(_, size)| size).sum::<u64>();
        PinStatus {
            path: path.clone(),
            total_bytes: current_bytes + sum_pending(|file| file.size),
            // The last byte counts once the file is synced, so equal counts mean that the laptop can be switched off.
            local_bytes: intact_bytes + sum_pending(|file| file.local_bytes.min(file.size.saturating_sub(1))),
            complete: is_verified
                && self.is_listed
                && self.omitted_homes.is_empty()
                && !self.has_unrecorded_directories
                && self.pending.is_empty()
                && self.outdated.is_empty()
                && self.damaged.is_empty(),
            problem: self.find_problem(path),
        }
    }

    fn find_problem(&self, path: &DrivePath) -> Option<Problem> {
        let (code, detail, remedy) = if let Some(error) = &self.write_error {
            let remedy = "Free space on this peer's disk or repair it, or remove the pin with `meshdrive unpin`.";
            ("pin_write_failed", format!("the pin of /{path} cannot be stored: {error}"), remedy)
        } else if !self.blocked.is_empty() {
            let size = ByteSize(self.blocked.values().sum());
            let remedy = "Free space on this peer's disk, or remove the pin with `meshdrive unpin`.";
            ("pin_no_space", format!("the pin of /{path} does not fit: it needs space for a further {size}"), remedy)
        } else if !self.damaged.is_empty() {
            let detail = format!("the pin of /{path} has lost data of {} of its files", self.damaged.len());
            ("pin_damaged", detail, "Keep this peer connected until it has downloaded them again.")
        } else if !self.omitted_homes.is_empty() {
            let detail = format!("the pin of /{path} is not updated in these volumes: {:?}", self.omitted_homes);
            (
                "pin_home_unavailable",
                detail,
                "It continues there when their homes are reachable, and this peer has their keys.",
            )
        } else {
            return None;
        };
        Some(Problem { code: code.to_owned(), detail, remedy: remedy.to_owned() })
    }
}
