//! `GET`, `HEAD`, `PUT`, `MKCOL` and `DELETE`.

use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meshdrive_api::respond_with_content;
use meshdrive_drive::{Body, DEFAULT_TIMEOUT, DriveError, DrivePath, VersionInfo, WriteMode, WriteOptions};

use crate::WebDav;
use crate::conditions::{Resource, matches_etag};
use crate::properties::format_http_date;
use crate::request::{DavError, DavRequest, DavResult, Depth};
use crate::xml::read_text;

impl WebDav {
    pub(crate) async fn read_file(&self, request: &DavRequest) -> DavResult<Response> {
        let DavRequest { path, client, .. } = request;
        let reader = match self.drive.open_file(path, self.build_read_options(path)).await {
            Err(DriveError::PathConflict(_)) if self.find_resource(path).await?.is_directory() => {
                return Ok("This is a directory. Open it with a WebDAV client.\n".into_response());
            }
            result => result.inspect_err(|error| self.record_lookup_error(request, error))?,
        };
        let info = reader.get_info();
        let validators =
            [(header::ETAG, info.etag.clone()), (header::LAST_MODIFIED, format_http_date(info.modified_ns))];
        if request.method == Method::HEAD {
            return Ok((validators, [(header::CONTENT_LENGTH, info.size)], ()).into_response());
        }
        let match_etags = |text| Some(matches_etag(text, Some(&info.etag)));
        let response = match request.parse_header("if-none-match", "a list of etags", match_etags)? {
            Some(true) => StatusCode::NOT_MODIFIED.into_response(),
            _ => respond_with_content(&*reader, &request.headers, DEFAULT_TIMEOUT).await?,
        };
        if !response.status().is_client_error() {
            self.opened_versions.record_read(client, path, info).await?;
        }
        Ok((validators, response).into_response())
    }

    /// A client that is told that a file is gone may create it again.
    pub(super) fn record_lookup_error(&self, request: &DavRequest, error: &DriveError) {
        if matches!(error, DriveError::NotFound { .. }) {
            self.opened_versions.record_absence(&request.client, &request.path);
        }
    }

    pub(crate) async fn write_file(&self, request: &DavRequest, body: Body) -> DavResult<Response> {
        let target = self.find_target(request).await?;
        if target.is_directory() {
            return Err(DavError::new(StatusCode::METHOD_NOT_ALLOWED, format!("/{} is a directory", target.path)));
        }
        self.check_writable(request, &target).await?;
        let saved = self.save_body(request, &target, body).await?;
        Ok((target.get_write_status(), [(header::ETAG, saved.etag)]).into_response())
    }

    pub(super) async fn save_body(
        &self,
        request: &DavRequest,
        target: &Resource,
        body: Body,
    ) -> DavResult<VersionInfo> {
        let options = self.prepare_write(request, target).await?;
        let saved = self
            .drive
            .write_file(&target.path, WriteMode::Replace, body, options)
            .await
            .inspect_err(|error| self.opened_versions.record_refusal(&request.client, error))?;
        self.opened_versions.record_write(&request.client, &target.path, &saved).await;
        Ok(saved)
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
        self.remove_resource(request, &target).await?;
        Ok(StatusCode::NO_CONTENT.into_response())
    }

    /// Deletes a file or a directory tree, if its locks permit.
    pub(super) async fn remove_resource(&self, request: &DavRequest, resource: &Resource) -> DavResult<()> {
        self.locks.check_membership_change(&resource.path, &request.if_header)?;
        if resource.is_directory() {
            self.delete_tree(request, &resource.path).await?;
        } else {
            let result = self.drive.delete_file(&resource.path, self.prepare_write(request, resource).await?).await;
            result.inspect_err(|error| self.opened_versions.record_refusal(&request.client, error))?;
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
        self.opened_versions.record_move(&request.client, &source.path, destination);
        if let Some(info) = source.info.as_ref().filter(|_| !source.is_directory()) {
            self.opened_versions.record_removal(&request.client, &source.path, info);
        }
        self.dead_properties.move_subtree(&source.path, destination, &[]);
        self.locks.remove_subtree(&source.path).await;
    }
}
