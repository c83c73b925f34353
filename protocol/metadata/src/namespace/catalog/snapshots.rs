//! Earlier states of the items, so that all pages of a search show one instant.
//!
//! A snapshot copies nothing. While a search has one, the first later change of each item records what it replaces.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::FileKey;

use super::items::Item;
use super::search::Scan;

/// The most replaced items, about 30 MB. Beyond that, the oldest snapshots end.
const MAX_CHANGE_COUNT: usize = 131_072;
/// The most suspended scans. Beyond that, the oldest one ends.
const MAX_SCAN_COUNT: usize = 4096;
/// How long a cursor is valid.
const SCAN_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Snapshots {
    /// Each has the random token of its cursor and its expiry time. The oldest is first.
    scans: VecDeque<(u64, MonotonicTime, Scan)>,
    newest_id: u64,
    /// Maps a log, and the newest snapshot before one of its changes, to the item that this change has replaced.
    replaced: BTreeMap<(FileKey, u64), Option<Item>>,
    /// The keys of `replaced`, oldest first.
    changes: VecDeque<(FileKey, u64)>,
}

impl Snapshots {
    /// Returns the ID of the current state. It outlasts a change only if a scan of it is suspended.
    pub fn get_current_id(&self) -> u64 {
        self.newest_id + 1
    }

    pub fn suspend_scan(&mut self, token: u64, scan: Scan, now: MonotonicTime) {
        if self.scans.len() == MAX_SCAN_COUNT {
            self.scans.pop_front();
        }
        self.newest_id = self.newest_id.max(scan.snapshot_id);
        self.scans.push_back((token, now + SCAN_LIFETIME, scan));
    }

    /// The scan stays suspended, since its page may be requested again.
    pub fn find_scan(&self, token: u64) -> Option<Scan> {
        self.scans.iter().rfind(|suspended| suspended.0 == token).map(|(.., scan)| scan.clone())
    }

    /// Precedes each change of the item of `file_key`.
    pub fn record_change(&mut self, file_key: FileKey, replaced: Option<Item>) {
        let key = (file_key, self.newest_id);
        if self.scans.is_empty() || self.replaced.contains_key(&key) {
            return;
        }
        self.replaced.insert(key, replaced);
        self.changes.push_back(key);
        if self.changes.len() > MAX_CHANGE_COUNT {
            self.scans.retain(|(.., scan)| scan.snapshot_id > self.changes[0].1);
            self.drop_unused_changes();
        }
    }

    pub fn drop_expired(&mut self, now: MonotonicTime) {
        self.scans.retain(|&(_, expiry_time, _)| expiry_time > now);
        self.drop_unused_changes();
    }

    fn drop_unused_changes(&mut self) {
        let oldest_id = self.scans.iter().map(|(.., scan)| scan.snapshot_id).min().unwrap_or(u64::MAX);
        while let Some(key) = self.changes.pop_front_if(|&mut (_, id)| id < oldest_id) {
            self.replaced.remove(&key);
        }
    }

    /// Turns `items`, which are the current ones of the logs in `range`, into those of the snapshot `id`.
    pub fn revert_items(&self, id: u64, range: RangeInclusive<FileKey>, items: &mut Vec<Item>) {
        let changes = self.replaced.range((*range.start(), 0)..=(*range.end(), u64::MAX));
        // The first change after the snapshot is applied last.
        for ((file_key, _), replaced) in changes.rev().filter(|((_, change_id), _)| *change_id >= id) {
            let index = items.partition_point(|item| item.name_hash < file_key.name_hash);
            let has_item = items.get(index).is_some_and(|item| item.name_hash == file_key.name_hash);
            items.splice(index..index + usize::from(has_item), replaced.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::{DirectoryId, NameHash};

    use super::*;

    #[test]
    fn change_beyond_the_limit_ends_only_the_scans_that_need_the_oldest_one() {
        let mut snapshots = Snapshots::default();
        let record_change = |snapshots: &mut Snapshots, index: usize| {
            let name_hash = NameHash((index as u128).to_be_bytes());
            snapshots.record_change(FileKey { directory: DirectoryId::ROOT, name_hash }, None);
        };
        for token in [1, 2] {
            let mut scan = Scan::default();
            scan.snapshot_id = snapshots.get_current_id();
            snapshots.suspend_scan(token, scan, MonotonicTime::ZERO);
            record_change(&mut snapshots, 0);
        }
        let list_kept = |snapshots: &Snapshots| [1, 2].map(|token| snapshots.find_scan(token).is_some());
        (1..MAX_CHANGE_COUNT - 1).for_each(|index| record_change(&mut snapshots, index));
        assert_eq!(list_kept(&snapshots), [true, true]);
        record_change(&mut snapshots, MAX_CHANGE_COUNT);
        assert_eq!(list_kept(&snapshots), [false, true]);
        snapshots.drop_expired(MonotonicTime::ZERO + SCAN_LIFETIME);
        assert_eq!((list_kept(&snapshots), snapshots.replaced.len()), ([false, false], 0));
    }
}
