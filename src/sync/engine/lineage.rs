//! Keeps the evidence of a file when it leaves its path, by a deletion or a rename on either side.
//!
//! A program that has had a version at that path may still save it there, over any later file. And the user's own removal
//! may be the first step of a stale save, whose last step is a new file at the path, or the deletion of the renamed one.

use anyhow::Result;
use meshdrive_core::interface::FileId;

use super::Engine;
use crate::sync::Part;
use crate::sync::local_entries::read_accessed_ns;
use crate::sync::model::keys::Key;
use crate::sync::model::names::{list_unit_keys, parse_shapefile_part};
use crate::sync::model::{Action, Kind, Node, Record, ReplacedVersion, UNKNOWN_NUMBER, Update, add_replaced_version};

fn get_file_record(node: &Node) -> Option<&Record> {
    node.record.as_ref().filter(|record| record.remote.kind == Kind::File)
}

impl Engine {
    /// Returns the recorded files at and below `key`.
    fn list_recorded_files<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (&'a Key, &'a Record)> {
        let nodes = self.tree.iterate_descendants(key).chain([(key, self.tree.get_node(key))]);
        nodes.filter_map(|(key, node)| Some((key, get_file_record(node)?)))
    }

    /// Stores what is known of the files that `action` takes from their paths.
    pub(super) fn record_departures(&self, action: &Action) -> Result<()> {
        let list_missing_files = |keys: &'_ [Key], side_index: usize| -> Vec<Key> {
            keys.iter().filter(|key| !self.tree.get_node(key).match_kind(Kind::File)[side_index]).cloned().collect()
        };
        let (keys, is_by_user) = match action {
            Action::Push(keys) => (list_missing_files(keys, 0), true),
            Action::Pull(keys) => (list_missing_files(keys, 2), false),
            Action::MoveRemote([from, to]) if from != to => (vec![from.clone()], true),
            Action::MoveLocal([from, to]) if from != to => (vec![from.clone()], false),
            Action::MoveRecords([key, ..]) => (vec![key.clone()], false),
            Action::RemoveRecord(key) if get_file_record(self.tree.get_node(key)).is_some() => {
                (vec![key.clone()], false)
            }
            _ => return Ok(()),
        };
        let (store, files) =
            (&self.executor.store, Vec::from_iter(keys.iter().flat_map(|key| self.list_recorded_files(key))));
        let mut histories = Vec::new();
        for &(key, record) in &files {
            let base = record.describe_base(read_accessed_ns(&self.roots.get_local_path(&self.tree, key)));
            let mut versions = store.load_removed_versions(key)?;
            record
                .replaced_versions
                .iter()
                .cloned()
                .chain([base])
                .for_each(|version| add_replaced_version(&mut versions, version));
            histories.push((key, versions));
        }
        store.save_removed_versions(&histories)?;
        // A conflict copy of a shapefile needs all of its parts.
        let has_doubt = |key: &Key| {
            get_file_record(self.tree.get_node(key)).is_some_and(|record| !record.replaced_versions.is_empty())
        };
        let doubtful_files =
            files.iter().copied().filter(|(key, _)| is_by_user && list_unit_keys(key).iter().any(has_doubt));
        store.save_removed_records(&Vec::from_iter(doubtful_files))
    }

    /// Returns the record of the file that the user has removed from `key`, unless another path still has that file.
    fn find_lost_record(&self, key: &str) -> Result<Option<Record>> {
        let is_kept = |removed: &Record| {
            let mut other_nodes = self.tree.iterate_descendants("").filter(|(other_key, _)| *other_key != key);
            other_nodes.any(|(_, node)| {
                node.local.as_ref().is_some_and(|local| local.stamp.identity == removed.stamp.identity)
            })
        };
        Ok(self.executor.store.load_removed_record(key)?.filter(|removed| !is_kept(removed)))
    }

    /// Gives each new file among the `parts` of a push the record that it succeeds, and each deleted one its successor.
    pub(super) fn link_parts(&mut self, parts: &mut [Part]) -> Result<()> {
        for part in parts {
            match (part.node.match_kind(Kind::File), &part.node.record) {
                ([true, false, false], _) => {
                    part.removed_record = self.find_lost_record(&part.key)?;
                    self.jobs.uncompared_keys.extend(part.removed_record.is_none().then(|| part.key.clone()));
                }
                ([false, true, _], Some(record)) => {
                    // Any other new file is compared by its own push.
                    let is_occupied = |key: &Key| {
                        let [is_local, is_recorded, _] = self.tree.get_node(key).match_kind(Kind::File);
                        is_local && (is_recorded || self.jobs.uncompared_keys.contains(key))
                    };
                    let mut former_paths = self.executor.store.find_removed_records(record.stamp.identity)?.into_iter();
                    let Some((key, removed_record)) = former_paths.find(|(key, _)| is_occupied(key)) else { continue };
                    part.successor =
                        Some(Box::new(Part { removed_record: Some(removed_record), ..self.create_part(&key)? }));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// If the `parts` of a push are all files of a shapefile that the user has moved, gives each the part at its old path.
    pub(super) fn link_move_sources(&self, parts: &mut [Part]) {
        if parse_shapefile_part(&parts[0].key).is_none() || parts.iter().any(|part| part.node.record.is_some()) {
            return;
        }
        let is_source = |node: &Node, part: &Part| {
            let identities = get_file_record(node).zip(part.get_local_file());
            node.match_kind(Kind::File) == [false, true, true]
                && !node.has_remote_change()
                && identities.is_some_and(|(record, local)| record.stamp.identity == local.stamp.identity)
        };
        let Some(first_part) = parts.iter().find(|part| part.get_local_file().is_some()) else { return };
        let Some((first_key, _)) = self.tree.iterate_unsettled().find(|(_, node)| is_source(node, first_part)) else {
            return;
        };
        let keys = list_unit_keys(first_key);
        let is_moved = |(key, part): (&Key, &Part)| {
            let node = self.tree.get_node(key);
            !self.jobs.busy_keys.contains(key)
                && (is_source(node, part) || node.get_kinds() == [None; 3] && part.node.local.is_none())
        };
        if keys.len() != parts.len()
            || self.tree.get_volume_key(first_key) != self.tree.get_volume_key(&parts[0].key)
            || !keys.iter().zip(&*parts).all(is_moved)
        {
            return;
        }
        for (key, part) in keys.iter().zip(parts).filter(|(_, part)| part.node.local.is_some()) {
            part.move_source = self.create_part(key).ok().map(Box::new);
        }
    }

    /// Turns each move among `actions` that would give a file the path of a lost record into a save, which has evidence.
    pub(super) fn replace_doubtful_moves(&mut self, actions: &mut Vec<Action>) -> Result<()> {
        let mut source_keys = Vec::new();
        for action in actions.iter() {
            let Action::MoveRemote([from, to]) = action else { continue };
            for (key, record) in self.list_recorded_files(from).filter(|_| from != to) {
                if self
                    .find_lost_record(&format!("{to}{}", &key[from.len()..]))?
                    .is_some_and(|lost| lost.hash != record.hash)
                {
                    source_keys.push(from.clone());
                    break;
                }
            }
        }
        actions.retain(|action| !matches!(action, Action::MoveRemote([from, _]) if source_keys.contains(from)));
        for key in source_keys {
            let Some(mut record) = self.tree.get_node(&key).record.clone() else { continue };
            record.stamp.identity.0 = UNKNOWN_NUMBER;
            self.tree.apply_update(Update::Record(key, Some(record)));
            self.needs_plan = true;
        }
        Ok(())
    }

    /// Completes `record`, which `action` has made for `key`, and forgets the stored evidence that it outdates.
    pub(super) fn inherit_versions(&self, action: &Action, key: &str, record: &mut Record) -> Result<()> {
        let store = &self.executor.store;
        if let Some(old_record) =
            get_file_record(self.tree.get_node(key)).filter(|old_record| old_record.hash != record.hash)
        {
            // A renamed file that has been edited is no backup of its former path.
            for (former_key, _) in store.find_removed_records(old_record.stamp.identity)? {
                store.clear_removed_record(&former_key)?;
            }
        }
        if record.remote.kind == Kind::File && matches!(action, Action::Pull(_) | Action::MoveLocal(_)) {
            let mut versions = store.take_removed_versions(key)?;
            std::mem::take(&mut record.replaced_versions)
                .into_iter()
                .for_each(|version| add_replaced_version(&mut versions, version));
            record.replaced_versions = versions;
            store.clear_removed_record(key)?;
        }
        Ok(())
    }

    /// Gives the file `file_id` the versions of `key`, from which a colleague has renamed it, besides an edit.
    pub(super) fn follow_rename(&mut self, key: &str, file_id: FileId) -> Result<()> {
        let has_id = |(_, node): &(&Key, &Node)| node.remote.as_ref().is_some_and(|remote| remote.file_id == file_id);
        let Some((new_key, node)) = self.tree.iterate_descendants("").find(has_id) else { return Ok(()) };
        let (store, new_key) = (&self.executor.store, new_key.clone());
        let add_versions = |versions: &mut Vec<ReplacedVersion>| {
            store.load_removed_versions(key)?.into_iter().for_each(|version| add_replaced_version(versions, version));
            anyhow::Ok(())
        };
        // Its pull may be running, or still to come.
        let mut versions = store.load_removed_versions(&new_key)?;
        add_versions(&mut versions)?;
        store.save_removed_versions(&[(&new_key, versions)])?;
        if let Some(mut record) = node.record.clone() {
            add_versions(&mut record.replaced_versions)?;
            self.tree.apply_update(Update::Record(new_key, Some(record)));
        }
        Ok(())
    }
}
