//! Tells a file that the user has deleted from one that the local tree has lacked since its last `get`.
//!
//! The base of a file outlives it. It describes the present tree only while each `get -r` continues the previous one.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshdrive_core::path::DrivePath;
use meshdrive_platform::get_path_status;

use super::local_tree::list_drive_mount_points;
use crate::base_versions::BaseVersionStore;
use crate::copy_records::{CopyRecords, TreeOrigin, get_time_ns};

/// The times of a file system can be this far behind the system clock.
const CLOCK_TICK_NS: i64 = 20_000_000;

fn read_created_ns(directory: &Path) -> Option<i64> {
    get_path_status(directory).ok()?.created_ns
}

impl TreeOrigin {
    /// Returns whether `directory` existed elsewhere during the `get`.
    fn is_newer_than(&self, directory: &Path) -> bool {
        let created_ns = read_created_ns(directory);
        created_ns != self.directory_created_ns
            && created_ns.is_some_and(|created_ns| created_ns + CLOCK_TICK_NS < self.finished_ns)
    }

    /// Records the start of a `get -r` of the tree with `source_hash` to `directory`.
    pub fn start_download(
        bases: &BaseVersionStore,
        records: &CopyRecords,
        source_hash: [u8; 32],
        directory: &Path,
        is_past_state: bool,
    ) -> Result<Self> {
        let is_continued =
            |origin: &Self| !is_past_state && origin.source_hash == source_hash && !origin.is_newer_than(directory);
        let now_ns = get_time_ns();
        let restarted_ns = match records.get_tree_origin(directory)?.filter(is_continued) {
            Some(origin) => origin.restarted_ns,
            None => visit_present_copies(bases, directory, |path| records.record_presence(path)).map(|()| now_ns)?,
        };
        let origin =
            Self { source_hash, directory_created_ns: read_created_ns(directory), restarted_ns, finished_ns: now_ns };
        records.set_tree_origin(directory, &origin).map(|()| origin)
    }

    /// Records that a `get -r` leaves out `local_path`. The tree has lacked the files that are missing there now.
    pub fn record_exclusion(bases: &BaseVersionStore, records: &CopyRecords, local_path: &Path) -> Result<()> {
        let (now_ns, mut present_paths) = (get_time_ns(), vec![]);
        match local_path.symlink_metadata() {
            Ok(metadata) if metadata.is_dir() => visit_present_copies(bases, local_path, |path| {
                present_paths.push(path.to_owned());
                Ok(())
            })?,
            result => present_paths.extend(result.ok().map(|_| local_path.to_owned())),
        }
        records.run_transaction(|| {
            present_paths.iter().try_for_each(|path| records.record_excluded_presence(path, now_ns))?;
            records.record_exclusion(local_path, now_ns)
        })
    }

    pub fn finish_download(self, records: &CopyRecords, directory: &Path) -> Result<()> {
        records.set_tree_origin(directory, &Self { finished_ns: get_time_ns(), ..self })
    }

    /// Returns whether the tree above the missing `local_path`, the copy of `remote_path`, has not had that file.
    ///
    /// Above `local_roots`, only a `get` of the corresponding directory counts.
    pub fn has_lacked_file(
        records: &CopyRecords,
        remote_path: &DrivePath,
        local_path: &Path,
        local_roots: &[PathBuf],
    ) -> Result<bool> {
        let present_ns = records.get_presence_time(local_path)?.unwrap_or_default();
        let last_seen_ns = records.get_excluded_presence_time(local_path)?.unwrap_or_default().max(present_ns);
        for path in local_path.ancestors() {
            if records.get_exclusion_time(path)? > Some(last_seen_ns) {
                return Ok(true);
            }
        }
        let mut remote_directory = Some(remote_path.clone());
        for directory in local_path.ancestors().skip(1) {
            remote_directory = remote_directory.and_then(|path| Some(path.split_last()?.0));
            if let Some(origin) = records.get_tree_origin(directory)?
                && (local_roots.iter().any(|root| directory.starts_with(root))
                    || remote_directory.as_ref().is_some_and(|path| records.hash_source(path) == origin.source_hash))
                && present_ns < if origin.is_newer_than(directory) { origin.finished_ns } else { origin.restarted_ns }
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Calls `visit` for each file below `root` that has a base.
fn visit_present_copies(
    bases: &BaseVersionStore,
    root: &Path,
    mut visit: impl FnMut(&Path) -> Result<()>,
) -> Result<()> {
    let (mut directories, mount_points) = (vec![root.to_owned()], list_drive_mount_points());
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let path = entry.path();
            if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
                directories.extend(Some(path).filter(|path| !mount_points.contains(path)));
            } else if bases.has_base(&path)? {
                visit(&path)?;
            }
        }
    }
    Ok(())
}
