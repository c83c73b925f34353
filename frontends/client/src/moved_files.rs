//! Finds a file again after a directory above it was moved.

use std::time::Duration;

use meshdrive_core::interface::{Drive, FileId};
use meshdrive_core::path::DrivePath;

/// Returns the current path of the file with `file_id`, if it is known to differ from `path`. It asks a quorum, so call
/// it only after a request for `path` has failed.
pub async fn find_moved_path(
    drive: &dyn Drive,
    file_id: FileId,
    path: &DrivePath,
    timeout: Duration,
) -> Option<DrivePath> {
    let (directory, name) = path.split_last()?;
    let new_directory = drive.locate_file(file_id, timeout).await.ok()?;
    new_directory.join(name).ok().filter(|_| new_directory.fold() != directory.fold())
}
