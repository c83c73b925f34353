//! Durable directory entries.

use std::io;
use std::path::Path;

use meshdrive_platform::sync_directory;

/// Creates `directory` if it is missing, and makes its own name durable.
pub(crate) fn create_durable_directory(directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    sync_directory(&directory.join(".."))
}
