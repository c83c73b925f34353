//! Turns the directories and exclusions that a user names into [`Roots`].

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshdrive_core::path::DrivePath;

use super::roots::Roots;
use crate::failure::create_usage_error;
use crate::peer_selection::PeerLocation;
use crate::transfer::exclusions::list_excluded_keys;
use crate::transfer::local_tree::list_drive_mount_points;
use crate::transfer::secrets::Secrets;

/// Resolves the symbolic links in the existing part of `path`, so that a missing directory keeps its identifier.
pub fn resolve_local_root(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve_below = |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    let resolved =
        path.ancestors().find_map(resolve_below).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(resolved.components().collect())
}

/// Fails if `local` must not be synchronized with the peer at `location`.
pub fn create_roots(
    location: &PeerLocation,
    local: &Path,
    remote: DrivePath,
    exclusions: &[DrivePath],
) -> Result<Roots> {
    let local_paths = [resolve_local_root(local)?, std::path::absolute(local)?];
    let excluded_keys = list_excluded_keys(exclusions, &local_paths);
    let [local, _] = local_paths;
    check_local_root(location, &local)?;
    Ok(Roots::new(local, remote, excluded_keys))
}

fn check_local_root(location: &PeerLocation, path: &Path) -> Result<()> {
    let secrets = Secrets::load(location);
    let reason = if path.exists() && !path.is_dir() {
        "it is not a directory"
    } else if path.ancestors().any(|directory| secrets.is_private_directory(directory)) {
        "it holds private keys of meshdrive"
    } else if list_drive_mount_points().iter().any(|mount_point| path.starts_with(mount_point)) {
        "a drive is mounted there"
    } else {
        return Ok(());
    };
    Err(create_usage_error(format!("cannot synchronize {}: {reason}", path.display())))
}
