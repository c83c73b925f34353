//! `COPY` and `MOVE`.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::{Bases, FileBases};
use meshdrive_core::interface::{
    Attributes, Body, DEFAULT_TIMEOUT, DriveError, DriveResult, MoveRequest, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::methods::trees::TreeListing;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;
use crate::webdav::saving::record_last_save;

/// The checked operands of a `COPY` or `MOVE`.
struct Transfer {
    source: Resource,
    destination: Resource,
    /// Present if the destination exists, and either end is a directory.
    replaced_members: Option<TreeListing>,
}

impl WebDav {
    pub(crate) async fn copy_resource(&self, request: &DavRequest) -> DavResult<Response> {
        request.is_recursive()?;
        let Transfer { source, destination, replaced_members } = self.prepare_transfer(request, false).await?;
        match replaced_members {
            Some(members) if source.is_directory() && destination.is_directory() => {
                self.copy_into(request, &source, &destination, &members).await?;
            }
            Some(members) => self.copy_over(request, &source, &destination, &members).await?,
            None => self.copy_to(request, &source, &destination).await?,
        }
        Ok(destination.get_write_status().into_response())
    }

    pub(super) async fn copy_to(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
    ) -> DavResult<()> {
        match source.is_directory() {
            true => self.copy_tree(request, source, &destination.path).await,
            false => Ok(self.copy_file(request, &source.path, destination).await?),
        }
    }

    /// The destination is replaced in one atomic step. A file becomes the next version of the file that it replaces.
    pub(crate) async fn move_resource(&self, request: &DavRequest) -> DavResult<Response> {
        match self.move_entry(request).await {
            Err(_) if self.is_moved_with_shapefile(&request.path, &request.get_destination()?).await => {
                Ok(StatusCode::CREATED.into_response())
            }
            result => result,
        }
    }

    async fn move_entry(&self, request: &DavRequest) -> DavResult<Response> {
        let Transfer { source, mut destination, replaced_members } = self.prepare_transfer(request, true).await?;
        let success_status = destination.get_write_status();
        if self.is_in_other_volume(&source, &destination.path).await? {
            self.move_to_other_volume(request, &source, &destination).await?;
            return Ok(success_status.into_response());
        }
        if self.move_shapefile(request, &source, &destination.path).await? {
            return Ok(success_status.into_response());
        }
        let saved = if let Some(members) = replaced_members {
            let saved = self.move_over(request, &source, &destination, &members).await?;
            destination.info = None;
            saved
        } else {
            if source.is_directory() && source.path.fold() != destination.path.fold() {
                self.copy_displaced_files(request, &source.path, &destination.path).await?;
            }
            let move_request = self.build_move_request(request, &source, &destination);
            let result = match is_new_file(&source, &destination) {
                true => self.move_file(request, &source, &destination, move_request).await,
                false => self.drive.move_entry(move_request, WriteOptions::default()).await,
            };
            result.inspect_err(|error| self.record_refusal(request, error))?
        };
        self.record_move(request, &source, &destination, &saved).await?;
        Ok(success_status.into_response())
    }

    pub(super) fn build_move_request(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
    ) -> MoveRequest {
        let [from_options, to_options] = [source, destination].map(|end| self.create_write_options(request, end));
        MoveRequest {
            from: source.path.clone(),
            to: destination.path.clone(),
            from_etag: from_options.base_etag,
            to_etag: to_options.base_etag,
            from_lease_epoch: from_options.lease_epoch,
            to_lease_epoch: to_options.lease_epoch,
        }
    }

    /// Updates what this peer keeps about both ends of a move whose result is `saved`.
    pub(super) async fn record_move(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
        saved: &VersionInfo,
    ) -> DavResult<()> {
        if destination.info.is_some() {
            self.dead_properties.delete_row(&destination.path, &[]);
        }
        let (moved, source_bases) = (source.get_existing()?, self.load_bases(request, source).bases);
        let is_new_file = is_new_file(source, destination);
        // A move is no read, so the user has the new version only if they had the moved one.
        let is_current = !is_new_file
            || source_bases.user.get_last_etag().is_some()
                && !source_bases.has_older_base(&*self.drive, moved, DEFAULT_TIMEOUT).await;
        self.move_local_state(request, source, Some(&destination.path)).await;
        if !source.is_directory() {
            self.update_durably(request, saved, |known| {
                known.is_reported_missing = false;
                if is_new_file {
                    record_last_save(known, destination.info.as_ref(), saved);
                }
                if !is_current && source_bases.user.get_last_etag().is_none() {
                    // Whatever the user has had of the destination stays a cause for a copy, but none for a refusal.
                    let user = known.bases.user.get_last_etag().map(|etag| Bases::from_save(etag)).unwrap_or_default();
                    known.bases = FileBases { user, program: Bases::default() };
                } else if !is_current {
                    known.bases.record_stale_move(
                        source_bases.qualify_etags(&moved.file_id.to_string()),
                        &saved.etag.to_string(),
                    );
                } else if is_new_file {
                    known.bases.record_move(&source_bases, Some(&saved.etag.to_string()), &saved.etag.to_string());
                } else {
                    known.bases = source_bases.clone();
                    known.bases.record_own_change(&moved.etag.to_string(), &saved.etag.to_string());
                }
            })
            .await;
        }
        Ok(())
    }

    async fn move_file(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
        move_request: MoveRequest,
    ) -> DriveResult<VersionInfo> {
        let moved = source.get_existing()?;
        let plan = self
            .plan_save(request, destination, Some(&source.path), &mut self.create_body(&source.path, moved))
            .await?;
        let saved = plan.move_file(&*self.drive, &move_request, moved, WriteOptions::default()).await?;
        self.shapefile_saves.record_save(request, &plan, &saved);
        Ok(saved)
    }

    pub(super) async fn copy_file(
        &self,
        request: &DavRequest,
        source: &DrivePath,
        destination: &Resource,
    ) -> DriveResult<()> {
        let info = self.drive.get_info(source, self.build_read_options(source)).await?;
        let attributes = Attributes { mode: Some(info.mode), symlink: Some(info.symlink), ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_write_options(request, destination) };
        self.save_body(request, destination, self.create_body(source, &info), options).await?;
        self.copy_dead_properties(source, &destination.path);
        Ok(())
    }

    pub(super) fn copy_dead_properties(&self, source: &DrivePath, destination: &DrivePath) {
        self.store_dead_properties(destination, &self.load_dead_properties(source));
    }

    /// Returns the content of the version `info`, which is fetched only if the body is read.
    pub(crate) fn create_body(&self, path: &DrivePath, info: &VersionInfo) -> Body {
        let (drive, path, size) = (self.drive.clone(), path.clone(), info.size);
        let options =
            ReadOptions { version: Some(info.version), file_key: Some(info.file_id.0), ..ReadOptions::default() };
        let open = async move { drive.open_file(&path, options).await?.stream_range(0..size, DEFAULT_TIMEOUT).await };
        Body { stream: stream::once(open).try_flatten().boxed(), length: Some(size) }
    }

    /// Asks a quorum whether a lease that `request` does not hold excludes it from `resource`.
    pub(super) async fn check_lease(&self, request: &DavRequest, resource: &Resource) -> DriveResult<()> {
        if self.create_write_options(request, resource).lease_epoch.is_none()
            && let Some(holder) = self.drive.get_lease_holder(&resource.path, DEFAULT_TIMEOUT).await?
        {
            return Err(DriveError::LeaseHeld(holder));
        }
        Ok(())
    }

    /// Checks every precondition.
    async fn prepare_transfer(&self, request: &DavRequest, is_move: bool) -> DavResult<Transfer> {
        let path = request.get_destination()?;
        let parse_flag = |text: &str| ["f", "t"].iter().position(|flag| text.eq_ignore_ascii_case(flag));
        let may_overwrite = request.parse_header("overwrite", "T or F", parse_flag)? != Some(0);

        self.locks.follow_moves(&path).await;
        let source = self.find_resource_at_least(&request.path, request.get_min_version()).await?;
        let mut resources = [source, self.find_resource(&path).await?];
        resources[0].get_existing().inspect_err(|error| self.record_lookup_error(request, error))?;
        self.check_conditions(request, &mut resources).await?;
        let [source, mut destination] = resources;
        if is_move {
            self.locks.check_membership_change(&source.path, &request.if_header)?;
            self.check_removal(request, &source).await?;
        }
        if is_move && path != source.path && path.fold() == source.path.fold() {
            // Only the spelling changes, so the destination is the source and nothing is overwritten.
            destination.info = None;
        } else if path.starts_with(&source.path) || source.path.starts_with(&path) {
            return Err(
                DriveError::Forbidden(format!("the source /{} and destination /{path} overlap", source.path)).into()
            );
        }
        if destination.info.is_some() && !may_overwrite {
            return Err(DavError::new(StatusCode::PRECONDITION_FAILED, format!("/{path} exists and Overwrite is F")));
        }
        self.check_writable(request, &destination).await?;
        let mut replaced_members = None;
        if destination.info.is_some() && (source.is_directory() || destination.is_directory()) {
            replaced_members = Some(self.check_replacement(request, &destination).await?);
        }
        Ok(Transfer { source, destination, replaced_members })
    }
}

/// Returns whether a move gives a file another name, and not only another spelling.
fn is_new_file(source: &Resource, destination: &Resource) -> bool {
    !source.is_directory() && source.path.fold() != destination.path.fold()
}
