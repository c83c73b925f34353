//! Turns the directories and exclusions that a user names into [`Roots`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use meshdrive_core::path::DrivePath;

use super::roots::Roots;
use crate::arguments::parse_drive_path;
use crate::failure::create_usage_error;
use crate::peer_selection::PeerLocation;
use crate::transfer::local_tree::list_drive_mount_points;
use crate::transfer::secrets::Secrets;

pub fn parse_exclusion(text: &str) -> Result<DrivePath> {
    let path = parse_drive_path(&text.replace(std::path::MAIN_SEPARATOR, "/"))?;
    if path.is_root() || text.contains(['*', '?']) {
        bail!("expected the path of a subdirectory or file, without wildcards");
    }
    Ok(path)
}

/// Returns the keys of `exclusions`. One that begins with one of `local_paths` also counts as an absolute path.
fn list_excluded_keys(exclusions: &[DrivePath], local_paths: &[PathBuf]) -> Vec<String> {
    let mut keys = BTreeSet::from_iter(exclusions.iter().map(DrivePath::fold));
    for root in local_paths.iter().filter_map(|path| parse_exclusion(path.to_str()?).ok()) {
        let prefix = format!("{}/", root.fold());
        keys.extend(exclusions.iter().filter_map(|path| path.fold().strip_prefix(&prefix).map(str::to_owned)));
    }
    keys.into_iter().collect()
}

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
    Ok(Roots { local, remote, excluded_keys })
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
