//! Keeps the records valid on a file system that assigns new file numbers at each mount, as FAT and exFAT do.
//!
//! A file whose times and size are as recorded, but whose number is not, proves that: a copy or a rename would have a
//! new change time. The other recorded numbers of that file system then identify nothing.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::sync::model::keys::{Key, iterate_ancestors};
use crate::sync::model::{Identity, Kind, Node, Record, Stamp, Tree, Update};

/// The number of a recorded entry that no local one matches.
pub const UNKNOWN_NUMBER: u64 = u64::MAX;

/// Returns the local and the recorded stamp, if both entries are of `kind`.
fn get_stamps(node: &Node, kind: Kind) -> Option<(Stamp, Stamp)> {
    let (local, record) = node.local.as_ref().zip(node.record.as_ref())?;
    ((local.kind, record.remote.kind) == (kind, kind)).then_some((local.stamp, record.stamp))
}

/// Returns whether the stamps differ at most as a new mount makes them. A file system that stores no change time
/// then reports the modification time.
fn is_unchanged((local, recorded): (Stamp, Stamp)) -> bool {
    let changed_ns = if local.changed_ns == local.modified_ns { recorded.changed_ns } else { local.changed_ns };
    Stamp { identity: (recorded.identity.0, local.identity.1), changed_ns, ..local } == recorded
}

/// Returns the key of the nearest mount point above `key`, or that of the root.
fn find_file_system<'a>(tree: &Tree, key: &'a str) -> &'a str {
    let is_mount_point =
        |key: &&str| tree.get_node(key).record.as_ref().is_some_and(|record| record.stamp.is_mount_point);
    iterate_ancestors(key).filter(is_mount_point).last().unwrap_or_default()
}

/// Returns whether the local root, which has the identity `current`, is the directory that had `recorded`.
pub fn is_renumbered_root(tree: &Tree, recorded: Identity, current: Identity) -> bool {
    let files = || {
        let nodes = tree.iterate_descendants("").filter(|(key, _)| find_file_system(tree, key).is_empty());
        nodes.filter_map(|(key, node)| Some((key, get_stamps(node, Kind::File)?)))
    };
    // A directory that was moved into another root keeps its own number, and the stamps of its files.
    let is_evidence = |(key, (local, recorded)): (&Key, (Stamp, Stamp))| {
        let top_directory = key.split_once('/').and_then(|(key, _)| get_stamps(tree.get_node(key), Kind::Directory));
        is_unchanged((local, recorded))
            && (local.identity != recorded.identity || top_directory.is_none_or(|(local, recorded)| local != recorded))
    };
    // Without creation times, only an older file shows a backup whose times were preserved.
    let has_older_file = files().any(|(_, (local, recorded))| local.modified_ns < recorded.modified_ns);
    recorded.1 == current.1 && (current.1.is_some() || !has_older_file) && files().any(is_evidence)
}

/// Returns the updates that give records the current numbers, on each file system that has assigned new ones. The records
/// of `busy_keys` are left for a later call.
pub fn renumber_records(tree: &Tree, is_root_renumbered: bool, busy_keys: &BTreeSet<Key>) -> Vec<Update> {
    let is_renumbered =
        |node: &Node| get_stamps(node, Kind::File).is_some_and(|stamps| stamps.0 != stamps.1 && is_unchanged(stamps));
    let nodes = || tree.iterate_unsettled().filter(|(key, _)| !busy_keys.contains(*key));
    let renumbered_keys = nodes().filter(|(_, node)| is_renumbered(node)).map(|(key, _)| find_file_system(tree, key));
    let file_systems: HashSet<_> = renumbered_keys.chain(is_root_renumbered.then_some("")).collect();
    if file_systems.is_empty() {
        return Vec::new();
    }
    let nodes = || nodes().filter(|(key, _)| file_systems.contains(find_file_system(tree, key)));
    // A file was renamed if exactly one missing file and one new one have its size and times.
    let describe_write = |stamp: &Stamp| (stamp.size, stamp.modified_ns, stamp.identity.1);
    let mut unmatched_files = HashMap::<_, (usize, Vec<u64>)>::new();
    for (_, node) in nodes() {
        match (&node.record, &node.local) {
            (Some(record), None) => unmatched_files.entry(describe_write(&record.stamp)).or_default().0 += 1,
            (None, Some(local)) if local.kind == Kind::File => {
                unmatched_files.entry(describe_write(&local.stamp)).or_default().1.push(local.stamp.identity.0);
            }
            _ => {}
        }
    }
    let renumber_record = |(key, node): (&Key, &Node)| {
        let old_record = node.record.as_ref().filter(|record| !record.stamp.is_mount_point)?;
        let mut record = Record::clone(old_record);
        match get_stamps(node, record.remote.kind).filter(|(local, recorded)| local.identity.1 == recorded.identity.1) {
            Some((local, _)) if is_renumbered(node) => record.stamp = local,
            Some((local, _)) => record.stamp.identity = local.identity,
            None => {
                let number = match unmatched_files.get(&describe_write(&record.stamp)) {
                    Some((1, numbers)) if numbers.len() == 1 && node.local.is_none() => Some(numbers[0]),
                    _ => None,
                };
                record.stamp.identity.0 = number.unwrap_or(UNKNOWN_NUMBER);
                record.is_dirty |= number.is_some();
            }
        }
        (record != *old_record).then(|| Update::Record(key.clone(), Some(record)))
    };
    nodes().filter_map(renumber_record).collect()
}
