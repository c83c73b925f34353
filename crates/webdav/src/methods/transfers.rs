//! `COPY` and `MOVE`.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use meshdrive_drive::{DriveError, MoveRequest, WriteOptions};

use crate::WebDav;
use crate::conditions::Resource;
use crate::request::{DavError, DavRequest, DavResult, decode_url};

/// The checked operands of a `COPY` or `MOVE`.
struct Transfer {
    source: Resource,
    destination: Resource,
    success_status: StatusCode,
}

impl WebDav {
    pub(crate) async fn copy_resource(&self, request: &DavRequest) -> DavResult<Response> {
        let is_recursive = request.is_recursive()?;
        let Transfer { source, destination, success_status } = self.prepare_transfer(request, false).await?;
        if source.is_directory() {
            self.copy_tree(request, &source.path, &destination.path, is_recursive).await?;
        } else {
            let options = self.prepare_write(request, &destination).await?;
            self.copy_file(request, &source.path, &destination.path, options).await?;
        }
        Ok(success_status.into_response())
    }

    /// A file replaces a file in one atomic step, as the next version of the destination.
    pub(crate) async fn move_resource(&self, request: &DavRequest) -> DavResult<Response> {
        let Transfer { source, destination, success_status } = self.prepare_transfer(request, true).await?;
        let from_options = self.prepare_write(request, &source).await?;
        let to_options = self.prepare_write(request, &destination).await?;
        let move_request = MoveRequest {
            from: source.path.clone(),
            to: destination.path.clone(),
            from_etag: from_options.base_etag,
            to_etag: to_options.base_etag.filter(|_| !source.is_directory()),
            from_lease_epoch: from_options.lease_epoch,
            to_lease_epoch: to_options.lease_epoch,
        };
        let saved = self
            .drive
            .move_entry(move_request, WriteOptions::default())
            .await
            .inspect_err(|error| self.opened_versions.record_refusal(&request.client, error))?;
        if destination.info.is_some() {
            self.dead_properties.delete_row(&destination.path, &[]);
        }
        self.move_local_state(request, &source, Some(&destination.path)).await;
        if !source.is_directory() {
            self.opened_versions.record_write(&request.client, &destination.path, &saved).await;
        }
        Ok(success_status.into_response())
    }

    /// Checks every precondition, then deletes a destination that the transfer cannot replace in one step.
    async fn prepare_transfer(&self, request: &DavRequest, is_move: bool) -> DavResult<Transfer> {
        let url = request.parse_header("destination", "a URL", Some)?;
        let path = decode_url(url.ok_or(DriveError::InvalidRequest("the header Destination is missing".to_owned()))?)?;
        let parse_flag = |text: &str| ["f", "t"].iter().position(|flag| text.eq_ignore_ascii_case(flag));
        let may_overwrite = request.parse_header("overwrite", "T or F", parse_flag)? != Some(0);

        let mut resources = [self.find_resource(&request.path).await?, self.find_resource(&path).await?];
        resources[0].get_existing()?;
        self.check_conditions(request, &mut resources).await?;
        let [source, mut destination] = resources;
        if is_move {
            self.locks.check_membership_change(&source.path, &request.if_header)?;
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
        let success_status = destination.get_write_status();
        if destination.info.is_some() && (source.is_directory() || destination.is_directory()) {
            self.remove_resource(request, &destination).await?;
            destination.info = None;
        }
        Ok(Transfer { source, destination, success_status })
    }
}
