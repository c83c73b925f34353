//! Second copies of the files without which a peer cannot start. A server at a remote site has no operator to replace them.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::provision::files::{SECRET_MODE, write_file};

pub(crate) fn get_backup_name(name: &str) -> String {
    format!("{name}.backup")
}

/// Returns what `read` makes of the file `name` in `directory`, or else of its backup, which then replaces it.
pub(crate) fn read_or_restore<T>(directory: &Path, name: &str, read: impl Fn(&Path) -> Result<T>) -> Result<T> {
    let (path, backup_path) = (directory.join(name), directory.join(get_backup_name(name)));
    read(&path).or_else(|error| {
        let Ok(value) = read(&backup_path) else { return Err(error) };
        tracing::error!("{error:#}. Using {}", backup_path.display());
        // The file may be no damaged copy but another peer's, put here by mistake.
        copy_file(directory, name, &format!("{name}.damaged"));
        copy_file(directory, &get_backup_name(name), name);
        Ok(value)
    })
}

/// Copies the file `name` in `directory`, which the caller has verified, to its backup.
pub(crate) fn back_up_file(directory: &Path, name: &str) {
    copy_file(directory, name, &get_backup_name(name));
}

/// A failure is only logged, so that a peer with a full disk starts.
fn copy_file(directory: &Path, source_name: &str, destination_name: &str) {
    let Ok(content) = fs::read(directory.join(source_name)) else { return };
    if fs::read(directory.join(destination_name)).ok().as_ref() != Some(&content)
        && let Err(error) = write_file(directory, destination_name, SECRET_MODE, &content)
    {
        tracing::warn!("{error:#}");
    }
}
