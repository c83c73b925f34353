//! Metadata, links, locks and syncs.

use std::ffi::OsStr;
use std::fs::{File, Metadata, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
pub use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::io::Errno;

use crate::FileStatus;

/// Returns the status of `path`, without following a symbolic link.
pub fn get_path_status(path: &Path) -> io::Result<FileStatus> {
    path.symlink_metadata().map(convert_metadata)
}

/// Returns the status of an open file.
pub fn get_file_status(file: &File) -> io::Result<FileStatus> {
    file.metadata().map(convert_metadata)
}

fn convert_metadata(metadata: Metadata) -> FileStatus {
    FileStatus {
        changed_ns: metadata.ctime().saturating_mul(1_000_000_000).saturating_add(metadata.ctime_nsec()),
        device_id: metadata.dev(),
        file_id: metadata.ino(),
        link_count: metadata.nlink(),
        mode: super::get_mode(&metadata),
        is_read_only: metadata.mode() & 0o200 == 0,
        ..FileStatus::from_portable_metadata(&metadata)
    }
}

/// Returns whether a file system is mounted at the directory `path`, also by a bind mount.
pub fn is_mount_point(path: &Path) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
        // Linux has this attribute since 5.8.
        if let Ok(status) = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty())
            && status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT)
        {
            return Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        }
    }
    Ok(path.symlink_metadata()?.dev() != path.parent().unwrap_or(path).metadata()?.dev())
}

/// Creates a symbolic link at `path`.
pub fn create_symlink(target: &[u8], path: &Path) -> io::Result<()> {
    std::os::unix::fs::symlink(OsStr::from_bytes(target), path)
}

/// Makes the content of the file at `path` durable.
pub fn sync_file(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the names in `directory` durable. Syncing a file does not cover its name.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    sync_file(directory)
}

/// Opens the file whose [`File::lock`] is the lock of `directory`.
pub fn open_directory_lock(directory: &Path) -> io::Result<File> {
    File::open(directory)
}

/// Takes an exclusive lock that blocks no read or write, until `file` is closed.
pub fn try_lock_file(file: &File) -> Result<(), TryLockError> {
    file.try_lock()
}

/// Returns whether `error`, from opening or reading a file, says nothing about the stored bytes.
pub fn is_transient_error(error: &io::Error) -> bool {
    let access_errors = [Errno::ACCESS, Errno::PERM, Errno::ROFS, Errno::STALE];
    let resource_errors = [Errno::AGAIN, Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::TIMEDOUT];
    Errno::from_io_error(error).is_some_and(|errno| access_errors.contains(&errno) || resource_errors.contains(&errno))
}
