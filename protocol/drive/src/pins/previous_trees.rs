//! Keeps the names and versions that a pin had below a directory that has left its path.
//!
//! A pin records each directory under its log, its *link*, once it has all files below it. When the link's head no longer
//! names that directory, the pin's rows below it are copied, before any of them changes. This *previous tree* ends when the
//! link's new directory is recorded, or when a reply shows a client anything that follows the departure.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::content::TreeRoot;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PathHash};
use meshdrive_core::record::Record;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::pins::Pins;
use crate::pins::pinned_files::{PINNED_FILES, PinnedFile};

/// Maps a pin's path hash and a link to a [`PinnedDirectory`].
const PINNED_DIRECTORIES: Table = Table(102);
/// Maps a pin's path hash, the link of a previous tree and a file key to a [`PreviousEntry`].
const PREVIOUS_ENTRIES: Table = Table(106);

const HEAD_PAGE_LENGTH: usize = 1000;

/// A pin and a link.
pub(super) type TreeId = (PathHash, FileKey);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LinkState {
    /// The link names the directory.
    Current,
    /// The directory has left the link, and has a previous tree whose files have this size.
    Preserved(u64),
    /// The directory has left the link, and has no previous tree.
    Ended,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PinnedDirectory {
    pub link: FileKey,
    pub entry: Entry,
    pub state: LinkState,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PreviousEntry {
    pub file_key: FileKey,
    pub entry: Entry,
    /// It is false if a client had got a newer version than the pin, or had listed a name that the pin lacked.
    pub is_available: bool,
}

#[derive(Default)]
pub(super) struct PreviousTrees {
    /// The pins whose links are observed.
    pins: Mutex<BTreeSet<PathHash>>,
    /// The links whose heads have changed since they were compared with their rows.
    changed_links: Mutex<BTreeSet<FileKey>>,
    /// The rows whose state is not [`LinkState::Current`]. Its lock is held during each change of a row.
    departed: DiskMutex<BTreeSet<TreeId>>,
}

fn build_key((pin, link): TreeId) -> Vec<u8> {
    [&pin.0[..], &link.to_bytes()].concat()
}

pub(super) fn get_directory_id(entry: &Entry) -> Option<DirectoryId> {
    entry.directory_id.filter(|_| entry.kind == EntryKind::Directory)
}

/// Iterates over the content of all previous trees.
pub(super) fn iterate_previous_roots(database: &Arc<dyn Database>) -> impl Iterator<Item = TreeRoot> {
    let rows = database.iterate_prefix::<PreviousEntry>(PREVIOUS_ENTRIES, Vec::new());
    rows.filter_map(|(_, row)| Some(row.entry.content?.root))
}

impl Pins {
    /// Notes a change of the head of a link. The head store calls it under its lock.
    pub(super) fn observe_head(&self, head: &Record, previous_head: Option<&Record>) {
        let has_directory = |record: &Record| {
            let mut entries = record.entry.iter().chain(record.get_intent().map(|intent| &intent.entry));
            entries.any(|entry| entry.kind == EntryKind::Directory)
        };
        let Some(link) =
            head.get_file_key().filter(|_| has_directory(head) || previous_head.is_some_and(has_directory))
        else {
            return;
        };
        // The followers of the pins empty the set.
        if !self.previous_trees.pins.lock().is_empty() {
            self.previous_trees.changed_links.lock().insert(link);
        }
    }

    /// Begins to observe the links of `pin`, whose heads may have changed just before the last stop.
    pub(super) fn observe_links(&self, pin: PathHash) {
        self.previous_trees.pins.lock().insert(pin);
        let links = Vec::from_iter(self.iterate_directories(pin, &[]).map(|row| row.link));
        self.previous_trees.changed_links.lock().extend(links);
    }

    pub(super) fn get_directory(&self, tree: TreeId) -> Option<PinnedDirectory> {
        self.environment.database.get_value(PINNED_DIRECTORIES, &build_key(tree))
    }

    pub(super) fn iterate_directories(&self, pin: PathHash, prefix: &[u8]) -> impl Iterator<Item = PinnedDirectory> {
        self.environment.database.iterate_prefix(PINNED_DIRECTORIES, [&pin.0, prefix].concat()).map(|(_, row)| row)
    }

    /// Returns the directories in which a stored pin has a file or a directory, and those directories.
    pub(crate) fn list_pinned_directories(database: &Arc<dyn Database>) -> BTreeSet<DirectoryId> {
        let rows = database.iterate_prefix::<PinnedDirectory>(PINNED_DIRECTORIES, Vec::new());
        let links = rows.flat_map(|(_, row)| row.entry.directory_id.into_iter().chain([row.link.directory]));
        let files = database.iterate_prefix::<PinnedFile>(PINNED_FILES, Vec::new());
        links.chain(files.map(|(_, file)| file.file_key.directory)).collect()
    }

    pub(super) fn get_previous_entry(&self, tree: TreeId, file_key: FileKey) -> Option<PreviousEntry> {
        self.environment.database.get_value(PREVIOUS_ENTRIES, &[&build_key(tree)[..], &file_key.to_bytes()].concat())
    }

    /// Returns the first `limit` entries of `directory` in `tree` that follow `after`.
    pub(super) fn list_previous_entries(
        &self,
        tree: TreeId,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
    ) -> Vec<PreviousEntry> {
        let prefix = [&build_key(tree)[..], &directory.0].concat();
        let after = after.map(|name_hash| [&prefix[..], &name_hash.0].concat());
        let rows = self.environment.database.scan_prefix(PREVIOUS_ENTRIES, &prefix, after.as_deref(), limit);
        rows.into_iter().map(|(_, row)| row).collect()
    }

    /// Compares the changed links with their rows, and returns the rows whose directories have left.
    ///
    /// It must precede each change to the rows of a pinned file.
    pub(super) fn preserve_trees(&self) -> BTreeSet<TreeId> {
        let mut departed = self.previous_trees.departed.lock();
        let links = std::mem::take(&mut *self.previous_trees.changed_links.lock());
        let pins = self.previous_trees.pins.lock().clone();
        for (&pin, link) in pins.iter().flat_map(|pin| links.iter().map(move |&link| (pin, link))) {
            if let Some(row) = self.get_directory((pin, link)) {
                let state = self.update_previous_tree(pin, &row);
                self.store_directory(&mut departed, pin, PinnedDirectory { state, ..row });
            }
        }
        departed.clone()
    }

    /// Returns the state of `row` under its link's head, after copying the tree of a directory that has just left.
    fn update_previous_tree(&self, pin: PathHash, row: &PinnedDirectory) -> LinkState {
        let Some(newest) = self.get_newest_entry(row.link) else { return row.state };
        if get_directory_id(&newest) == row.entry.directory_id {
            LinkState::Current
        } else if row.state != LinkState::Current {
            row.state
        } else {
            self.copy_tree(pin, row).map_or(LinkState::Ended, LinkState::Preserved)
        }
    }

    /// Copies the rows below `top`, and returns the size of their files. Returns `None` if a part of the tree is unknown.
    fn copy_tree(&self, pin: PathHash, top: &PinnedDirectory) -> Option<u64> {
        let (database, tree_key) = (&self.environment.database, build_key((pin, top.link)));
        let put_entry = |row: PreviousEntry| {
            database.put_value(PREVIOUS_ENTRIES, [&tree_key[..], &row.file_key.to_bytes()].concat(), &row);
        };
        let (mut unvisited, mut visited, mut byte_count) = (vec![top.entry.directory_id?], BTreeSet::new(), 0);
        while let Some(directory) = unvisited.pop() {
            // Rows that await their comparison may form a cycle.
            if !visited.insert(directory) {
                continue;
            }
            // The rows below replace those of the names that the pin has.
            self.list_returned_entries(directory).into_iter().for_each(put_entry);
            let files = self.trees.iterate_directory_files(pin, directory);
            for file in files.filter(|file| !self.is_deletion_returned(file.file_key)) {
                let (entry, is_available) = self.metadata_reader.get_pinned_version(file.file_key)?;
                byte_count += file.size;
                put_entry(PreviousEntry { file_key: file.file_key, entry, is_available });
            }
            for child in self.iterate_directories(pin, &directory.0) {
                let is_replaced = || self.get_newest_entry(child.link).as_ref().and_then(get_directory_id).is_some();
                match child.state {
                    LinkState::Current => unvisited.extend(child.entry.directory_id),
                    _ if self.is_deletion_returned(child.link) => continue,
                    LinkState::Ended if is_replaced() => return None,
                    LinkState::Ended => continue,
                    LinkState::Preserved(child_byte_count) => {
                        byte_count += child_byte_count;
                        let rows = database.iterate_prefix(PREVIOUS_ENTRIES, build_key((pin, child.link)));
                        rows.for_each(|(_, row)| put_entry(row));
                    }
                }
                put_entry(PreviousEntry { file_key: child.link, entry: child.entry, is_available: true });
            }
        }
        Some(byte_count)
    }

    /// Returns an unavailable entry for each name of `directory` that this peer has last returned as existing.
    fn list_returned_entries(&self, directory: DirectoryId) -> Vec<PreviousEntry> {
        let (mut rows, mut after) = (Vec::new(), None);
        loop {
            let heads = self.heads.list_directory(directory, after, HEAD_PAGE_LENGTH);
            let file_keys = Vec::from_iter(heads.iter().filter_map(|head| head.get_file_key()));
            let Some(last) = file_keys.last() else { return rows };
            after = Some(last.name_hash);
            rows.extend(file_keys.into_iter().filter_map(|file_key| {
                let entry = self.metadata_reader.get_returned_entry(file_key)?;
                (entry.kind != EntryKind::Tombstone).then_some(PreviousEntry { file_key, entry, is_available: false })
            }));
        }
    }

    /// Returns whether the newest version of `file_key` is a tombstone that this peer has returned.
    fn is_deletion_returned(&self, file_key: FileKey) -> bool {
        let tombstone = self.get_newest_entry(file_key).filter(|entry| entry.kind == EntryKind::Tombstone);
        tombstone.is_some_and(|entry| self.metadata_reader.get_watermark_version(file_key) >= entry.version)
    }

    /// Stores `row`. Unless it has a previous tree, the entries of an earlier one are deleted afterwards.
    fn store_directory(&self, departed: &mut BTreeSet<TreeId>, pin: PathHash, row: PinnedDirectory) {
        let tree = (pin, row.link);
        if self.get_directory(tree).is_none_or(|old| old.state != row.state || old.entry != row.entry) {
            self.environment.database.put_value(PINNED_DIRECTORIES, build_key(tree), &row);
        }
        _ = if row.state == LinkState::Current { departed.remove(&tree) } else { departed.insert(tree) };
        if !matches!(row.state, LinkState::Preserved(_)) {
            self.delete_previous_entries(tree);
        }
    }

    fn delete_previous_entries(&self, tree: TreeId) {
        let database = &self.environment.database;
        for (key, _) in database.iterate_prefix::<PreviousEntry>(PREVIOUS_ENTRIES, build_key(tree)) {
            database.delete_value(PREVIOUS_ENTRIES, key);
            self.trees.request_sweep();
        }
    }

    /// Records that `pin` has all files below the directory `entry` at `link`. That ends the link's previous tree.
    pub(super) fn record_directory(&self, tree @ (pin, link): TreeId, entry: Entry) {
        let mut departed = self.previous_trees.departed.lock();
        // If `entry` has left the link too, only an intact previous tree proves that no client has seen its successor.
        let is_unobserved = self.get_directory(tree).is_some_and(|old| matches!(old.state, LinkState::Preserved(_)));
        let mut row = PinnedDirectory { link, entry, state: LinkState::Current };
        if self.has_departed(&row) && !is_unobserved {
            row.state = LinkState::Ended;
        }
        self.store_directory(&mut departed, pin, row);
        self.previous_trees.changed_links.lock().insert(link);
    }

    /// Ends the previous trees at `link` of the pins within `pin`, which has all of their files in the link's new directory.
    pub(super) fn end_nested_trees(&self, tree @ (pin, link): TreeId) {
        let is_current = self.get_directory(tree).is_some_and(|row| !self.has_departed(&row));
        let path = self.active.lock().get(&pin).map(|active| active.path.clone()).filter(|_| is_current);
        let nested_pins = path.iter().flat_map(|path| self.list_pins_where(|pinned| pinned.starts_with(path)));
        nested_pins.filter(|&nested| nested != pin).for_each(|nested| _ = self.end_previous_tree((nested, link)));
    }

    fn has_departed(&self, row: &PinnedDirectory) -> bool {
        self.get_newest_entry(row.link).is_some_and(|newest| get_directory_id(&newest) != row.entry.directory_id)
    }

    /// Records that a client has seen the head of the link of `tree`. No reply may then come from an earlier directory.
    ///
    /// Returns whether that changes the row.
    pub(super) fn record_link_observation(&self, tree: TreeId) -> bool {
        let mut departed = self.previous_trees.departed.lock();
        let row = self.get_directory(tree).filter(|row| row.state != LinkState::Ended && self.has_departed(row));
        let Some(row) = row else { return false };
        self.store_directory(&mut departed, tree.0, PinnedDirectory { state: LinkState::Ended, ..row });
        self.metadata_reader.require_sync();
        true
    }

    /// Returns whether `tree` was preserved.
    pub(super) fn end_previous_tree(&self, tree: TreeId) -> bool {
        let mut departed = self.previous_trees.departed.lock();
        let row = self.get_directory(tree).filter(|row| matches!(row.state, LinkState::Preserved(_)));
        row.map(|row| self.store_directory(&mut departed, tree.0, PinnedDirectory { state: LinkState::Ended, ..row }))
            .is_some()
    }

    pub(super) fn remove_directory(&self, tree: TreeId) {
        self.end_previous_tree(tree);
        let mut departed = self.previous_trees.departed.lock();
        departed.remove(&tree);
        self.delete_previous_entries(tree);
        self.environment.database.delete_value(PINNED_DIRECTORIES, build_key(tree));
    }

    pub(super) fn remove_directories(&self, pin: PathHash) {
        self.previous_trees.pins.lock().remove(&pin);
        self.iterate_directories(pin, &[]).for_each(|row| self.remove_directory((pin, row.link)));
    }
}
