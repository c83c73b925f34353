//! Recognizes a rename: a recorded entry that is missing on one side, and a new entry there with the same identity.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::has_only_record;
use crate::sync::model::keys::{Key, iterate_ancestors, split_key};
use crate::sync::model::names::{list_unit_keys, parse_shapefile_part};
use crate::sync::model::{Action, Destination, Identity, Kind, Node, Record, RemoteEntry, Stamp, Tree};

/// Another local entry at the old path may be unrelated to the renamed one, and must not replace it.
fn has_recorded_identity(node: &Node) -> bool {
    node.local.as_ref().map(|local| local.stamp.identity) == node.record.as_ref().map(|record| record.stamp.identity)
}

/// Returns whether an entry shows that the drive has the recorded directory at `key`.
fn has_recorded_child(tree: &Tree, key: &str) -> bool {
    tree.get_node(key).remote.is_some()
        && tree.list_children(key).iter().any(|child| tree.get_node(child).has_recorded_file_id())
}

/// Returns whether the drive may have the recorded directory at `key`, and not another one of that name.
fn may_be_recorded_directory(tree: &Tree, key: &str) -> bool {
    !tree.get_node(key).has_remote_change() || tree.get_unlisted_keys().contains(key) || has_recorded_child(tree, key)
}

/// Returns whether several parts of the shapefile of `key` have left the local directory. They do not move one at a
/// time: the push of the new paths moves them all.
fn is_shapefile_moved(tree: &Tree, key: &str) -> bool {
    let is_missing = |key: &&Key| tree.get_node(key).match_kind(Kind::File) == [false, true, true];
    parse_shapefile_part(key).is_some() && list_unit_keys(key).iter().filter(is_missing).count() > 1
}

/// Removes from `deleted_keys` the files that exist unchanged at another local path, and move by a save and a deletion:
/// the parts of shapefiles, and files that are in another volume now.
pub fn remove_moved_files(tree: &Tree, deleted_keys: &mut Vec<Key>) {
    if !deleted_keys.iter().any(|key| !tree.get_volume_keys().is_empty() || parse_shapefile_part(key).is_some()) {
        return;
    }
    let identify_write = |stamp: &Stamp| (stamp.identity, stamp.size, stamp.modified_ns);
    // The destination is settled if its save has finished before the deletion.
    let entries = tree.iterate_descendants("").filter_map(|(key, node)| Some((key, node.local.as_ref()?)));
    let files = entries.filter(|(_, local)| local.kind == Kind::File);
    let local_keys: HashMap<_, _> = files.map(|(key, local)| (identify_write(&local.stamp), key)).collect();
    deleted_keys.retain(|key| {
        let new_key =
            tree.get_node(key).record.as_ref().and_then(|record| local_keys.get(&identify_write(&record.stamp)));
        let crosses_volumes = |new_key| tree.get_volume_key(new_key) != tree.get_volume_key(key);
        !new_key.is_some_and(|new_key| parse_shapefile_part(key).is_some() || crosses_volumes(new_key))
    });
}

/// Removes the deletions of files that have another local path, and are not saved there yet. So the drive has the content
/// under at least one name throughout a rename that takes a save and a deletion.
///
/// `list_skipped_files` returns the local files that have no node, such as those with a colliding or ignored name.
/// Returns the keys of the removed deletions.
pub fn postpone_moved_deletions(
    tree: &Tree,
    actions: &mut Vec<Action>,
    list_skipped_files: impl FnOnce() -> Vec<Identity>,
) -> Vec<Key> {
    let is_deletion = |action: &Action| matches!(action, Action::Push(keys) if keys.iter().all(|key| tree.get_node(key).local.is_none()));
    if !actions.iter().any(is_deletion) {
        return Vec::new();
    }
    // The save of a file that needs the path of an entry of another kind may itself wait for the deletion.
    let is_replacing = |key: &str| {
        let [local_kind, recorded_kind, _] = tree.get_node(key).get_kinds();
        recorded_kind.is_some() && recorded_kind != local_kind
    };
    let unsaved_identities: HashSet<_> = (tree.iterate_unsettled())
        .filter(|(_, node)| node.match_kind(Kind::File)[0] && node.has_local_change())
        .filter(|(key, _)| !iterate_ancestors(key).chain([key.as_str()]).any(is_replacing))
        .filter_map(|(_, node)| Some(node.local.as_ref()?.stamp.identity))
        .chain(list_skipped_files())
        .collect();
    let is_moved = |key: &Key| {
        tree.get_node(key).record.as_ref().is_some_and(|record| unsaved_identities.contains(&record.stamp.identity))
    };
    let postponed_actions =
        actions.extract_if(.., |action| is_deletion(action) && action.get_keys().iter().any(is_moved));
    postponed_actions.flat_map(|action| action.get_keys().to_vec()).filter(is_moved).collect()
}

/// Returns whether `remote` may be the file of `record` under a new name. The action confirms that by the history.
fn may_be_destination(record: &Record, remote: &RemoteEntry) -> bool {
    remote.kind == Kind::File
        && (&remote.content_id, remote.modified_ns) == (&record.remote.content_id, record.remote.modified_ns)
        && match &record.destination {
            Destination::Unknown => true,
            Destination::File(file_id) => *file_id == remote.file_id,
            Destination::Deleted => false,
        }
}

/// Returns the actions that repeat each side's renames among `nodes` on the other side.
pub fn detect_moves(tree: &Tree, nodes: &[(&Key, &Node)], busy_keys: &BTreeSet<Key>) -> Vec<Action> {
    let select_nodes = |expected: [bool; 3]| {
        let has_shape = move |node: &Node| {
            node.get_kinds().map(|kind| kind.is_some()) == expected
                && [Kind::File, Kind::Directory].iter().any(|kind| node.match_kind(*kind) == expected)
        };
        nodes.iter().copied().filter(move |(_, node)| has_shape(node))
    };
    // The parts of a shapefile move one at a time, so a change to one could be separated from the others.
    let is_movable = |key: &str, has_change: fn(&Node) -> bool| {
        let mut keys = list_unit_keys(key);
        keys.retain(|other| other != key || parse_shapefile_part(key).is_some());
        !keys.iter().any(|other| has_change(tree.get_node(other)))
    };
    let mut moves = Vec::new();

    // The events of an action arrive before its records. Until then its entries only seem changed on the drive.
    let busy_sources = nodes.iter().copied().filter(|(key, node)| {
        node.local.is_none() && iterate_ancestors(key).chain([key.as_str()]).any(|key| busy_keys.contains(key))
    });
    let mut sources: HashMap<_, _> = select_nodes([false, true, true])
        .filter(|(key, node)| match node.match_kind(Kind::File)[1] {
            true => {
                !node.has_remote_version() && is_movable(key, Node::has_remote_change) && !is_shapefile_moved(tree, key)
            }
            false => may_be_recorded_directory(tree, key),
        })
        .chain(busy_sources)
        .filter_map(|(key, node)| node.record.as_ref().map(|record| ((record.remote.kind, record.stamp.identity), key)))
        .collect();
    // A destination in an unlisted directory counts too, so that its source is not deleted meanwhile.
    for (to, node) in tree.iterate_unsettled().filter(|(_, node)| node.record.is_none() && node.remote.is_none()) {
        let from = node.local.as_ref().and_then(|local| sources.remove(&(local.kind, local.stamp.identity)));
        moves.extend(from.map(|from| Action::MoveRemote([from.clone(), to.clone()])));
    }

    let mut sources: HashMap<_, Vec<(&Key, &Record)>> = HashMap::new();
    let mut source_parents = HashMap::new();
    for (key, node) in nodes.iter().filter(|(_, node)| !node.has_recorded_file_id()) {
        let Some(record @ Record { remote: base, .. }) = &node.record else { continue };
        source_parents.insert(&base.file_id, split_key(key).0);
        if node.match_kind(Kind::File) == [true, true, false]
            && node.remote.is_none()
            && has_recorded_identity(node)
            && is_movable(key, Node::has_local_change)
        {
            sources.entry((&base.content_id, base.modified_ns)).or_default().push((key, record));
        }
    }
    // The last candidate is preferred: one with a known destination, and then an edited one.
    for candidates in sources.values_mut() {
        candidates.sort_by_cached_key(|(key, record)| {
            (record.destination != Destination::Unknown, tree.get_node(key).has_local_change())
        });
    }
    let mut moved_directories = HashMap::new();
    for (to, node) in select_nodes([false, false, true]) {
        let Some(remote) = &node.remote else { continue };
        // A file keeps its ID when its directory is moved.
        if let Some(from) = source_parents.get(&remote.file_id) {
            let (to, directory) = (split_key(to).0, Some(Kind::Directory));
            // Another directory may have the old name by now.
            if tree.get_node(from).get_kinds()[..2] == [directory; 2]
                && !iterate_ancestors(to).any(|ancestor| ancestor == *from)
                && has_recorded_identity(tree.get_node(from))
                && tree.get_node(to).get_kinds() == [None, None, directory]
            {
                if moved_directories.insert(*from, to).is_none() && !has_recorded_child(tree, from) {
                    moves.push(Action::MoveLocal([(*from).to_owned(), to.to_owned()]));
                }
                continue;
            }
        }
        if let Some(candidates) = sources.get_mut(&(&remote.content_id, remote.modified_ns))
            && let Some(index) = candidates.iter().rposition(|(_, record)| may_be_destination(record, remote))
        {
            moves.push(Action::MoveLocal([candidates.remove(index).0.clone(), to.clone()]));
        }
    }
    moves
}

/// Returns the actions for the recorded entries among `nodes` that have a new name on both sides. A kill between a rename
/// and its record leaves that state, and so do two users' renames of one entry.
pub fn detect_unrecorded_moves(tree: &Tree, nodes: &[(&Key, &Node)]) -> Vec<Action> {
    let sources = nodes.iter().filter(|(_, node)| node.local.is_none() && !node.has_recorded_file_id());
    let records = Vec::from_iter(sources.filter_map(|(key, node)| Some((*key, node.record.as_ref()?))));
    if records.is_empty() {
        return Vec::new();
    }
    let new_nodes = || nodes.iter().copied().filter(|(_, node)| node.record.is_none());
    let mut local_keys: HashMap<_, _> = new_nodes()
        .filter_map(|(key, node)| node.local.as_ref().map(|local| ((local.kind, local.stamp.identity), key)))
        .collect();
    let remote_entries = || new_nodes().filter_map(|(key, node)| Some((key.as_str(), node.remote.as_ref()?)));
    let keys_by_file_id: HashMap<_, _> = remote_entries().map(|(key, remote)| (&remote.file_id, key)).collect();
    let mut keys_by_content: HashMap<_, _> =
        remote_entries().map(|(key, remote)| ((&remote.content_id, remote.modified_ns), (key, remote))).collect();
    let (mut moves, mut destinations) = (Vec::new(), BTreeSet::new());
    for (key, record) in records {
        let (from, to) = match keys_by_file_id.get(&record.remote.file_id) {
            // An entry keeps its ID when its directory is moved.
            Some(to) => (split_key(key).0, split_key(to).0),
            // The parts of a shapefile could end under different names.
            None if record.remote.content_id.is_none() || parse_shapefile_part(key).is_some() => continue,
            None => match keys_by_content.remove(&(&record.remote.content_id, record.remote.modified_ns)) {
                Some((to, remote)) if may_be_destination(record, remote) && has_only_record(tree.get_node(key)) => {
                    (key.as_str(), to)
                }
                _ => continue,
            },
        };
        if let Node { local: None, record: Some(record), .. } = tree.get_node(from)
            && !iterate_ancestors(to).any(|ancestor| ancestor == from)
            && let Node { local, record: None, remote: Some(_) } = tree.get_node(to)
            && let Some(local_key) = local_keys.remove(&(record.remote.kind, record.stamp.identity))
            && (local.is_none() || local_key == to)
            && !has_recorded_child(tree, from)
            && destinations.insert(to)
        {
            moves.push(Action::MoveRecords([from.to_owned(), to.to_owned(), local_key.clone()]));
        }
    }
    moves
}
