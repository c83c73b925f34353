//! A path as one request sees it.

use axum::http::StatusCode;
use meshdrive_core::interface::{DriveError, DriveResult, Etag, FileId, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;

/// A path as one request sees it.
pub(crate) struct Resource {
    pub(crate) path: DrivePath,
    pub(crate) info: Option<VersionInfo>,
    /// Whether a true condition of the request names the etag in `info`, which makes it the base of a write.
    pub(crate) is_etag_asserted: bool,
}

impl Resource {
    pub(crate) fn new(path: &DrivePath, info: Option<VersionInfo>) -> Self {
        Self { path: path.clone(), info, is_etag_asserted: false }
    }

    pub(crate) fn get_existing(&self) -> DriveResult<&VersionInfo> {
        let create_error = || DriveError::NotFound { detail: format!("{} does not exist", self.path), version: None };
        self.info.as_ref().ok_or_else(create_error)
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.info.as_ref().is_some_and(|info| info.kind == FileKind::Directory)
    }

    /// Returns the status of a successful write that creates or replaces the resource.
    pub(crate) fn get_write_status(&self) -> StatusCode {
        if self.info.is_some() { StatusCode::NO_CONTENT } else { StatusCode::CREATED }
    }

    pub(crate) fn get_file_id(&self) -> Option<FileId> {
        self.info.as_ref().map(|info| info.file_id)
    }

    pub(crate) fn get_etag(&self) -> Option<Etag> {
        self.info.as_ref().map(|info| info.etag)
    }
}
