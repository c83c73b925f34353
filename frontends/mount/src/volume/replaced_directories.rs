//! Judges the files of a directory that takes the place of one that the user has removed or renamed away, as in
//! `rm -r job; mv new job`.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::lock_files::is_lock_file;
use meshdrive_client::{ConflictCopy, Evidence};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, DriveError, DriveResult, FileKind, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use tokio::sync::Semaphore;

use super::Volume;
use super::saving::NewContent;
use crate::history::is_repository_path;
use crate::listed_versions::convert_entry;
use crate::processes::Caller;

/// Each judgement takes about 13 round trips.
const MAX_CONCURRENT_FILES: usize = 64;
/// Bounds the new content that is compared in memory at one time.
const MAX_CONCURRENT_BYTES: u64 = 16 << 20;

impl Volume {
    /// Saves below `from` the conflict copies that its rename to `to` needs. They arrive together with the directory.
    pub(super) async fn copy_displaced_files(
        &self,
        caller: Caller,
        from: &DrivePath,
        to: &DrivePath,
    ) -> DriveResult<()> {
        let displaced = self.peer_view.run_online(self.history.find_displaced_directory(to)).await?;
        let Some(displaced) = displaced.filter(|_| from.fold() != to.fold()) else { return Ok(()) };
        let mut directories = Vec::from_iter((displaced.fold() != from.fold()).then(|| [from.clone(), displaced]));
        let mut files = Vec::new();
        while let Some([directory, displaced]) = directories.pop() {
            let old_entries = self.list_all_entries(&displaced, true).await?;
            let old_names: HashSet<_> =
                old_entries.iter().filter_map(|entry| Some(displaced.join(&entry.name).ok()?.fold())).collect();
            for entry in self.list_all_entries(&directory, false).await? {
                let (path, displaced_path) = (directory.join(&entry.name)?, displaced.join(&entry.name)?);
                match entry.kind {
                    _ if !old_names.contains(&displaced_path.fold())
                        || is_repository_path(&path)
                        || is_lock_file(&path) => {}
                    FileKind::Directory => directories.push([path, displaced_path]),
                    FileKind::File => files.extend(convert_entry(&directory, entry).map(|file| (file, displaced_path))),
                }
            }
        }
        let byte_budget = &Semaphore::new(MAX_CONCURRENT_BYTES as usize);
        let copies = stream::iter(files).map(|(file, displaced_path): (VersionInfo, _)| async move {
            let path = file
                .path
                .iterate_names()
                .skip(from.iterate_names().count())
                .try_fold(to.clone(), |parent, name| parent.join(name))?;
            let evidence = self.history.gather_succession_evidence(caller, &path, &displaced_path).await?;
            self.copy_displaced_file(evidence, file, byte_budget).await
        });
        copies.buffer_unordered(MAX_CONCURRENT_FILES).try_collect().await
    }

    /// `has_deleted` adds the entries that were deleted.
    async fn list_all_entries(&self, path: &DrivePath, has_deleted: bool) -> DriveResult<Vec<DirectoryEntry>> {
        let options = ReadOptions {
            consistency: Consistency::Latest,
            deleted: has_deleted,
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let page = match self.drive.list_directory(path, PageRequest { cursor, limit: None }, options).await {
                Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) if entries.is_empty() => {
                    return Ok(entries);
                }
                result => result?,
            };
            entries.extend(page.entries);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(entries);
            }
        }
    }

    /// Completes the `evidence` of `file` by its content, and saves any conflict copy beside it.
    async fn copy_displaced_file(
        &self,
        mut evidence: Evidence,
        file: VersionInfo,
        byte_budget: &Semaphore,
    ) -> DriveResult<()> {
        let permit = byte_budget.acquire_many(file.size.min(MAX_CONCURRENT_BYTES / 2) as u32).await;
        let path = file.path.clone();
        self.compare_content(&mut evidence, &NewContent { draft: None, saved: Some(Arc::new(file)) }).await?;
        drop(permit);
        let Some(version) = evidence.find_copied_version() else { return Ok(()) };
        // The repetition of a rename that has failed saves no second copy.
        if !self.recent_calls.has_copy(version.etag, &path) && !self.copy_displaced_shapefile(version, &path).await? {
            let version = VersionInfo { path: path.clone(), ..version.clone() };
            match ConflictCopy::save_version(&*self.drive, &version, self.timeout).await {
                // Its content has expired.
                Err(DriveError::NotFound { .. }) => {}
                result => drop(result?),
            }
        }
        self.recent_calls.record_copy(version.etag, path.clone());
        self.invalidate_listing_of(&path);
        Ok(())
    }
}
