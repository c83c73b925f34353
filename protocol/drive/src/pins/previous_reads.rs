//! Answers the reads of a disconnected peer from the previous tree of a replaced directory.
//!
//! A reply about a path at, above or below a pin either comes from that tree or ends it, so no read goes backward.

use std::sync::Arc;

use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash, Version};
use meshdrive_core::interface::{
    Consistency, DirectoryPage, DriveError, DriveResult, FileId, FileReader, PageRequest, ReadOptions, VersionInfo,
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

    /// Returns the pins at, above and below `path`.
    fn list_overlapping_pins(&self, path: &DrivePath) -> Vec<PathHash> {
        self.list_pins_where(|pinned| path.starts_with(pinned) || pinned.starts_with(path))
    }

    /// Resolves `path` in the previous tree of the topmost directory on it that another has replaced, if there is one.
    fn resolve_previous_path(&self, path: &DrivePath) -> Option<DriveResult<PreviousVersion>> {
        let covering_pins = self.list_pins_where(|pinned| path.starts_with(pinned));
        if !covering_pins.is_empty() {
            return self.resolve_in_pins(path, &covering_pins);
        }
        // Of a directory above a pin, a tree has only the entry.
        let resolve_ancestor = |pin| self.resolve_in_pins(path, &[pin]).filter(Result::is_ok);
        self.list_overlapping_pins(path).into_iter().find_map(resolve_ancestor)
    }

    fn resolve_in_pins(&self, path: &DrivePath, pins: &[PathHash]) -> Option<DriveResult<PreviousVersion>> {
        if self.preserve_trees().is_empty() {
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

    /// Records that a read has found the tombstone `version` at `path`. No pin may then serve an earlier one.
    fn record_absence(&self, path: &DrivePath, version: Version) {
        if self.list_pins_where(|pinned| path.starts_with(pinned)).is_empty() {
            return;
        }
        let link = self.list_local_links(path).into_iter().nth(path.iterate_names().count().saturating_sub(1));
        if let Some(link) = link
            && self.metadata_reader.get_pinned_entry(link).is_some_and(|pinned| pinned.version < version)
            && self.get_newest_entry(link).is_some_and(|newest| newest.version >= version)
        {
            self.metadata_reader.raise_watermark(link, version);
        }
    }

    /// Ends the previous trees on `path`, whose state a client is about to see. Returns whether there were any; the
    /// reply must then wait for `sync_watermarks`.
    pub fn record_observation(&self, path: &DrivePath) -> bool {
        let pins = self.list_overlapping_pins(path);
        if pins.is_empty() || self.preserve_trees().is_empty() {
            return false;
        }
        let links = self.list_local_links(path);
        let trees = pins.iter().flat_map(|&pin| links.iter().map(move |&link| (pin, link)));
        trees.filter(|&tree| self.record_link_observation(tree)).count() > 0
    }

    /// Calls [`Self::record_observation`] unless `result` says nothing about the state of `path`.
    pub fn record_reply<T>(&self, path: &DrivePath, result: &DriveResult<T>) {
        use DriveError::{NotFound, PathConflict, PreconditionRequired, StaleVersion};
        if matches!(result, Ok(_) | Err(NotFound { .. } | PathConflict(_) | PreconditionRequired(_) | StaleVersion(_)))
        {
            self.record_observation(path);
        }
    }

    /// Like [`Self::record_reply`], for a read whose success `list_versions` describes.
    ///
    /// A read of the past, or of a file ID, says nothing about `path` unless it returns what is there now.
    pub fn record_read<T>(
        &self,
        path: &DrivePath,
        options: ReadOptions,
        result: &DriveResult<T>,
        list_versions: impl Fn(&T) -> &[VersionInfo],
    ) {
        if options.at.is_none() && options.file_key.is_none() {
            return self.record_reply(path, result);
        }
        for version in result.iter().flat_map(list_versions) {
            self.record_past_version(path, version.file_id, version.directory_id.as_deref());
        }
    }

    /// Calls [`Self::record_observation`] if `path` now leads to the log `file_id`, and to `directory_id` if that is given.
    fn record_past_version(&self, path: &DrivePath, file_id: FileId, directory_id: Option<&str>) {
        if self.list_overlapping_pins(path).is_empty() || self.preserve_trees().is_empty() {
            return;
        }
        let Some(link) = self.list_local_links(path).pop().filter(|link| *link == file_id.0) else { return };
        let current_id = self.get_newest_entry(link).as_ref().and_then(get_directory_id).map(|id| id.to_string());
        if directory_id.is_none() || directory_id == current_id.as_deref() {
            self.record_observation(path);
        }
    }

    /// Returns the trees of the directories that have left their names in the directory at `path`.
    fn list_child_trees(&self, path: &DrivePath) -> Vec<TreeId> {
        let directory = match self.list_local_links(path).last() {
            Some(&link) => self.get_newest_entry(link).as_ref().and_then(get_directory_id),
            None => Some(DirectoryId::ROOT),
        };
        self.preserve_trees().into_iter().filter(|(_, link)| Some(link.directory) == directory).collect()
    }
}

impl Services {
    /// Returns whether `options` permit an answer for `path` from a previous tree.
    fn permits_previous_tree(&self, path: &DrivePath, options: ReadOptions) -> bool {
        let is_recent_enough = match options.consistency {
            Consistency::Offline => true,
            Consistency::Local => self.metadata_reader.has_caught_up(self.roster.get_roster().get_path_scope(path)),
            Consistency::Latest => false,
        };
        is_recent_enough && options.min_version == 0 && options.at.is_none() && !options.deleted
    }

    /// Returns whether servers can answer for `path`. After a start, a live one may lack the quorum that this needs.
    fn is_connected(&self, path: &DrivePath) -> bool {
        let roster = self.roster.get_roster();
        let is_other_live = |id| id != self.environment.peer_id && self.liveness.is_live(id);
        roster.iterate_servers().any(|server| is_other_live(server.id))
            && self.metadata_reader.has_caught_up(roster.get_path_scope(path))
    }

    /// Refuses a read of the history of `path` while a previous tree answers for it. The tree has no history, and an
    /// answer from its successor would end it.
    pub fn check_history_read(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<()> {
        if options.file_key.is_none() && self.pins.resolve_previous_path(path).is_some() && !self.is_connected(path) {
            return Err(DriveError::Unavailable(format!("the pin has no history of {:?}", path.as_str())));
        }
        Ok(())
    }

    /// Returns the answer of a previous tree to a read of `path`, if `options` permit it.
    fn find_previous_version(&self, path: &DrivePath, options: ReadOptions) -> Option<DriveResult<PreviousVersion>> {
        if options.deleted
            && let Err(error) = self.check_history_read(path, options)
        {
            return Some(Err(error));
        }
        let result = self.pins.resolve_previous_path(path).filter(|_| self.permits_previous_tree(path, options))?;
        let is_connected = self.is_connected(path);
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

    /// Lists `path` from a previous tree, or else from the heads.
    pub async fn list_pinned_directory(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage> {
        if !self.pins.list_pins_where(|pinned| path.starts_with(pinned)).is_empty()
            && let Some(result) = self.list_previous_directory(path, page, options).await
        {
            return result;
        }
        let result = self.namespace.list_selection(path, page, options.into(), self.build_read_policy(path, options));
        let mut result = result.await;
        if self.pins.list_overlapping_pins(path).is_empty() || self.pins.preserve_trees().is_empty() {
            return result;
        }
        if options.at.is_some() {
            for entry in result.iter().flat_map(|listing| &listing.entries) {
                let Ok(child) = path.join(&entry.name) else { continue };
                self.pins.record_past_version(&child, entry.file_id, entry.directory_id.as_deref());
            }
            return result;
        }
        let mut trees = self.pins.list_child_trees(path);
        match &mut result {
            Ok(listing) if self.permits_previous_tree(path, options) && !self.is_connected(path) => {
                self.substitute_previous_entries(path, listing, options).await?;
                trees.retain(|&(_, link)| {
                    self.pins.get_newest_entry(link).as_ref().and_then(get_directory_id).is_none()
                });
            }
            Ok(_) => _ = self.pins.record_observation(path),
            Err(_) => {
                self.pins.record_reply(path, &result);
                trees.clear();
            }
        }
        trees.into_iter().for_each(|tree| _ = self.pins.record_link_observation(tree));
        result
    }

    /// Replaces each entry of `listing`, a page of `path`, by what a previous tree answers for it.
    async fn substitute_previous_entries(
        &self,
        path: &DrivePath,
        listing: &mut DirectoryPage,
        options: ReadOptions,
    ) -> DriveResult<()> {
        for entry in std::mem::take(&mut listing.entries) {
            let previous = path.join(&entry.name).ok().and_then(|child| self.pins.resolve_previous_path(&child));
            listing.entries.extend(match previous {
                Some(Ok(previous)) => self.namespace.describe_stored_entry(previous.version, options.timeout).await?,
                Some(Err(DriveError::NotFound { .. })) => None,
                _ => Some(entry),
            });
        }
        Ok(())
    }

    /// Lists `path`, if a previous tree answers the read.
    async fn list_previous_directory(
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
            if is_newest && let Err(DriveError::NotFound { version: Some(version), .. }) = result {
                self.pins.record_absence(path, version);
            }
            self.pins.record_read(path, options, &result, |reader| std::slice::from_ref(reader.get_info()));
            self.namespace.sync_watermarks().await;
            return result;
        };
        let PreviousVersion { version, info, .. } = previous?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!("{:?} is a directory, not a file", path.as_str())));
        }
        Ok(self.open_version(version, info, false))
    }
}
