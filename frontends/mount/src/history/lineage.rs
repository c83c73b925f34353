//! Searches and caches what an entry succeeds, by [`meshdrive_client::Lineage`]. A search ends when the peer goes offline.

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
pub use meshdrive_client::Trace;
use meshdrive_client::{PossessionQuery, ignore_absence};
use meshdrive_core::interface::{
    Drive, DriveError, DriveResult, Etag, HistoryPage, MoveTracing, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::MAX_RECENT_FILES;
use crate::peer_view::PeerView;

/// The most pages that one search reads.
const MAX_PAGE_COUNT: usize = 8;
const MAX_CACHED_ANCESTRIES: usize = 4;

/// Returns whether `version`, which a history lists after `child`, is the one that `child` was made from.
fn is_parent(version: &VersionInfo, child: &VersionInfo) -> bool {
    match child.moved_from {
        Some(_) => version.deleted && version.file_id != child.file_id,
        None => !version.deleted && version.file_id == child.file_id,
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

    fn get_histories(&self) -> meshdrive_client::Lineage<'_> {
        meshdrive_client::Lineage { drive: &*self.drive, timeout: self.timeout }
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
        self.peer_view.run_online(&entry.path, self.get_histories().read_page(entry, moves, cursor)).await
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
        self.peer_view.run_online(&entry.path, self.get_histories().trace_entry(entry)).await
    }

    /// Returns an older version of `replaced` that the user has had through another interface.
    pub async fn find_possession(&self, replaced: &VersionInfo, traces_names: bool) -> DriveResult<Option<String>> {
        let query = PossessionQuery { replaced: replaced.clone(), traces_names };
        self.peer_view.run_online(&replaced.path, self.peer_view.control.find_possession(&query)).await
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
        self.get_histories().find_last_entry(path).await
    }

    /// Returns the file that is at `path`, or that was removed from it last.
    pub async fn find_last_file(&self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        self.get_histories().find_last_file(path).await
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

    /// Returns the path that the directory with `directory_id` has, or had when it was removed. `old_path` is in its volume.
    pub async fn locate_directory(&self, directory_id: &str, old_path: &DrivePath) -> DriveResult<Option<DrivePath>> {
        let cached = self.directory_paths.lock().get(directory_id).cloned();
        if let Some((path, _)) = cached.filter(|(_, time)| time.elapsed() < self.timeout) {
            return Ok(Some(path));
        }
        // A file ID is a directory ID and a name hash of the same length. Earlier releases stored other text.
        let Ok(file_id) = directory_id.repeat(2).parse() else { return Ok(None) };
        let path =
            ignore_absence(self.peer_view.run_online(old_path, self.drive.locate_file(file_id, self.timeout)).await)?;
        self.directory_paths.lock().extend(path.clone().map(|path| (directory_id.to_owned(), (path, Instant::now()))));
        Ok(path)
    }

    /// Forgets the results of [`Self::locate_directory`].
    pub fn clear_directory_paths(&self) {
        self.directory_paths.lock().clear();
    }
}
