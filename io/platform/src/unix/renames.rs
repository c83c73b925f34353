//! Renaming, replacing and deleting.

use std::path::Path;
use std::{fs, io};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::replacement::replace_by_two_renames;

/// Renames atomically, and replaces a file at `to`.
pub fn rename_file(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// Deletes a file, also a read-only one.
pub fn remove_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
}

/// Renames a file or directory, or fails with [`io::ErrorKind::AlreadyExists`].
pub fn rename_no_replace(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // NFS and some FUSE file systems lack the flag.
        Err(Errno::INVAL | Errno::NOTSUP) if to.symlink_metadata().is_err() => fs::rename(from, to),
        result => Ok(result?),
    }
}

/// Moves `new_path` to the existing `target_path`, and the displaced file to the unused `backup_path`.
///
/// No content is ever deleted. After a crash `backup_path` may hold either file. Where the file system cannot exchange
/// two names, as on Windows, `target_path` may then be missing.
pub fn replace_file(new_path: &Path, target_path: &Path, backup_path: &Path) -> io::Result<()> {
    rename_no_replace(new_path, backup_path)?;
    let Err(errno) = renameat_with(CWD, backup_path, CWD, target_path, RenameFlags::EXCHANGE) else { return Ok(()) };
    rename_no_replace(backup_path, new_path)?;
    match errno {
        Errno::INVAL | Errno::NOTSUP => replace_by_two_renames(new_path, target_path, backup_path),
        _ => Err(errno.into()),
    }
}
