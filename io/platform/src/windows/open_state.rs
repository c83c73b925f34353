//! Detects open files with share modes: an open fails if it denies an access that another handle has.

use std::fs::File;
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::path::Path;

use windows_sys::Win32::Foundation::{ERROR_LOCK_VIOLATION, ERROR_SHARING_VIOLATION, ERROR_USER_MAPPED_FILE};
use windows_sys::Win32::Storage::FileSystem::{FILE_FLAG_OPEN_REPARSE_POINT, FILE_SHARE_DELETE, FILE_SHARE_READ};

use super::ffi::get_error_code;
use crate::OpenBlocker;

/// Returns whether a handle of the file at `path` has an access that `share_mode` lacks, or denies reading.
fn has_conflicting_handle(path: &Path, share_mode: u32) -> io::Result<bool> {
    match File::options().read(true).share_mode(share_mode).custom_flags(FILE_FLAG_OPEN_REPARSE_POINT).open(path) {
        Err(error) if is_sharing_violation(&error) => Ok(true),
        result => result.map(|_| false),
    }
}

/// A handle that denies reading counts too.
pub fn is_open_for_writing(path: &Path) -> io::Result<bool> {
    has_conflicting_handle(path, FILE_SHARE_DELETE | FILE_SHARE_READ)
}

/// It covers all processes.
pub fn is_any_file_open(paths: &[&Path]) -> bool {
    paths.iter().any(|path| has_conflicting_handle(path, FILE_SHARE_DELETE).unwrap_or(false))
}

/// Only finds the state, because a blocked open would fail instead of waiting. A rename of the file fails instead, if a
/// program has opened it since with the usual share modes.
pub fn block_opens(path: &Path) -> io::Result<OpenBlocker> {
    Ok(OpenBlocker { is_open: has_conflicting_handle(path, FILE_SHARE_DELETE)?, _leased_file: None })
}

/// Returns whether `error` means that another program has the file open, locked or mapped.
pub fn is_sharing_violation(error: &io::Error) -> bool {
    matches!(get_error_code(error), ERROR_SHARING_VIOLATION | ERROR_LOCK_VIOLATION | ERROR_USER_MAPPED_FILE)
}
