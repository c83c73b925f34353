//! Recognizes a version that a restore of the servers from backups has undone. A local copy of it may be the only one.

use std::time::Duration;

use meshdrive_core::interface::{Consistency, Drive, DriveError, DriveResult, Etag, FileId, PageRequest, ReadOptions};
use meshdrive_core::path::DrivePath;

/// Returns whether the log `file_id`, which `path` has led to, has another version under the number of `etag`, or none.
///
/// A version that was deleted, moved, purged or has expired is not undone.
pub async fn is_version_undone(
    drive: &dyn Drive,
    path: &DrivePath,
    (file_id, etag): (FileId, Etag),
    timeout: Duration,
) -> DriveResult<bool> {
    let (file_key, version @ 1..) = (file_id.0, etag.get_version()) else { return Ok(false) };
    let options = ReadOptions { file_key: Some(file_key), timeout, ..ReadOptions::default() };
    match drive.get_info(path, ReadOptions { version: Some(version), ..options }).await {
        Ok(info) => return Ok(info.etag != etag),
        // A deletion has that number now.
        Err(DriveError::NotFound { version: Some(tombstone), .. }) if tombstone == version => return Ok(true),
        Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => {}
        Err(error) => return Err(error),
    }
    let options = ReadOptions { consistency: Consistency::Latest, newest_first: true, ..options };
    match drive.list_history(path, PageRequest { cursor: None, limit: Some(1) }, options).await {
        Ok(page) => Ok(page.versions.first().is_some_and(|newest| newest.version < version)),
        Err(DriveError::NotFound { .. }) => Ok(true),
        Err(error) => Err(error),
    }
}
