//! Default locations of the directories that the command uses.

use std::path::PathBuf;

use anyhow::{Context, Result};

/// The peer that commands call unless `--peer` names another. Its member is the admin.
pub const DEFAULT_PEER: &str = "perth-1";

/// The data directory of the packaged system service.
pub const SYSTEM_DATA_DIRECTORY: &str = "/var/lib/meshdrive";

/// The user's own directory for meshdrive: `~/.local/share/meshdrive` on Linux.
pub fn get_user_directory() -> Result<PathBuf> {
    let parent = dirs::data_local_dir().context("the home directory is unknown: set HOME or XDG_DATA_HOME")?;
    Ok(parent.join("meshdrive"))
}

/// The data directory that `init`, `join` and `serve` use without `--data-dir`.
pub fn get_default_data_directory() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("peer"))
}

/// The directory of the local drive that `cluster up` runs.
pub fn get_default_cluster_directory() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("cluster"))
}

/// The database of the versions that this user fetched and saved.
pub fn get_base_version_database() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("base-versions.sqlite"))
}

/// The database of the modes and pending saves of this user's local copies.
pub fn get_copy_record_database() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("local-copies.sqlite"))
}

/// The mount's drafts and unsaved edits, in a subdirectory for each drive ID.
#[cfg(target_os = "linux")]
pub fn get_unsaved_directory() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("unsaved"))
}

/// The key that encrypts the unsaved edits.
#[cfg(target_os = "linux")]
pub fn get_unsaved_key_path() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("unsaved.key"))
}
