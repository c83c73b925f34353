//! The paths that `--exclude` leaves out of a tree, for `put`, `get` and `sync`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirEntry;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_client::is_outage;
use meshdrive_client::shapefile::{MAIN_PART, PartName, RECORD_PART_COUNT};
use meshdrive_client::trees::{is_stored_database, list_part_paths};
use meshdrive_core::interface::{Drive, DriveError, NOT_SAVED, ReadOptions, Status, find_volume};
use meshdrive_core::path::{DrivePath, fold_name};
use meshdrive_platform::unescape_name;

use super::sidecars::is_database;
use crate::arguments::parse_drive_path;
use crate::session::Session;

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

/// Returns the existing entry below `root` to which `names` lead, without regard to letter case.
fn find_local_path<'a>(root: &Path, mut names: impl Iterator<Item = &'a str>) -> Option<PathBuf> {
    names.try_fold(root.to_owned(), |directory, name| {
        let is_named = |entry: &DirEntry| {
            unescape_name(&entry.file_name()).is_some_and(|other| fold_name(&other) == fold_name(name))
        };
        Some(directory.read_dir().ok()?.flatten().find(is_named)?.path())
    })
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

    /// Also excludes the other parts of each excluded shapefile or database at or below `remote_root`, so that no transfer
    /// changes some of them. `local_root` is the copy of that directory.
    pub async fn add_unit_parts(&mut self, session: &Session, remote_root: &DrivePath, local_root: &Path) {
        let (drive, options) = (&session.drive, ReadOptions { timeout: session.timeout, ..ReadOptions::default() });
        for path in self.paths.clone().into_iter().filter(|path| path.starts_with(remote_root)) {
            let part = PartName::parse(&path).filter(|part| part.index < RECORD_PART_COUNT);
            let main_path = part.as_ref().map_or(path, |part| part.create_path(MAIN_PART));
            let local_path =
                find_local_path(local_root, main_path.iterate_names().skip(remote_root.iterate_names().count()));
            let is_unit = match (local_path, part) {
                (Some(local_path), _) if local_path.is_dir() => false,
                (Some(_), Some(_)) => true,
                (Some(local_path), None) if is_database(&local_path) => true,
                // During an outage it may be one.
                (_, Some(_)) => !matches!(drive.get_info(&main_path, options).await, Err(DriveError::NotFound { .. })),
                (_, None) if self.is_cut_off(&main_path) => false,
                (_, None) => {
                    is_stored_database(drive, &main_path, options).await.unwrap_or_else(|error| is_outage(&error))
                }
            };
            if is_unit {
                self.paths.extend(list_part_paths(&main_path).into_iter().chain([main_path]));
            }
        }
    }

    /// Makes [`Self::is_cut_off`] hold for what `status` shows as cut off from this peer.
    pub fn set_status(&mut self, status: Status) {
        self.status = Some(status);
    }

    pub fn is_cut_off(&self, path: &DrivePath) -> bool {
        let is_cut_off = |status: &Status| find_volume(&status.volumes, path).map_or(status.cut_off, |it| it.cut_off);
        !path.is_root() && self.status.as_ref().is_some_and(is_cut_off)
    }

    pub fn is_in_home(&self, path: &DrivePath) -> bool {
        let volume = self.status.as_ref().and_then(|status| find_volume(&status.volumes, path));
        volume.is_some_and(|volume| volume.site.is_some())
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

    /// Returns the excluded entries of the drive's root directory, each once.
    pub fn list_top_paths(&self) -> Vec<&DrivePath> {
        let paths = self.paths.iter().filter(|path| path.iterate_names().count() == 1);
        BTreeMap::from_iter(paths.map(|path| (path.fold(), path))).into_values().collect()
    }

    /// Returns whether an excluded path is below `directory`.
    pub fn has_path_below(&self, directory: &DrivePath) -> bool {
        self.paths.iter().any(|path| path.starts_with(directory))
    }
}
