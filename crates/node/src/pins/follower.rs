//! Follows the versions under one pinned path and downloads them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash, Version};
use meshdrive_drive::{Consistency, DEFAULT_TIMEOUT, DriveError, DrivePath, DriveResult};
use meshdrive_gossip::{Exposure, ReadPolicy};
use meshdrive_namespace::{Anchor, FileVersion};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, Id, JoinSet};

use crate::pins::Pins;
use crate::pins::pinned_trees::{PinnedFile, SweepGuard};
use crate::pins::progress::{PendingFile, PinProgress};
use crate::reading::{OpenContent, convert_content_error};

/// A pin sees new versions without raising the floor, so the last complete version stays readable offline.
pub(super) const PEEK: ReadPolicy =
    ReadPolicy { consistency: Consistency::Local, min_version: 0, timeout: DEFAULT_TIMEOUT, exposure: Exposure::Peek };
/// Enough to fill a link with small files; a large file fills it alone.
const MAX_CONCURRENT_DOWNLOADS: usize = 16;
/// How often failed downloads are retried and a move of a directory above the pin is detected.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The download of a superseded version goes on if at most this much of it is missing.
const MAX_SUPERSEDED_BYTES: u64 = 4 << 20;
const LISTING_PAGE_LENGTH: usize = 1000;

type DownloadResult = (FileKey, DriveResult<(FileVersion, SweepGuard)>);

pub(super) struct PinFollower {
    pins: Arc<Pins>,
    pin: PathHash,
    path: DrivePath,
    progress: Arc<Mutex<PinProgress>>,
    /// Pending files that wait for a free download, and those that wait for the next recheck.
    queued: BTreeSet<FileKey>,
    failed: BTreeSet<FileKey>,
    running: BTreeMap<FileKey, AbortHandle>,
    downloads: JoinSet<DownloadResult>,
}

impl PinFollower {
    pub fn new(pins: Arc<Pins>, pin: PathHash, path: DrivePath, progress: Arc<Mutex<PinProgress>>) -> Self {
        let (queued, failed, running, downloads) = Default::default();
        Self { pins, pin, path, progress, queued, failed, running, downloads }
    }

    pub async fn follow_pin(mut self) {
        loop {
            if let Err(error) = self.follow_anchor().await {
                tracing::debug!(pin = %self.pin, %error, "cannot list a pinned path");
                tokio::time::sleep(RECHECK_INTERVAL).await;
            }
        }
    }

    /// Lists the pinned path, then applies each change. Returns when the path must be listed again.
    async fn follow_anchor(&mut self) -> DriveResult<()> {
        let namespace = self.pins.namespace.clone();
        let anchor = namespace.find_anchor(&self.path, PEEK).await?;
        let mut changes = namespace.watch_tree(anchor.directory, Exposure::Peek).await?;
        self.list_files(anchor).await?;
        let mut rechecks = tokio::time::interval(RECHECK_INTERVAL);
        loop {
            self.start_downloads();
            tokio::select! {
                change = changes.next() => {
                    let Some(version) = change.transpose()? else { return Ok(()) };
                    if self.apply_change(anchor, &version).is_break() {
                        return Ok(());
                    }
                }
                Some(joined) = self.downloads.join_next_with_id() => {
                    if let Ok((id, result)) = joined {
                        self.finish_download(id, result).await?;
                    }
                }
                _ = rechecks.tick() => {
                    self.queued.append(&mut self.failed);
                    if namespace.find_anchor(&self.path, PEEK).await? != anchor {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Breaks if the change adds or removes a whole subtree.
    fn apply_change(&mut self, anchor: Anchor, version: &FileVersion) -> ControlFlow<()> {
        let is_moved = version.entry.transaction.is_some();
        let is_tracked = self.get_tracked_version(version.file_key) > 0;
        let changes_subtree = match anchor.next_component {
            Some(file_key) if file_key != version.file_key => return ControlFlow::Continue(()),
            Some(_) => version.get_directory_id().is_some() || !anchor.is_parent,
            None => is_moved && !version.is_file() && !is_tracked,
        };
        if changes_subtree {
            return ControlFlow::Break(());
        }
        self.track_version(version);
        ControlFlow::Continue(())
    }

    async fn list_files(&mut self, anchor: Anchor) -> DriveResult<()> {
        let mut listed = BTreeSet::new();
        match anchor.next_component {
            None => self.list_tree(anchor.directory, &mut listed).await?,
            Some(file_key) if anchor.is_parent => {
                if let Some(version) = self.pins.namespace.read_version(file_key, PEEK).await? {
                    listed.insert(file_key);
                    self.track_version(&version);
                }
            }
            Some(_) => {}
        }
        let mut tracked: BTreeSet<FileKey> = self.progress.lock().pending.keys().copied().collect();
        tracked.extend(self.pins.trees.iterate_files(self.pin).map(|file| file.file_key));
        tracked.difference(&listed).for_each(|&file_key| self.untrack_file(file_key));
        self.progress.lock().is_listed = true;
        Ok(())
    }

    async fn list_tree(&mut self, top: DirectoryId, listed: &mut BTreeSet<FileKey>) -> DriveResult<()> {
        let mut unvisited = vec![(top, None)];
        while let Some((directory, cursor)) = unvisited.pop() {
            let page = self.pins.namespace.list_entries(directory, cursor, LISTING_PAGE_LENGTH, PEEK).await?;
            unvisited.extend(page.next.map(|next| (directory, Some(next))));
            for entry in page.entries {
                let version = self.pins.namespace.open_version(entry.file_key, entry.entry)?;
                unvisited.extend(version.get_directory_id().map(|child| (child, None)));
                listed.insert(version.file_key);
                self.track_version(&version);
            }
        }
        Ok(())
    }

    /// Returns the newest version of `file_key` that is pending or complete.
    fn get_tracked_version(&self, file_key: FileKey) -> Version {
        let pending = self.progress.lock().pending.get(&file_key).map(|file| file.version);
        pending.or_else(|| Some(self.pins.trees.get_file(self.pin, file_key)?.version)).unwrap_or(0)
    }

    fn track_version(&mut self, version: &FileVersion) {
        let file_key = version.file_key;
        if version.entry.version <= self.get_tracked_version(file_key) {
            return;
        }
        if !version.is_file() {
            return self.untrack_file(file_key);
        }
        // Only a download with far to go is abandoned, or else a file that is saved often would never be complete.
        let is_long = |file: &PendingFile| file.size.saturating_sub(file.local_bytes) > MAX_SUPERSEDED_BYTES;
        if self.progress.lock().pending.get(&file_key).is_some_and(is_long) {
            self.cancel_download(file_key);
        }
        let replaced_size = self.pins.trees.get_file(self.pin, file_key).map_or(0, |file| file.size);
        let file =
            PendingFile { version: version.entry.version, size: version.manifest.size, local_bytes: 0, replaced_size };
        self.progress.lock().pending.insert(file_key, file);
        self.failed.remove(&file_key);
        if !self.running.contains_key(&file_key) {
            self.queued.insert(file_key);
        }
    }

    fn untrack_file(&mut self, file_key: FileKey) {
        self.cancel_download(file_key);
        let mut progress = self.progress.lock();
        progress.pending.remove(&file_key);
        progress.release_own_saves(file_key, Version::MAX);
        if let Some(file) = self.pins.trees.get_file(self.pin, file_key) {
            progress.complete_bytes -= file.size;
            self.pins.trees.remove_file(self.pin, file_key);
        }
    }

    fn cancel_download(&mut self, file_key: FileKey) {
        self.queued.remove(&file_key);
        self.failed.remove(&file_key);
        if let Some(download) = self.running.remove(&file_key) {
            download.abort();
        }
    }

    fn start_downloads(&mut self) {
        while self.running.len() < MAX_CONCURRENT_DOWNLOADS
            && let Some(file_key) = self.queued.pop_first()
        {
            let min_version = self.get_tracked_version(file_key);
            let download = download_file(self.pins.clone(), self.progress.clone(), file_key, min_version);
            self.running.insert(file_key, self.downloads.spawn(async move { (file_key, download.await) }));
        }
    }

    async fn finish_download(&mut self, id: Id, (file_key, result): DownloadResult) -> DriveResult<()> {
        if self.running.get(&file_key).is_none_or(|download| download.id() != id) {
            return Ok(());
        }
        self.running.remove(&file_key);
        let (version, guard) = match result {
            Ok(downloaded) => downloaded,
            Err(error) => {
                tracing::warn!(%file_key, %error, "cannot download a pinned file");
                self.failed.insert(file_key);
                return Ok(());
            }
        };
        let root = version.entry.content.as_ref().map(|content| content.root);
        let file = PinnedFile { file_key, version: version.entry.version, size: version.manifest.size, root };
        self.pins.catalog.record_shown(file_key, version.entry);
        self.pins.trees.put_file(self.pin, &file, guard);
        let synced = self.pins.environment.database.sync().await;
        let mut progress = self.progress.lock();
        progress.release_own_saves(file_key, file.version);
        let pending = progress.pending.remove(&file_key);
        let replaced_size = pending.as_ref().map_or(0, |pending| pending.replaced_size);
        if let Some(newer) = pending.filter(|pending| pending.version > file.version) {
            progress.pending.insert(file_key, PendingFile { replaced_size: file.size, local_bytes: 0, ..newer });
            self.queued.insert(file_key);
        }
        progress.complete_bytes = progress.complete_bytes - replaced_size + file.size;
        Ok(synced?)
    }
}

async fn download_file(
    pins: Arc<Pins>,
    progress: Arc<Mutex<PinProgress>>,
    file_key: FileKey,
    min_version: Version,
) -> DriveResult<(FileVersion, SweepGuard)> {
    let version = pins.namespace.read_version(file_key, ReadPolicy { min_version, ..PEEK }).await?;
    let version = version.ok_or_else(|| DriveError::Unavailable(format!("version {min_version} is not exposed")))?;
    let update_progress = |update: &dyn Fn(u64) -> u64| {
        if let Some(file) = progress.lock().pending.get_mut(&file_key) {
            file.local_bytes = update(file.local_bytes);
        }
    };
    update_progress(&|_| 0);
    let content = OpenContent::open(&pins.swarm, &version, Priority::Bulk, DEFAULT_TIMEOUT);
    if let Some(content) = &content {
        content.fetch_range(0..content.tree.size, |size| update_progress(&|local_bytes| local_bytes + size)).await?;
    }
    let guard = pins.trees.retain_tree(content.as_ref().map(|content| content.tree.root)).await;
    Ok((version, guard.map_err(convert_content_error)?))
}
