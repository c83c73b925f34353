//! Applies the rule of [`meshdrive_client::FileBases`] to the reads, saves and removals of clients.

use meshdrive_client::{ConflictCopy, FileBases};
use meshdrive_core::interface::{Body, DEFAULT_TIMEOUT, DriveError, DriveResult, VersionInfo, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::request::DavRequest;

impl WebDav {
    /// Saves `body` as the file `target`, whose locks the caller has checked.
    pub(crate) async fn save_body(
        &self,
        request: &DavRequest,
        target: &Resource,
        mut body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let save = async {
            match self.judge_save(request, target, &mut body).await? {
                Some(copy) => copy.save_with_file(&*self.drive, body, options).await,
                None => self.drive.write_file(&target.path, WriteMode::Replace, body, options).await,
            }
        };
        let saved = save.await.inspect_err(|error| self.record_refusal(request, error))?;
        self.record_change(request, &target.path, |bases| bases.record_save(Some(&saved.etag), &saved.etag)).await;
        Ok(saved)
    }

    /// Judges a save of `body` as the file `target`. Returns the copy that must be saved with it.
    pub(crate) async fn judge_save(
        &self,
        request: &DavRequest,
        target: &Resource,
        body: &mut Body,
    ) -> DriveResult<Option<ConflictCopy>> {
        if target.is_etag_asserted {
            return Ok(None);
        }
        let mut known = self.bases.get_bases(&request.client, &target.path);
        // Unlike the processes on one mount, two clients share no lock files, and may be on different machines.
        known.bases.ignore_other_programs_saves();
        if target.info.is_none() && !known.is_reported_missing && known.bases.program.get_last_etag().is_some() {
            return Err(DriveError::StaleVersion(None));
        }
        let verdict = known.bases.judge_save(&*self.drive, &target.path, target.info.as_ref(), DEFAULT_TIMEOUT).await?;
        verdict.plan_conflict_copy(&*self.drive, &target.path, body, DEFAULT_TIMEOUT).await
    }

    /// Refuses to delete `resource` or move it away if the client has read only older content.
    pub(crate) async fn check_removal(&self, request: &DavRequest, resource: &Resource) -> DriveResult<()> {
        if resource.is_etag_asserted || resource.is_directory() {
            return Ok(());
        }
        let bases = self.bases.get_bases(&request.client, &resource.path).bases;
        let result = bases.check_removal(&*self.drive, resource.get_existing()?, DEFAULT_TIMEOUT).await;
        result.inspect_err(|error| self.record_refusal(request, error))
    }

    /// Durably records that the client is about to receive the version `info`.
    pub(crate) async fn record_read(&self, request: &DavRequest, info: &VersionInfo) -> DriveResult<()> {
        let is_changed = self.bases.update_bases(&request.client, &request.path, |known| {
            known.bases.record_read(&info.etag);
            known.is_reported_missing = false;
        });
        if is_changed { self.bases.sync_rows().await } else { Ok(()) }
    }

    /// Applies `update` after a change of the existing file at `path`.
    pub(crate) async fn record_change(
        &self,
        request: &DavRequest,
        path: &DrivePath,
        update: impl FnOnce(&mut FileBases),
    ) {
        let is_changed = self.bases.update_bases(&request.client, path, |known| {
            update(&mut known.bases);
            known.is_reported_missing = false;
        });
        // The change is made, so the request must succeed. The row stays in memory and is written when the disk recovers.
        if is_changed && let Err(error) = self.bases.sync_rows().await {
            tracing::warn!(%error, "cannot store the base version of a WebDAV client");
        }
    }

    /// Records that the client has deleted the version with `etag` or moved it away, perhaps as the first step of a save.
    pub(crate) fn record_removal(&self, request: &DavRequest, path: &DrivePath, etag: &str) {
        self.bases.update_bases(&request.client, path, |known| {
            known.bases.record_removal(etag);
            known.is_reported_missing = true;
        });
    }

    /// Records that the client is told of a colleague's version, if `error` names one.
    pub(crate) fn record_refusal(&self, request: &DavRequest, error: &DriveError) {
        if let DriveError::StaleVersion(Some(current)) = error {
            self.bases.update_bases(&request.client, &current.path, |known| known.bases.record_refusal());
        }
    }

    /// A client that is told that a file is gone may create it again. Its bases stay, because the file may be missing
    /// only between two renames of a colleague's save.
    pub(crate) fn record_lookup_error(&self, request: &DavRequest, error: &DriveError) {
        if matches!(error, DriveError::NotFound { .. }) {
            self.bases.update_bases(&request.client, &request.path, |known| {
                known.is_reported_missing |= known.bases.program.get_last_etag().is_some();
            });
        }
    }
}
