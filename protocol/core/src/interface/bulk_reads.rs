//! The parameters and results of [`crate::interface::Drive::read_files`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::interface::{Etag, FileId, VersionInfo};
use crate::path::DrivePath;

/// The most files in one bulk read.
pub const MAX_BULK_READ_FILES: usize = 512;
/// A bulk read omits a longer file, for which the cost of a request is small beside that of the bytes.
pub const MAX_BULK_FILE_BYTES: u64 = 256 << 10;
/// A bulk read omits the files that follow this much content.
pub const MAX_BULK_READ_BYTES: u64 = 4 << 20;

/// A version that the caller has been shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRead {
    /// The path at which it was shown.
    pub path: DrivePath,
    /// Selects this file, whichever one `path` leads to.
    pub file_id: Option<FileId>,
    /// Identifies the version.
    pub etag: Etag,
}

/// One version with all of its content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileContent {
    /// Describes the version.
    pub info: VersionInfo,
    /// Has the length `info.size`.
    pub bytes: Bytes,
}
