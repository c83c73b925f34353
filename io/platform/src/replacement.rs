//! Replacing a file where the file system cannot exchange two names.

use std::io;
use std::path::Path;

use crate::rename_no_replace;

/// Overwrites no file, so a save that races with it is never lost. `target_path` is missing between the two renames.
pub(crate) fn replace_by_two_renames(new_path: &Path, target_path: &Path, backup_path: &Path) -> io::Result<()> {
    rename_no_replace(target_path, backup_path)?;
    rename_no_replace(new_path, target_path).inspect_err(|_| drop(rename_no_replace(backup_path, target_path)))
}
