//! Answers the reads of a disconnected peer from the previous tree of a replaced directory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash, Version};
use meshdrive_core::interface::{
    Consistency, DirectoryPage, DriveError, DriveResult, DriveStream, FileReader, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::ListedEntry;
use meshdrive_metadata::namespace::FileVersion;

use crate::Services;
use crate::pins::Pins;
use crate::pins::previous_trees::{LinkState, PreviousEntry, TreeId, get_directory_id};

/// A version in a previous tree.
struct PreviousVersion {
    tree: TreeId,
    version: FileVersion,
    info: VersionInfo,
}

impl Pins {
    /// Returns the logs of the names of `path` under the local heads, up to the first that has no directory.
    fn list_local_links(&self, path: &DrivePath) -> Vec<FileKey> {
        let mut directory = Some(DirectoryId::ROOT);
        let resolve_name = |name| {
            let link = self.namespace.resolve_child(directory?, name).ok()?;
            directory = self.get_newest_entry(link).as_ref().and_then(get_directory_id);
            Some(link)
        };
        path.iterate_names().map_while(resolve_name).collect()
    }

    pub(super) fn list_pins_where(&self, is_selected: impl Fn(&DrivePath) -> bool) -> Vec<PathHash> {
        self.active.lock().iter().filter(|(_, active)| is_selected(&active.path)).map(|(&pin, _)| pin).collect()
    }

    /// Resolves `path` in the previous tree of the topmost directory on it that another has replaced, if there is one.
    fn resolve_previous_path(&self, path: &DrivePath) -> Option<DriveResult<PreviousVersion>> {
        let pins = self.list_pins_where(|pinned| path.starts_with(pinned));
        if pins.is_empty() || self.preserve_trees().is_empty() {
            return None;
        }
        let links = self.list_local_links(path);
        let mut trees =
            links.iter().enumerate().flat_map(|(depth, &link)| pins.iter().map(move |&pin| (depth, (pin, link))));
        trees.find_map(|(depth, tree)| {
            let row = self.get_directory(tree).filter(|row| matches!(row.state, LinkState::Preserved(_)))?;
            self.get_newest_entry(row.link).as_ref().and_then(get_directory_id)?;
            let top = PreviousEntry { file_key: row.link, entry: row.entry, is_available: true };
            Some(self.walk_previous_tree(tree, top, path, depth))
        })
    }

    /// Resolves the names of `path` after the one at `depth`, which has the entry `top`.
    fn walk_previous_tree(
        &self,
        tree: TreeId,
        top: PreviousEntry,
        path: &DrivePath,
        depth: usize,
    ) -> DriveResult<PreviousVersion> {
        let build_not_found =
            || DriveError::NotFound { detail: format!("{:?} does not exist", path.as_str()), version: None };
        let build_unavailable = || DriveError::Unavailable(format!("the pin does not have {:?}", path.as_str()));
        let parent = path.iterate_names().take(depth).try_fold(DrivePath::ROOT, |parent, name| parent.join(name))?;
        let (mut version, mut info) = self.namespace.describe_entry(&parent, top.file_key, top.entry)?;
        for name in path.iterate_names().skip(depth + 1) {
            let file_key =
                self.namespace.resolve_child(version.get_directory_id().ok_or_else(build_not_found)?, name)?;
            let row = match self.get_previous_entry(tree, file_key) {
                Some(row) if row.entry.kind == EntryKind::Tombstone => return Err(build_not_found()),
                Some(row) if row.is_available => row,
                // A client may have seen a file that the pin did not have yet.
                None if self.metadata_reader.get_watermark_version(file_key) == 0 => return Err(build_not_found()),
                None if self.get_newest_entry(file_key).is_some_and(|entry| entry.kind == EntryKind::Tombstone) => {
                    return Err(build_not_found());
                }
                _ => return Err(build_unavailable()),
            };
            (version, info) = self.namespace.describe_entry(&info.path, file_key, row.entry)?;
        }
        Ok(PreviousVersion { tree, version, info })
    }

    /// Records that a read has found no file at `path`, or the tombstone `version`. No pin may then serve an earlier one.
    async fn record_absence(&self, path: &DrivePath, version: Option<Version>) {
        if self.list_pins_where(|pinned| path.starts_with(pinned)).is_empty() {
            return;
        }
        let link = self.list_local_links(path).into_iter().nth(path.iterate_names().count().saturating_sub(1));
        if let Some((link, version)) = link.zip(version)
            && self.metadata_reader.get_pinned_entry(link).is_some_and(|pinned| pinned.version < version)
            && self.get_newest_entry(link).is_some_and(|newest| newest.version >= version)
        {
            self.metadata_reader.raise_watermark(link, version);
            self.namespace.sync_watermarks().await;
        }
        // The top of a tree is no entry of it, and still exists.
        if let Some(Ok(PreviousVersion { tree, version, .. })) = self.resolve_previous_path(path)
            && self.withdraw_previous_entry(tree, version.file_key)
            && let Err(error) = self.environment.database.sync().await
        {
            tracing::debug!(%error, "cannot sync the change of a previous tree");
        }
    }

    /// Ends the previous trees on `path`, where a client has saved or leased something. No later read may show what preceded that.
    pub async fn record_write(&self, path: &DrivePath) {
        self.end_previous_trees(path, None).await;
    }

    /// With `file_id`, the trees end only if `path` now leads to that file.
    async fn end_previous_trees(&self, path: &DrivePath, file_id: Option<&str>) {
        let pins = self.list_pins_where(|pinned| path.starts_with(pinned) || pinned.starts_with(path));
        if pins.is_empty() || self.preserve_trees().is_empty() {
            return;
        }
        let links = self.list_local_links(path);
        if file_id.is_some_and(|file_id| links.last().is_none_or(|link| link.to_string() != file_id)) {
            return;
        }
        let trees = pins.iter().flat_map(|&pin| links.iter().map(move |&link| (pin, link)));
        if trees.filter(|&tree| self.end_previous_tree(tree)).count() > 0
            && let Err(error) = self.environment.database.sync().await
        {
            tracing::debug!(%error, "cannot sync the end of a previous tree");
        }
    }
}

impl Services {
    /// Returns the answer of a previous tree to a read of `path`, if `options` permit it.
    fn find_previous_version(&self, path: &DrivePath, options: ReadOptions) -> Option<DriveResult<PreviousVersion>> {
        let permits_pinned = match options.consistency {
            Consistency::Offline => true,
            Consistency::Local => options.prefer_pinned && self.metadata_reader.list_unsynced_shards().is_empty(),
            Consistency::Latest => false,
        };
        if !permits_pinned || options.min_version > 0 || options.at.is_some() || options.deleted {
            return None;
        }
        let result = self.pins.resolve_previous_path(path)?;
        let roster = self.roster.get_roster();
        let is_connected = roster
            .iterate_servers()
            .any(|server| server.id != self.environment.peer_id && self.liveness.is_live(server.id));
        let is_selected = |PreviousVersion { version, .. }: &PreviousVersion| {
            options.version == Some(version.entry.version)
                && options.file_key.map_or(!is_connected, |file_key| file_key == version.file_key)
        };
        let is_answer = match options.version.is_some() || options.file_key.is_some() {
            true => result.as_ref().is_ok_and(is_selected),
            false => !is_connected,
        };
        is_answer.then_some(result)
    }

    /// Describes `path`, if a previous tree answers the read.
    pub fn describe_previous_version(
        &self,
        path: &DrivePath,
        options: ReadOptions,
    ) -> Option<DriveResult<VersionInfo>> {
        Some(self.find_previous_version(path, options)?.map(|previous| previous.info))
    }

    /// Lists `path`, if a previous tree answers the read.
    pub async fn list_previous_directory(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        options: ReadOptions,
    ) -> Option<DriveResult<DirectoryPage>> {
        let previous = self.find_previous_version(path, options)?;
        let list_directory = async {
            let PreviousVersion { tree, version, .. } = previous?;
            let list_entries = |directory, after, limit| {
                let rows = self.pins.list_previous_entries(tree, directory, after, limit).into_iter();
                rows.map(|PreviousEntry { file_key, entry, is_available }| ListedEntry {
                    file_key,
                    entry,
                    is_available,
                    lease: None,
                })
                .collect()
            };
            self.namespace.describe_stored_page(path, &version, page, list_entries, options.timeout).await
        };
        let result = list_directory.await;
        // The tree may have ended while its rows were read.
        self.find_previous_version(path, options).map(|_| result)
    }

    /// Like [`Services::open_file`], but a previous tree may answer, and a read of its successor ends it.
    pub async fn open_pinned_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        let Some(previous) = self.find_previous_version(path, options) else {
            let result = self.open_file(path, options).await;
            let is_newest = options.version.is_none() && options.at.is_none();
            if is_newest && let Err(DriveError::NotFound { version, .. }) = &result {
                self.pins.record_absence(path, *version).await;
            }
            return Ok(Arc::new(ObservedReader { reader: result?, pins: self.pins.clone(), path: path.clone() }));
        };
        let PreviousVersion { version, info, .. } = previous?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!("{:?} is a directory, not a file", path.as_str())));
        }
        Ok(self.open_version(version, info, false))
    }
}

/// Ends the previous trees on `path` before it returns content.
struct ObservedReader {
    reader: Arc<dyn FileReader>,
    pins: Arc<Pins>,
    path: DrivePath,
}

impl ObservedReader {
    async fn record_delivery(&self, stream: DriveStream<Bytes>) -> DriveResult<DriveStream<Bytes>> {
        self.pins.end_previous_trees(&self.path, Some(&self.get_info().file_id)).await;
        Ok(stream)
    }
}

#[async_trait]
impl FileReader for ObservedReader {
    fn get_info(&self) -> &VersionInfo {
        self.reader.get_info()
    }

    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.record_delivery(self.reader.read_range(range, timeout).await?).await
    }

    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.record_delivery(self.reader.stream_range(range, timeout).await?).await
    }
}
