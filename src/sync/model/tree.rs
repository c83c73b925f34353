//! The nodes of all paths, and the order of observations of the drive.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;

use meshdrive_core::interface::{Etag, FileId, VersionInfo};

use crate::sync::model::keys::{Key, get_descendant_range, iterate_ancestors, join_key, split_key};
use crate::sync::model::names::is_conflict_key;
use crate::sync::model::{Identity, Kind, LocalEntry, Node, Record, RemoteEntry};

/// Above this number, the marks are dropped when no listing needs them.
const MAX_IDLE_MARK_COUNT: usize = 10_000;
static EMPTY_NODE: Node = Node { local: None, record: None, remote: None };

/// A fact that an action or an event has established.
#[derive(Clone, Debug)]
pub enum Update {
    /// The drive has, or had, this version or deletion.
    Version(Key, VersionInfo),
    /// A quorum has confirmed that the path does not exist. It outdates the version with this etag.
    Absence(Key, Etag),
    /// A restore has undone the version with this etag. If it is the record's, the local entry counts as new.
    Undone(Key, Etag),
    /// A restore has undone the version with this etag, and the drive has its content again. If it is the record's, the
    /// record gets version 0, which every version of the drive supersedes.
    SavedAgain(Key, Etag),
    /// Replaces or removes the record.
    Record(Key, Option<Record>),
    /// Moves the records below the first directory to the second.
    MovedRecords(Key, Key),
}

/// The last version or deletion that was observed outside a listing.
struct Mark {
    sequence_number: u64,
    file_id: FileId,
    version: u64,
}

/// Every path that exists locally, in the records or on the drive. The root has no node.
pub struct Tree {
    nodes: BTreeMap<Key, Box<Node>>,
    unsettled_keys: BTreeSet<Key>,
    conflict_keys: BTreeSet<Key>,
    read_only_keys: BTreeSet<Key>,
    unrecorded_read_only_files: Vec<(Key, Identity)>,
    /// The remote directories whose entries are unknown.
    unlisted_keys: BTreeSet<Key>,
    /// The root directories of the volumes that the drive has shown.
    volume_keys: BTreeSet<Key>,
    changed_record_keys: BTreeSet<Key>,
    marks: HashMap<Key, Mark>,
    sequence_number: u64,
    recorded_file_count: usize,
}

fn is_marked_read_only(node: &Node) -> bool {
    node.record.as_ref().is_some_and(|record| record.is_marked_read_only)
}

impl Tree {
    /// Creates a tree in which neither side has been observed.
    pub fn new(records: impl IntoIterator<Item = (Key, Record)>) -> Self {
        let create_node = |record| Box::new(Node { record: Some(record), ..Node::default() });
        let nodes = BTreeMap::from_iter(records.into_iter().map(|(key, record)| (key, create_node(record))));
        Self {
            unsettled_keys: nodes.keys().cloned().collect(),
            read_only_keys: nodes
                .iter()
                .filter(|(_, node)| is_marked_read_only(node))
                .map(|(key, _)| key.clone())
                .collect(),
            recorded_file_count: nodes.values().filter(|node| node.match_kind(Kind::File)[1]).count(),
            nodes,
            conflict_keys: BTreeSet::new(),
            unrecorded_read_only_files: Vec::new(),
            unlisted_keys: BTreeSet::from([Key::new()]),
            volume_keys: BTreeSet::new(),
            changed_record_keys: BTreeSet::new(),
            marks: HashMap::new(),
            sequence_number: 0,
        }
    }

    /// Returns an empty node for an unknown `key`.
    pub fn get_node(&self, key: &str) -> &Node {
        self.nodes.get(key).map_or(&EMPTY_NODE, |node| node)
    }

    /// Returns the nodes that need an action, parents first.
    pub fn iterate_unsettled(&self) -> impl Iterator<Item = (&Key, &Node)> {
        self.unsettled_keys.iter().map(|key| (key, self.get_node(key)))
    }

    /// Returns the nodes at any depth below `directory`.
    pub fn iterate_descendants(&self, directory: &str) -> impl Iterator<Item = (&Key, &Node)> + use<'_> {
        self.nodes.range(get_descendant_range(directory)).map(|(key, node)| (key, &**node))
    }

    /// Returns the keys directly below `directory`.
    pub fn list_children(&self, directory: &str) -> Vec<Key> {
        let ((mut start, end), mut children) = (get_descendant_range(directory), Vec::new());
        'seek: loop {
            for (key, _) in self.nodes.range((start.clone(), end.clone())) {
                match iterate_ancestors(key).find(|ancestor| ancestor.len() > directory.len()) {
                    None => children.push(key.clone()),
                    Some(subdirectory) => {
                        start = Bound::Included(format!("{subdirectory}0"));
                        continue 'seek;
                    }
                }
            }
            return children;
        }
    }

    /// Returns the root directories of the volumes. There are none unless the tree is that of the whole drive.
    pub fn get_volume_keys(&self) -> &BTreeSet<Key> {
        &self.volume_keys
    }

    /// Returns the root directory of the volume that has `key`, or else the root. No move crosses the boundary of a
    /// volume, and each may be unreachable by itself, so nothing in one waits for another.
    pub fn get_volume_key<'a>(&self, key: &'a str) -> &'a str {
        key.split('/').next().filter(|name| self.volume_keys.contains(*name)).unwrap_or_default()
    }

    /// Returns the directories above `key` in its volume. The root directory of a volume is final, so it needs no parent.
    pub fn iterate_volume_ancestors<'a>(&self, key: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        iterate_ancestors(key).skip(usize::from(!self.get_volume_key(key).is_empty()))
    }

    /// Returns whether a directory in the volume of `key` needs a listing.
    pub fn has_unlisted_directory(&self, key: &str) -> bool {
        self.unlisted_keys.iter().any(|other| self.get_volume_key(other) == self.get_volume_key(key))
    }

    /// Returns the local files and directories that have the name of a refused edit.
    pub fn get_conflict_keys(&self) -> &BTreeSet<Key> {
        &self.conflict_keys
    }

    /// Returns the files whose records have [`Record::is_marked_read_only`].
    pub fn get_read_only_keys(&self) -> &BTreeSet<Key> {
        &self.read_only_keys
    }

    /// Returns the local files whose records had [`Record::is_marked_read_only`], and were removed since the last call.
    pub fn take_unrecorded_read_only_files(&mut self) -> Vec<(Key, Identity)> {
        std::mem::take(&mut self.unrecorded_read_only_files)
    }

    /// Returns the number of files that have a record.
    pub fn get_recorded_file_count(&self) -> usize {
        self.recorded_file_count
    }

    /// Returns the keys whose records have changed since the last call.
    pub fn take_changed_record_keys(&mut self) -> BTreeSet<Key> {
        std::mem::take(&mut self.changed_record_keys)
    }

    fn change_node(&mut self, key: &str, change: impl FnOnce(&mut Node)) {
        let node = self.nodes.entry(key.to_owned()).or_default();
        self.recorded_file_count -= usize::from(node.match_kind(Kind::File)[1]);
        change(node);
        self.recorded_file_count += usize::from(node.match_kind(Kind::File)[1]);
        let is_conflict = node.local.is_some() && is_conflict_key(key);
        for (keys, is_member) in [
            (&mut self.unsettled_keys, !node.is_stable()),
            (&mut self.conflict_keys, is_conflict),
            (&mut self.volume_keys, node.remote.as_ref().is_some_and(RemoteEntry::is_volume_root)),
            (&mut self.read_only_keys, is_marked_read_only(node)),
        ] {
            if !is_member {
                keys.remove(key);
            } else if !keys.contains(key) {
                keys.insert(key.to_owned());
            }
        }
        if !node.match_kind(Kind::Directory)[2] {
            self.unlisted_keys.remove(key);
        }
        if **node == EMPTY_NODE {
            self.nodes.remove(key);
        }
    }

    fn change_descendants(&mut self, directory: &str, change: impl Fn(&mut Node)) {
        for key in Vec::from_iter(self.iterate_descendants(directory).map(|(key, _)| key.clone())) {
            self.change_node(&key, &change);
        }
    }

    /// Sets the local entry of `key`. If a directory was there and is no longer, its local descendants are removed.
    pub fn set_local(&mut self, key: &str, entry: Option<LocalEntry>) {
        let is_directory = entry.as_ref().is_some_and(|entry| entry.kind == Kind::Directory);
        if !is_directory && self.get_node(key).match_kind(Kind::Directory)[0] {
            self.change_descendants(key, |node| node.local = None);
        }
        self.change_node(key, |node| node.local = entry);
    }

    fn set_remote(&mut self, key: &str, entry: Option<RemoteEntry>) {
        let node = self.get_node(key);
        if entry.as_ref().is_some_and(|entry| entry.kind == Kind::Directory) {
            // Another directory may have been moved there, and no event names its entries.
            if node.remote != entry {
                self.unlisted_keys.insert(key.to_owned());
            }
        } else if node.match_kind(Kind::Directory)[2] {
            self.change_descendants(key, |node| node.remote = None);
        }
        self.change_node(key, |node| node.remote = entry);
    }

    /// Returns whether a later version than `entry` is known at `key`.
    fn is_outdated(&self, key: &str, entry: &RemoteEntry) -> bool {
        let node = self.get_node(key);
        let entries = node.remote.iter().chain(node.record.as_ref().map(|record| &record.remote));
        let mut versions = (entries.map(|known| (&known.file_id, known.version)))
            .chain(self.marks.get(key).map(|mark| (&mark.file_id, mark.version)));
        versions.any(|(file_id, version)| *file_id == entry.file_id && version > entry.version)
    }

    /// Applies `update`, unless a later state is known.
    pub fn apply_update(&mut self, update: Update) {
        match update {
            Update::Version(key, info) => {
                let (is_deleted, entry, parent) = (info.deleted, RemoteEntry::from(info), split_key(&key).0);
                // The listing of a directory that is not known yet will have this version.
                let has_parent = parent.is_empty() || self.get_node(parent).match_kind(Kind::Directory)[2];
                if has_parent && !self.is_outdated(&key, &entry) {
                    self.sequence_number += 1;
                    let (sequence_number, file_id) = (self.sequence_number, entry.file_id);
                    self.marks.insert(key.clone(), Mark { sequence_number, file_id, version: entry.version });
                    self.set_remote(&key, (!is_deleted).then_some(entry));
                }
            }
            Update::Absence(key, etag) => {
                if self.get_node(&key).remote.as_ref().is_some_and(|remote| remote.etag == etag) {
                    self.set_remote(&key, None);
                }
            }
            Update::Undone(key, etag) => {
                if self.get_node(&key).record.as_ref().is_some_and(|record| record.remote.etag == etag) {
                    // The drive's versions of this path are numbered again.
                    self.marks.remove(&key);
                    self.apply_update(Update::Absence(key.clone(), etag));
                    self.apply_update(Update::Record(key, None));
                }
            }
            Update::SavedAgain(key, etag) => {
                if let Some(mut record) = self.get_node(&key).record.clone().filter(|record| record.remote.etag == etag)
                {
                    record.remote.version = 0;
                    self.marks.remove(&key);
                    self.unlisted_keys.insert(split_key(&key).0.to_owned());
                    self.apply_update(Update::Record(key, Some(record)));
                }
            }
            Update::Record(key, record) => {
                let node = self.get_node(&key);
                if let Some(local) = node.local.as_ref().filter(|_| record.is_none() && is_marked_read_only(node)) {
                    self.unrecorded_read_only_files.push((key.clone(), local.stamp.identity));
                }
                self.change_node(&key, |node| node.record = record);
                self.changed_record_keys.insert(key);
            }
            Update::MovedRecords(from, to) => {
                let records =
                    self.iterate_descendants(&from).filter_map(|(key, node)| Some((key.clone(), node.record.clone()?)));
                for (key, record) in Vec::from_iter(records) {
                    self.apply_update(Update::Record(format!("{to}{}", &key[from.len()..]), Some(record)));
                    self.apply_update(Update::Record(key, None));
                }
            }
        }
    }

    /// Declares that changes on the drive may have been missed, so that every directory is listed again.
    ///
    /// A restore may also have undone the versions and deletions that were observed, so they outdate no listing.
    pub fn invalidate_listings(&mut self) {
        self.marks.clear();
        let directories = self.nodes.iter().filter(|(_, node)| node.match_kind(Kind::Directory)[2]);
        self.unlisted_keys.extend(directories.map(|(key, _)| key.clone()).chain([Key::new()]));
    }

    /// Requests a new listing of each remote directory above `key`, since any of them may have been moved.
    pub fn invalidate_ancestor_listings(&mut self, key: &str) {
        let is_directory = |key: &&str| key.is_empty() || self.get_node(key).match_kind(Kind::Directory)[2];
        let directories = Vec::from_iter(iterate_ancestors(key).filter(is_directory).map(str::to_owned));
        self.unlisted_keys.extend(directories);
    }

    /// Returns the directories that need a listing.
    pub fn get_unlisted_keys(&self) -> &BTreeSet<Key> {
        &self.unlisted_keys
    }

    /// Returns the value that [`Self::apply_listing`] needs for a listing that begins now.
    pub fn get_sequence_number(&self) -> u64 {
        self.sequence_number
    }

    /// Sets the remote entries of `directory`, except those observed after `sequence_number`. Returns the removed keys.
    pub fn apply_listing(&mut self, directory: &str, sequence_number: u64, entries: Vec<RemoteEntry>) -> Vec<Key> {
        let is_observed_later =
            |tree: &Self, key: &str| tree.marks.get(key).is_some_and(|mark| mark.sequence_number > sequence_number);
        if is_observed_later(self, directory) || !self.unlisted_keys.remove(directory) {
            return Vec::new();
        }
        let mut missing_keys = BTreeSet::from_iter(self.list_children(directory));
        for mut entry in entries {
            let key = join_key(directory, &entry.name);
            missing_keys.remove(&key);
            // One peer's answers never go backward, unless it was restored.
            let is_undone = |remote: &RemoteEntry| remote.file_id == entry.file_id && remote.version > entry.version;
            if entry.kind != Kind::Blocked
                && !self.marks.contains_key(&key)
                && self.get_node(&key).remote.as_ref().is_some_and(is_undone)
            {
                self.set_remote(&key, None);
            }
            if self.is_outdated(&key, &entry) {
                let node = self.get_node(&key);
                let is_known = node.remote.as_ref().is_some_and(|remote| remote.file_id == entry.file_id);
                if is_known || is_observed_later(self, &key) {
                    continue;
                }
                // The peer is behind what was recorded through another.
                entry = RemoteEntry { kind: Kind::Blocked, ..entry };
            }
            self.set_remote(&key, Some(entry));
        }
        missing_keys.retain(|key| self.get_node(key).remote.is_some() && !is_observed_later(self, key));
        missing_keys.iter().for_each(|key| self.set_remote(key, None));
        if self.unlisted_keys.is_empty() && self.marks.len() > MAX_IDLE_MARK_COUNT {
            self.marks = HashMap::new();
        }
        missing_keys.into_iter().collect()
    }
}
