//! Downloads a pinned file, and makes it the version that stays readable offline.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::content::TreeRoot;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, PathHash, Version};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_metadata::gossip::ReadPolicy;
use meshdrive_metadata::namespace::FileVersion;

use crate::pins::pinned_files::PinnedFile;
use crate::pins::pinned_trees::SweepGuard;
use crate::pins::{ActivePin, PEEK, Pins};
use crate::reading::{OpenContent, convert_content_error};

/// A local and synced version.
struct DownloadedFile {
    version: FileVersion,
    guard: SweepGuard,
    /// The pinned tree with which it shares its other objects.
    known_root: Option<TreeRoot>,
    /// The space that its download took.
    byte_count: u64,
}

/// Versions that must be returned together.
type DownloadedFiles = BTreeMap<(PathHash, FileKey), DownloadedFile>;

pub(super) enum UpdateError {
    /// The update needs this many bytes of free space. No chunk of the file that does not fit was fetched.
    DoesNotFit(u64),
    Failed(DriveError),
}

impl<E: Into<DriveError>> From<E> for UpdateError {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Pins {
    /// Makes `pin` keep the newest version of `file_key`, which is at least `min_version`, and returns that version.
    ///
    /// Showing one part of a file set or move hides the older versions of the other parts, so it updates those too, and
    /// adds the new ones.
    pub(super) async fn update_file(
        &self,
        pin: PathHash,
        file_key: FileKey,
        min_version: Version,
        timeout: Duration,
    ) -> Result<Version, UpdateError> {
        loop {
            let lost_count = self.store.get_lost_pin_count();
            let files = self.download_parts(pin, file_key, min_version, timeout).await?;
            let version = files[&(pin, file_key)].version.entry.version;
            if self.record_files(files, lost_count) {
                self.environment.database.sync().await?;
                return Ok(version);
            }
        }
    }

    /// Makes `pin` keep `version`, whose content is on this peer, unless it has a later one.
    pub(super) async fn pin_local_version(&self, pin: PathHash, version: FileVersion) -> DriveResult<()> {
        let (lost_count, root) =
            (self.store.get_lost_pin_count(), version.entry.content.as_ref().map(|content| content.root));
        let guard = self.trees.retain_tree(root, None).await.map_err(convert_content_error)?;
        let key = (pin, version.file_key);
        self.record_files(
            [(key, DownloadedFile { version, guard, known_root: None, byte_count: 0 })].into(),
            lost_count,
        );
        Ok(self.environment.database.sync().await?)
    }

    async fn download_parts(
        &self,
        pin: PathHash,
        file_key: FileKey,
        min_version: Version,
        timeout: Duration,
    ) -> Result<DownloadedFiles, UpdateError> {
        let mut files = DownloadedFiles::new();
        let mut unvisited = vec![(pin, file_key, min_version)];
        while let Some((pin, file_key, min_version)) = unvisited.pop() {
            if files.get(&(pin, file_key)).is_some_and(|file| file.version.entry.version >= min_version) {
                continue;
            }
            let file = match self.download_file(pin, file_key, min_version, timeout).await {
                Err(UpdateError::DoesNotFit(byte_count)) => {
                    let earlier_byte_count: u64 = files.values().map(|file| file.byte_count).sum();
                    return Err(UpdateError::DoesNotFit(earlier_byte_count + byte_count));
                }
                result => result?,
            };
            let entry = &file.version.entry;
            let own_parts = self.metadata_reader.list_other_parts(file_key, entry).into_iter();
            let mut parts = self.metadata_reader.list_unreturned_parts(file_key, entry);
            parts.extend(self.metadata_reader.list_unsettled_parts(file_key, entry));
            parts.extend(own_parts.filter(|(part_key, _)| !part_key.is_internal()));
            for (part_key, part_version) in parts {
                let pins = self.list_pins_without_part(part_key, part_version);
                unvisited.extend(pins.into_iter().map(|pin| (pin, part_key, part_version)));
            }
            files.insert((pin, file_key), file);
        }
        Ok(files)
    }

    /// Makes the moves and file sets up to `tombstone` pass offline, unless a pin's download of another part will.
    ///
    /// Otherwise the visibility filter could need a server later, and the name would be listed as unavailable.
    pub(super) fn record_tombstone(&self, file_key: FileKey, tombstone: &Entry) {
        let parts = self.metadata_reader.list_unreturned_parts(file_key, tombstone);
        let needs_download = |&(part_key, version): &(FileKey, Version)| {
            let is_deleted = |newest: Entry| newest.version >= version && newest.is_tombstone();
            !self.get_newest_entry(part_key).is_some_and(is_deleted)
                && !self.list_pins_without_part(part_key, version).is_empty()
        };
        if !parts.is_empty() && !parts.iter().any(needs_download) {
            self.metadata_reader.record_returned(file_key, tombstone.clone());
        }
    }

    /// Returns the pins that cover `file_key`, and have neither `version` nor a later one.
    pub(super) fn list_pins_without_part(&self, file_key: FileKey, version: Version) -> Vec<PathHash> {
        let newest = self.get_newest_entry(file_key);
        if newest.as_ref().is_some_and(|entry| self.metadata_reader.may_be_lost(entry)) {
            return Vec::new();
        }
        let is_file = newest.is_some_and(|entry| entry.kind == EntryKind::File);
        let lacks_part = |&(&pin, active): &(&PathHash, &ActivePin)| match self.trees.get_file(pin, file_key) {
            Some(file) => file.version < version,
            None => {
                let ancestor = active.progress.lock().ancestor;
                is_file && ancestor.is_some_and(|ancestor| self.covers_file(ancestor, file_key))
            }
        };
        self.active
            .lock()
            .iter()
            .filter(|(_, active)| !active.has_moved())
            .filter(lacks_part)
            .map(|(&pin, _)| pin)
            .collect()
    }

    /// Returns the pins with a version of `file_key` that reads may return only until `version` is returned.
    pub(super) fn list_outdated_pins(&self, file_key: FileKey, version: Version) -> Vec<PathHash> {
        let active = self.active.lock();
        let versions = self.metadata_reader.get_watermark_version(file_key)..version;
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
    ) -> Result<DownloadedFile, UpdateError> {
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
        let known_root = self.get_intact_root(pin, file_key);
        let Some(OpenContent { tree, download }) =
            OpenContent::open(&self.block_service, &version, Priority::Bulk, timeout)
        else {
            return Ok(DownloadedFile { version, guard: SweepGuard::default(), known_root: None, byte_count: 0 });
        };
        let chunks = download.list_new_chunks(&tree, 0..tree.size, known_root).await.map_err(convert_content_error)?;
        let byte_count = self.space.count_needed_bytes(&chunks).await;
        let _reservation = self.space.reserve_bytes(byte_count).ok_or(UpdateError::DoesNotFit(byte_count))?;
        add_bytes(tree.size - chunks.iter().map(|chunk| chunk.size).sum::<u64>());
        download.fetch_chunks(&chunks, &|index| add_bytes(chunks[index].size)).await.map_err(convert_content_error)?;
        let guard = self.trees.retain_tree(Some(tree.root), known_root).await.map_err(convert_content_error)?;
        Ok(DownloadedFile { version, guard, known_root, byte_count })
    }

    /// Records all of `files`, or returns false if one may lack an object: because the store has lost one since
    /// `lost_count`, or because the tree with which it shares objects is no longer pinned.
    ///
    /// Holds the lock of the active pins, so that a removed pin gets no new row, and a read watermark changes together
    /// with its row.
    fn record_files(&self, files: DownloadedFiles, lost_count: u64) -> bool {
        self.preserve_trees();
        let active = self.active.lock();
        let is_complete = |(&(pin, file_key), file): (&(PathHash, FileKey), &DownloadedFile)| {
            let is_base_or_newer =
                |row: PinnedFile| row.root == file.known_root || row.version >= file.version.entry.version;
            file.known_root.is_none() || self.trees.get_file(pin, file_key).is_some_and(is_base_or_newer)
        };
        if self.store.get_lost_pin_count() != lost_count || !files.iter().all(is_complete) {
            return false;
        }
        for ((pin, file_key), DownloadedFile { version, guard, known_root, .. }) in files {
            let Some(active_pin) = active.get(&pin).filter(|active| version.is_file() && !active.has_moved()) else {
                continue;
            };
            let root = version.entry.content.as_ref().map(|content| content.root);
            let file = PinnedFile { file_key, version: version.entry.version, size: version.manifest.size, root };
            let mut progress = active_pin.progress.lock();
            let replaced = self.trees.get_file(pin, file_key);
            let is_repair = known_root.is_none() && progress.damaged.contains_key(&file_key);
            let is_outdated = |row: &PinnedFile| row.version < file.version || is_repair && row.version == file.version;
            if replaced.as_ref().is_none_or(is_outdated) {
                if let Some(pending) = progress.pending.get_mut(&file_key) {
                    pending.may_be_successor &= pending.part_version > file.version;
                }
                self.metadata_reader.record_pinned(file_key, &version.entry);
                self.metadata_reader.record_returned(file_key, version.entry);
                self.trees.put_file(pin, &file, guard);
                progress.replace_file(file_key, replaced.map_or(0, |replaced| replaced.size), file.size);
            }
        }
        true
    }
}
