//! Finds the changes of a plan that must be one file set.
//!
//! Those are the parts of a shapefile, a database with its sidecars, and an overwritten file with the path to which its
//! content returns.

use std::collections::{HashMap, HashSet};

use meshdrive_core::interface::{FileKind, MAX_FILE_SET_PARTS};
use meshdrive_core::path::DrivePath;

use crate::shapefile::{MAIN_PART, PartName};
use crate::sqlite_files::Sidecar;
use crate::trees::{TreeAction, TreeChange};

/// Returns whether `change` is that of a `.shp`, whose lease and etag stand for all parts.
pub(super) fn is_main_part(change: &TreeChange) -> bool {
    change.kind == FileKind::File && PartName::parse(&change.path).is_some_and(|part| part.index == MAIN_PART)
}

/// Returns the folded path of the `.shp` or the database, if `path` has the name of a part or of a sidecar.
pub(super) fn find_main_key(path: &DrivePath) -> Option<String> {
    PartName::parse(path).map(|part| part.key).or_else(|| Sidecar::parse_path(path).map(|(path, _)| path.fold()))
}

/// Partitions `changes` into commits. A shapefile that changes gets its `.shp` from `unchanged_main_parts`.
pub(super) fn group_changes(
    mut changes: Vec<TreeChange>,
    unchanged_main_parts: Vec<TreeChange>,
) -> Vec<Vec<TreeChange>> {
    let files = changes.iter().filter(|change| change.kind == FileKind::File);
    let part_keys: HashSet<_> = files.filter_map(|change| Some(PartName::parse(&change.path)?.key)).collect();
    changes.extend(unchanged_main_parts.into_iter().filter(|change| part_keys.contains(&change.path.fold())));
    let mut groups = Groups::new(changes.len());
    // A displaced file is deleted at another path.
    let is_part = |(_, change): &(usize, &TreeChange)| {
        change.kind == FileKind::File && (change.action == TreeAction::Restore || change.displacement.is_none())
    };
    let files = || changes.iter().enumerate().filter(is_part);
    let path_indexes: HashMap<_, _> = files().map(|(index, change)| (change.path.fold(), index)).collect();
    for (index, change) in files() {
        if let Some(&main_index) = find_main_key(&change.path).and_then(|key| path_indexes.get(&key)) {
            groups.merge_groups(main_index, index);
        }
    }
    let content_indexes: HashMap<_, _> =
        files().filter_map(|(index, change)| Some((change.past.as_ref()?.content_id.as_ref()?, index))).collect();
    for (index, change) in files() {
        let replaced_content_id = (change.replaced_content_id.as_ref())
            .filter(|&id| change.past.as_ref().is_some_and(|past| past.content_id.as_ref() != Some(id)));
        if let Some(&origin_index) = replaced_content_id.and_then(|id| content_indexes.get(id)) {
            groups.merge_groups(origin_index, index);
        }
    }
    let mut changes = Vec::from_iter(changes.into_iter().map(Some));
    let groups = groups.members.into_iter().filter(|indexes| !indexes.is_empty());
    groups.map(|indexes| indexes.into_iter().filter_map(|index| changes[index].take()).collect()).collect()
}

/// Disjoint sets of indexes.
struct Groups {
    /// The index in `members` of each index's group.
    group_indexes: Vec<usize>,
    members: Vec<Vec<usize>>,
}

impl Groups {
    fn new(count: usize) -> Self {
        Self { group_indexes: (0..count).collect(), members: (0..count).map(|index| vec![index]).collect() }
    }

    /// Appends the group of `second` to that of `first`, unless the result would not fit into a file set.
    fn merge_groups(&mut self, first: usize, second: usize) {
        let (first, second) = (self.group_indexes[first], self.group_indexes[second]);
        if first != second && self.members[first].len() + self.members[second].len() <= MAX_FILE_SET_PARTS {
            for index in std::mem::take(&mut self.members[second]) {
                self.group_indexes[index] = first;
                self.members[first].push(index);
            }
        }
    }
}
