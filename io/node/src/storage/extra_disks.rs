//! Checks the `extra_disks` of `config.toml`.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use meshdrive_platform::get_path_status;

use crate::provision::DataDirectory;

/// Returns this peer's own directory on each of its extra disks. It fails for a disk that seems not to be mounted.
pub(super) fn list_extra_directories(directory: &DataDirectory) -> Result<Vec<PathBuf>> {
    let get_device = |path: &Path| anyhow::Ok(get_path_status(&fs::canonicalize(path)?)?.device_id);
    let (state_directory, disks) = (directory.get_state_directory(), &directory.config.extra_disks);
    if disks.is_empty() {
        return Ok(Vec::new());
    }
    let mut paths_by_device = HashMap::from([(get_device(&state_directory)?, &state_directory)]);
    let remedy = "mount its disk, or remove it from config.toml, and its replicas are fetched again";
    for path in disks {
        ensure!(path.is_absolute(), "{path:?} in extra_disks must be an absolute path");
        let device = get_device(path).with_context(|| format!("cannot access {path:?} in extra_disks; {remedy}"))?;
        if let Some(other) = paths_by_device.insert(device, path) {
            bail!("{path:?} in extra_disks is on the same file system as {other:?}; {remedy}");
        }
    }
    let name = format!("meshdrive-{}-{}", directory.genesis.get_roster().drive_id, directory.peer_id.0);
    Ok(disks.iter().map(|path| path.join(&name)).collect())
}
