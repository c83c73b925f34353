//! `GET`, `HEAD`, `PUT`, `MKCOL` and `DELETE`.

use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meshdrive_client::read_at_least;
use meshdrive_core::interface::{Attributes, Body, DEFAULT_TIMEOUT, DriveError, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::api::{Delivery, respond_with_content, respond_with_headers};
use crate::webdav::WebDav;
use crate::webdav::conditions::read_newest_or_pinned;
use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::properties::format_http_date;
use crate::webdav::rclone::{Deletion, check_spelling};
use crate::webdav::request::{DavRequest, Depth};
use crate::webdav::resource::Resource;
use crate::webdav::xml::read_text;

/// ownCloud's extension. Without it, rclone compares files only by their sizes.
const MODIFIED_TIME_HEADER: &str = "x-oc-mtime";

impl WebDav {
    pub(crate) async fn read_file(&self, request: &DavRequest) -> DavResult<Response> {
        let path = &request.path;
        let open = |options| read_newest_or_pinned(options, |options| self.drive.open_file(path, options));
        let (min_version, options) = (request.get_min_version(), self.build_read_options(path));
        let reader = match read_at_least(min_version, options, open, |file| file.get_info().version).await {
            Err(DriveError::PathConflict(_)) if self.find_resource(path).await?.is_directory() => {
                return Ok("This is a directory. Open it with a WebDAV client.\n".into_response());
            }
            result => result.inspect_err(|error| self.record_lookup_error(request, error))?,
        };
        let newest = Resource::new(path, Some(reader.get_info().clone()));
        check_spelling(request, &newest)?;
        let reader = self.open_expected_version(request, &newest).await?.unwrap_or(reader);
        let info = reader.get_info();
        self.check_if_header(request, &mut [newest]).await?;
        let last_modified = [(header::LAST_MODIFIED, format_http_date(info.modified_ns))];
        if request.method == Method::HEAD {
            return Ok((last_modified, respond_with_headers(info, &request.headers)?).into_response());
        }
        self.rclone_views.check_continuation(request, info)?;
        let response =
            respond_with_content(&reader, &request.headers, Delivery::AcrossOutages, DEFAULT_TIMEOUT).await?;
        if !response.status().is_client_error() {
            self.rclone_views.record_content(request, info, response.headers());
            self.record_read(request, info).await?;
        }
        Ok((last_modified, response).into_response())
    }

    pub(crate) async fn write_file(&self, request: &DavRequest, body: Body) -> DavResult<Response> {
        self.rclone_views.record_upload(request, false);
        let parse_time = |text: &str| text.split('.').next()?.parse::<i64>().ok()?.checked_mul(1_000_000_000);
        let modified_ns = request.parse_header(MODIFIED_TIME_HEADER, "seconds since 1970", parse_time)?;
        let target = self.find_target(request).await?;
        if target.is_directory() {
            return Err(DavError::new(StatusCode::METHOD_NOT_ALLOWED, format!("/{} is a directory", target.path)));
        }
        self.check_writable(request, &target).await?;
        let attributes = Attributes { modified_ns, ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_write_options(request, &target) };
        let saved = self.save_body(request, &target, body, options).await?;
        self.rclone_views.record_upload(request, true);
        let time_header = modified_ns.map(|_| [(MODIFIED_TIME_HEADER, "accepted")]);
        Ok((target.get_write_status(), [(header::ETAG, saved.etag.to_string())], time_header, ()).into_response())
    }

    pub(crate) async fn create_directory(&self, request: &DavRequest, body: Body) -> DavResult<Response> {
        if !read_text(body).await?.is_empty() {
            return Err(DavError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "MKCOL takes no body"));
        }
        let target = self.find_target(request).await?;
        if target.info.is_some() {
            return Err(DavError::new(StatusCode::METHOD_NOT_ALLOWED, format!("/{} exists", target.path)));
        }
        self.check_writable(request, &target).await?;
        self.drive.create_directory(&target.path, WriteOptions::default()).await?;
        Ok(StatusCode::CREATED.into_response())
    }

    pub(crate) async fn delete_resource(&self, request: &DavRequest) -> DavResult<Response> {
        let target = self.find_target(request).await?;
        target.get_existing().inspect_err(|error| self.record_lookup_error(request, error))?;
        if target.path.is_root() {
            return Err(DriveError::Forbidden("the root directory cannot be deleted".to_owned()).into());
        }
        if target.is_directory() && request.get_depth()? != Depth::Infinity {
            return Err(DriveError::InvalidRequest("DELETE of a directory needs Depth infinity".to_owned()).into());
        }
        let deletion = self.rclone_views.classify_deletion(request, &target);
        if deletion.is_err() {
            // A colleague's save is the more useful reason.
            self.check_removal(request, &target).await?;
        }
        match deletion? {
            Deletion::Recursive => self.remove_resource(request, &target).await?,
            Deletion::EmptyDirectory => {
                self.locks.check_membership_change(&target.path, &request.if_header)?;
                self.drive.remove_directory(&target.path, self.create_write_options(request, &target)).await?;
                self.move_local_state(request, &target, None).await;
            }
        }
        Ok(StatusCode::NO_CONTENT.into_response())
    }

    /// Deletes a file or a directory tree, if its locks permit.
    async fn remove_resource(&self, request: &DavRequest, resource: &Resource) -> DavResult<()> {
        self.locks.check_membership_change(&resource.path, &request.if_header)?;
        self.delete_unlocked(request, resource).await
    }

    /// As [`Self::remove_resource`], after the check of this peer's locks.
    pub(super) async fn delete_unlocked(&self, request: &DavRequest, resource: &Resource) -> DavResult<()> {
        if resource.is_directory() {
            self.delete_tree(request, resource).await?;
        } else {
            self.check_removal(request, resource).await?;
            let result = self.drive.delete_file(&resource.path, self.create_write_options(request, resource)).await;
            result.inspect_err(|error| self.record_refusal(request, error))?;
        }
        self.move_local_state(request, resource, None).await;
        Ok(())
    }

    /// Updates what this peer keeps about `source` after it was moved, or deleted if `destination` is `None`.
    pub(super) async fn move_local_state(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: Option<&DrivePath>,
    ) {
        match (&source.info, destination) {
            (Some(info), _) if !source.is_directory() => self.record_removal(request, info),
            (_, Some(destination)) => {
                self.bases.move_directory(&request.client, &source.path, destination);
                self.sync_bases().await;
            }
            _ => {}
        }
        self.dead_properties.move_subtree(&source.path, destination, &[]);
        self.locks.remove_subtree(&source.path).await;
    }
}
