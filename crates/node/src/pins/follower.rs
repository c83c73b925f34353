//! Follows the versions under one pinned path and schedules their downloads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash, Version};
use meshdrive_drive::{DEFAULT_TIMEOUT, DrivePath, DriveResult};
use meshdrive_gossip::Exposure;
use meshdrive_namespace::{Anchor, FileVersion};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, Id, JoinSet};

use crate::pins::progress::{PendingFile, PinProgress};
use crate::pins::{PEEK, Pins};

/// Enough to fill a link with small files; a large file fills it alone.
const MAX_CONCURRENT_DOWNLOADS: usize = 16;
/// How often failed downloads are retried and a move of a directory above the pin is detected.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The download of a superseded version goes on if at most this much of it is missing.
const MAX_SUPERSEDED_BYTES: u64 = 4 << 20;
const LISTING_PAGE_LENGTH: usize = 1000;

type DownloadResult = (FileKey, DriveResult<Version>);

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
                        self.finish_download(id, result);
                    }
                }
                _ = rechecks.tick() => {
                    self.queued.append(&mut self.failed);
                    self.recheck_unannounced_files().await?;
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

    async fn recheck_unannounced_files(&mut self) -> DriveResult<()> {
        let file_keys = std::mem::take(&mut self.progress.lock().unannounced);
        for file_key in file_keys {
            if let Some(version) = self.pins.namespace.read_version(file_key, PEEK).await? {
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
        let mut progress = self.progress.lock();
        let replaced_size = self.pins.trees.get_file(self.pin, file_key).map_or(0, |file| file.size);
        let file =
            PendingFile { version: version.entry.version, size: version.manifest.size, local_bytes: 0, replaced_size };
        progress.pending.insert(file_key, file);
        self.failed.remove(&file_key);
        if !self.running.contains_key(&file_key) {
            self.queued.insert(file_key);
        }
    }

    fn untrack_file(&mut self, file_key: FileKey) {
        self.cancel_download(file_key);
        let mut progress = self.progress.lock();
        progress.pending.remove(&file_key);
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
            let (pins, pin) = (self.pins.clone(), self.pin);
            let download =
                async move { (file_key, pins.update_file(pin, file_key, min_version, DEFAULT_TIMEOUT).await) };
            self.running.insert(file_key, self.downloads.spawn(download));
        }
    }

    fn finish_download(&mut self, id: Id, (file_key, result): DownloadResult) {
        if self.running.get(&file_key).is_none_or(|download| download.id() != id) {
            return;
        }
        self.running.remove(&file_key);
        let mut progress = self.progress.lock();
        match (result, progress.pending.get_mut(&file_key)) {
            (Err(error), _) => {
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
