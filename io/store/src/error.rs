//! Failures of both stores.

use std::io;
use std::path::{Path, PathBuf};

use meshdrive_core::environment::StorageError;

/// Why a store could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains its fields")]
pub enum OpenError {
    /// The database is damaged, or is another program's file.
    #[error("the database {path:?} is corrupt: {cause}")]
    Corrupt { path: PathBuf, cause: String },
    /// A later release or an unreleased build wrote the database.
    #[error("the database {path:?} has format {found}, and this release reads formats 2, 4 and {supported}: {}",
        if .found > .supported { "upgrade meshdrive" } else { "run the build that wrote it" })]
    UnsupportedFormat { path: PathBuf, found: i32, supported: i32 },
    /// The disk is full or failing, or access is denied.
    #[error("cannot access {path:?}: {cause}")]
    Storage { path: PathBuf, cause: StorageError },
}

impl OpenError {
    pub(crate) fn from_io(path: &Path, error: io::Error) -> Self {
        Self::Storage { path: path.into(), cause: convert_io_error(error) }
    }
}

pub(crate) fn convert_io_error(error: io::Error) -> StorageError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StorageError::NoSpace,
        _ => StorageError::Io(error.to_string()),
    }
}
