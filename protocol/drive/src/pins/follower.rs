//! Follows the versions under one pinned path and schedules their downloads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash, Version, VolumeId};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::{Scope, Volume};
use meshdrive_metadata::gossip::{MetadataReader, Visibility};
use meshdrive_metadata::namespace::{DeepestAncestor, FileVersion};

use crate::pins::directories::PinDirectories;
use crate::pins::downloads::UpdateError;
use crate::pins::moved_files::MovedEntries;
use crate::pins::progress::{PendingFile, PinProgress, RetiredFile};
use crate::pins::{NAME_REUSE_PERIOD, PEEK, Pins};
use crate::task::Task;

/// Enough to fill a link with small files; a large file fills it alone.
const MAX_CONCURRENT_DOWNLOADS: usize = 16;
/// How often failed downloads are retried and a move of a directory above the pin is detected.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The download of a superseded version goes on if at most this much of it is missing.
const MAX_SUPERSEDED_BYTES: u64 = 4 << 20;
/// The pauses after downloads that the disk has refused, and that were therefore wasted.
const WRITE_ERROR_BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(6 * 3600));
const MAX_CONCURRENT_RECHECKS: usize = 256;
const LISTING_PAGE_LENGTH: usize = 1000;

type DownloadResult = Result<Version, UpdateError>;

pub(super) struct PinFollower {
    pins: Arc<Pins>,
    pin: PathHash,
    path: DrivePath,
    progress: Arc<DiskMutex<PinProgress>>,
    /// Pending files that wait for a free download, and those that wait for the next recheck.
    queued: BTreeSet<FileKey>,
    failed: BTreeSet<FileKey>,
    running: BTreeMap<FileKey, Task<DownloadResult>>,
    /// The end of the last pause after a write error, and the backoff for the next.
    pause: Option<(MonotonicTime, Backoff)>,
    listed_ancestors: BTreeSet<DirectoryId>,
    /// The existing directories below the pin whose files are tracked.
    tracked_directories: BTreeSet<DirectoryId>,
    directories: PinDirectories,
    /// The pinned files whose entries must be fetched from their histories.
    lost_entries: BTreeSet<FileKey>,
    moved_entries: MovedEntries,
    /// The files of which a download was abandoned since their last complete one.
    abandoned: BTreeSet<FileKey>,
    /// The homes that the last listing has left out. The pin keeps what it has of them.
    omitted_homes: BTreeMap<VolumeId, Volume>,
}

impl PinFollower {
    pub fn new(pins: Arc<Pins>, pin: PathHash, path: DrivePath, progress: Arc<DiskMutex<PinProgress>>) -> Self {
        let (queued, failed, running, listed_ancestors, tracked_directories, abandoned) = Default::default();
        Self {
            pins,
            pin,
            path,
            progress,
            pause: None,
            queued,
            failed,
            running,
            listed_ancestors,
            tracked_directories,
            directories: PinDirectories::default(),
            lost_entries: BTreeSet::new(),
            moved_entries: MovedEntries::new(),
            abandoned,
            omitted_homes: BTreeMap::new(),
        }
    }

    pub async fn follow_pin(mut self) {
        self.pins.verify_pin(self.pin).await;
        self.progress.lock().is_checked = true;
        loop {
            if let Err(error) = self.follow_ancestor().await {
                tracing::debug!(pin = %self.pin, %error, "cannot list a pinned path");
                self.pins.environment.sleep(RECHECK_INTERVAL).await;
            }
        }
    }

    /// Lists the pinned path, then applies each change. Returns when the path must be listed again.
    async fn follow_ancestor(&mut self) -> DriveResult<()> {
        let namespace = self.pins.namespace.clone();
        let ancestor = namespace.find_deepest_ancestor(&self.path, PEEK).await?;
        {
            let mut progress = self.progress.lock();
            progress.is_listed &= progress.ancestor.replace(ancestor) == Some(ancestor);
        }
        if ancestor.next_component.is_some() && self.has_entries() {
            self.pins.follow_move(&self.path, ancestor, &self.progress).await?;
            if namespace.find_deepest_ancestor(&self.path, PEEK).await? != ancestor {
                return Ok(());
            }
        }
        let mut changes = namespace.watch_tree(ancestor.directory, Visibility::Peek).await?;
        self.list_ancestors(ancestor).await?;
        if self.track_path(ancestor).await?.is_break() {
            return Ok(());
        }
        self.list_files(ancestor).await?;
        let mut recheck = self.pins.environment.sleep(Duration::ZERO);
        loop {
            self.start_downloads();
            if self.progress.lock().pending.is_empty() {
                self.record_directories().await;
            }
            tokio::select! {
                biased;
                () = &mut recheck => {
                    self.record_directories().await;
                    self.directories.release_previous_trees(&self.pins, self.pin, &self.progress);
                    let retired_keys = Vec::from_iter(self.progress.lock().retired.keys().copied());
                    self.pins.pin_moved_versions(self.pin, retired_keys, &mut self.moved_entries).await;
                    self.lost_entries = self.pins.fetch_lost_entries(self.pin, self.lost_entries.clone()).await;
                    self.queue_retries();
                    if !self.listed_ancestors.contains(&DirectoryId::ROOT) {
                        self.list_ancestors(ancestor).await?;
                    }
                    self.recheck_unannounced_files().await?;
                    self.release_retired_files();
                    if self.has_returned_home()
                        || self.recheck_outdated_files().await.is_break()
                        || namespace.find_deepest_ancestor(&self.path, PEEK).await? != ancestor
                    {
                        return Ok(());
                    }
                    recheck = self.pins.environment.sleep(RECHECK_INTERVAL);
                }
                (file_key, result) = wait_for_download(&mut self.running) => self.finish_download(file_key, result),
                change = changes.next() => {
                    let Some(version) = change.transpose()? else { return Ok(()) };
                    if self.is_outside(version.file_key) {
                        continue;
                    }
                    if self.apply_change(ancestor, &version).is_break() {
                        return Ok(());
                    }
                    if ancestor.next_component.is_none() {
                        self.track_directory(&version).await?;
                    }
                }
            }
        }
    }

    /// Begins a listing with the directories on the pinned path. Breaks if they no longer lead to `ancestor`.
    async fn track_path(&mut self, ancestor: DeepestAncestor) -> DriveResult<ControlFlow<()>> {
        self.directories.begin_listing();
        let (namespace, path, mut directory) = (self.pins.namespace.clone(), self.path.clone(), DirectoryId::ROOT);
        let mut names = path.iterate_names();
        while directory != ancestor.directory {
            let Some(name) = names.next() else { return Ok(ControlFlow::Break(())) };
            let version = namespace.read_version(namespace.resolve_child(directory, name)?, PEEK).await?;
            let Some((child, version)) = version.and_then(|version| Some((version.get_directory_id()?, version)))
            else {
                return Ok(ControlFlow::Break(()));
            };
            self.track_link(&version);
            directory = child;
        }
        Ok(ControlFlow::Continue(()))
    }

    fn track_link(&mut self, version: &FileVersion) {
        self.directories.track_version(&self.pins, self.pin, version);
        self.progress.lock().has_unrecorded_directories |= self.directories.has_unrecorded_links();
    }

    async fn record_directories(&mut self) {
        if self.directories.record_directories(&self.pins, self.pin, &self.progress)
            && let Err(error) = self.pins.environment.database.sync().await
        {
            tracing::debug!(pin = %self.pin, %error, "cannot sync the directories of a pin");
        }
        self.progress.lock().has_unrecorded_directories = self.directories.has_unrecorded_links();
    }

    /// Returns whether the directory of `file_key` has left the pinned tree. An event or a download that began before the
    /// last listing may still name such a file, and no later event would remove it.
    fn is_outside(&self, file_key: FileKey) -> bool {
        let ancestor = self.progress.lock().ancestor.filter(|ancestor| ancestor.next_component.is_none());
        !self.tracked_directories.contains(&file_key.directory)
            && ancestor.is_some_and(|ancestor| !self.pins.covers_file(ancestor, file_key))
    }

    /// Returns whether the last listing found something at the pinned path.
    fn has_entries(&self) -> bool {
        !self.tracked_directories.is_empty()
            || !self.progress.lock().pending.is_empty()
            || self.pins.trees.iterate_files(self.pin).next().is_some()
    }

    /// Lists a directory that has appeared. Its files have no events if they reached this peer before the pin began, or
    /// were saved while it was removed or elsewhere.
    async fn track_directory(&mut self, version: &FileVersion) -> DriveResult<()> {
        let Some(directory) = version.entry.directory_id else { return Ok(()) };
        if version.get_directory_id().is_none() {
            self.tracked_directories.remove(&directory);
        } else if self.tracked_directories.insert(directory) || version.entry.transaction.is_some() {
            self.list_tree(directory, &mut BTreeSet::new()).await?;
            self.report_omitted_homes();
            self.pins.metadata_reader.record_returned(version.file_key, version.entry.clone());
        }
        Ok(())
    }

    /// Breaks if the change replaces the pinned tree, or may take a subtree out of it.
    fn apply_change(&mut self, ancestor: DeepestAncestor, version: &FileVersion) -> ControlFlow<()> {
        let mut other_parts = version.entry.transaction.iter().flat_map(|transaction| &transaction.other_parts);
        let may_leave_pin = other_parts
            .any(|(file_key, _)| !file_key.is_internal() && !self.tracked_directories.contains(&file_key.directory));
        let is_tracked = self.get_tracked_version(version.file_key) > 0;
        let changes_subtree = match ancestor.next_component {
            Some(file_key) if file_key != version.file_key => return ControlFlow::Continue(()),
            Some(_) => version.get_directory_id().is_some() || !ancestor.is_parent,
            None => may_leave_pin && version.is_tombstone() && !is_tracked,
        };
        if changes_subtree {
            return ControlFlow::Break(());
        }
        if version.is_tombstone() {
            self.pins.record_tombstone(version.file_key, &version.entry);
        }
        self.track_version(version);
        ControlFlow::Continue(())
    }

    /// Stores the directories from the root to the pin, so that they can be listed offline.
    async fn list_ancestors(&mut self, ancestor: DeepestAncestor) -> DriveResult<()> {
        let (namespace, roster) = (&self.pins.namespace, self.pins.roster.get_roster());
        let Some((parent, _)) = self.path.split_last() else { return Ok(()) };
        let (_, directories) = namespace.resolve_directories(&parent).await?;
        for directory in [DirectoryId::ROOT].into_iter().chain(directories) {
            let scope = roster.get_directory_scope(directory);
            // A pin in a home does not wait for the root directory.
            let is_skipped = scope != roster.get_directory_scope(ancestor.directory)
                && !self.pins.metadata_reader.has_caught_up(scope);
            if !is_skipped && !self.listed_ancestors.contains(&directory) {
                let mut cursor = namespace.list_entries(directory, None, LISTING_PAGE_LENGTH, PEEK).await?.next;
                while cursor.is_some() {
                    cursor = namespace.list_entries(directory, cursor, LISTING_PAGE_LENGTH, PEEK).await?.next;
                }
                self.listed_ancestors.insert(directory);
            }
        }
        Ok(())
    }

    async fn list_files(&mut self, ancestor: DeepestAncestor) -> DriveResult<()> {
        let mut listed = BTreeSet::new();
        self.tracked_directories.clear();
        self.omitted_homes.clear();
        match ancestor.next_component {
            None => self.list_tree(ancestor.directory, &mut listed).await?,
            Some(file_key) if ancestor.is_parent => {
                if let Some(version) = self.pins.namespace.read_version(file_key, PEEK).await? {
                    listed.insert(file_key);
                    self.track_version(&version);
                }
            }
            Some(_) => {}
        }
        let mut tracked: BTreeSet<FileKey> = self.progress.lock().pending.keys().copied().collect();
        tracked.extend(self.progress.lock().outdated.keys());
        tracked.extend(self.pins.trees.iterate_files(self.pin).map(|file| file.file_key));
        let omitted_homes = BTreeSet::from_iter(self.omitted_homes.keys().copied());
        let is_omitted = |log: FileKey| log.directory.get_volume_id().is_some_and(|id| omitted_homes.contains(&id));
        tracked.difference(&listed).filter(|&&log| !is_omitted(log)).for_each(|&file_key| self.retire_file(file_key));
        let files = self.pins.trees.iterate_files(self.pin);
        self.lost_entries = files.filter(|file| self.pins.lacks_entry(file)).map(|file| file.file_key).collect();
        self.directories.finish_listing(&self.pins, self.pin, is_omitted);
        self.report_omitted_homes();
        self.progress.lock().is_listed = true;
        Ok(())
    }

    /// Leaves the home of `directory` out of a pin of the whole drive if `is_unusable` holds for it, and returns `true` then.
    /// The same holds for a closed volume whose key has not been granted yet.
    fn omit_home(&mut self, directory: DirectoryId, is_unusable: impl Fn(&MetadataReader, Scope) -> bool) -> bool {
        let roster = self.pins.roster.get_roster();
        let home = roster.get_directory_volume(directory).filter(|_| self.path.is_root()).filter(|volume| {
            volume.home.is_some() && is_unusable(&self.pins.metadata_reader, volume.get_scope())
                || self.lacks_key(volume)
        });
        home.map(|volume| self.omitted_homes.insert(volume.id, volume.clone())).is_some()
    }

    fn lacks_key(&self, volume: &Volume) -> bool {
        volume.is_closed()
            && self.pins.roster.get_directory_naming_key(DirectoryId::for_volume_root(volume.id)).is_none()
    }

    fn report_omitted_homes(&self) {
        self.progress.lock().omitted_homes = self.omitted_homes.values().map(|volume| volume.name.clone()).collect();
    }

    fn has_returned_home(&self) -> bool {
        let (reader, volumes) = (&self.pins.metadata_reader, self.omitted_homes.values());
        volumes
            .filter(|volume| !self.lacks_key(volume))
            .map(Volume::get_scope)
            .any(|scope| reader.has_caught_up(scope) && !reader.is_scope_cut_off(scope))
    }

    async fn list_tree(&mut self, top: DirectoryId, listed: &mut BTreeSet<FileKey>) -> DriveResult<()> {
        let mut unvisited = vec![(top, None)];
        while let Some((directory, cursor)) = unvisited.pop() {
            if self.omit_home(directory, |reader, scope| !reader.has_caught_up(scope)) {
                continue;
            }
            let page = match self.pins.namespace.list_logs(directory, cursor, LISTING_PAGE_LENGTH, PEEK).await {
                Err(_) if self.omit_home(directory, MetadataReader::is_scope_cut_off) => continue,
                result => result?,
            };
            self.tracked_directories.insert(directory);
            unvisited.extend(page.next.map(|next| (directory, Some(next))));
            for entry in page.entries {
                if entry.entry.kind == EntryKind::Tombstone && entry.is_available {
                    self.pins.record_tombstone(entry.file_key, &entry.entry);
                }
                if entry.entry.kind == EntryKind::Tombstone && !self.has_newer_head(entry.file_key, entry.entry.version)
                {
                    continue;
                }
                let version = self.pins.namespace.open_any_version(entry.file_key, entry.entry, "")?;
                unvisited.extend(version.get_directory_id().map(|child| (child, None)));
                listed.insert(version.file_key);
                if entry.is_available && version.get_directory_id().is_some() {
                    // Offline reads fall back to it if a later version arrives without the rest of its move.
                    self.pins.metadata_reader.record_returned(version.file_key, version.entry.clone());
                }
                if !version.is_damaged {
                    self.track_version(&version);
                }
            }
        }
        Ok(())
    }

    async fn recheck_unannounced_files(&mut self) -> DriveResult<()> {
        let file_keys = std::mem::take(&mut self.progress.lock().unannounced);
        for file_key in file_keys {
            if self.is_outside(file_key) {
                self.retire_file(file_key);
            } else if let Some(version) = self.pins.namespace.read_version(file_key, PEEK).await? {
                self.track_version(&version);
            }
        }
        Ok(())
    }

    /// Breaks if a directory or a transaction has passed the visibility filter, because the listing may have omitted
    /// its files or other parts.
    async fn recheck_outdated_files(&mut self) -> ControlFlow<()> {
        let (namespace, outdated) = (self.pins.namespace.clone(), self.progress.lock().outdated.clone());
        let reads = stream::iter(outdated.clone().into_keys()).map(|file_key| namespace.read_version(file_key, PEEK));
        let versions: Vec<_> = reads.buffered(MAX_CONCURRENT_RECHECKS).collect().await;
        for version in versions.into_iter().flatten().flatten() {
            let may_add_files = version.entry.transaction.is_some() || version.get_directory_id().is_some();
            if may_add_files && version.entry.version > outdated[&version.file_key] {
                return ControlFlow::Break(());
            }
            self.track_version(&version);
        }
        ControlFlow::Continue(())
    }

    fn has_newer_head(&self, file_key: FileKey, version: Version) -> bool {
        self.pins.heads.get_head(LogId::File(file_key)).is_some_and(|head| head.get_version() > version)
    }

    /// Returns the newest version of `file_key` that is pending or complete.
    fn get_tracked_version(&self, file_key: FileKey) -> Version {
        let pending = self.progress.lock().pending.get(&file_key).map(|file| file.version);
        pending.or_else(|| Some(self.pins.trees.get_file(self.pin, file_key)?.version)).unwrap_or(0)
    }

    fn track_version(&mut self, version: &FileVersion) {
        let file_key = version.file_key;
        self.track_link(version);
        self.reset_undone_version(version);
        if !version.is_file() && version.entry.version > self.get_tracked_version(file_key) {
            self.retire_file(file_key);
        }
        if self.has_newer_head(file_key, version.entry.version) {
            self.progress.lock().outdated.insert(file_key, version.entry.version);
        } else {
            self.progress.lock().outdated.remove(&file_key);
        }
        if !version.is_file() {
            return;
        }
        self.progress.lock().retired.remove(&file_key);
        if version.entry.version <= self.get_tracked_version(file_key) {
            // A pin from an older release has not recorded its entries.
            if self.pins.trees.get_file(self.pin, file_key).is_some_and(|file| file.version == version.entry.version) {
                self.pins.metadata_reader.record_pinned(file_key, &version.entry);
                // After a start, `local` reads prefer the pinned version only once it is confirmed.
                self.pins.metadata_reader.record_returned(file_key, version.entry.clone());
            }
            return;
        }
        // Only a download with far to go is abandoned, and only once unless the new version is shorter than its rest.
        // Otherwise a file that is saved often would never be complete.
        let missing_bytes =
            self.progress.lock().pending.get(&file_key).map_or(0, |file| file.size.saturating_sub(file.local_bytes));
        if missing_bytes > MAX_SUPERSEDED_BYTES
            && (self.abandoned.insert(file_key) || version.manifest.size < missing_bytes / 2)
        {
            self.cancel_download(file_key);
        }
        let mut progress = self.progress.lock();
        let (row, part_version) = (self.pins.trees.get_file(self.pin, file_key), version.entry.get_last_part_version());
        let file = PendingFile {
            version: version.entry.version,
            size: version.manifest.size,
            local_bytes: 0,
            replaced_size: row.as_ref().map_or(0, |row| row.size),
            may_be_successor: row.is_none_or(|row| row.version < part_version),
            part_version,
        };
        progress.pending.insert(file_key, file);
        self.failed.remove(&file_key);
        if !self.running.contains_key(&file_key) {
            self.queued.insert(file_key);
        }
    }

    /// Resets the row of a version that a recovery of the drive has undone, since its number is used again.
    fn reset_undone_version(&self, version: &FileVersion) {
        // Rows are written under this lock, and after their heads.
        let _progress = self.progress.lock();
        let Some(row) = self.pins.trees.get_file(self.pin, version.file_key) else { return };
        let root = version.entry.content.as_ref().map(|content| content.root);
        let is_reused = row.version == version.entry.version && (!version.is_file() || row.root != root);
        if is_reused || self.pins.get_newest_entry(row.file_key).is_some_and(|newest| newest.version < row.version) {
            self.pins.trees.reset_version(self.pin, row);
        }
    }

    /// Stops following `file_key`. Keeps its content if it has moved within the pin, or if its name may be used again.
    fn retire_file(&mut self, file_key: FileKey) {
        self.cancel_download(file_key);
        self.abandoned.remove(&file_key);
        let ancestor = self.progress.lock().ancestor;
        let is_covered = |file_key| ancestor.is_some_and(|ancestor| self.pins.covers_file(ancestor, file_key));
        let tombstone = self.pins.get_newest_entry(file_key).filter(|entry| entry.kind == EntryKind::Tombstone);
        let parts = tombstone.iter().flat_map(|entry| self.pins.metadata_reader.list_other_parts(file_key, entry));
        let parts = parts.filter(|&part| !self.pins.is_deletion(part));
        let last_move = tombstone.as_ref().and_then(|tombstone| self.pins.follow_moves(tombstone).pop());
        let parts = last_move.map_or_else(|| parts.collect(), |destination| vec![destination]);
        let successors = Vec::from_iter(parts.into_iter().map(|(key, _)| key).filter(|&key| is_covered(key)));
        let is_kept = !successors.is_empty() || tombstone.is_some() && is_covered(file_key);
        if let Some(tombstone) = tombstone.filter(|entry| entry.transaction.is_some() && successors.is_empty())
            && is_kept
            && self.pins.trees.get_file(self.pin, file_key).is_some()
            // Another pin may have both names.
            && self.pins.count_pins_with_file(file_key) == 1
        {
            self.pins.metadata_reader.record_departure(file_key, tombstone.version);
        }
        let mut progress = self.progress.lock();
        progress.pending.remove(&file_key);
        progress.outdated.remove(&file_key);
        progress.damaged.remove(&file_key);
        progress.blocked.remove(&file_key);
        match self.pins.trees.get_file(self.pin, file_key) {
            Some(file) if is_kept => {
                let release_time = self.pins.environment.get_time() + NAME_REUSE_PERIOD;
                let retired = RetiredFile { size: file.size, release_time, has_successors: !successors.is_empty() };
                progress.retired.entry(file_key).or_insert(retired);
            }
            Some(_) => {
                drop(progress);
                return self.remove_file(file_key);
            }
            // It may be the successor of a retired file, and have moved again.
            None if !progress.retired.is_empty() => {}
            None => return,
        }
        // Their events may follow that of the tombstone.
        progress.unannounced.extend(successors);
    }

    /// Gives up the retired files whose time is over, once the pin has every file that may succeed them.
    ///
    /// If their space would let a blocked file fit, it waits neither for that time nor for blocked files.
    fn release_retired_files(&mut self) {
        let (progress, now) = (self.progress.lock(), self.pins.environment.get_time());
        if progress.retired.is_empty() {
            return;
        }
        let needs_space =
            self.pins.space.would_admit(&progress.blocked, progress.retired.values().map(|file| file.size).sum());
        let is_awaited = |(file_key, file): (&FileKey, &PendingFile)| {
            file.may_be_successor && !(needs_space && progress.blocked.contains_key(file_key))
        };
        let lacks_successors = !progress.unannounced.is_empty() || progress.pending.iter().any(is_awaited);
        let is_released = |file: &RetiredFile| {
            (now >= file.release_time || needs_space) && !(file.has_successors && lacks_successors)
        };
        let file_keys =
            Vec::from_iter(progress.retired.iter().filter(|(_, file)| is_released(file)).map(|(&key, _)| key));
        drop(progress);
        file_keys.into_iter().for_each(|file_key| self.remove_file(file_key));
    }

    fn remove_file(&self, file_key: FileKey) {
        self.pins.preserve_trees();
        let mut progress = self.progress.lock();
        progress.retired.remove(&file_key);
        progress.damaged.remove(&file_key);
        if let Some(file) = self.pins.trees.get_file(self.pin, file_key) {
            progress.complete_bytes -= file.size;
            self.pins.trees.remove_file(self.pin, file_key);
            drop(progress);
            self.pins.release_file(file_key);
            // A listing must know that the name was absent, if a deferred transaction uses it again.
            let is_deletion = |entry: &Entry| entry.is_tombstone() && entry.get_last_part_version() <= file.version;
            if let Some(tombstone) = self.pins.get_newest_entry(file_key).filter(is_deletion) {
                self.pins.metadata_reader.record_returned(file_key, tombstone);
            }
        }
    }

    fn cancel_download(&mut self, file_key: FileKey) {
        self.queued.remove(&file_key);
        self.failed.remove(&file_key);
        self.running.remove(&file_key);
    }

    /// Queues the failed and the damaged files, and the blocked ones that fit now.
    fn queue_retries(&mut self) {
        self.queued.append(&mut self.failed);
        let is_paused = self.is_paused();
        let mut progress = self.progress.lock();
        if progress.pending.is_empty() && progress.damaged.is_empty() {
            (self.pause, progress.write_error) = (None, None);
        }
        let mut available_bytes =
            if is_paused || progress.blocked.is_empty() { 0 } else { self.pins.space.get_available_bytes() };
        let fitting = progress.blocked.iter().filter_map(|(file_key, &byte_count)| {
            if !self.is_pending_version_local(&progress, *file_key) {
                available_bytes = available_bytes.checked_sub(byte_count)?;
            }
            Some(file_key)
        });
        let damaged = progress.damaged.keys().filter(|file_key| !progress.blocked.contains_key(file_key));
        let retries = Vec::from_iter(fitting.chain(damaged).filter(|file_key| !self.running.contains_key(file_key)));
        self.queued.extend(retries);
    }

    /// Returns whether another download, such as that of another part of its file set, has recorded the pending
    /// version of `file_key`.
    fn is_pending_version_local(&self, progress: &PinProgress, file_key: FileKey) -> bool {
        let versions = progress.pending.get(&file_key).zip(self.pins.trees.get_file(self.pin, file_key));
        !progress.damaged.contains_key(&file_key)
            && versions.is_some_and(|(pending, row)| row.version >= pending.version)
    }

    fn is_paused(&self) -> bool {
        self.pause.is_some_and(|(end_time, _)| self.pins.environment.get_time() < end_time)
    }

    fn pause_downloads(&mut self, error: &DriveError) {
        self.progress.lock().write_error = Some(error.to_string());
        if !self.is_paused() {
            let mut backoff = self.pause.map_or(WRITE_ERROR_BACKOFF, |(_, backoff)| backoff);
            self.pause = Some((self.pins.environment.get_time() + backoff.take_delay(), backoff));
        }
    }

    fn start_downloads(&mut self) {
        while !self.is_paused()
            && self.running.len() < MAX_CONCURRENT_DOWNLOADS
            && let Some(file_key) = self.queued.pop_first()
        {
            {
                let mut progress = self.progress.lock();
                progress.blocked.remove(&file_key);
                progress.write_error = None;
            }
            let min_version = self.get_tracked_version(file_key);
            let (pins, pin) = (self.pins.clone(), self.pin);
            let download = async move { pins.update_file(pin, file_key, min_version, DEFAULT_TIMEOUT).await };
            self.running.insert(file_key, Task::spawn(&self.pins.environment, download));
        }
    }

    fn finish_download(&mut self, file_key: FileKey, result: DownloadResult) {
        self.running.remove(&file_key);
        if result.is_ok() {
            self.abandoned.remove(&file_key);
        }
        let mut progress = self.progress.lock();
        match (result, progress.pending.get_mut(&file_key)) {
            (Err(UpdateError::DoesNotFit(byte_count)), _) => _ = progress.blocked.insert(file_key, byte_count),
            (Err(UpdateError::Failed(error)), _) => {
                drop(progress);
                if matches!(error, DriveError::NoSpace(_)) || self.pins.store.get_health().has_io_errors {
                    self.pause_downloads(&error);
                }
                tracing::warn!(%file_key, %error, "cannot download a pinned file");
                self.failed.insert(file_key);
            }
            (Ok(version), Some(newer)) if newer.version > version => {
                newer.local_bytes = 0;
                self.queued.insert(file_key);
            }
            (Ok(_), _) => drop(progress.pending.remove(&file_key)),
        }
    }
}

impl Pins {
    fn count_pins_with_file(&self, file_key: FileKey) -> usize {
        let active = self.active.lock();
        active
            .iter()
            .filter(|&(&pin, active)| !active.has_moved() && self.trees.get_file(pin, file_key).is_some())
            .count()
    }
}

/// Returns the first of `downloads` that has finished. The caller must remove it.
async fn wait_for_download(downloads: &mut BTreeMap<FileKey, Task<DownloadResult>>) -> (FileKey, DownloadResult) {
    std::future::poll_fn(|context| {
        let finished = downloads.iter_mut().find_map(|(&file_key, download)| match download.poll_unpin(context) {
            Poll::Ready(result) => Some((file_key, result?)),
            Poll::Pending => None,
        });
        finished.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}
