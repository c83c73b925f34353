//! Feeds the changes of both sides into the tree.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::retry_write;
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, DriveError, FileId, ReadOptions, VersionInfo, VersionRef, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::has_reliable_change_times;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Engine;
use crate::sync::ancestors::{Ancestor, have_same_directory};
use crate::sync::delays::STEP_DELAY;
use crate::sync::executor::{Executor, Interruption};
use crate::sync::local_entries::{read_accessed_ns, read_stamp};
use crate::sync::model::keys::{Key, iterate_ancestors, join_key};
use crate::sync::model::{Kind, Record, RemoteEntry, Update, VersionUsage};
use crate::sync::remote::RemoteEvent;
use crate::sync::watcher::Watcher;
use crate::terminal::print_diagnostic;
use crate::transfer::local_tree::list_mounts;
use crate::tree::list_tree;

const MAX_CONCURRENT_LISTINGS: usize = 32;
const MAX_CONCURRENT_VERSION_CHECKS: usize = 16;
const LISTING_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const AVAILABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A scan finds what no notification reports, such as a change through a hard link outside the directory,
/// or on a network file system.
const SCAN_INTERVAL: Duration = Duration::from_secs(1800);
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(10);

pub struct Listing {
    key: Key,
    sequence_number: u64,
    result: Result<Vec<DirectoryEntry>>,
    /// An update for each recorded version that the listing does not descend from.
    undone_versions: Vec<Update>,
    /// The root directories of the homes, if the drive's root directory cannot be listed.
    home_roots: Vec<VersionInfo>,
    /// The recorded volumes that the listing omits although they exist.
    hidden_volumes: Vec<RemoteEntry>,
}

#[derive(Default)]
pub struct Listings {
    pub tasks: JoinSet<Listing>,
    started_keys: BTreeSet<Key>,
    /// With the time of the failure.
    pub failures: BTreeMap<Key, (Instant, anyhow::Error)>,
    /// Whether a listing that begins now stays current through events.
    is_enabled: bool,
    /// By [`crate::sync::model::Tree::get_volume_key`], the volumes of which every directory has been tried since then,
    /// and the root has been listed.
    pub current_volumes: BTreeSet<Key>,
    availability_check_time: Option<Instant>,
}

/// Hashes of the IDs of recorded files and contents. A new entry with one of them may be the first event of a move.
#[derive(Default)]
pub struct MoveHints {
    hasher: RandomState,
    hashes: HashSet<u64>,
}

impl MoveHints {
    fn new<'a>(records: impl Iterator<Item = &'a Record>) -> Self {
        let mut hints = Self::default();
        records.for_each(|record| hints.add_record(record));
        hints
    }

    fn hash_ids(&self, entry: &RemoteEntry) -> Vec<u64> {
        entry.content_id.iter().chain([&entry.file_id.to_string()]).map(|id| self.hasher.hash_one(id)).collect()
    }

    pub fn add_record(&mut self, record: &Record) {
        self.hashes.extend(self.hash_ids(&record.remote));
    }

    fn is_recorded(&self, entry: &RemoteEntry) -> bool {
        self.hash_ids(entry).iter().any(|hash| self.hashes.contains(hash))
    }
}

async fn list_directory(
    executor: &Executor,
    path: DrivePath,
    consistency: Consistency,
    may_create: bool,
) -> Result<Vec<DirectoryEntry>> {
    let Executor { drive, timeout, .. } = executor;
    let options = ReadOptions { consistency, timeout: *timeout, ..ReadOptions::default() };
    let list = || list_tree(&**drive, path.clone(), false, options).map_ok(|entry| entry.entry).try_collect();
    match list().await {
        Err(error) if may_create && matches!(error.downcast_ref(), Some(DriveError::NotFound { .. })) => {
            let options = WriteOptions { timeout: *timeout, ..WriteOptions::default() };
            retry_write(options, |options| drive.create_directory(&path, options)).await.context(path.clone())?;
            list().await
        }
        result => result,
    }
}

/// Fails with [`DriveError::NotFound`] if the directory at `path` is not the one that had the entry with `entry_id`.
async fn list_root(
    executor: &Executor,
    path: DrivePath,
    consistency: Consistency,
    entry_id: Option<FileId>,
) -> Result<Vec<DirectoryEntry>> {
    let entries = list_directory(executor, path.clone(), consistency, entry_id.is_none()).await?;
    if !entries.first().zip(entry_id.as_ref()).is_some_and(|(entry, id)| have_same_directory(entry.file_id, *id)) {
        Ancestor::Root { path, entry_id }.confirm_location(&*executor.drive, executor.timeout).await?;
    }
    Ok(entries)
}

/// Looks up each of the `recorded` versions, by file ID, that `entries` show as replaced.
///
/// A restore of the servers ends the event stream, so a listing is the first to show its effects.
async fn list_undone_versions(
    executor: &Executor,
    entries: &[DirectoryEntry],
    mut recorded: HashMap<FileId, (Key, RemoteEntry)>,
) -> Vec<Update> {
    let start_check = |entry: &DirectoryEntry| {
        let (key, remote) = recorded.remove(&entry.file_id)?;
        let shown = entry.etag.map(|etag| VersionRef { file_id: entry.file_id, etag });
        Some(async move { executor.check_record(&key, &remote, shown).await })
    };
    let checks = Vec::from_iter(entries.iter().filter_map(start_check));
    let (mut results, mut updates) = (stream::iter(checks).buffer_unordered(MAX_CONCURRENT_VERSION_CHECKS), Vec::new());
    // One directory has one shard, so after a failure the other lookups would fail too.
    while let Some(Ok(update)) = results.next().await {
        updates.extend(update);
    }
    updates
}

/// Returns those of the recorded volume `roots` that `entries` omit, and that the drive does not show as deleted.
///
/// The member has lost access to them. They stay in the tree, where their listings fail, so no local file is deleted.
async fn list_hidden_volumes(
    Executor { drive, timeout, .. }: &Executor,
    entries: &[DirectoryEntry],
    roots: Vec<RemoteEntry>,
) -> Vec<RemoteEntry> {
    let options = ReadOptions { timeout: *timeout, ..ReadOptions::default() };
    let select_hidden = async |root: RemoteEntry| {
        let result = drive.get_info(&root.name.parse().ok()?, options).await;
        (!matches!(result, Err(DriveError::NotFound { .. }))).then_some(root)
    };
    let listed_ids: HashSet<FileId> = entries.iter().map(|entry| entry.file_id).collect();
    let omitted_roots = roots.into_iter().filter(|root| !listed_ids.contains(&root.file_id));
    join_all(omitted_roots.map(select_hidden)).await.into_iter().flatten().collect()
}

/// Describes the root directories of the homes. They are final, so no quorum is needed.
async fn list_home_roots(Executor { drive, control, timeout, .. }: &Executor) -> Vec<VersionInfo> {
    let options = ReadOptions { consistency: Consistency::Offline, timeout: *timeout, ..ReadOptions::default() };
    let paths = control.list_homes().await;
    join_all(paths.iter().map(|path| drive.get_info(path, options))).await.into_iter().flatten().collect()
}

impl Engine {
    /// Returns whether the listings of the volume of `key` are current.
    pub(super) fn is_listing_current(&self, key: &str) -> bool {
        self.listings.current_volumes.contains(self.tree.get_volume_key(key))
    }

    /// Returns whether every directory is listed, except in volumes that cannot be listed now.
    pub(super) fn are_reachable_volumes_listed(&self) -> bool {
        let is_failed = |key: &str| self.listings.failures.contains_key(key);
        self.tree.get_unlisted_keys().iter().all(|key| {
            !self.tree.get_volume_keys().is_empty()
                && self.tree.iterate_volume_ancestors(key).chain([key.as_str()]).any(is_failed)
        })
    }

    /// Returns whether a version with `file_id` at `key` shows that a directory above it was replaced.
    fn is_in_other_directory(&self, key: &str, file_id: FileId) -> bool {
        let known_id = self.tree.get_node(key).remote.as_ref().map(|remote| &remote.file_id);
        let known_id = known_id.or(self.root_entry_id.as_ref().filter(|_| !key.contains('/')));
        known_id.is_some_and(|known_id| !have_same_directory(*known_id, file_id))
    }

    /// Scans the local directory if it or a file system below it is another than before, or if a scan is due.
    pub(super) fn check_local_root(&mut self) {
        let identity = read_stamp(&self.roots.local).ok().map(|stamp| stamp.identity);
        let mut mounts = list_mounts();
        mounts.retain(|(_, path)| path.starts_with(&self.roots.local));
        let is_replaced = self.pauses.root_identity != identity || self.mounts != mounts;
        (self.pauses.root_identity, self.mounts) = (identity, mounts);
        if !is_replaced && self.next_scan_time.is_some_and(|time| time > Instant::now()) {
            return;
        }
        if (is_replaced || self.watcher.is_none()) && identity.is_some() && !self.is_single_pass {
            self.watcher = None;
            match Watcher::start(&self.roots.local, self.change_signal.clone()) {
                Ok(watcher) => self.watcher = Some(watcher),
                Err(error) if is_replaced => print_diagnostic(format!(
                    "warning: local changes are found only every {UNWATCHED_SCAN_INTERVAL:?}: {error}"
                )),
                Err(_) => {}
            }
        }
        let error = self.scanner.scan_tree(&mut self.tree).err().map(|error| error.to_string());
        let interval =
            if self.watcher.is_some() || self.is_single_pass { SCAN_INTERVAL } else { UNWATCHED_SCAN_INTERVAL };
        self.next_scan_time = error.is_none().then(|| Instant::now() + interval);
        if error.is_none() {
            self.move_hints =
                MoveHints::new(self.tree.iterate_descendants("").filter_map(|(_, node)| node.record.as_ref()));
        }
        self.needs_plan |= error.is_none() || error != self.pauses.root_error;
        self.pauses.root_error = error;
    }

    pub(super) fn observe_local_changes(&mut self) {
        let written_paths = self.watcher.as_ref().map(Watcher::take_written_paths).unwrap_or_default();
        let paths = self.watcher.as_mut().map_or(Some(BTreeMap::new()), Watcher::take_changed_paths);
        if paths.is_none() {
            // A new directory may lack its watch.
            (self.watcher, self.next_scan_time) = (None, None);
        }
        for (path, depth) in paths.iter().flatten() {
            self.scanner.refresh_path(&mut self.tree, path, *depth);
            if let Some(key) = self.roots.find_local_key(path) {
                self.delays.reset_backoff(&key, anyhow::Error::is::<Interruption>);
                let is_kept_directory =
                    |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Interruption::IgnoredFile(_)));
                iterate_ancestors(&key).for_each(|key| self.delays.reset_backoff(key, is_kept_directory));
            }
        }
        self.scanner.refresh_hard_links(&mut self.tree, paths.iter().flat_map(BTreeMap::keys));
        // It comes last, so that no observation of a directory that has been unmounted meanwhile is used.
        self.check_local_root();
        self.mark_written_files(written_paths);
        for key in std::mem::take(&mut self.scanner.changed_keys) {
            if self.tree.get_node(&key).has_local_change() && !self.is_single_pass {
                self.held_leases.candidate_keys.insert(key.clone());
                // The change of a busy file may be this process's fetch.
                if !self.jobs.busy_keys.contains(&key) {
                    self.held_leases.reinstate_lease(&key);
                    self.scanner.ignored.reinstate_locks(&key);
                }
                self.delays.reset_backoff(&key, |_| true);
            }
            self.delays.record_local_change(&self.tree, key);
        }
        self.locked_keys = self.scanner.ignored.list_locked_documents(&self.tree);
        self.record_loaded_documents();
    }

    /// Makes a push compare the bytes of each of `written_paths` whose stamp is unchanged and may hide a write.
    fn mark_written_files(&mut self, written_paths: HashSet<PathBuf>) {
        let paths = written_paths.iter().filter(|path| !path.parent().is_some_and(has_reliable_change_times));
        self.written_keys.extend(paths.filter_map(|path| self.roots.find_local_key(path)));
        // The result of a job replaces the record.
        for key in self.written_keys.extract_if(.., |key| !self.jobs.busy_keys.contains(key)) {
            let node = self.tree.get_node(&key);
            if let Some(record) =
                node.record.clone().filter(|_| node.match_kind(Kind::File)[0] && !node.has_local_change())
            {
                self.tree.apply_update(Update::Record(key, Some(Record { is_dirty: true, ..record })));
            }
        }
    }

    /// A fetched file that was read and has a lock file is open in an editor, so no edit rests on an older version.
    pub(super) fn record_loaded_documents(&mut self) {
        for key in self.locked_keys.difference(&self.jobs.busy_keys) {
            let Some(mut record) = self.tree.get_node(key).record.clone() else { continue };
            let path = self.roots.get_local_path(&self.tree, key);
            if record.replaced_versions.iter().any(|version| version.usage != VersionUsage::Unused)
                && read_accessed_ns(&path) != record.unread_accessed_ns
                && read_stamp(&path).is_ok_and(|stamp| stamp == record.stamp)
            {
                record.replaced_versions.iter_mut().for_each(|version| version.usage = VersionUsage::Unused);
                self.tree.apply_update(Update::Record(key.clone(), Some(record)));
            }
        }
    }

    pub(super) fn handle_remote_event(&mut self, event: RemoteEvent) {
        match event {
            RemoteEvent::Subscribed => self.restart_listings(),
            RemoteEvent::Recovered => self.is_outdated = true,
            RemoteEvent::Interrupted(error) => {
                self.needs_report |= self.outages.insert(Key::new(), error.clone()) != Some(error);
                self.listings = Listings::default();
            }
            RemoteEvent::Version(mut info) => {
                let Some(key) = self.roots.find_key(&info.path) else { return };
                if self.roots.is_ignored(&key, info.kind.into()) {
                    // The file counts as absent, which matters only if it has replaced a directory.
                    if self.tree.get_node(&key).remote.is_none() {
                        return;
                    }
                    info.deleted = true;
                }
                if self.lease_holders.holders.contains_key(&key) {
                    self.lease_holders.request_query(key.clone());
                }
                if self.is_in_other_directory(&key, info.file_id) {
                    self.tree.invalidate_ancestor_listings(&key);
                }
                self.tree.apply_update(Update::Version(key.clone(), *info));
                let node = self.tree.get_node(&key);
                let may_be_move = match &node.remote {
                    Some(remote) => {
                        node.record.is_none() && remote.content_id.is_some() && self.move_hints.is_recorded(remote)
                    }
                    None => node.record.is_some(),
                };
                if may_be_move {
                    self.delays.delay_key(key, STEP_DELAY);
                }
                self.needs_plan = true;
            }
            RemoteEvent::LeaseChange(path) => {
                self.roots.find_key(&path).into_iter().for_each(|key| self.lease_holders.request_query(key));
                self.lease_holders.start_due_queries(&self.tree);
            }
        }
    }

    pub(super) fn restart_listings(&mut self) {
        self.listings = Listings { is_enabled: true, ..Listings::default() };
        self.tree.invalidate_listings();
        self.start_listings();
    }

    /// Lists the directories of unavailable files again. No event says that an older version has become available.
    pub(super) fn retry_unavailable_files(&mut self) {
        if !self.listings.current_volumes.is_empty()
            && self.listings.availability_check_time.is_none_or(|time| time.elapsed() > AVAILABILITY_CHECK_INTERVAL)
        {
            self.listings.availability_check_time = Some(Instant::now());
            let nodes = self.tree.iterate_unsettled().filter(|(_, node)| node.match_kind(Kind::Blocked)[2]);
            Vec::from_iter(nodes.map(|(key, _)| key.clone()))
                .iter()
                .for_each(|key| self.tree.invalidate_ancestor_listings(key));
        }
    }

    pub(super) fn start_listings(&mut self) {
        let (Listings { tasks, started_keys, failures, is_enabled, .. }, unlisted_keys) =
            (&mut self.listings, self.tree.get_unlisted_keys());
        let is_due = |key: &&Key| {
            !started_keys.contains(*key)
                && failures
                    .get(*key)
                    .is_none_or(|(time, _)| !self.is_single_pass && time.elapsed() > LISTING_RETRY_INTERVAL)
                && !self.tree.iterate_volume_ancestors(key).any(|ancestor| unlisted_keys.contains(ancestor))
        };
        let free_count = if *is_enabled { MAX_CONCURRENT_LISTINGS - tasks.len() } else { 0 };
        for key in Vec::from_iter(unlisted_keys.iter().filter(is_due).take(free_count).cloned()) {
            // A single pass gets no events, so it asks a quorum.
            let consistency = if self.is_single_pass { Consistency::Latest } else { Consistency::Local };
            let root_entry_id = self.root_entry_id;
            let (path, sequence_number) =
                (self.roots.get_remote_path(&self.tree, &key), self.tree.get_sequence_number());
            let (executor, is_drive_root) = (self.executor.clone(), key.is_empty() && self.roots.remote.is_root());
            let describe_record = |key: Key| {
                let remote = &self.tree.get_node(&key).record.as_ref()?.remote;
                Some((remote.file_id, (key, remote.clone())))
            };
            let recorded = HashMap::from_iter(self.tree.list_children(&key).into_iter().filter_map(describe_record));
            let volume_roots = recorded.values().map(|(_, remote)| remote).filter(|remote| remote.is_volume_root());
            let volume_roots = Vec::from_iter(volume_roots.cloned());
            started_keys.insert(key.clone());
            tasks.spawn(async move {
                let list_entries = async {
                    match key.as_str() {
                        "" => list_root(&executor, path?, consistency, root_entry_id).await,
                        _ => list_directory(&executor, path?, consistency, false).await,
                    }
                };
                let result = list_entries.await;
                let (undone_versions, hidden_volumes) = match &result {
                    Ok(entries) => (
                        list_undone_versions(&executor, entries, recorded).await,
                        list_hidden_volumes(&executor, entries, volume_roots).await,
                    ),
                    Err(_) => Default::default(),
                };
                let home_roots =
                    if is_drive_root && result.is_err() { list_home_roots(&executor).await } else { Vec::new() };
                Listing { key, sequence_number, result, undone_versions, home_roots, hidden_volumes }
            });
        }
        if !*is_enabled || tasks.len() == MAX_CONCURRENT_LISTINGS {
            return;
        }
        for volume_key in self.tree.get_volume_keys().iter().map(String::as_str).chain([""]) {
            if !self.listings.current_volumes.contains(volume_key)
                && !unlisted_keys.contains(volume_key)
                && !self.listings.started_keys.iter().any(|key| self.tree.get_volume_key(key) == volume_key)
            {
                self.listings.current_volumes.insert(volume_key.to_owned());
                self.outages.remove(volume_key);
                self.needs_plan = true;
            }
        }
    }

    pub(super) fn finish_listing(
        &mut self,
        Listing { key, sequence_number, result, undone_versions, home_roots, hidden_volumes }: Listing,
    ) -> Result<()> {
        for info in home_roots {
            if let Some(key) = self.roots.find_key(&info.path).filter(|key| !self.tree.get_volume_keys().contains(key))
            {
                self.tree.apply_update(Update::Version(key, info));
            }
        }
        // The listing may precede such a save, so it is repeated.
        let is_outdated = undone_versions.iter().any(|update| matches!(update, Update::SavedAgain(..)));
        undone_versions.into_iter().for_each(|update| self.tree.apply_update(update));
        self.listings.started_keys.remove(&key);
        if is_outdated {
            return Ok(());
        }
        self.listings.failures.retain(|other, _| *other != key && self.tree.get_unlisted_keys().contains(other));
        self.needs_plan |= self.is_listing_current(&key) || key == self.tree.get_volume_key(&key);
        let mut entries = match result {
            Ok(entries) => entries,
            Err(error) if key.is_empty() && matches!(error.downcast_ref(), Some(DriveError::PathConflict(_))) => {
                return Err(error);
            }
            Err(error) => {
                self.listings.failures.insert(key, (Instant::now(), error));
                return Ok(());
            }
        };
        entries.retain(|entry| !self.roots.is_ignored(&join_key(&key, &entry.name), entry.kind.into()));
        for entry in entries.iter().filter(|entry| entry.lease_member.is_some()) {
            self.lease_holders.request_query(join_key(&key, &entry.name));
        }
        let entries = Vec::from_iter(entries.into_iter().map(RemoteEntry::from).chain(hidden_volumes));
        let is_new = self.tree.get_node(&key).get_kinds() == [None, None, Some(Kind::Directory)];
        let may_be_move = is_new && entries.iter().any(|entry| self.move_hints.is_recorded(entry));
        let removed_keys = self.tree.apply_listing(&key, sequence_number, entries);
        if self.is_listing_current(&key) {
            removed_keys
                .into_iter()
                .chain(may_be_move.then_some(key))
                .for_each(|key| self.delays.delay_key(key, STEP_DELAY));
        }
        Ok(())
    }
}
