//! A pinned file that has moved, and whose newest version under its new name is unavailable, keeps its old name.
//!
//! The move itself may pass the filter, because a later version has superseded the one that it saved.

use std::collections::BTreeSet;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, Version};

use crate::gossip::past_parts::PartLink;
use crate::gossip::policy::Read;
use crate::gossip::view::iterate_other_parts;
use crate::gossip::visibility_filter::VisibilityFilter;

/// The moves that a search for the former names of a file follows.
const MAX_FOLLOWED_MOVES: usize = 16;

fn is_move_source(entry: &Entry) -> bool {
    entry.kind == EntryKind::Tombstone && entry.transaction.is_some()
}

impl VisibilityFilter {
    /// Returns whether `tombstone` has moved a version that `read` may get from a pin, to a file that `read` cannot get.
    pub(super) async fn hides_only_readable_version(&self, file_key: FileKey, tombstone: &Entry, read: Read) -> bool {
        if !is_move_source(tombstone)
            || self.find_permitted_pinned_entry(file_key, read).is_none_or(|old| old.version >= tombstone.version)
        {
            return false;
        }
        let (mut unvisited, mut visited) = (Vec::from_iter(iterate_other_parts(tombstone)), BTreeSet::from([file_key]));
        let mut successors = Vec::new();
        while let Some((part_key, version)) = unvisited.pop() {
            let is_pinned = || self.get_pinned_entry(part_key).is_some_and(|pinned| pinned.version >= version);
            match self.view.intents.read_entry(part_key, version).filter(|_| visited.insert(part_key) && !is_pinned()) {
                Some(newest) if newest.kind == EntryKind::File => successors.push((part_key, newest)),
                Some(newest) if newest.version > version => unvisited.extend(iterate_other_parts(&newest)),
                _ => {}
            }
        }
        let successors = Vec::from_iter(successors.iter().map(|(part_key, newest)| (*part_key, newest)));
        self.check_dependencies(&successors, read).await.iter().any(Result::is_err)
    }

    /// Returns whether `read` gets the file of the unavailable `entry` under a former name.
    pub fn has_pinned_former_name(&self, file_key: FileKey, entry: &Entry, read: Read) -> bool {
        let is_shown = |&(source, version): &(FileKey, Version)| {
            self.find_permitted_pinned_entry(source, read).is_some_and(|pinned| pinned.version < version)
        };
        entry.kind == EntryKind::File
            && self.get_pinned_entry(file_key).is_none()
            && self.list_former_names(file_key, entry).iter().any(is_shown)
    }

    /// Returns `version` of `file_key` if it is the newest entry here, or a stored part of a transaction.
    pub fn read_part(&self, file_key: FileKey, version: Version) -> Option<Entry> {
        match self.context.read_part_link(file_key, version) {
            Some(PartLink::Part(part)) => Some(*part),
            _ => self.view.intents.read_entry(file_key, version).filter(|newest| newest.version == version),
        }
    }

    /// Returns the log and the version of each tombstone that the last moves of the file of `entry` have left.
    fn list_former_names(&self, mut file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        let (mut part_version, mut names) = (entry.get_last_part_version(), Vec::new());
        while names.len() < MAX_FOLLOWED_MOVES
            && let Some(part) = self.read_part(file_key, part_version).filter(|part| part.kind == EntryKind::File)
            && let [(source, version)] = Vec::from_iter(iterate_other_parts(&part))[..]
            && let Some(tombstone) = self.read_part(source, version).filter(is_move_source)
            && iterate_other_parts(&tombstone).count() == 1
        {
            names.push((source, version));
            (file_key, part_version) = (source, tombstone.previous_part_version);
        }
        names
    }
}
