//! Judges the files of a directory that takes the place of one that the user has removed or renamed away, as in
//! `rm -r job; mv new job`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::trees::TreeEntry;
use meshdrive_client::{ConflictCopy, Evidence, Lineage};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};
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
        let displaced = self.peer_view.run_online(to, self.history.find_displaced_directory(to)).await?;
        let is_other = |path: &DrivePath| path.fold() != from.fold();
        let Some(displaced) = displaced.filter(|displaced| is_other(to) && is_other(displaced)) else { return Ok(()) };
        let pairs =
            Lineage { drive: &*self.drive, timeout: self.timeout }.pair_displaced_files(from, &displaced).await?;
        let files = Vec::from_iter(pairs.into_iter().filter_map(|(TreeEntry { path, entry }, displaced_path)| {
            let (directory, _) = path.split_last().filter(|_| !is_repository_path(&path))?;
            Some((convert_entry(&directory, entry)?, displaced_path))
        }));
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
