//! Renaming, replacing and deleting, which fail while a program has the file open without `FILE_SHARE_DELETE`.

use std::fs::{self, File};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use windows_sys::Win32::Storage::FileSystem::{DELETE, MoveFileExW};

use super::ffi::{check_result, encode_path};
use super::{is_sharing_violation, set_read_only};
use crate::replacement::replace_by_two_renames;

/// A virus scanner or an indexer opens each new file for a moment.
const RETRY_DELAYS_MS: [u64; 5] = [1, 4, 16, 64, 256];

/// Renames atomically, and replaces a file at `to`, also a read-only one.
pub fn rename_file(from: &Path, to: &Path) -> io::Result<()> {
    unlink_path(to, || fs::rename(from, to))
}

/// Deletes a file, also a read-only one.
pub fn remove_file(path: &Path) -> io::Result<()> {
    unlink_path(path, || fs::remove_file(path))
}

/// Renames a file or directory, or fails with [`io::ErrorKind::AlreadyExists`].
pub fn rename_no_replace(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (encode_path(from)?, encode_path(to)?);
    // SAFETY: both paths end with NUL.
    retry_sharing_violations(|| check_result(unsafe { MoveFileExW(from.as_ptr(), to.as_ptr(), 0) }))
}

/// Moves `new_path` to the existing `target_path`, and the displaced file to the unused `backup_path`.
///
/// After a crash `target_path` may be missing, as with `ReplaceFileW`, which also refuses read-only files.
pub fn replace_file(new_path: &Path, target_path: &Path, backup_path: &Path) -> io::Result<()> {
    replace_by_two_renames(new_path, target_path, backup_path)
}

/// Runs an `operation` that deletes or replaces `path`. Windows denies access both to a read-only and to an open file.
fn unlink_path(path: &Path, operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let is_read_only =
        path.symlink_metadata().is_ok_and(|metadata| metadata.is_file() && metadata.permissions().readonly());
    if is_read_only {
        set_read_only(path, false)?;
    }
    let find_violation = || File::options().access_mode(DELETE).open(path).err().filter(is_sharing_violation);
    let result = retry_sharing_violations(|| operation().map_err(|error| find_violation().unwrap_or(error)));
    if is_read_only && result.is_err() {
        set_read_only(path, true).ok();
    }
    result
}

fn retry_sharing_violations(operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
    for delay_ms in RETRY_DELAYS_MS {
        match operation() {
            Err(error) if is_sharing_violation(&error) => std::thread::sleep(Duration::from_millis(delay_ms)),
            result => return result,
        }
    }
    operation()
}
