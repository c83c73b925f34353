//! Reads a file's history page by page.

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use meshdrive_core::interface::{Drive, DriveError, DriveResult, PageRequest, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

/// A reader often needs only the first few versions of a history.
const FIRST_PAGE_LENGTH: usize = 16;

/// Streams every page of the history of `path`.
pub fn stream_history(
    drive: &dyn Drive,
    path: DrivePath,
    options: ReadOptions,
) -> BoxStream<'_, DriveResult<VersionInfo>> {
    let first_request = PageRequest { cursor: None, limit: options.newest_first.then_some(FIRST_PAGE_LENGTH) };
    let pages = stream::try_unfold((path, Some(first_request)), move |(path, request)| async move {
        let Some(request) = request else { return DriveResult::Ok(None) };
        let page = drive.list_history(&path, request, options).await?;
        let next_request = page.next_cursor.map(|cursor| PageRequest { cursor: Some(cursor), limit: None });
        Ok(Some((stream::iter(page.versions).map(Ok), (path, next_request))))
    });
    pages.try_flatten().boxed()
}

/// Returns the refusal to restore `version` of `path`, whose description says that it has expired.
pub fn build_expired_error(path: &DrivePath, version: u64) -> DriveError {
    let detail = format!("version {version} of {path} is past the retention period, or an admin has purged it");
    DriveError::NotFound { detail, version: None }
}
