//! Durable directory entries.

use std::fs::File;
use std::io;
use std::path::Path;

/// Makes the names in `directory` durable. Syncing a file does not cover its name.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates `directory` if it is missing, and makes its own name durable.
pub(crate) fn create_durable_directory(directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    sync_directory(&directory.join(".."))
}
