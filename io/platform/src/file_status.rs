//! The metadata of a local file, in one form for all systems.

use std::fs::Metadata;
use std::time::{SystemTime, UNIX_EPOCH};

/// The type of a local directory entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LocalKind {
    /// A regular file.
    File,
    /// A directory.
    Directory,
    /// A symbolic link, or a junction on Windows.
    Symlink,
    /// A device, pipe or socket.
    Other,
}

/// The metadata of a local file. Times are nanoseconds since 1970, and saturate in the years 1677 and 2262.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileStatus {
    /// The type of the entry.
    pub kind: LocalKind,
    /// The length in bytes.
    pub size: u64,
    /// The modification time, which programs can set.
    pub modified_ns: i64,
    /// The time of the last change to the content or the metadata. FAT does not record it.
    pub changed_ns: i64,
    /// The creation time, if the file system records it. Windows copies it from a file that just had the same name.
    pub created_ns: Option<i64>,
    /// Identifies the file system, until it is mounted again.
    pub device_id: u64,
    /// Identifies the file on its file system, also after a rename. A new file can get the ID of a deleted one.
    pub file_id: u64,
    /// The number of hard links.
    pub link_count: u64,
    /// The nine permission bits, or `None` on Windows.
    pub mode: Option<u32>,
    /// The flag of [`crate::set_read_only`].
    pub is_read_only: bool,
}

impl FileStatus {
    /// Fills in the fields that the standard library has on every system.
    pub(crate) fn from_portable_metadata(metadata: &Metadata) -> Self {
        let kind = match metadata.file_type() {
            file_type if file_type.is_symlink() => LocalKind::Symlink,
            file_type if file_type.is_dir() => LocalKind::Directory,
            file_type if file_type.is_file() => LocalKind::File,
            _ => LocalKind::Other,
        };
        Self {
            kind,
            size: metadata.len(),
            modified_ns: metadata.modified().map_or(0, convert_time),
            changed_ns: 0,
            created_ns: metadata.created().ok().map(convert_time),
            device_id: 0,
            file_id: 0,
            link_count: 1,
            mode: None,
            is_read_only: metadata.permissions().readonly(),
        }
    }
}

fn convert_time(time: SystemTime) -> i64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(duration) => duration.as_nanos().try_into().unwrap_or(i64::MAX),
        Err(error) => -error.duration().as_nanos().try_into().unwrap_or(i64::MAX),
    }
}
