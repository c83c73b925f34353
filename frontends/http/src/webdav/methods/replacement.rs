//! Replaces a destination that a `COPY` or `MOVE` cannot overwrite in one step.
//!
//! The destination is renamed, and deleted only after the transfer has succeeded. So a failed request deletes nothing.

use meshdrive_core::interface::{DriveError, DriveResult, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::errors::DavResult;
use crate::webdav::request::DavRequest;

/// Leaves room for the suffix of a renamed destination in a name of 255 bytes.
const MAX_STEM_BYTES: usize = 200;

impl WebDav {
    /// Runs `transfer` with `destination` out of the way, if the client may delete all of it.
    pub(super) async fn replace_resource(
        &self,
        request: &DavRequest,
        destination: &Resource,
        transfer: impl Future<Output = DavResult<()>>,
    ) -> DavResult<()> {
        self.locks.check_membership_change(&destination.path, &request.if_header)?;
        if destination.is_directory() {
            self.check_tree_removal(request, &destination.path).await?;
        } else {
            self.check_removal(request, destination).await?;
        }
        self.locks.remove_subtree(&destination.path).await;
        let replaced = self.rename_resource(request, destination, &build_replaced_path(destination)?).await?;
        let result = transfer.await;
        let cleanup_result = match &result {
            Ok(()) => self.remove_resource(request, &replaced).await,
            // This is refused if any part of the transfer was applied.
            Err(_) => self.rename_resource(request, &replaced, &destination.path).await.map(drop).map_err(Into::into),
        };
        if let Err(error) = cleanup_result {
            tracing::warn!(
                ?error,
                "the replaced destination of a WebDAV {} remains under another name",
                request.method
            );
        }
        result
    }

    async fn rename_resource(
        &self,
        request: &DavRequest,
        resource: &Resource,
        to: &DrivePath,
    ) -> DriveResult<Resource> {
        let move_request = MoveRequest {
            from: resource.path.clone(),
            to: to.clone(),
            from_etag: Some(resource.get_existing()?.etag.clone()),
            to_etag: None,
            from_lease_epoch: None,
            to_lease_epoch: None,
        };
        let info = self.drive.move_entry(move_request, WriteOptions::default()).await?;
        self.move_local_state(request, resource, Some(to)).await;
        Ok(Resource::new(to, Some(info)))
    }
}

/// Returns a path such as `plans (replaced version 3)`.
fn build_replaced_path(destination: &Resource) -> DriveResult<DrivePath> {
    let VersionInfo { version, .. } = destination.get_existing()?;
    let (parent, name) = (destination.path.split_last())
        .ok_or_else(|| DriveError::Forbidden("the root directory cannot be replaced".to_owned()))?;
    Ok(parent.join(&format!("{} (replaced version {version})", &name[..name.floor_char_boundary(MAX_STEM_BYTES)]))?)
}
