//! Downloads a pinned file, and makes it the version that stays readable offline.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, PathHash, Version};
use meshdrive_drive::{DriveError, DriveResult};
use meshdrive_gossip::ReadPolicy;
use meshdrive_namespace::FileVersion;

use crate::pins::pinned_trees::{PinnedFile, SweepGuard};
use crate::pins::{PEEK, Pins};
use crate::reading::{OpenContent, convert_content_error};

/// Local and synced versions that must be shown together.
type DownloadedFiles = BTreeMap<(PathHash, FileKey), (FileVersion, SweepGuard)>;

impl Pins {
    /// Makes `pin` keep the newest version of `file_key`, which is at least `min_version`, and returns that version.
    ///
    /// Showing one part of a file set or move hides the older versions of the other parts, so it updates those too.
    pub(super) async fn update_file(
        &self,
        pin: PathHash,
        file_key: FileKey,
        min_version: Version,
        timeout: Duration,
    ) -> DriveResult<Version> {
        let mut files = DownloadedFiles::new();
        let mut unvisited = vec![(pin, file_key, min_version)];
        while let Some((pin, file_key, min_version)) = unvisited.pop() {
            if files.get(&(pin, file_key)).is_some_and(|(version, _)| version.entry.version >= min_version) {
                continue;
            }
            let (version, guard) = self.download_file(pin, file_key, min_version, timeout).await?;
            for (part_key, part_version) in self.catalog.list_unshown_parts(file_key, &version.entry) {
                let pins = self.list_outdated_pins(part_key, part_version);
                unvisited.extend(pins.into_iter().map(|pin| (pin, part_key, part_version)));
            }
            files.insert((pin, file_key), (version, guard));
        }
        let version = files[&(pin, file_key)].0.entry.version;
        self.record_files(files);
        self.environment.database.sync().await?;
        Ok(version)
    }

    /// Returns the pins with a version of `file_key` that reads may return only until `version` is shown.
    pub(super) fn list_outdated_pins(&self, file_key: FileKey, version: Version) -> Vec<PathHash> {
        let active = self.active.lock();
        let versions = self.catalog.get_floor_version(file_key)..version;
        let is_outdated =
            |&pin: &PathHash| self.trees.get_file(pin, file_key).is_some_and(|file| versions.contains(&file.version));
        active.keys().copied().filter(is_outdated).collect()
    }

    async fn download_file(
        &self,
        pin: PathHash,
        file_key: FileKey,
        min_version: Version,
        timeout: Duration,
    ) -> DriveResult<(FileVersion, SweepGuard)> {
        let version = self.namespace.read_version(file_key, ReadPolicy { min_version, timeout, ..PEEK }).await?;
        let version =
            version.ok_or_else(|| DriveError::Unavailable(format!("version {min_version} is not exposed")))?;
        let progress = self.active.lock().get(&pin).map(|active| active.progress.clone());
        let local_bytes = AtomicU64::new(0);
        let add_bytes = |size| {
            if let Some(progress) = &progress
                && let Some(file) = progress.lock().pending.get_mut(&file_key)
            {
                file.local_bytes = file.local_bytes.max(local_bytes.fetch_add(size, Ordering::Relaxed) + size);
            }
        };
        let content = OpenContent::open(&self.swarm, &version, Priority::Bulk, timeout);
        if let Some(content) = &content {
            content.fetch_range(0..content.tree.size, add_bytes).await?;
        }
        let guard = self.trees.retain_tree(content.as_ref().map(|content| content.tree.root)).await;
        Ok((version, guard.map_err(convert_content_error)?))
    }

    /// Holds the lock of the active pins, so that a removed pin gets no new row, and a floor changes together with its row.
    fn record_files(&self, files: DownloadedFiles) {
        let active = self.active.lock();
        for ((pin, file_key), (version, guard)) in files {
            let Some(active_pin) = active.get(&pin).filter(|_| version.is_file()) else { continue };
            let root = version.entry.content.as_ref().map(|content| content.root);
            let file = PinnedFile { file_key, version: version.entry.version, size: version.manifest.size, root };
            let mut progress = active_pin.progress.lock();
            let replaced = self.trees.get_file(pin, file_key);
            if replaced.as_ref().is_none_or(|replaced| replaced.version < file.version) {
                self.catalog.record_shown(file_key, version.entry);
                self.trees.put_file(pin, &file, guard);
                progress.replace_file(file_key, replaced.map_or(0, |replaced| replaced.size), file.size);
            }
        }
    }
}
