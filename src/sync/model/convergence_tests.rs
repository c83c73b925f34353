//! Runs the planner against models of a directory and a drive, with random edits on both, delays and lost records.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{Etag, FileId};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use crate::sync::model::keys::{Key, get_descendant_range, join_key, split_key};
use crate::sync::model::names::create_conflict_name;
use crate::sync::model::*;

const LOCAL: usize = 0;
const REMOTE: usize = 1;
const NAMES: [&str; 6] = ["a", "a.b", "b", "c", "r.shp", "r.dbf"];

#[derive(Clone, Copy, Debug)]
struct Entry {
    id: u64,
    version: u64,
    /// `None` for a directory.
    content: Option<ContentHash>,
}

struct Model {
    sides: [BTreeMap<Key, Entry>; 2],
    tree: Tree,
    counter: u64,
    /// The contents that no user has overwritten or deleted.
    expected_contents: BTreeSet<ContentHash>,
    /// The key, the base etag and the content of each push. They are stored first, so a kill does not lose them.
    intents: Vec<(Key, Option<Etag>, Option<ContentHash>)>,
    rng: StdRng,
    actions: Vec<Action>,
    /// The files that actions have copied or deleted.
    transfer_count: usize,
}

impl Model {
    fn new(seed: u64) -> Self {
        let (sides, counter, expected_contents, intents, actions) = Default::default();
        Self {
            sides,
            tree: Tree::new([]),
            counter,
            expected_contents,
            intents,
            rng: StdRng::seed_from_u64(seed),
            actions,
            transfer_count: 0,
        }
    }

    fn write_entry(&mut self, side: usize, key: &str, content: Option<ContentHash>) {
        let parent = split_key(key).0;
        let has_parent = parent.is_empty() || self.sides[side].get(parent).is_some_and(|entry| entry.content.is_none());
        assert!(has_parent, "{key} has no directory in {:?}", self.actions.last());
        self.counter += 1;
        let entry = self.sides[side].entry(key.to_owned()).or_insert(Entry { id: self.counter, version: 0, content });
        assert_eq!(entry.content.is_some(), content.is_some(), "{key} has another kind");
        (entry.version, entry.content) = (self.counter, content);
    }

    fn remove_entries(&mut self, side: usize, key: &str) -> Vec<(Key, Entry)> {
        let entries = &mut self.sides[side];
        entries
            .remove_entry(key)
            .into_iter()
            .chain(entries.extract_if(get_descendant_range(key), |_, _| true))
            .collect()
    }

    fn move_entry(&mut self, side: usize, from: &str, to: &str) {
        assert!(!self.sides[side].contains_key(to), "{to} exists");
        for (key, entry) in self.remove_entries(side, from) {
            self.sides[side].insert(format!("{to}{}", &key[from.len()..]), entry);
        }
        self.write_entry(side, to, self.sides[side][to].content);
    }

    fn get_content(&self, side: usize, key: &str) -> Option<ContentHash> {
        self.sides[side].get(key)?.content
    }

    fn edit_randomly(&mut self, side: usize) {
        let (entries, rng) = (&self.sides[side], &mut self.rng);
        let directories = entries.iter().filter(|(_, entry)| entry.content.is_none()).map(|(key, _)| key.as_str());
        let key = join_key(
            directories.chain([""]).choose(rng).expect("the root exists"),
            NAMES.choose(rng).expect("there are names"),
        );
        let source = entries.keys().choose(rng).filter(|source| !key.starts_with(&format!("{source}/"))).cloned();
        match (rng.random_range(0..6), entries.get(&key).map(|entry| entry.content), source) {
            (0..2, None, Some(source)) => self.move_entry(side, &source, &key),
            (2, None, _) => self.write_entry(side, &key, None),
            (0..2, Some(_), _) => {
                for content in self.remove_entries(side, &key).iter().filter_map(|(_, entry)| entry.content) {
                    self.expected_contents.remove(&content);
                }
            }
            (_, Some(None), _) => {}
            (_, old_content, _) => {
                let content = ContentHash::from(self.counter + 1);
                self.expected_contents.retain(|other| Some(*other) != old_content.flatten());
                self.expected_contents.insert(content);
                self.write_entry(side, &key, Some(content));
            }
        }
    }

    fn describe_local(&self, key: &str) -> Option<LocalEntry> {
        let Entry { id, version, content } = *self.sides[LOCAL].get(key)?;
        let changed_ns = content.map_or(0, |_| version as i64);
        let stamp = Stamp { identity: (id, None), size: content.unwrap_or(0) as u64, changed_ns, ..Stamp::default() };
        Some(LocalEntry {
            name: split_key(key).1.to_owned(),
            kind: content.map_or(Kind::Directory, |_| Kind::File),
            stamp,
        })
    }

    fn describe_remote(&self, key: &str) -> Option<RemoteEntry> {
        let (Entry { version, content, .. }, (parent, name)) = (*self.sides[REMOTE].get(key)?, split_key(key));
        Some(RemoteEntry {
            name: name.to_owned(),
            kind: content.map_or(Kind::Directory, |_| Kind::File),
            file_id: derive_file_id(self.sides[REMOTE].get(parent).map_or(0, |parent| parent.id), name),
            version,
            etag: Etag::new(version, [0; 8]),
            content_id: content.map(|content| content.to_string()),
            ..RemoteEntry::default()
        })
    }

    /// Lists each directory with the probability `share`.
    fn observe_sides(&mut self, share: f64) {
        let records =
            self.tree.iterate_descendants("").filter_map(|(key, node)| Some((key.clone(), node.record.clone()?)));
        self.tree = Tree::new(Vec::from_iter(records));
        for key in self.sides[LOCAL].keys() {
            self.tree.set_local(key, self.describe_local(key));
        }
        while let Some(directory) = self.tree.get_unlisted_keys().iter().choose(&mut self.rng).cloned()
            && self.rng.random_bool(share)
        {
            let keys = self.sides[REMOTE].keys().filter(|key| split_key(key).0 == directory);
            let entries = keys.filter_map(|key| self.describe_remote(key)).collect();
            self.tree.apply_listing(&directory, 0, entries);
        }
    }

    fn create_record(&self, key: &Key) -> Update {
        let remote =
            self.describe_remote(key).filter(|remote| remote.kind == Kind::File || self.sides[LOCAL].contains_key(key));
        let record = remote.map(|remote| Record {
            remote,
            stamp: self.describe_local(key).unwrap_or_default().stamp,
            hash: self.get_content(REMOTE, key).unwrap_or(0),
            is_dirty: self.get_content(LOCAL, key) != self.get_content(REMOTE, key),
            ..Record::default()
        });
        Update::Record(key.clone(), record)
    }

    fn record_unit(&self, keys: &[Key]) -> Vec<Update> {
        let record_part = |key: &Key| {
            self.get_content(REMOTE, key).map_or(Update::Record(key.clone(), None), |_| self.create_record(key))
        };
        keys.iter().map(record_part).collect()
    }

    fn copy_unit(&mut self, keys: &[Key], from: usize, to: usize) -> Vec<Update> {
        for key in keys {
            match [from, to].map(|side| self.get_content(side, key)) {
                [new, old] if new == old => continue,
                [None, _] => drop(self.remove_entries(to, key)),
                [new, _] => self.write_entry(to, key, new),
            }
            self.transfer_count += 1;
        }
        self.record_unit(keys)
    }

    fn create_conflict_key(&self, key: &str) -> Key {
        join_key(split_key(key).0, &create_conflict_name(split_key(key).1, &self.actions.len().to_string()))
    }

    fn get_base_etag(&self, key: &str) -> Option<Etag> {
        self.tree.get_node(key).record.as_ref().map(|record| record.remote.etag)
    }

    fn list_sent_contents(&self, key: &str) -> Vec<Option<ContentHash>> {
        self.intents.iter().filter(|(other, ..)| other == key).map(|(.., content)| *content).collect()
    }

    fn pull_unit(&mut self, keys: &[Key]) -> Vec<Update> {
        let describe_part = |key: &Key| PartContents {
            local: self.get_content(LOCAL, key),
            has_new_stamp: self.tree.get_node(key).has_local_change(),
            base: self.tree.get_node(key).record.as_ref().map(|record| record.hash),
            remote: self.get_content(REMOTE, key),
            sent: self.list_sent_contents(key),
            replaceable: self.tree.get_node(key).record.clone().unwrap_or_default().replaceable_contents,
            ..PartContents::default()
        };
        let parts = Vec::from_iter(keys.iter().map(describe_part));
        match resolve_pull(&parts) {
            Resolution::Rebase => return self.record_unit(keys),
            Resolution::Replace => {}
            Resolution::Conflict => {
                for (key, part) in keys.iter().zip(parts).filter(|(_, part)| part.local.is_some()) {
                    self.write_entry(LOCAL, &self.create_conflict_key(key), part.local);
                }
            }
        }
        self.copy_unit(keys, REMOTE, LOCAL)
    }

    fn repeat_move(&mut self, side: usize, [from, to]: &[Key; 2]) -> Vec<Update> {
        self.move_entry(side, from, to);
        self.record_move(side, from, to)
    }

    fn record_move(&self, side: usize, from: &Key, to: &Key) -> Vec<Update> {
        let node = self.tree.get_node(from);
        let mut record = node.record.clone().expect("a source has a record");
        record.remote = match side == REMOTE && node.has_remote_change() {
            true => RemoteEntry { name: split_key(to).1.to_owned(), ..record.remote },
            false => self.describe_remote(to).expect("the destination exists"),
        };
        vec![
            Update::Record(from.clone(), None),
            Update::Record(to.clone(), Some(record)),
            Update::MovedRecords(from.clone(), to.clone()),
        ]
    }

    fn perform_action(&mut self, action: &Action) -> Vec<Update> {
        self.actions.push(action.clone());
        match action {
            Action::Push(keys) => {
                assert!(!keys.iter().any(|key| self.tree.get_node(key).has_remote_change()), "{keys:?} is stale");
                for key in keys.iter().filter(|key| self.tree.get_node(key).has_local_change()) {
                    self.intents.push((key.clone(), self.get_base_etag(key), self.get_content(LOCAL, key)));
                }
                self.copy_unit(keys, LOCAL, REMOTE)
            }
            Action::Pull(keys) => self.pull_unit(keys),
            Action::MoveRemote(keys) => self.repeat_move(REMOTE, keys),
            Action::MoveLocal(keys) => self.repeat_move(LOCAL, keys),
            Action::MoveRecords([from, to, _]) => self.record_move(LOCAL, from, to),
            Action::RenameConflict(key) => {
                self.move_entry(LOCAL, key, &self.create_conflict_key(key));
                Vec::new()
            }
            Action::CreateDirectory(key) => {
                [LOCAL, REMOTE].into_iter().for_each(|side| self.write_entry(side, key, None));
                vec![self.create_record(key)]
            }
            Action::RemoveDirectory(key) => {
                let side = if self.tree.get_node(key).match_kind(Kind::Directory)[0] { LOCAL } else { REMOTE };
                assert_eq!(self.remove_entries(side, key).len(), 1, "{key} is not empty");
                vec![Update::Record(key.clone(), None)]
            }
            Action::RemoveRecord(key) => vec![Update::Record(key.clone(), None)],
            Action::RecoverDatabase(_) => unreachable!("the model has no sidecars"),
        }
    }

    /// Performs each planned action, and keeps its records, with the probability `share`. Returns whether any was planned.
    fn run_round(&mut self, share: f64) -> bool {
        self.observe_sides(share);
        let plan = plan_actions(&self.tree, &Schedule { busy_keys: &BTreeSet::new(), is_delayed: &|_| false });
        for action in &plan.actions {
            let updates = if self.rng.random_bool(share) { self.perform_action(action) } else { Vec::new() };
            if self.rng.random_bool(share) {
                updates.into_iter().for_each(|update| self.tree.apply_update(update));
            }
        }
        let intents = std::mem::take(&mut self.intents).into_iter();
        self.intents = intents.filter(|(key, etag, _)| *etag == self.get_base_etag(key)).collect();
        !plan.actions.is_empty()
    }

    fn assert_convergence(&mut self, seed: u64) {
        assert!((0..200).any(|_| !self.run_round(1.0)), "seed {seed} does not end: {:?}", self.actions.last());
        let unsettled = Vec::from_iter(self.tree.iterate_unsettled().map(|(key, node)| (key, node.get_kinds())));
        assert!(unsettled.is_empty(), "seed {seed} is stuck: {unsettled:?}");
        let [local, remote] =
            self.sides.each_ref().map(|side| Vec::from_iter(side.iter().map(|(key, entry)| (key, entry.content))));
        assert_eq!(local, remote, "seed {seed}");
        let contents = local.iter().filter_map(|(_, content)| *content).collect();
        assert!(self.expected_contents.is_subset(&contents), "seed {seed} has lost an edit");
    }
}

#[test]
fn random_edits_converge_and_none_is_lost() {
    for seed in 0..3000 {
        let mut model = Model::new(seed);
        for _ in 0..120 {
            match model.rng.random_range(0..24) {
                0 => model.assert_convergence(seed),
                1..5 if seed % 2 == 0 => _ = model.run_round(0.8),
                number => model.edit_randomly(number % 2),
            }
        }
        model.assert_convergence(seed);
    }
}

#[test]
fn rename_into_a_new_directory_transfers_no_content() {
    for seed in 0..500 {
        let (mut model, side) = (Model::new(seed), seed as usize % 2);
        (0..30).for_each(|_| model.edit_randomly(LOCAL));
        model.write_entry(LOCAL, "file", Some(0));
        model.assert_convergence(seed);
        (model.actions, model.transfer_count) = Default::default();
        let source = model.sides[side].keys().choose(&mut model.rng).unwrap().clone();
        model.write_entry(side, "new", None);
        model.move_entry(side, &source, "new/moved");
        model.assert_convergence(seed);
        assert_eq!(model.transfer_count, 0, "seed {seed}: {:?}", model.actions);
    }
}

/// Returns a model in which both sides have the directory `old` with one file.
fn create_model_with_directory() -> Model {
    let mut model = Model::new(0);
    model.write_entry(LOCAL, "old", None);
    model.write_entry(LOCAL, "old/file", Some(0));
    model.assert_convergence(0);
    model
}

#[test]
fn entries_of_a_vanished_directory_wait_for_its_delay() {
    let mut model = create_model_with_directory();
    model.tree.set_local("old", None);
    let plan = plan_actions(&model.tree, &Schedule { busy_keys: &BTreeSet::new(), is_delayed: &|key| key == "old" });
    assert_eq!(plan.actions, []);
}

#[test]
fn second_rename_waits_for_the_records_of_the_first() {
    let mut model = create_model_with_directory();
    let first_rename = ["old", "middle"].map(Key::from);
    let updates = model.repeat_move(REMOTE, &first_rename);
    model.move_entry(LOCAL, "old", "new");
    model.observe_sides(1.0);
    let plan = plan_actions(&model.tree, &Schedule { busy_keys: &first_rename.into(), is_delayed: &|_| false });
    assert_eq!(plan.actions, []);
    updates.into_iter().for_each(|update| model.tree.apply_update(update));
    model.actions.clear();
    model.assert_convergence(0);
    assert_eq!(model.actions, [Action::MoveRemote(["middle", "new"].map(Key::from))]);
}

#[test]
fn edit_and_rename_after_an_unrecorded_rename_leave_no_copy() {
    let cases = [
        (["old", "middle", "middle"], "middle/file"),
        (["old", "middle", "new"], "new/file"),
        (["old/file", "old/middle", "old/middle"], "old/middle"),
        (["old/file", "old/middle", "old/new"], "old/new"),
    ];
    for ([old_key, remote_key, local_key], file_key) in cases {
        let mut model = create_model_with_directory();
        model.move_entry(REMOTE, old_key, remote_key);
        model.move_entry(LOCAL, old_key, local_key);
        model.write_entry(LOCAL, file_key, Some(1));
        model.assert_convergence(0);
        assert_eq!(Vec::from_iter(model.sides[REMOTE].keys()), [split_key(file_key).0, file_key]);
        assert_eq!(model.get_content(REMOTE, file_key), Some(1));
    }
}

#[test]
fn new_directory_is_not_created_before_its_listing() {
    let mut model = create_model_with_directory();
    model.move_entry(REMOTE, "old", "new");
    model.tree.invalidate_ancestor_listings("new");
    model.tree.apply_listing("", 0, Vec::from_iter(model.describe_remote("new")));
    let plan = plan_actions(&model.tree, &Schedule { busy_keys: &BTreeSet::new(), is_delayed: &|_| false });
    assert_eq!(plan.actions, []);
}

#[test]
fn entries_of_a_directory_that_left_the_drive_wait_for_its_delay() {
    let mut model = create_model_with_directory();
    model.remove_entries(REMOTE, "old");
    model.observe_sides(1.0);
    let plan = plan_actions(&model.tree, &Schedule { busy_keys: &BTreeSet::new(), is_delayed: &|key| key == "old" });
    assert_eq!(plan.actions, []);
}

#[test]
fn file_that_an_unfinished_pull_removed_returns_after_two_renames() {
    let mut model = create_model_with_directory();
    let record = model.tree.get_node("old/file").record.clone().unwrap();
    model
        .tree
        .apply_update(Update::Record("old/file".into(), Some(Record { replaceable_contents: vec![None], ..record })));
    model.remove_entries(LOCAL, "old/file");
    model.move_entry(REMOTE, "old", "remote");
    model.move_entry(LOCAL, "old", "local");
    model.assert_convergence(0);
    assert_eq!(model.get_content(REMOTE, "local/file"), Some(0));
}

fn derive_file_id(directory_id: u64, name: &str) -> FileId {
    FileId(FileKey::from_bytes(hash_value("test file ID", &(directory_id, name))))
}
