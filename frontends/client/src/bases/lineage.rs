//! Finds the files and directories that an entry succeeds. A rename and the replacement of a directory both give content
//! another file ID.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures::TryStreamExt;
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, DriveResult, FileKind, HistoryPage, MoveTracing, PageRequest, ReadOptions,
    VersionInfo,
};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::lock_files::is_lock_file;
use crate::trees::{TreeEntry, list_tree};

/// The length of the first page of a history. Later ones are as long as the peer allows.
const FIRST_PAGE_LENGTH: usize = 64;
/// The most pages that one search reads.
const MAX_PAGE_COUNT: usize = 8;

/// The versions at the path of an entry and at its earlier ones.
#[derive(Default)]
pub struct Trace {
    /// Those of one request are newest first.
    pub versions: Vec<VersionInfo>,
    /// False if the search has stopped at its bound.
    pub is_complete: bool,
}

impl Trace {
    /// Returns the content ID that the history has for `version`. One that was built from a directory listing has none.
    pub fn find_content_id(&self, version: &VersionInfo) -> Option<&Option<String>> {
        self.versions.iter().find(|listed| listed.etag == version.etag).map(|listed| &listed.content_id)
    }
}

/// Searches the histories of a drive.
#[derive(Clone, Copy)]
pub struct Lineage<'a> {
    /// The drive.
    pub drive: &'a dyn Drive,
    /// The timeout of each request.
    pub timeout: Duration,
}

/// Returns `None` if `result` says that the path has no such entry.
pub fn ignore_absence<T>(result: DriveResult<T>) -> DriveResult<Option<T>> {
    match result {
        Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Lineage<'_> {
    fn create_options(self) -> ReadOptions {
        ReadOptions { timeout: self.timeout, ..ReadOptions::default() }
    }

    /// Returns one page of the history of `entry`, newest first.
    pub async fn read_page(
        self,
        entry: &VersionInfo,
        moves: MoveTracing,
        cursor: Option<String>,
    ) -> DriveResult<HistoryPage> {
        let page = PageRequest { limit: cursor.is_none().then_some(FIRST_PAGE_LENGTH), cursor };
        let options =
            ReadOptions { moves, newest_first: true, file_key: Some(entry.file_id.0), ..self.create_options() };
        self.drive.list_history(&entry.path, page, options).await
    }

    /// Returns every version at the path of `entry`, and at each path from which one of them was renamed.
    pub async fn trace_entry(self, entry: &VersionInfo) -> DriveResult<Trace> {
        let (mut requests, mut file_ids) = (VecDeque::from([(entry.clone(), None)]), HashSet::from([entry.file_id]));
        let mut versions = Vec::new();
        for _ in 0..MAX_PAGE_COUNT {
            let Some((entry, cursor)) = requests.pop_front() else { break };
            let Some(page) = ignore_absence(self.read_page(&entry, MoveTracing::Follow, cursor).await)? else {
                continue;
            };
            requests.extend(page.next_cursor.map(|cursor| (entry, Some(cursor))));
            // A page follows a renamed file only back to its arrival at the other path.
            let oldest_versions =
                page.versions.chunk_by(|left, right| left.file_id == right.file_id).filter_map(<[_]>::last);
            for version in oldest_versions.filter(|version| version.version > 1 && file_ids.insert(version.file_id)) {
                requests.push_back((version.clone(), None));
            }
            versions.extend(page.versions);
        }
        Ok(Trace { versions, is_complete: requests.is_empty() })
    }

    /// Returns the newest version of `path`, which may be a deletion.
    pub async fn find_last_entry(self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        ignore_absence(self.drive.get_info(path, ReadOptions { deleted: true, ..self.create_options() }).await)
    }

    /// Returns the file that is at `path`, or that was removed from it last.
    pub async fn find_last_file(self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        let Some(entry) = self.find_last_entry(path).await?.filter(|entry| entry.kind == FileKind::File) else {
            return Ok(None);
        };
        if !entry.deleted {
            return Ok(Some(entry));
        }
        let (version, file_key) = (Some(entry.version - 1), Some(entry.file_id.0));
        ignore_absence(self.drive.get_info(path, ReadOptions { version, file_key, ..self.create_options() }).await)
    }

    /// Returns where the entries are of the directory that was last removed from `path` or renamed away from it.
    pub async fn find_displaced_directory(self, path: &DrivePath) -> DriveResult<Option<DrivePath>> {
        let Some(entry) = self.find_last_entry(path).await?.filter(|entry| entry.version > 1) else { return Ok(None) };
        let versions = self.read_page(&entry, MoveTracing::Link, None).await?.versions;
        let removal = versions.into_iter().find(|version| version.deleted);
        Ok(removal.map(|removal| removal.moved_to.unwrap_or_else(|| path.clone())))
    }

    /// Returns each file below `directory` whose relative path has or had an entry below `displaced`, with that path.
    /// It omits lock files.
    pub async fn pair_displaced_files(
        self,
        directory: &DrivePath,
        displaced: &DrivePath,
    ) -> DriveResult<Vec<(TreeEntry, DrivePath)>> {
        let (mut directories, mut files) = (vec![[directory.clone(), displaced.clone()]], Vec::new());
        while let Some([directory, displaced]) = directories.pop() {
            let (entries, old_entries) =
                futures::try_join!(self.list_entries(directory, false), self.list_entries(displaced.clone(), true))?;
            let old_names: HashSet<_> = old_entries.iter().map(|old| fold_name(&old.entry.name)).collect();
            for member in entries.into_iter().filter(|member| old_names.contains(&fold_name(&member.entry.name))) {
                let displaced_path = displaced.join(&member.entry.name)?;
                match member.entry.kind {
                    FileKind::Directory => directories.push([member.path, displaced_path]),
                    FileKind::File if is_lock_file(&member.path) => {}
                    FileKind::File => files.push((member, displaced_path)),
                }
            }
        }
        Ok(files)
    }

    /// `has_deleted` adds the entries that were deleted.
    async fn list_entries(self, path: DrivePath, has_deleted: bool) -> DriveResult<Vec<TreeEntry>> {
        let options = ReadOptions { consistency: Consistency::Latest, deleted: has_deleted, ..self.create_options() };
        let entries = list_tree(self.drive, path, false, options).map_err(DriveError::from).try_collect().await;
        Ok(ignore_absence(entries)?.unwrap_or_default())
    }
}
