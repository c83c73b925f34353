//! Finds the files and directories that an entry succeeds. A rename and the replacement of a directory both give content
//! another file ID.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::interface::{
    Drive, DriveError, DriveResult, Etag, FileKind, HistoryPage, MoveTracing, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::MAX_RECENT_FILES;
use crate::peer_view::PeerView;

/// The length of the first page of a history. Later ones are as long as the peer allows.
const FIRST_PAGE_LENGTH: usize = 64;
/// The most pages that one search reads.
const MAX_PAGE_COUNT: usize = 8;
const MAX_CACHED_ANCESTRIES: usize = 4;

/// The versions at the path of an entry and at its earlier ones. Those of one request are newest first.
#[derive(Default)]
pub struct Trace {
    pub versions: Vec<VersionInfo>,
    /// False if the search has stopped at its bound.
    pub is_complete: bool,
}

/// Returns whether `version`, which a history lists after `child`, is the one that `child` was made from.
fn is_parent(version: &VersionInfo, child: &VersionInfo) -> bool {
    match child.moved_from {
        Some(_) => version.deleted && version.file_id != child.file_id,
        None => !version.deleted && version.file_id == child.file_id,
    }
}

impl Trace {
    /// A version that was built from a directory listing has no content ID.
    pub fn find_content_id(&self, version: &VersionInfo) -> Option<&Option<String>> {
        self.versions.iter().find(|listed| listed.etag == version.etag).map(|listed| &listed.content_id)
    }
}

pub struct Lineage {
    drive: Arc<dyn Drive>,
    peer_view: Arc<PeerView>,
    timeout: Duration,
    /// The last results of [`Self::list_ancestors`]. The rename of a file that changes constantly must be quick when it is
    /// repeated.
    ancestors: Mutex<LruCache<Etag, Option<Vec<VersionInfo>>>>,
    /// The result of [`Self::list_replaced_directories`], by the etag of the directory.
    replaced_directories: Mutex<LruCache<Etag, Option<Vec<String>>>>,
    /// The path of a directory and the time of that answer, by directory ID.
    directory_paths: Mutex<LruCache<String, (DrivePath, Instant)>>,
}

fn ignore_absence<T>(result: DriveResult<T>) -> DriveResult<Option<T>> {
    match result {
        Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Lineage {
    pub fn new(drive: Arc<dyn Drive>, peer_view: Arc<PeerView>, timeout: Duration) -> Self {
        let replaced_directories = Mutex::new(LruCache::new(MAX_RECENT_FILES));
        Self {
            drive,
            peer_view,
            timeout,
            ancestors: Mutex::new(LruCache::new(MAX_CACHED_ANCESTRIES)),
            replaced_directories,
            directory_paths: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
        }
    }

    fn create_options(&self) -> ReadOptions {
        ReadOptions { timeout: self.timeout, ..ReadOptions::default() }
    }

    async fn read_page(
        &self,
        entry: &VersionInfo,
        moves: MoveTracing,
        cursor: Option<String>,
    ) -> DriveResult<HistoryPage> {
        let page = PageRequest { limit: cursor.is_none().then_some(FIRST_PAGE_LENGTH), cursor };
        let options =
            ReadOptions { moves, newest_first: true, file_key: Some(entry.file_id.0), ..self.create_options() };
        self.peer_view.run_online(self.drive.list_history(&entry.path, page, options)).await
    }

    /// Returns the last versions up to `entry`, through its renames.
    pub async fn list_recent_versions(&self, entry: &VersionInfo) -> DriveResult<Vec<VersionInfo>> {
        Ok(self.read_page(entry, MoveTracing::Follow, None).await?.versions)
    }

    /// Returns the versions that have led to the file `entry`, newest first and through its renames, or `None` if they are
    /// too many.
    pub async fn list_ancestors(&self, entry: &VersionInfo) -> DriveResult<Option<Vec<VersionInfo>>> {
        if let Some(ancestors) = self.ancestors.lock().get(&entry.etag) {
            return Ok(ancestors.clone());
        }
        let ancestors = self.read_ancestors(entry).await?;
        self.ancestors.lock().insert(entry.etag, ancestors.clone());
        Ok(ancestors)
    }

    async fn read_ancestors(&self, entry: &VersionInfo) -> DriveResult<Option<Vec<VersionInfo>>> {
        let (mut ancestors, mut cursor) = (Vec::<VersionInfo>::new(), None);
        // The source of a rename is missing if the file has returned to an earlier name.
        let keep_if_complete = |ancestors: Vec<VersionInfo>| {
            ancestors.last().is_some_and(|first| first.moved_from.is_none()).then_some(ancestors)
        };
        for _ in 0..MAX_PAGE_COUNT {
            let page = self.read_page(entry, MoveTracing::Follow, cursor).await?;
            for version in page.versions {
                match ancestors.last() {
                    None if version.etag != entry.etag => {}
                    // The earlier versions at the path belong to another file.
                    Some(last) if !is_parent(&version, last) => {
                        return Ok(keep_if_complete(ancestors));
                    }
                    _ => ancestors.push(version),
                }
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(keep_if_complete(ancestors));
            }
        }
        Ok(None)
    }

    /// Returns every version at the path of `entry`, and at each path from which one of them was renamed.
    pub async fn trace_entry(&self, entry: &VersionInfo) -> DriveResult<Trace> {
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

    /// Returns the IDs of the directories whose place the one at `path` has taken, or `None` if they are too many.
    pub async fn list_replaced_directories(&self, path: &DrivePath) -> DriveResult<Option<Vec<String>>> {
        let Some(directory) = self.peer_view.find_info(path).await? else { return Ok(Some(Vec::new())) };
        if let Some(directory_ids) = self.replaced_directories.lock().get(&directory.etag) {
            return Ok(directory_ids.clone());
        }
        let Trace { versions, is_complete } = self.trace_entry(&directory).await?;
        let other_ids = versions.into_iter().filter_map(|version| version.directory_id);
        let other_ids =
            is_complete.then(|| other_ids.filter(|id| Some(id) != directory.directory_id.as_ref()).collect());
        self.replaced_directories.lock().insert(directory.etag, other_ids.clone());
        Ok(other_ids)
    }

    /// Returns the newest version of `path`, which may be a deletion.
    pub async fn find_last_entry(&self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        ignore_absence(self.drive.get_info(path, ReadOptions { deleted: true, ..self.create_options() }).await)
    }

    /// Returns the file that is at `path`, or that was removed from it last.
    pub async fn find_last_file(&self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        let Some(entry) = self.find_last_entry(path).await?.filter(|entry| entry.kind == FileKind::File) else {
            return Ok(None);
        };
        if !entry.deleted {
            return Ok(Some(entry));
        }
        let (version, file_key) = (Some(entry.version - 1), Some(entry.file_id.0));
        ignore_absence(self.drive.get_info(path, ReadOptions { version, file_key, ..self.create_options() }).await)
    }

    /// Returns whether `deletion`, the newest version of its path, is a rename.
    pub async fn is_renamed(&self, deletion: &VersionInfo) -> DriveResult<bool> {
        let page = self.read_page(deletion, MoveTracing::Link, None).await?;
        Ok(page.versions.first().is_some_and(|version| version.moved_to.is_some()))
    }

    /// Returns whether the directory that now has `path` has never had an entry with that name.
    pub async fn is_unused_name(&self, path: &DrivePath) -> bool {
        matches!(
            self.drive.get_info(path, self.create_options()).await,
            Err(DriveError::NotFound { version: None, .. })
        )
    }

    /// Returns the path that the directory with `directory_id` has, or had when it was removed.
    pub async fn locate_directory(&self, directory_id: &str) -> DriveResult<Option<DrivePath>> {
        let cached = self.directory_paths.lock().get(directory_id).cloned();
        if let Some((path, _)) = cached.filter(|(_, time)| time.elapsed() < self.timeout) {
            return Ok(Some(path));
        }
        // A file ID is a directory ID and a name hash of the same length. Earlier releases stored other text.
        let Ok(file_id) = directory_id.repeat(2).parse() else { return Ok(None) };
        let path = ignore_absence(self.peer_view.run_online(self.drive.locate_file(file_id, self.timeout)).await)?;
        self.directory_paths.lock().extend(path.clone().map(|path| (directory_id.to_owned(), (path, Instant::now()))));
        Ok(path)
    }

    /// Forgets the results of [`Self::locate_directory`].
    pub fn clear_directory_paths(&self) {
        self.directory_paths.lock().clear();
    }
}
