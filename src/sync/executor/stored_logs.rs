//! Keeps a journal or log on the drive from being applied to a later version of its database.

use std::path::Path;

use anyhow::Result;
use meshdrive_client::is_outdated_log;
use meshdrive_client::sqlite_files::{Sidecar, has_sidecar_prefix};
use meshdrive_client::sync::names::{create_conflict_name, strip_sidecar_suffix};
use meshdrive_core::interface::VersionInfo;
use meshdrive_platform::{escape_name, rename_no_replace, sync_directory};

use super::{Effects, Executor};
use crate::sync::Part;
use crate::sync::local_entries::{SIDECAR_PREFIX_BYTES, read_prefix};
use crate::sync::report::{Change, Notice};

impl Executor {
    /// Returns whether `version`, which was fetched to `path`, is a journal or log of an older version than `database`.
    pub(super) async fn is_outdated_sidecar(
        &self,
        database: Option<&VersionInfo>,
        version: &VersionInfo,
        path: &Path,
    ) -> Result<bool> {
        let is_log = Sidecar::parse_path(&version.path).is_some_and(|(_, sidecar)| sidecar != Sidecar::LogIndex);
        let Some(database) = database.filter(|database| is_log && !version.symlink && database.path != version.path)
        else {
            return Ok(false);
        };
        let prefix = read_prefix(path, SIDECAR_PREFIX_BYTES)?;
        let has_data = has_sidecar_prefix(&prefix) && prefix.iter().any(|byte| *byte != 0);
        Ok(has_data && is_outdated_log(&self.drive, database, version, self.timeout).await?)
    }
}

/// Gives the fetched sidecar at `path` a name that SQLite ignores. Its record then has no local file, so a push deletes it.
pub(super) fn keep_outdated_sidecar(part: &Part, path: &Path, label: &str, effects: &mut Effects) -> Result<()> {
    let name = part.get_name();
    let database_name = strip_sidecar_suffix(name).unwrap_or(name);
    let kept_name =
        format!("{}.{}", create_conflict_name(database_name, label), &name[database_name.len()..].replace('-', ""));
    let kept_path = part.local_path.with_file_name(escape_name(&kept_name));
    rename_no_replace(path, &kept_path)?;
    sync_directory(part.get_directory())?;
    effects.notices.push(Notice::new(Change::OutdatedLog { kept_path: kept_path.display().to_string() }, part));
    effects.created_paths.push(kept_path);
    Ok(())
}
