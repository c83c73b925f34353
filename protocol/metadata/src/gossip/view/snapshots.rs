//! Earlier states of the published directories, for listings with several pages.
//!
//! A snapshot copies nothing. While a directory has one, the first later change of each log records what it replaces.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::record::Lease;

use super::{Basis, HELD_LOGS, LogView, PublishedView};
use crate::gossip::watermarks::read_watermark_version;

/// The most replaced entries in all directories, about 10 MB. Beyond that, the oldest snapshots end.
const MAX_CHANGE_COUNT: usize = 16_384;
/// The most directories with a snapshot. Beyond that, the least recently used one loses its snapshots.
const MAX_DIRECTORY_COUNT: usize = 4096;
/// How long a directory keeps its snapshots after the last page that has returned a cursor.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a snapshot has of one log.
#[derive(Clone)]
pub(crate) struct SnapshotEntry {
    pub file_key: FileKey,
    pub entry: Option<Entry>,
    /// The read watermark at the time of the snapshot, or later while `entry` was still published.
    pub watermark_version: Version,
    /// `false` if `entry` may be below what this peer showed before its start, although the heads are current.
    pub is_confirmed: bool,
    /// The explicit lease in the newest record.
    pub lease: Option<Lease>,
    /// The newest version of that record that is known to have taken effect.
    pub newest_version: Version,
}

struct DirectoryChanges {
    /// The snapshots in this range are complete.
    oldest_id: u64,
    newest_id: u64,
    /// Maps a name, and the newest snapshot before one of its changes, to what that change has replaced.
    replaced: BTreeMap<(NameHash, u64), SnapshotEntry>,
    /// Whether the newest snapshot is still the current state. A new listing then shares it, and returns equal cursors.
    is_unchanged: bool,
    reader_count: usize,
    expiry_time: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Snapshots {
    directories: BTreeMap<DirectoryId, DirectoryChanges>,
    /// The keys of all replaced entries, oldest first. Some may have been dropped with their directories.
    changes: VecDeque<(FileKey, u64)>,
    last_id: u64,
}

impl Snapshots {
    pub fn is_recording(&self, file_key: FileKey) -> bool {
        self.directories.contains_key(&file_key.directory)
    }

    /// Precedes each change of the published entry of `file_key`.
    pub fn record_change(&mut self, file_key: FileKey, build_replaced: impl FnOnce() -> SnapshotEntry) {
        let Some(directory) = self.directories.get_mut(&file_key.directory) else { return };
        let key = (file_key.name_hash, directory.newest_id);
        directory.is_unchanged = false;
        if directory.oldest_id > directory.newest_id || directory.replaced.contains_key(&key) {
            return;
        }
        directory.replaced.insert(key, build_replaced());
        self.changes.push_back((file_key, key.1));
        if self.changes.len() > MAX_CHANGE_COUNT
            && let Some((file_key, id)) = self.changes.pop_front()
            && let Some(directory) = self.directories.get_mut(&file_key.directory)
        {
            directory.replaced.remove(&(file_key.name_hash, id));
            directory.oldest_id = directory.oldest_id.max(id + 1);
        }
    }

    /// Returns the ID of the current state of `directory`, and counts a reader of it.
    fn add_snapshot(&mut self, directory: DirectoryId) -> u64 {
        self.last_id += 1;
        let id = self.last_id;
        let changes = self.directories.entry(directory).or_insert(DirectoryChanges {
            oldest_id: id,
            newest_id: id,
            replaced: BTreeMap::new(),
            is_unchanged: true,
            reader_count: 0,
            expiry_time: MonotonicTime::ZERO,
        });
        if !std::mem::replace(&mut changes.is_unchanged, true) {
            changes.newest_id = id;
        }
        changes.reader_count += 1;
        changes.newest_id
    }

    /// Returns the changes of `directory` if they include all since the snapshot `id`.
    fn find_changes(&self, directory: DirectoryId, id: u64) -> Option<&DirectoryChanges> {
        self.directories.get(&directory).filter(|changes| (changes.oldest_id..=changes.newest_id).contains(&id))
    }

    pub fn end_snapshots(&mut self, directory: DirectoryId) {
        if let Some(changes) = self.directories.get_mut(&directory) {
            (changes.oldest_id, changes.is_unchanged) = (changes.newest_id + 1, false);
        }
    }

    fn drop_expired(&mut self, now: MonotonicTime) {
        self.directories.retain(|_, directory| directory.reader_count > 0 || directory.expiry_time > now);
        let idle = self.directories.iter().filter(|(_, directory)| directory.reader_count == 0);
        if self.directories.len() >= MAX_DIRECTORY_COUNT
            && let Some((&id, _)) = idle.min_by_key(|(_, directory)| directory.expiry_time)
        {
            self.directories.remove(&id);
        }
    }
}

/// One state of a directory, while a call reads it.
pub(crate) struct Snapshot<'a> {
    view: &'a PublishedView,
    directory: DirectoryId,
    pub id: u64,
}

impl PublishedView {
    pub(super) fn build_snapshot_entry(&self, file_key: FileKey, log: LogView) -> SnapshotEntry {
        let environment = &self.context.environment;
        SnapshotEntry {
            file_key,
            watermark_version: log.entry.as_ref().map_or(0, |_| read_watermark_version(environment, file_key)),
            entry: log.entry,
            is_confirmed: log.basis.is_none_or(|basis| basis == Basis::Current(environment.boot_id)),
            lease: None,
            newest_version: 0,
        }
    }

    /// Returns the current state of `directory`.
    pub fn create_snapshot(&self, directory: DirectoryId) -> Snapshot<'_> {
        let mut snapshots = self.snapshots.lock();
        snapshots.drop_expired(self.context.environment.get_time());
        Snapshot { view: self, directory, id: snapshots.add_snapshot(directory) }
    }

    /// Returns the snapshot `id` of `directory`, if that directory still has any.
    pub fn open_snapshot(&self, directory: DirectoryId, id: u64) -> Option<Snapshot<'_>> {
        self.snapshots.lock().directories.get_mut(&directory)?.reader_count += 1;
        Some(Snapshot { view: self, directory, id })
    }
}

impl Snapshot<'_> {
    /// Returns at most `limit` logs after `after`, and the last of them unless they reach the end of the directory.
    /// It returns `None` if the snapshot has ended.
    pub fn read_page(&self, after: Option<NameHash>, limit: usize) -> Option<(Vec<SnapshotEntry>, Option<NameHash>)> {
        let (mut entries, roster) = (Vec::new(), self.view.context.roster.get_roster());
        let heads = self.view.context.heads.list_directory(self.directory, after, limit);
        let database = &self.view.context.environment.database;
        let has_held_logs = !database.scan_prefix::<LogView>(HELD_LOGS, &self.directory.0, None, 1).is_empty();
        for head in heads {
            let file_key = head.get_file_key()?;
            let row = has_held_logs.then(|| self.view.read_row(file_key)).flatten();
            let log = row.unwrap_or_else(|| self.view.build_unheld_log(Some(&head)));
            entries.push(SnapshotEntry {
                lease: roster.get_lease_at(&head, roster.version),
                newest_version: self.view.intents.get_decided_version(&head),
                ..self.view.build_snapshot_entry(file_key, log)
            });
        }
        // A change that the reads above have seen was recorded before it was written.
        let snapshots = self.view.snapshots.lock();
        let changes = snapshots.find_changes(self.directory, self.id)?;
        for entry in &mut entries {
            let name_hash = entry.file_key.name_hash;
            if let Some((_, replaced)) = changes.replaced.range((name_hash, self.id)..=(name_hash, u64::MAX)).next() {
                let SnapshotEntry { lease, newest_version, .. } = *entry;
                *entry = SnapshotEntry { lease, newest_version, is_confirmed: false, ..replaced.clone() };
            }
        }
        let end = entries.get(limit - 1).map(|last| last.file_key.name_hash);
        Some((entries, end))
    }

    /// Keeps this snapshot for a later page.
    pub fn retain(&self) {
        let expiry_time = self.view.context.environment.get_time() + IDLE_TIMEOUT;
        if let Some(changes) = self.view.snapshots.lock().directories.get_mut(&self.directory) {
            changes.expiry_time = expiry_time;
        }
    }
}

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        let mut snapshots = self.view.snapshots.lock();
        let Some(changes) = snapshots.directories.get_mut(&self.directory) else { return };
        changes.reader_count -= 1;
        if changes.reader_count == 0 && changes.expiry_time == MonotonicTime::ZERO {
            snapshots.directories.remove(&self.directory);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_beyond_the_limit_ends_only_the_snapshots_that_need_the_oldest_one() {
        let mut snapshots = Snapshots::default();
        let record_change = |snapshots: &mut Snapshots, index: usize| {
            let file_key = FileKey { directory: DirectoryId::ROOT, name_hash: NameHash((index as u128).to_be_bytes()) };
            let entry = SnapshotEntry {
                file_key,
                entry: None,
                watermark_version: 0,
                is_confirmed: true,
                lease: None,
                newest_version: 0,
            };
            snapshots.record_change(file_key, || entry);
        };
        let first_id = snapshots.add_snapshot(DirectoryId::ROOT);
        assert_eq!(snapshots.add_snapshot(DirectoryId::ROOT), first_id);
        record_change(&mut snapshots, 0);
        let second_id = snapshots.add_snapshot(DirectoryId::ROOT);
        let list_kept = |snapshots: &Snapshots| {
            [first_id, second_id].map(|id| snapshots.find_changes(DirectoryId::ROOT, id).is_some())
        };
        (1..MAX_CHANGE_COUNT).chain(1..MAX_CHANGE_COUNT).for_each(|index| record_change(&mut snapshots, index));
        assert_eq!(list_kept(&snapshots), [true, true]);
        record_change(&mut snapshots, MAX_CHANGE_COUNT);
        assert_eq!(list_kept(&snapshots), [false, true]);
        record_change(&mut snapshots, MAX_CHANGE_COUNT + 1);
        assert_eq!(list_kept(&snapshots), [false, false]);
        assert_eq!(snapshots.changes.len(), MAX_CHANGE_COUNT);
    }
}
