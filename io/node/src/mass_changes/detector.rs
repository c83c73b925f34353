//! Finds series of destructive changes, from what records show without a key.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey, ObjectId, PeerId};
use serde::{Deserialize, Serialize};

const SECOND_NS: i64 = 1_000_000_000;
/// A series is a mass change once it has changed this many files within [`WINDOW_NS`].
const MIN_FILE_COUNT: usize = 100;
/// A mass change also ends after this long without a change.
const WINDOW_NS: i64 = 600 * SECOND_NS;
/// A series is rapid while it has [`MIN_RAPID_COUNT`] changes within this time.
const RAPID_WINDOW_NS: i64 = 60 * SECOND_NS;
/// An import may create each file under a temporary name, or write it in steps. So a peer's newest files do not count.
const NEW_FILE_COUNT: usize = 64;
/// Concurrent saves arrive in any order, so the earliest is searched among this many.
const FIRST_VERSION_COUNT: usize = 16;
const MIN_RAPID_COUNT: usize = 10;
const MAX_MARGIN_NS: i64 = 2 * SECOND_NS;
const MAX_BRANCH_COUNT: usize = 16;
const MAX_SERIES_COUNT: usize = 32;
/// For all series together. The restore of further files counts as a mass change.
const MAX_REPLACED_ROOT_COUNT: usize = 1_000_000;
const SERIES_LIFETIME_NS: i64 = 7 * 86_400 * SECOND_NS;

/// What a version does to its predecessor. It indexes [`Series::counts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChangeKind {
    Overwrite,
    Rename,
    Deletion,
}

/// The labels of the [`ChangeKind`]s.
pub(super) const KIND_NAMES: [&str; 3] = ["overwrite", "rename", "deletion"];

fn get_root(entry: &Entry) -> Option<ObjectId> {
    entry.content.as_ref().map(|content| content.root.id)
}

impl ChangeKind {
    fn classify(base: &Entry, entry: &Entry) -> Option<Self> {
        match (base.kind, entry.kind) {
            (EntryKind::Tombstone, _) => None,
            (_, EntryKind::Tombstone) if entry.transaction.is_some() => Some(Self::Rename),
            (EntryKind::File, EntryKind::Tombstone) => Some(Self::Deletion),
            (EntryKind::File, _) if base.content.is_some() && get_root(base) != get_root(entry) => {
                Some(Self::Overwrite)
            }
            _ => None,
        }
    }
}

/// One mass change. Its times are by the server's clock.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Series {
    pub peer: PeerId,
    pub counts: [u64; 3],
    pub first_change_ns: i64,
    pub last_change_ns: i64,
    /// Their manifests have the times by the peer's own clock, which a restore compares.
    pub first_versions: Vec<(FileKey, Entry)>,
    /// A span before the first change that has no other save of the peer.
    pub margin_ns: i64,
    /// The directories from below the root down to the deepest one that has all changes in its top directory.
    pub branches: Vec<Vec<DirectoryId>>,
    /// The root objects of the content that it has overwritten, moved or deleted, since this server has started.
    #[serde(skip)]
    replaced_roots: Arc<BTreeSet<ObjectId>>,
}

impl Series {
    fn add_change(&mut self, Change { file_key, entry, base_root, kind, time_ns, .. }: Change) {
        if let Some(root) = base_root {
            Arc::make_mut(&mut self.replaced_roots).insert(root);
        }
        self.counts[kind as usize] += 1;
        self.last_change_ns = time_ns;
        let logs = entry.ancestry.list_logs(file_key.directory).unwrap_or_default();
        let directories = logs.iter().map(|(log, _)| log.directory).chain([file_key.directory]);
        let branch = Vec::from_iter(directories.filter(|&id| id != DirectoryId::ROOT));
        match self.branches.iter().position(|known| known.first() == branch.first()) {
            Some(index) => {
                let length = self.branches[index].iter().zip(&branch).take_while(|(known, id)| known == id).count();
                self.branches[index].truncate(length);
            }
            None if self.branches.len() < MAX_BRANCH_COUNT => self.branches.push(branch),
            None if self.branches.iter().any(Vec::is_empty) => {}
            None => self.branches.push(Vec::new()),
        }
        if self.first_versions.len() < FIRST_VERSION_COUNT {
            self.first_versions.push((file_key, entry));
        }
    }
}

struct Change {
    file_key: FileKey,
    entry: Entry,
    base_root: Option<ObjectId>,
    kind: ChangeKind,
    time_ns: i64,
    /// The time since the peer's previous version of any kind.
    pause_ns: i64,
}

#[derive(Default)]
struct PeerActivity {
    last_version_ns: i64,
    new_files: VecDeque<FileKey>,
    /// The files that it has restored at a free path, less the reported peers' files that it has deleted since.
    restored_count: usize,
    /// The first change of each file in a series that is no mass change yet.
    changes: VecDeque<Change>,
}

#[derive(Default)]
pub(super) struct Detector {
    activities: BTreeMap<PeerId, PeerActivity>,
    /// The mass changes, oldest first.
    pub series: Vec<Series>,
}

impl Detector {
    /// Returns whether `entry` has content that a mass change of another peer has replaced.
    fn is_restored_content(&self, entry: &Entry) -> bool {
        let mut other_series = self.series.iter().filter(|series| series.peer != entry.author);
        get_root(entry).is_some_and(|root| other_series.any(|series| series.replaced_roots.contains(&root)))
    }

    /// If `entry` restores a file at a free path, its author may delete the renamed file without that being counted.
    pub fn count_restored_file(&mut self, base: Option<&Entry>, entry: &Entry, time_ns: i64) {
        if base.is_none_or(Entry::is_tombstone) && self.is_restored_content(entry) {
            let activity = self.activities.entry(entry.author).or_default();
            (activity.restored_count, activity.last_version_ns) = (activity.restored_count + 1, time_ns);
        }
    }

    /// Counts `entry`, which follows `base`. Returns whether [`Self::series`] has changed.
    pub fn add_version(&mut self, file_key: FileKey, base: Option<&Entry>, entry: Entry, time_ns: i64) -> bool {
        let (peer, kind) = (entry.author, base.and_then(|base| ChangeKind::classify(base, &entry)));
        let is_restored_content = self.is_restored_content(&entry);
        let activity = self.activities.entry(peer).or_default();
        let pause_ns = time_ns - std::mem::replace(&mut activity.last_version_ns, time_ns);
        let Some((base, kind)) = base.zip(kind) else {
            if entry.kind == EntryKind::File && entry.transaction.is_none() && base.is_none_or(Entry::is_tombstone) {
                activity.new_files.truncate(NEW_FILE_COUNT - 1);
                activity.new_files.push_front(file_key);
            }
            return false;
        };
        if base.author != peer && self.series.iter().any(|series| series.peer == base.author) {
            if kind == ChangeKind::Deletion && activity.restored_count > 0 {
                activity.restored_count -= 1;
                return false;
            }
            if is_restored_content {
                return false;
            }
        }
        if activity.new_files.contains(&file_key) {
            return false;
        }
        let root_count: usize = self.series.iter().map(|series| series.replaced_roots.len()).sum();
        let base_root = get_root(base).filter(|_| root_count < MAX_REPLACED_ROOT_COUNT);
        let change = Change { file_key, entry, base_root, kind, time_ns, pause_ns };
        let is_open = |series: &&mut Series| series.peer == peer && time_ns - series.last_change_ns < WINDOW_NS;
        if let Some(series) = self.series.iter_mut().find(is_open) {
            series.add_change(change);
            return true;
        }
        let changes = &mut activity.changes;
        changes.retain(|earlier| time_ns - earlier.time_ns < WINDOW_NS);
        if changes.iter().all(|earlier| earlier.file_key != file_key) {
            changes.push_back(change);
        }
        if changes.len() < MIN_FILE_COUNT {
            return false;
        }
        let mut series = Series {
            peer,
            counts: [0; 3],
            first_change_ns: changes[0].time_ns,
            last_change_ns: time_ns,
            first_versions: Vec::new(),
            margin_ns: (changes[0].pause_ns / 2).clamp(0, MAX_MARGIN_NS),
            branches: Vec::new(),
            replaced_roots: Arc::default(),
        };
        changes.drain(..).for_each(|change| series.add_change(change));
        self.series.drain(..self.series.len().saturating_sub(MAX_SERIES_COUNT - 1));
        self.series.push(series);
        true
    }

    /// Returns whether `peer` has changed several files just before `time_ns`.
    pub fn has_rapid_series(&self, peer: PeerId, time_ns: i64) -> bool {
        let is_recent = |change_ns: i64| time_ns - change_ns < RAPID_WINDOW_NS;
        let change =
            self.activities.get(&peer).and_then(|activity| activity.changes.iter().nth_back(MIN_RAPID_COUNT - 1));
        change.is_some_and(|change| is_recent(change.time_ns))
            || self.series.iter().any(|series| series.peer == peer && is_recent(series.last_change_ns))
    }

    /// Forgets idle peers and old mass changes. Returns whether [`Self::series`] has changed.
    pub fn remove_expired(&mut self, time_ns: i64) -> bool {
        self.activities.retain(|_, activity| time_ns - activity.last_version_ns < WINDOW_NS);
        self.series.extract_if(.., |series| time_ns - series.last_change_ns > SERIES_LIFETIME_NS).count() > 0
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::content::{Content, TreeRoot};
    use meshdrive_core::entry::Transaction;
    use meshdrive_core::ids::{NameHash, RequestId, TransactionId};

    use super::*;

    const START_NS: i64 = 1_000_000 * SECOND_NS;

    fn create_key(index: u32) -> FileKey {
        FileKey { directory: DirectoryId([7; 16]), name_hash: NameHash(u128::from(index).to_be_bytes()) }
    }

    fn create_file(peer: u32, content: u8) -> Entry {
        let root = TreeRoot { id: ObjectId([content; 32]), height: 0 };
        Entry {
            version: 1,
            kind: EntryKind::File,
            request_id: RequestId([1; 16]),
            author: PeerId(peer),
            lease_epoch: 0,
            directory_id: None,
            content: Some(Content { root, holders: Vec::new() }),
            transaction: None,
            previous_part_version: 0,
            ancestry: Default::default(),
            block_count: 0,
            manifest: Default::default(),
        }
    }

    fn convert_to_move(entry: Entry, kind: EntryKind) -> Entry {
        Entry { kind, transaction: Some(Transaction { id: TransactionId([2; 16]), other_parts: Vec::new() }), ..entry }
    }

    /// Lets `peer` overwrite the files `indexes` of `owner`, one in each `interval_ns`.
    fn overwrite_files(detector: &mut Detector, [peer, owner]: [u32; 2], indexes: &[u32], times_ns: [i64; 2]) {
        let [start_ns, interval_ns] = times_ns;
        for (&index, step) in indexes.iter().zip(0..) {
            let (base, time_ns) = (create_file(owner, 1), start_ns + step * interval_ns);
            detector.add_version(create_key(index), Some(&base), create_file(peer, 2), time_ns);
        }
    }

    #[test]
    fn import_with_temporary_names_and_attributes_is_no_mass_change() {
        let (mut detector, file) = (Detector::default(), create_file(1, 1));
        for index in 0..1000 {
            let (temporary_key, key) = (create_key(index), create_key(index + 1000));
            let empty_file = Entry { content: None, ..file.clone() };
            detector.add_version(temporary_key, None, empty_file.clone(), START_NS);
            detector.add_version(temporary_key, Some(&empty_file), file.clone(), START_NS);
            detector.add_version(temporary_key, Some(&file), create_file(1, 2), START_NS);
            let source = convert_to_move(file.clone(), EntryKind::Tombstone);
            detector.add_version(temporary_key, Some(&file), source, START_NS);
            detector.add_version(key, None, convert_to_move(file.clone(), EntryKind::File), START_NS);
            detector.add_version(key, Some(&file), file.clone(), START_NS);
        }
        assert!(detector.series.is_empty());
    }

    #[test]
    fn only_many_files_in_one_window_are_a_mass_change() {
        let files = Vec::from_iter(0..300);
        for (indexes, interval_ns, expected_count) in [
            (&files[..99], 0, None),
            (&[5; 300][..], 0, None),
            (&files[..], 7 * SECOND_NS, None),
            (&files[..], 5 * SECOND_NS, Some(300)),
        ] {
            let mut detector = Detector::default();
            overwrite_files(&mut detector, [1, 2], indexes, [START_NS, interval_ns]);
            assert_eq!(detector.series.first().map(|series| series.counts[0]), expected_count);
        }
    }

    #[test]
    fn pause_within_the_window_does_not_end_a_series() {
        let (mut detector, files) = (Detector::default(), Vec::from_iter(0..180));
        overwrite_files(&mut detector, [1, 2], &files[..90], [START_NS, 0]);
        overwrite_files(&mut detector, [1, 2], &files[90..], [START_NS + WINDOW_NS - 1, 0]);
        let describe = |series: &Series| (series.counts[0], series.first_change_ns);
        assert_eq!(detector.series.first().map(describe), Some((180, START_NS)));
    }

    #[test]
    fn changes_of_a_reported_peers_files_count_unless_they_restore_them() {
        let (files, reported_file) = (Vec::from_iter(0..200), create_file(1, 2));
        let deletion = Entry { kind: EntryKind::Tombstone, content: None, ..create_file(3, 0) };
        for (restored_file, entry, expected_peers) in [
            (None, create_file(3, 3), &[1, 3][..]),
            (None, deletion.clone(), &[1, 3]),
            (Some(create_file(3, 3)), deletion.clone(), &[1, 3]),
            (Some(create_file(3, 1)), deletion, &[1]),
        ] {
            let mut detector = Detector::default();
            overwrite_files(&mut detector, [1, 2], &files, [START_NS, 0]);
            for &index in &files {
                restored_file.as_ref().inspect(|file| detector.count_restored_file(None, file, START_NS));
                detector.add_version(create_key(index), Some(&reported_file), entry.clone(), START_NS);
            }
            assert_eq!(Vec::from_iter(detector.series.iter().map(|series| series.peer.0)), expected_peers);
        }
    }

    #[test]
    fn mass_change_excludes_earlier_work_and_its_restore() {
        let (mut detector, files) = (Detector::default(), Vec::from_iter(0..200));
        overwrite_files(&mut detector, [1, 2], &[500, 501], [START_NS - WINDOW_NS, 0]);
        detector.add_version(create_key(502), None, create_file(1, 1), START_NS - 2 * SECOND_NS);
        overwrite_files(&mut detector, [1, 2], &files, [START_NS, 0]);
        for &index in &files {
            detector.add_version(create_key(index), Some(&create_file(1, 2)), create_file(3, 1), START_NS + SECOND_NS);
        }
        overwrite_files(&mut detector, [1, 2], &files, [START_NS + WINDOW_NS, 0]);
        let describe = |series: &Series| (series.peer.0, series.counts[0], series.first_change_ns, series.margin_ns);
        assert_eq!(
            Vec::from_iter(detector.series.iter().map(describe)),
            [(1, 200, START_NS, SECOND_NS), (1, 200, START_NS + WINDOW_NS, MAX_MARGIN_NS)]
        );
        assert!(detector.remove_expired(START_NS + SERIES_LIFETIME_NS + 1));
        assert_eq!(detector.series.len(), 1);
    }
}
