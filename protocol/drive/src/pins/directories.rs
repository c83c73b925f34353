//! Decides when a pin records a directory as whole, and when it gives up a previous tree.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash};
use meshdrive_metadata::namespace::FileVersion;

use crate::pins::previous_trees::LinkState;
use crate::pins::progress::PinProgress;
use crate::pins::{NAME_REUSE_PERIOD, Pins};

/// The directories on the path of one pin and below it.
#[derive(Default)]
pub(super) struct PinDirectories {
    directories: BTreeMap<FileKey, DirectoryId>,
    links: BTreeMap<DirectoryId, FileKey>,
    /// The versions of the links that differ from their rows.
    unrecorded: BTreeMap<FileKey, Entry>,
    /// The directories that have been recorded, under any link.
    recorded: BTreeSet<DirectoryId>,
    /// When each link with a row was first found to have no directory.
    departure_times: BTreeMap<FileKey, MonotonicTime>,
    /// When each new directory that replaces a previous tree was first found to have no file.
    empty_times: BTreeMap<DirectoryId, MonotonicTime>,
}

impl PinDirectories {
    pub fn begin_listing(&mut self) {
        (self.directories, self.links, self.unrecorded) = Default::default();
    }

    /// Deletes the rows below the directories that have left the pin. `is_omitted` selects the logs that were not listed.
    pub fn finish_listing(&mut self, pins: &Pins, pin: PathHash, is_omitted: impl Fn(FileKey) -> bool) {
        pins.preserve_trees();
        for row in pins.iterate_directories(pin, &[]) {
            if row.state == LinkState::Current && !self.directories.contains_key(&row.link) && !is_omitted(row.link) {
                pins.remove_directory((pin, row.link));
            }
        }
        self.recorded.retain(|directory| self.links.contains_key(directory));
    }

    /// Notes whether the log of `version` has a directory.
    pub fn track_version(&mut self, pins: &Pins, pin: PathHash, version: &FileVersion) {
        let link = version.file_key;
        self.unrecorded.remove(&link);
        if let Some(old) = self.directories.remove(&link).filter(|old| self.links.get(old) == Some(&link)) {
            self.links.remove(&old);
        }
        let Some(directory) = version.get_directory_id() else { return };
        self.directories.insert(link, directory);
        self.links.insert(directory, link);
        let row = pins.get_directory((pin, link));
        self.recorded.extend(row.as_ref().and_then(|row| row.entry.directory_id));
        if row.is_none_or(|row| row.entry.version != version.entry.version) {
            self.unrecorded.insert(link, version.entry.clone());
        }
    }

    pub fn has_unrecorded_links(&self) -> bool {
        !self.unrecorded.is_empty()
    }

    /// Records the directories below which the pin lacks no file. Returns whether there were any.
    ///
    /// A directory that was only renamed or changed keeps counting as whole. One that replaces another must lack nothing.
    pub fn record_directories(&mut self, pins: &Pins, pin: PathHash, progress: &DiskMutex<PinProgress>) -> bool {
        if self.unrecorded.is_empty() {
            return false;
        }
        let mut incomplete = BTreeSet::new();
        for (file_key, _) in progress.lock().pending.iter().filter(|(_, file)| file.may_be_successor) {
            let mut next = Some(file_key.directory);
            while let Some(directory) = next.filter(|&directory| incomplete.insert(directory)) {
                next = self.links.get(&directory).map(|link| link.directory);
            }
        }
        incomplete.extend(self.list_unfilled_directories(pins, pin));
        let is_whole = |link: &FileKey, entry: &mut Entry| {
            let is_replacement =
                || pins.get_directory((pin, *link)).is_some_and(|row| row.entry.directory_id != entry.directory_id);
            let directory = self.directories[link];
            !incomplete.contains(&directory) || self.recorded.contains(&directory) && !is_replacement()
        };
        let whole = Vec::from_iter(self.unrecorded.extract_if(.., is_whole));
        let has_changes = !whole.is_empty();
        for (link, entry) in whole {
            let is_complete = !incomplete.contains(&self.directories[&link]);
            self.recorded.extend(entry.directory_id);
            pins.record_directory((pin, link), entry);
            if is_complete {
                pins.end_nested_trees((pin, link));
            }
        }
        has_changes
    }

    /// Returns the new directories that replace a previous tree, and have had no file for less than [`NAME_REUSE_PERIOD`].
    ///
    /// A program that moves a directory away and creates it again is about to fill it.
    fn list_unfilled_directories(&mut self, pins: &Pins, pin: PathHash) -> Vec<DirectoryId> {
        let is_preserved =
            |link| pins.get_directory((pin, link)).is_some_and(|row| matches!(row.state, LinkState::Preserved(_)));
        pins.preserve_trees();
        let created =
            self.unrecorded.iter().filter(|&(&link, entry)| entry.transaction.is_none() && is_preserved(link));
        let empty = created.map(|(link, _)| self.directories[link]).filter(|&id| !self.has_files(pins, pin, id));
        let now = pins.environment.get_time();
        self.empty_times = empty.map(|id| (id, self.empty_times.get(&id).copied().unwrap_or(now))).collect();
        self.empty_times.iter().filter(|&(_, &time)| now < time + NAME_REUSE_PERIOD).map(|(&id, _)| id).collect()
    }

    /// Returns whether `pin` has a file at any depth below `top`.
    fn has_files(&self, pins: &Pins, pin: PathHash, top: DirectoryId) -> bool {
        let (mut unvisited, mut visited) = (vec![top], BTreeSet::from([top]));
        while let Some(directory) = unvisited.pop() {
            if pins.trees.iterate_directory_files(pin, directory).next().is_some() {
                return true;
            }
            let children = self.directories.iter().filter(|(link, _)| link.directory == directory);
            unvisited.extend(children.map(|(_, &child)| child).filter(|&child| visited.insert(child)));
        }
        false
    }

    /// Gives up the previous trees whose links have got no new directory in time, and all if the pin needs their space.
    pub fn release_previous_trees(&mut self, pins: &Pins, pin: PathHash, progress: &DiskMutex<PinProgress>) {
        let trees = Vec::from_iter(pins.preserve_trees().into_iter().filter(|&(other, _)| other == pin));
        let (now, mut preserved_bytes) = (pins.environment.get_time(), 0);
        self.departure_times.retain(|&link, _| trees.contains(&(pin, link)) && !self.directories.contains_key(&link));
        for &tree @ (_, link) in &trees {
            if !self.directories.contains_key(&link)
                && now >= *self.departure_times.entry(link).or_insert(now) + NAME_REUSE_PERIOD
            {
                pins.remove_directory(tree);
            } else if let Some(LinkState::Preserved(byte_count)) = pins.get_directory(tree).map(|row| row.state) {
                preserved_bytes += byte_count;
            }
        }
        if preserved_bytes > 0 && pins.space.would_admit(&progress.lock().blocked, preserved_bytes) {
            trees.into_iter().for_each(|tree| _ = pins.end_previous_tree(tree));
        }
    }
}
