//! Judges the files of a directory that is renamed to the path of a removed one, as in `rm -r job; mv new job`.

use std::sync::Arc;

use meshdrive_client::ConflictCopy;
use meshdrive_core::interface::{DriveError, DriveResult, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::bases::is_repository_path;
use super::saving::NewContent;
use super::{Removal, Volume};
use crate::processes::Caller;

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
        for (relative_path, removal) in removals {
            let [Ok(source_path), Ok(path)] =
                [from, to].map(|directory| format!("{directory}/{relative_path}").parse::<DrivePath>())
            else {
                continue;
            };
            let bases = self.bases.get_bases(caller.process, &removal.file_id);
            let has_other_base =
                bases.has_saved_other_version(&removal.etag) || bases.find_older_base(&removal.etag).is_some();
            if has_other_base && !is_repository_path(&path) {
                match self.copy_displaced_file(caller, &source_path, &path, &removal).await {
                    Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Forgets the removals below `directory`, whose path another directory has taken.
    pub(super) fn clear_removals(&self, directory: &DrivePath) {
        let prefix = directory.fold() + "/";
        self.removed_files.lock().retain(|folded_path, _| !folded_path.starts_with(&prefix));
    }

    /// Judges the file at `source_path` as the successor of the version that `removal` has removed at `path`.
    async fn copy_displaced_file(
        &self,
        caller: Caller,
        source_path: &DrivePath,
        path: &DrivePath,
        removal: &Removal,
    ) -> DriveResult<()> {
        let source = Arc::new(self.read_latest_info(source_path).await?);
        if source.kind != FileKind::File {
            return Ok(());
        }
        let content = NewContent { draft: None, saved: Some(Arc::clone(&source)) };
        let copy = self.plan_conflict_copy(caller, path, &removal.file_id, None, &content).await?;
        if let Some(version) = copy.as_ref().map(ConflictCopy::get_version).filter(|copied| copied.etag == removal.etag)
            && !self.copy_removed_shapefile(path, &source.path).await?
        {
            let version = VersionInfo { path: source.path.clone(), ..version.clone() };
            ConflictCopy::save_version(&self.drive, &version, self.timeout).await?;
        }
        self.invalidate_listing_of(&source.path);
        // The repetition of a rename that fails saves no second copy.
        self.removed_files.lock().remove(&path.fold());
        Ok(())
    }
}
