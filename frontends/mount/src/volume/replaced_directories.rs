//! Judges the files of a directory that is renamed to the path of a removed one, as in `rm -r job; mv new job`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::ConflictCopy;
use meshdrive_core::interface::{DriveError, DriveResult, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::sync::Semaphore;

use super::bases::is_repository_path;
use super::saving::NewContent;
use super::{Removal, Volume};
use crate::processes::Caller;

/// Each judgement takes about 13 round trips, during which the mount's other changes wait.
const MAX_CONCURRENT_FILES: usize = 64;
/// Bounds the new content that is compared in memory at one time.
const MAX_CONCURRENT_BYTES: u64 = 16 << 20;

impl Volume {
    /// Saves below `from` the conflict copies that creating its files below `to` would leave of the files that this mount
    /// has removed there.
    pub(super) async fn copy_displaced_files(
        &self,
        caller: Caller,
        from: &DrivePath,
        to: &DrivePath,
    ) -> DriveResult<()> {
        if from.fold() == to.fold() {
            return Ok(());
        }
        let prefix = to.fold() + "/";
        let removals = Vec::from_iter(self.removed_files.lock().iter().filter_map(|(folded_path, removal)| {
            Some((folded_path.strip_prefix(&prefix)?.to_owned(), removal.clone()))
        }));
        let find_candidate = |(relative_path, removal): (String, Removal)| {
            let [source_path, path] =
                [from, to].map(|directory| format!("{directory}/{relative_path}").parse::<DrivePath>().ok());
            let bases = self.bases.get_bases(caller.process, &removal.file_id.to_string());
            let has_other_base = bases.has_saved_other_version(&removal.etag.to_string())
                || bases.find_older_base(&removal.etag.to_string()).is_some();
            Some((source_path?, path.filter(|path| has_other_base && !is_repository_path(path))?, removal))
        };
        let candidates = Vec::from_iter(removals.into_iter().filter_map(find_candidate));
        let byte_budget = &Semaphore::new(MAX_CONCURRENT_BYTES as usize);
        let judgements = stream::iter(candidates).map(|(source_path, path, removal)| async move {
            match self.find_displaced_version(caller, &source_path, &path, &removal, byte_budget).await {
                Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => Ok(None),
                result => Ok::<_, DriveError>(result?.map(|version| (path, version))),
            }
        });
        let displaced_versions: Vec<_> = judgements.buffer_unordered(MAX_CONCURRENT_FILES).try_collect().await?;
        // The parts of a shapefile share one copy, so the copies are saved one at a time.
        for (path, version) in displaced_versions.into_iter().flatten() {
            if !self.copy_removed_shapefile(&path, &version.path).await? {
                ConflictCopy::save_version(&*self.drive, &version, self.timeout).await?;
            }
            self.invalidate_listing_of(&version.path);
            // The repetition of a rename that fails saves no second copy.
            self.removed_files.lock().remove(&path.fold());
        }
        Ok(())
    }

    /// Forgets the removals below `directory`, whose path another directory has taken.
    pub(super) fn clear_removals(&self, directory: &DrivePath) {
        let prefix = directory.fold() + "/";
        self.removed_files.lock().retain(|folded_path, _| !folded_path.starts_with(&prefix));
    }

    /// Judges the file at `source_path` as the successor of the version that `removal` has removed at `path`. Returns that
    /// version, with the path of the source, if it needs a conflict copy.
    async fn find_displaced_version(
        &self,
        caller: Caller,
        source_path: &DrivePath,
        path: &DrivePath,
        removal: &Removal,
        byte_budget: &Semaphore,
    ) -> DriveResult<Option<VersionInfo>> {
        let source = Arc::new(self.read_latest_info(source_path).await?);
        if source.kind != FileKind::File {
            return Ok(None);
        }
        let _permit = byte_budget.acquire_many(source.size.min(MAX_CONCURRENT_BYTES / 2) as u32).await;
        let content = NewContent { draft: None, saved: Some(Arc::clone(&source)) };
        let copy = self.plan_conflict_copy(caller, path, removal.file_id, None, &content).await?;
        let version = copy.as_ref().map(ConflictCopy::get_version).filter(|copied| copied.etag == removal.etag);
        Ok(version.map(|version| VersionInfo { path: source.path.clone(), ..version.clone() }))
    }
}
