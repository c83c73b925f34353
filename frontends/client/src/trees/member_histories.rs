//! Reads what one member has done to each log of a tree.

mod copies;

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{
    ChangeFilter, DirectoryEntry, Drive, DriveError, DriveResult, FileId, FileKind, MoveTracing, ReadOptions,
    TreeEntry, VersionInfo,
};
use meshdrive_core::path::DrivePath;

pub(super) use self::copies::find_conflict_source;
use self::copies::trace_copies;
use crate::trees::comparison::{has_same_attributes, has_same_directory_attributes, is_encrypted_again};
use crate::trees::displacements::is_displaced_name;
use crate::trees::restores::convert_version;
use crate::trees::{list_tree, stream_history};

const MAX_CONCURRENT_HISTORIES: usize = 128;

/// One name of one directory.
#[derive(Default)]
pub(super) struct LogHistory {
    /// Where it was listed.
    pub path: DrivePath,
    pub file_id: FileId,
    pub current: Option<DirectoryEntry>,
    /// The version before `run`, unless that is a deletion.
    pub past: Option<VersionInfo>,
    /// The member's last consecutive versions, oldest first.
    pub run: Vec<VersionInfo>,
    /// The versions after `run`, oldest first. Without a run, they are all of the period.
    pub later: Vec<VersionInfo>,
    /// The versions of the period before `run`, oldest first.
    pub earlier: Vec<VersionInfo>,
    /// The content that it had when the period began.
    pub initial_content_id: Option<String>,
    /// Each version of `run` that is a copy of a deleted file, with the versions that may be its source.
    pub copy_sources: Vec<(VersionInfo, Vec<VersionInfo>)>,
    /// Whether the record of the version before `run` has been collected.
    pub is_past_unknown: bool,
    /// Whether there is a run, and `current` equals `past`.
    pub is_as_before: bool,
}

impl LogHistory {
    /// Yields each version of the run with its predecessor.
    pub fn iterate_run(&self) -> impl Iterator<Item = (Option<&VersionInfo>, &VersionInfo)> {
        [self.past.as_ref()].into_iter().chain(self.run.iter().map(Some)).zip(&self.run)
    }

    /// Yields each directory that the run has deleted or replaced.
    pub fn iterate_deleted_directories(&self) -> impl Iterator<Item = &VersionInfo> {
        self.iterate_run().filter_map(|(base, version)| {
            let is_deleted = |base: &&VersionInfo| base.directory_id != version.directory_id;
            base.filter(|base| base.directory_id.is_some() && version.moved_to.is_none()).filter(is_deleted)
        })
    }

    /// Returns whether `current` equals `past`, apart from a new encryption.
    pub fn is_equal_to_past(&self) -> bool {
        let (Some(past), Some(current)) = (&self.past, &self.current) else {
            return self.past.is_none() && self.current.is_none();
        };
        let past = convert_listed_version(past);
        if past.kind != current.kind || past.kind == FileKind::File {
            return past.kind == current.kind
                && has_same_attributes(&past, current)
                && past.content_id == current.content_id;
        }
        // A restore of a directory whose ID cannot be reused copies its time, which `mkdir` does not.
        let is_moved_here = |info: &VersionInfo| {
            info.directory_id == current.directory_id
                && info.moved_from.as_ref().is_some_and(|path| !is_displaced_name(path))
        };
        let is_recreated =
            past.modified_ns == current.modified_ns && !self.run.iter().chain(&self.later).any(is_moved_here);
        has_same_directory_attributes(&past, current) && (past.directory_id == current.directory_id || is_recreated)
    }
}

/// The directories of a tree, and its logs with a version in the period.
#[derive(Default)]
pub(super) struct TreeHistory {
    pub logs: Vec<LogHistory>,
    /// The directories with a file that has no version in the period.
    pub occupied_directories: HashSet<DirectoryId>,
    /// The path of each directory above a root.
    pub root_parents: HashMap<DirectoryId, DrivePath>,
}

pub(super) fn parse_directory_id(text: &Option<String>) -> Option<DirectoryId> {
    text.as_ref()?.parse().ok()
}

pub(super) fn convert_listed_version(info: &VersionInfo) -> DirectoryEntry {
    DirectoryEntry { directory_id: info.directory_id.clone(), ..convert_version(info.clone()) }
}

impl TreeHistory {
    /// Reads the tree at `root`, and each directory that the member of `filter` has moved out of it.
    pub async fn read(
        drive: &dyn Drive,
        root: &DrivePath,
        filter: &ChangeFilter,
        options: ReadOptions,
    ) -> DriveResult<Self> {
        let (mut tree, mut roots, mut visited_ids) = (Self::default(), vec![root.clone()], HashSet::new());
        let mut located_ids = HashSet::new();
        while !roots.is_empty() {
            for root in std::mem::take(&mut roots) {
                tree.add_tree(drive, root, filter, &mut visited_ids, options).await?;
            }
            located_ids
                .extend(tree.logs.iter().filter_map(|log| parse_directory_id(&log.current.as_ref()?.directory_id)));
            for log in tree.logs.iter().filter(|log| log.run.first().is_some_and(|first| first.moved_to.is_some())) {
                let id = log.past.as_ref().and_then(|past| parse_directory_id(&past.directory_id));
                let Some(directory) = id.filter(|&id| located_ids.insert(id)) else { continue };
                match drive.locate_file(FileId(FileKey { directory, ..log.file_id.0 }), options.timeout).await {
                    Err(DriveError::NotFound { .. }) => {}
                    path => roots.push(path?),
                }
            }
        }
        trace_copies(drive, &mut tree.logs, filter, options).await?;
        Ok(tree)
    }

    async fn add_tree(
        &mut self,
        drive: &dyn Drive,
        root: DrivePath,
        filter: &ChangeFilter,
        visited_ids: &mut HashSet<FileId>,
        options: ReadOptions,
    ) -> DriveResult<()> {
        let options = ReadOptions { deleted: true, ..options };
        let info = drive.get_info(&root, options).await?;
        self.root_parents.insert(info.file_id.get_directory(), info.path.split_last().unwrap_or_default().0);
        let entry = DirectoryEntry { deleted: info.deleted, ..convert_listed_version(&info) };
        let root_item = (!root.is_root()).then(|| Ok(TreeEntry { path: info.path.clone(), entry }));
        let mut items = stream::iter(root_item).chain(list_tree(drive, info.path.clone(), true, options));
        let mut recent_logs = Vec::new();
        while let Some(item) = items.next().await {
            let TreeEntry { path, entry } = match item.map_err(DriveError::from) {
                // No directory has had the name of this file.
                Err(DriveError::PathConflict(_)) if info.kind == FileKind::File => continue,
                item => item?,
            };
            let (file_id, is_recent) = (entry.file_id, filter.is_recent(entry.saved_ns));
            if !is_recent && !entry.deleted && entry.kind == FileKind::File {
                self.occupied_directories.insert(file_id.get_directory());
            } else if is_recent && visited_ids.insert(file_id) {
                recent_logs.push((path, file_id));
            } else if !entry.deleted && visited_ids.insert(file_id) {
                self.logs.push(LogHistory { path, file_id, current: Some(entry), ..LogHistory::default() });
            }
        }
        let histories = stream::iter(recent_logs).map(|(path, id)| read_log(drive, path, id, filter, options));
        self.logs.extend(histories.buffer_unordered(MAX_CONCURRENT_HISTORIES).try_collect::<Vec<_>>().await?);
        Ok(())
    }
}

async fn read_log(
    drive: &dyn Drive,
    path: DrivePath,
    file_id: FileId,
    filter: &ChangeFilter,
    options: ReadOptions,
) -> DriveResult<LogHistory> {
    let history_options =
        ReadOptions { file_key: Some(file_id.0), moves: MoveTracing::Link, newest_first: true, ..options };
    let mut versions = stream_history(drive, path.clone(), history_options);
    let (mut log, mut earlier) = (LogHistory { path, file_id, ..LogHistory::default() }, None);
    while earlier.is_none()
        && let Some(version) = versions.try_next().await?
    {
        if log.run.is_empty() && log.later.is_empty() && !version.deleted {
            log.current = Some(convert_listed_version(&version));
        }
        // An interrupted restore may have renamed one of the member's directories, and its repetition must find that.
        let is_displaced =
            version.directory_id.is_some() && version.moved_from.is_some() && is_displaced_name(&version.path);
        let is_recent = filter.is_recent(version.saved_ns);
        if is_recent && (filter.matches_member(&version.member) || is_displaced) {
            log.run.push(version);
        } else if is_recent && log.run.is_empty() {
            log.later.push(version);
        } else {
            earlier = Some(version);
        }
    }
    let mut next_version = earlier.clone();
    while let Some(version) = next_version.take_if(|version| filter.is_recent(version.saved_ns)) {
        log.earlier.push(version);
        next_version = versions.try_next().await?;
    }
    log.initial_content_id = next_version.and_then(|version| version.content_id);
    log.earlier.reverse();
    log.run.reverse();
    log.later.reverse();
    let Some(first) = log.run.first() else { return Ok(log) };
    log.is_past_unknown = earlier.is_none() && first.version > 1;
    log.past = earlier.filter(|version| !version.deleted);
    log.is_as_before = !log.is_past_unknown && log.is_equal_to_past();
    if let Some((past, current)) = log.past.as_ref().zip(log.current.as_ref())
        && log.later.last().or(log.run.last()).is_some_and(|newest| newest.key_version != past.key_version)
        && !log.is_as_before
    {
        let (past, options) = (convert_listed_version(past), ReadOptions { deleted: false, ..options });
        log.is_as_before = [past.kind, current.kind] == [FileKind::File; 2]
            && has_same_attributes(&past, current)
            && is_encrypted_again(drive, &log.path, &past, current, options).await == Ok(true);
    }
    Ok(log)
}
