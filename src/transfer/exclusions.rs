//! The paths that `--exclude` leaves out of a tree, for `put`, `get` and `sync`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_core::interface::{DriveError, NOT_SAVED, Status, find_volume};
use meshdrive_core::path::DrivePath;

use crate::arguments::parse_drive_path;

#[derive(Args)]
pub struct ExclusionOptions {
    /// Leave this subdirectory or file alone, on both sides; it is relative to LOCAL
    #[arg(long, value_name = "SUBDIRECTORY", value_parser = parse_exclusion, requires = "recursive")]
    pub exclude: Vec<DrivePath>,
}

pub fn parse_exclusion(text: &str) -> Result<DrivePath> {
    let path = parse_drive_path(&text.replace(std::path::MAIN_SEPARATOR, "/"))?;
    if path.is_root() || text.contains(['*', '?']) {
        bail!("expected the path of a subdirectory or file, without wildcards");
    }
    Ok(path)
}

/// Returns the folded `exclusions`. One that begins with one of `local_paths` also counts as an absolute path.
pub fn list_excluded_keys(exclusions: &[DrivePath], local_paths: &[PathBuf]) -> Vec<String> {
    let mut keys = BTreeSet::from_iter(exclusions.iter().map(DrivePath::fold));
    for root in local_paths.iter().filter_map(|path| parse_exclusion(path.to_str()?).ok()) {
        let prefix = format!("{}/", root.fold());
        keys.extend(exclusions.iter().filter_map(|path| path.fold().strip_prefix(&prefix).map(str::to_owned)));
    }
    keys.into_iter().collect()
}

/// Paths on the drive that a transfer neither reads nor changes, with all that is below them.
#[derive(Default)]
pub struct ExcludedPaths {
    paths: Vec<DrivePath>,
    /// The peer's status, if the transfer spans several volumes.
    status: Option<Status>,
}

impl ExcludedPaths {
    /// Adds the exclusions of the tree at `remote_root`, whose local directory the user has named `local_root`.
    pub fn add_tree(&mut self, options: &ExclusionOptions, remote_root: &DrivePath, local_root: &Path) {
        let local_paths = Vec::from_iter(std::path::absolute(local_root).into_iter().chain(local_root.canonicalize()));
        let keys = list_excluded_keys(&options.exclude, &local_paths);
        let join_key = |key: &String| key.split('/').try_fold(remote_root.clone(), |path, name| path.join(name)).ok();
        self.paths.extend(keys.iter().filter_map(join_key));
    }

    /// Makes [`Self::is_cut_off`] hold for what `status` shows as cut off from this peer.
    pub fn set_status(&mut self, status: Status) {
        self.status = Some(status);
    }

    pub fn is_cut_off(&self, path: &DrivePath) -> bool {
        let is_cut_off = |status: &Status| find_volume(&status.volumes, path).map_or(status.cut_off, |it| it.cut_off);
        !path.is_root() && self.status.as_ref().is_some_and(is_cut_off)
    }

    /// Returns the homes that are neither cut off nor excluded, if all other paths are cut off.
    pub fn list_isolated_homes(&self) -> Vec<DrivePath> {
        let volumes = self.status.iter().filter(|status| status.cut_off).flat_map(|status| &status.volumes);
        volumes.filter(|it| !it.cut_off && !self.contains_path(&it.path)).map(|it| it.path.clone()).collect()
    }

    /// Fails if `path` is cut off. Its files would only delay the others, and so many failures would end the transfer.
    pub fn check_reachable(&self, path: &DrivePath) -> Result<()> {
        if self.is_cut_off(path) {
            return Err(DriveError::Unavailable(format!("{NOT_SAVED}: its servers are unreachable")))
                .context(path.clone());
        }
        Ok(())
    }

    pub fn contains_path(&self, path: &DrivePath) -> bool {
        self.paths.iter().any(|excluded_path| path.starts_with(excluded_path))
    }

    /// Returns whether an excluded path is below `directory`.
    pub fn has_path_below(&self, directory: &DrivePath) -> bool {
        self.paths.iter().any(|path| path.starts_with(directory))
    }
}
