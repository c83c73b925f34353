//! Turns the differences in a tree into actions.

mod moves;

use std::collections::{BTreeSet, HashSet};

pub use self::moves::postpone_moved_deletions;
use self::moves::{detect_moves, detect_unrecorded_moves, remove_moved_files};
use crate::sync::model::keys::{Key, get_descendant_range, iterate_ancestors, split_key};
use crate::sync::model::names::{list_unit_keys, parse_shapefile_part};
use crate::sync::model::{Kind, Node, Tree};

/// One step toward agreement. The keys of a unit begin with its main file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Saves the local state of a unit on its base versions, in one transaction.
    Push(Vec<Key>),
    /// Fetches the drive's state of a unit, and acts as [`crate::sync::model::resolve_pull`] decides.
    Pull(Vec<Key>),
    /// Lets SQLite apply or roll back the sidecars of a database.
    RecoverDatabase(Vec<Key>),
    /// Renames an entry on the drive, from the first key to the second.
    MoveRemote([Key; 2]),
    /// Renames a local entry, from the first key to the second.
    MoveLocal([Key; 2]),
    /// Moves the records from the first key to the second, where the drive has the entry. The local one is at the third.
    MoveRecords([Key; 3]),
    /// Gives a local entry the name of a refused edit, because the drive has another kind of entry there.
    RenameConflict(Key),
    /// Creates the directory on the side that lacks it, and records it.
    CreateDirectory(Key),
    /// Removes the empty directory from the side that has it. One that is not empty only loses its record.
    RemoveDirectory(Key),
    /// Removes the record, so that what exists on either side counts as new.
    RemoveRecord(Key),
}

impl Action {
    /// Returns the keys that the action reads or changes.
    pub fn get_keys(&self) -> &[Key] {
        match self {
            Self::Push(keys) | Self::Pull(keys) | Self::RecoverDatabase(keys) => keys,
            Self::MoveRemote(keys) | Self::MoveLocal(keys) => keys,
            Self::MoveRecords(keys) => keys,
            Self::RenameConflict(key)
            | Self::CreateDirectory(key)
            | Self::RemoveDirectory(key)
            | Self::RemoveRecord(key) => std::slice::from_ref(key),
        }
    }
}

/// The keys for which no action may start.
pub struct Schedule<'a> {
    /// The keys of unfinished actions. They also exclude the keys above and below them.
    pub busy_keys: &'a BTreeSet<Key>,
    /// Returns whether a key has changed or failed too recently.
    pub is_delayed: &'a dyn Fn(&str) -> bool,
}

/// What to do now.
#[derive(Debug, Default)]
pub struct Plan {
    /// They can run concurrently.
    pub actions: Vec<Action>,
    /// The files that this plan or a later one would delete from the drive, except those that move by a save and a deletion.
    pub deleted_keys: Vec<Key>,
    /// The files that this plan or a later one would overwrite on the drive.
    pub overwritten_keys: Vec<Key>,
    /// The overwritten files that have also changed on the drive. The pull of each may make a conflict copy.
    pub stale_keys: Vec<Key>,
    /// The conflict copies that this plan or a later one would save.
    pub copy_keys: Vec<Key>,
}

struct Planner<'a> {
    tree: &'a Tree,
    schedule: &'a Schedule<'a>,
    planned_keys: BTreeSet<Key>,
    plan: Plan,
}

/// Returns the actions that can start now. The time that it takes depends on the unsettled nodes only, unless
/// a part of a shapefile, or a file of a tree with volumes, is missing locally.
pub fn plan_actions(tree: &Tree, schedule: &Schedule) -> Plan {
    let mut planner = Planner { tree, schedule, planned_keys: BTreeSet::new(), plan: Plan::default() };
    let nodes = planner.list_known_nodes();
    let mut moves = detect_moves(tree, &nodes, schedule.busy_keys);
    moves.extend(detect_unrecorded_moves(tree, &nodes));
    // Moves into directories that have left one side could wait for each other, so they become copies and deletions.
    let has_left = |key: &str| {
        matches!(tree.get_node(key).match_kind(Kind::Directory), [false, true, _] | [_, true, false])
            && planner.has_known_ancestors(key)
    };
    moves.retain(|action| !iterate_ancestors(&action.get_keys()[1]).any(has_left));
    // So do moves between volumes. The rename of a volume itself stays a move, which fails and leaves its files alone.
    moves.retain(|action| {
        let [from, to] = [0, 1].map(|index| &action.get_keys()[index]);
        tree.get_volume_key(from) == tree.get_volume_key(to) || tree.get_volume_keys().contains(from)
    });
    let moved_keys: HashSet<Key> = moves.iter().flat_map(Action::get_keys).cloned().collect();
    for action in moves {
        let destination = &action.get_keys()[1];
        // Such a record may be of a deletion whose end was not recorded. At the destination it would delete a file.
        let has_orphan = !matches!(action, Action::MoveRecords(_))
            && tree.iterate_descendants(&action.get_keys()[0]).any(|(_, node)| has_only_record(node));
        // Only its listing shows whether a directory with a new version is still the recorded one.
        let source = &action.get_keys()[0];
        let is_unidentified = tree.get_unlisted_keys().contains(source) && tree.get_node(source).has_remote_change();
        if !has_orphan
            && !is_unidentified
            && planner.has_common_parent(destination)
            && planner.has_known_ancestors(destination)
        {
            planner.add_action(action);
        }
    }
    for (key, node) in nodes {
        // A restored file looks like the destination of a move until the history is read, which must not end a pause.
        if node.match_kind(Kind::File)[..2] == [true; 2] && node.has_remote_change() && node.is_overwritten() {
            planner.plan.stale_keys.push(key.clone());
        }
        if !has_only_record(node) && iterate_ancestors(key).chain([key.as_str()]).any(|key| moved_keys.contains(key)) {
            continue;
        }
        planner.count_destructive_change(key, node);
        if !schedule.busy_keys.contains(key)
            && !planner.planned_keys.contains(key)
            && let Some(action) = planner.select_action(key, node)
        {
            planner.add_action(action);
        }
    }
    planner.postpone_hidden_overwrites();
    postpone_moved_deletions(tree, &mut planner.plan.actions, Vec::new);
    remove_moved_files(tree, &mut planner.plan.deleted_keys);
    planner.plan
}

fn has_only_record(node: &Node) -> bool {
    node.local.is_none() && node.remote.is_none()
}

fn is_blocked(node: &Node) -> bool {
    node.match_kind(Kind::Blocked).contains(&true) || node.is_unmounted()
}

/// A recorded file is deleted on both sides before a directory takes its path.
fn is_handled_as_directory(node: &Node) -> bool {
    node.match_kind(Kind::Directory).contains(&true) && !node.match_kind(Kind::File)[1]
}

impl<'a> Planner<'a> {
    fn has_known_ancestors(&self, key: &str) -> bool {
        !self
            .tree
            .iterate_volume_ancestors(key)
            .any(|key| self.tree.get_unlisted_keys().contains(key) || is_blocked(self.tree.get_node(key)))
    }

    /// Returns the unsettled nodes of which both sides have been observed.
    fn list_known_nodes(&self) -> Vec<(&'a Key, &'a Node)> {
        let mut last_parent = None;
        let nodes = self.tree.iterate_unsettled().filter(|&(key, node)| {
            let parent = (split_key(key).0, self.tree.get_volume_key(key));
            last_parent.take_if(|(other, _)| *other != parent);
            let (_, is_known) = last_parent.get_or_insert_with(|| (parent, self.has_known_ancestors(key)));
            *is_known && !is_blocked(node)
        });
        nodes.collect()
    }

    fn add_action(&mut self, action: Action) {
        let is_excluded = |key: &Key| {
            [self.schedule.busy_keys, &self.planned_keys].iter().any(|keys| {
                iterate_ancestors(key).chain([key.as_str()]).any(|key| keys.contains(key))
                    || keys.range(get_descendant_range(key)).next().is_some()
            })
        };
        // The entries of a directory that has just vanished from either side may reappear with it under another name.
        let is_delayed = |key: &Key| {
            let is_missing = |node: &Node| node.local.is_none() || node.has_remote_change();
            let missing_ancestors =
                self.tree.iterate_volume_ancestors(key).filter(|key| is_missing(self.tree.get_node(key)));
            missing_ancestors.chain([key.as_str()]).any(self.schedule.is_delayed)
        };
        if !action.get_keys().iter().any(|key| is_delayed(key) || is_excluded(key)) {
            self.planned_keys.extend(action.get_keys().iter().cloned());
            self.plan.actions.push(action);
        }
    }

    fn count_destructive_change(&mut self, key: &Key, node: &Node) {
        let [is_local_file, is_recorded_file, _] = node.match_kind(Kind::File);
        if !is_recorded_file {
            let is_new_copy = is_local_file && node.remote.is_none() && self.tree.get_conflict_keys().contains(key);
            self.plan.copy_keys.extend(is_new_copy.then(|| key.clone()));
        }
        if !is_recorded_file || node.has_remote_change() {
            return;
        }
        if !is_local_file {
            self.plan.deleted_keys.push(key.clone());
        } else if node.is_overwritten() {
            self.plan.overwritten_keys.push(key.clone());
        }
    }

    /// Holds back the overwrites that only a read has shown while other files are being read, so that all count together.
    fn postpone_hidden_overwrites(&mut self) {
        let is_hidden = |key: &Key| {
            let Node { local, record, .. } = self.tree.get_node(key);
            local.is_some()
                && local.as_ref().map(|local| local.stamp)
                    == record.as_ref().and_then(|record| record.overwritten_stamp)
        };
        let is_unread = |key: &Key| {
            let node = self.tree.get_node(key);
            node.match_kind(Kind::File) == [true; 3] && node.has_local_change() && !node.is_overwritten()
        };
        let is_hidden_push = |action: &Action| matches!(action, Action::Push(keys) if keys.iter().any(is_hidden) && !keys.iter().any(is_unread));
        if self.planned_keys.iter().chain(self.schedule.busy_keys).any(is_unread) {
            self.plan.actions.retain(|action| !is_hidden_push(action));
        }
    }

    /// Returns whether the parent of `key` is a directory on both sides.
    fn has_common_parent(&self, key: &str) -> bool {
        let parent = split_key(key).0;
        parent.is_empty() || self.tree.get_node(parent).match_kind(Kind::Directory) == [true; 3]
    }

    fn select_action(&self, key: &Key, node: &Node) -> Option<Action> {
        let [local_kind, recorded_kind, remote_kind] = node.get_kinds();
        // The entry may have been moved into a directory that is not listed yet.
        if recorded_kind.is_some() && !node.has_recorded_file_id() && self.tree.has_unlisted_directory(key) {
            return None;
        }
        match node.compare_spellings().filter(|_| local_kind == recorded_kind && remote_kind == recorded_kind) {
            Some([_, true]) => Some(Action::MoveLocal([key.clone(), key.clone()])),
            Some([true, _]) => Some(Action::MoveRemote([key.clone(), key.clone()])),
            _ if is_handled_as_directory(node) => self.select_directory_action(key, node),
            _ => self.select_unit_action(key, node),
        }
    }

    fn select_directory_action(&self, key: &Key, node: &Node) -> Option<Action> {
        let [is_local, is_recorded, is_remote] = node.match_kind(Kind::Directory);
        if is_recorded && !(is_local && is_remote) {
            let mut descendants = self.tree.iterate_descendants(key).peekable();
            if descendants.peek().is_none() && (is_local || is_remote) {
                let is_listed = !self.tree.get_unlisted_keys().contains(key);
                // A new version may be another directory, which the user has not deleted.
                let is_replaced = is_remote && node.has_remote_change() && !node.has_recorded_directory_id();
                let create_action = if is_replaced { Action::RemoveRecord } else { Action::RemoveDirectory };
                return is_listed.then(|| create_action(key.clone()));
            }
            // A deleted directory returns if the other side has put something new into it.
            let is_obsolete = is_local == is_remote || descendants.any(|(_, node)| node.record.is_none());
            return is_obsolete.then(|| Action::RemoveRecord(key.clone()));
        }
        // Its entries may show that it is a local directory under a new name.
        if node.local.is_none() && self.tree.get_unlisted_keys().contains(key) {
            return None;
        }
        let has_other_kind = node.local.is_some() && node.remote.is_some() && is_local != is_remote;
        let create_action = if has_other_kind { Action::RenameConflict } else { Action::CreateDirectory };
        self.has_common_parent(key).then(|| create_action(key.clone()))
    }

    fn select_unit_action(&self, key: &Key, node: &Node) -> Option<Action> {
        let [is_local_directory, _, is_remote_directory] = node.match_kind(Kind::Directory);
        let has_parent = self.has_common_parent(key);
        let is_missing_locally = node.local.is_none() || is_local_directory;
        // The file is deleted on both sides, or the drive's new version has no local path yet.
        if node.record.is_some()
            && is_missing_locally
            && node.has_remote_change()
            && (node.remote.is_none() || is_remote_directory || is_local_directory || !has_parent)
        {
            return Some(Action::RemoveRecord(key.clone()));
        }
        let (mut keys, is_shapefile) = (list_unit_keys(key), parse_shapefile_part(key).is_some());
        let has_main_file = self.tree.get_node(&keys[0]).match_kind(Kind::File)[0];
        keys.retain(|key| {
            let node = self.tree.get_node(key);
            !is_handled_as_directory(node) && (is_shapefile || node.get_kinds() != [None; 3])
        });
        let has_part = |predicate: &dyn Fn(&Node) -> bool| keys.iter().any(|key| predicate(self.tree.get_node(key)));
        let has_sidecar = has_part(&|node| node.match_kind(Kind::Sidecar)[0]);
        if has_part(&is_blocked) {
            None
        } else if has_sidecar && has_main_file {
            Some(Action::RecoverDatabase(keys))
        } else if !has_parent && has_part(&|node| node.record.is_none() && !node.is_stable()) {
            None
        } else if has_part(&Node::has_remote_change) {
            if let Some(key) = keys.iter().find(|key| self.tree.get_node(key).match_kind(Kind::Directory)[0]) {
                return Some(Action::RemoveRecord(key.clone()));
            }
            let parent = split_key(key).0;
            (parent.is_empty() || self.tree.get_node(parent).match_kind(Kind::Directory)[0])
                .then_some(Action::Pull(keys))
        } else {
            // A sidecar without a database stays local.
            has_part(&|node| node.record.is_some() || node.match_kind(Kind::File)[0]).then_some(Action::Push(keys))
        }
    }
}
