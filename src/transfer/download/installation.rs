//! The last step of a download: the temporary file takes its name, and the databases record it.
//!
//! Concurrent downloads share their transactions, and the syncs of their directories.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use meshdrive_core::interface::VersionInfo;
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{
    FileStatus, LocalKind, get_mode, get_path_status, remove_file, rename_file, rename_no_replace, replace_file,
};

use super::find_backup_path;
use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::copy_origin::CopyOrigin;
use crate::copy_records::{CopyRecords, Modes};
use crate::transfer::coalescer::{BatchLimits, Coalescer, copy_error, run_blocking};
use crate::transfer::directory_syncs::SyncedDirectories;
use crate::transfer::fetch::FetchedFile;
use crate::transfer::local_content::hash_local_file;
use crate::transfer::sidecars::{SidecarPaths, add_suffix};

const LIMITS: BatchLimits = BatchLimits { concurrent_batch_count: 4, full_weight: 256 };

/// A fetched version, and what was at its path before.
pub struct Installation {
    pub info: VersionInfo,
    pub fetched: FetchedFile,
    pub remote_path: DrivePath,
    /// The path under which the copy is recorded.
    pub local_path: PathBuf,
    /// Differs from `local_path` behind a symbolic link.
    pub target_path: PathBuf,
    pub old_base: Option<BaseVersion>,
    pub old_origin: Option<CopyOrigin>,
    /// The status and the hash of the file at `target_path`, if the drive has its content.
    pub saved_copy: Option<(FileStatus, blake3::Hash)>,
    pub obsolete_sidecars: Vec<SidecarPaths>,
    pub has_unsaved_commits: bool,
    pub discards_edits: bool,
    /// Whether `info` is the newest version of `remote_path` that the user has seen.
    pub sets_min_version: bool,
}

/// The result of an installation, which may have displaced a file also if it has failed.
pub struct Installed {
    pub backup_path: Option<PathBuf>,
    pub result: Result<()>,
}

pub struct Installer(Coalescer<Installation, Installed>);

impl Installer {
    pub fn start(bases: Arc<BaseVersionStore>, records: Arc<CopyRecords>) -> Self {
        Self(Coalescer::start(LIMITS, move |installations| {
            let (bases, records) = (bases.clone(), records.clone());
            run_blocking(move || install_batch(&bases, &records, installations))
        }))
    }

    pub async fn install_file(&self, installation: Installation) -> Result<Installed> {
        self.0.submit_request(installation, 1).await
    }
}

/// An installation in progress.
struct Item {
    file: Installation,
    modes: Option<Modes>,
    origin: Option<CopyOrigin>,
    outcome: Installed,
}

/// Runs `step` on each of `items` that has not failed.
fn run_step(items: &mut [Item], mut step: impl FnMut(&mut Item) -> Result<()>) -> Result<()> {
    items.iter_mut().filter(|item| item.outcome.result.is_ok()).for_each(|item| item.outcome.result = step(item));
    Ok(())
}

/// Each step is complete for all files before the next begins, so every file has the order of a lone installation.
fn install_batch(bases: &BaseVersionStore, records: &CopyRecords, installations: Vec<Installation>) -> Vec<Installed> {
    let create_item =
        |file| Item { file, modes: None, origin: None, outcome: Installed { backup_path: None, result: Ok(()) } };
    let mut items = Vec::from_iter(installations.into_iter().map(create_item));
    let mut run_steps = || {
        run_step(&mut items, |item| item.describe_download(records))?;
        records.run_transaction(|| run_step(&mut items, |item| item.record_modes(records)))?;
        bases.run_transaction(|| run_step(&mut items, |item| item.remove_bases(bases)))?;
        run_step(&mut items, |item| item.replace_file(bases))?;
        // A power cut must not leave the old content with the new base.
        let mut synced = SyncedDirectories::default();
        run_step(&mut items, |item| item.file.target_path.parent().map_or(Ok(()), |parent| synced.sync_once(parent)))?;
        records.run_transaction(|| run_step(&mut items, |item| item.record_origin(records)))?;
        bases.run_transaction(|| run_step(&mut items, |item| item.record_base(bases)))
    };
    if let Err(error) = run_steps() {
        run_step(&mut items, |_| Err(copy_error(&error))).ok();
    }
    items.into_iter().map(|item| item.outcome).collect()
}

impl Item {
    fn describe_download(&mut self, records: &CopyRecords) -> Result<()> {
        let Installation { info, fetched, remote_path, target_path, old_base, old_origin, .. } = &self.file;
        let local = get_mode(&fetched.path.symlink_metadata()?).unwrap_or(info.mode);
        self.modes = Some(Modes { local, remote: info.mode });
        let origin = CopyOrigin::describe_download(&fetched.path, records.hash_source(remote_path), info.etag)?
            .with_contents(fetched.content_hash, info.file_id, old_origin.as_ref())
            .with_earlier_copy(target_path, old_base.as_ref(), old_origin.as_ref());
        self.origin = Some(origin);
        Ok(())
    }

    fn record_modes(&self, records: &CopyRecords) -> Result<()> {
        let Installation { info, fetched, remote_path, local_path, target_path, .. } = &self.file;
        if info.symlink {
            records.set_fetched_link(target_path, fetched.content_hash)?;
        }
        self.modes.map_or(Ok(()), |modes| records.set_modes(remote_path, local_path, modes))
    }

    fn remove_bases(&self, bases: &BaseVersionStore) -> Result<()> {
        let Installation { fetched, remote_path, local_path, target_path, old_base, old_origin, .. } = &self.file;
        let is_related = |old: &CopyOrigin| self.origin.as_ref().is_some_and(|new| old.is_copy_of(new.source_hash));
        // The content of an unrelated path rests on no version that was transferred to or from `local_path`.
        if !old_origin.as_ref().map_or(old_base.is_some(), is_related) {
            bases.remove_other_contents(local_path, fetched.content_hash)?;
        }
        if target_path != local_path {
            bases.remove_other_contents(target_path, fetched.content_hash)?;
        }
        // Neither a concurrent `put` nor one after a kill may find the new content with the old base.
        bases.remove_base(remote_path, local_path)
    }

    fn replace_file(&mut self, bases: &BaseVersionStore) -> Result<()> {
        let Installation { fetched, remote_path, local_path, target_path, old_base, .. } = &self.file;
        let result = match self.file.discards_edits {
            true => rename_file(&fetched.path, target_path).map(|()| None),
            false => rename_keeping_edit(&fetched.path, target_path, self.file.saved_copy),
        };
        self.outcome.backup_path = match result {
            Ok(backup_path) => backup_path,
            Err(error) => {
                old_base.as_ref().map_or(Ok(()), |base| bases.set_base(remote_path, local_path, base))?;
                return Err(error).with_context(|| format!("cannot create {}", target_path.display()));
            }
        };
        self.file.fetched.path.disable_cleanup(true);
        for SidecarPaths { kind, remote_path, local_path } in &self.file.obsolete_sidecars {
            match &self.outcome.backup_path {
                Some(backup_path) => rename_no_replace(local_path, &add_suffix(backup_path, *kind)),
                None if self.file.has_unsaved_commits && !self.file.discards_edits => {
                    rename_no_replace(local_path, &find_backup_path(local_path))
                }
                None => remove_file(local_path),
            }
            .with_context(|| format!("cannot remove the outdated {}", local_path.display()))?;
            bases.remove_base(remote_path, local_path)?;
        }
        Ok(())
    }

    fn record_origin(&self, records: &CopyRecords) -> Result<()> {
        let Installation { info, remote_path, local_path, target_path, old_origin, .. } = &self.file;
        // An earlier copy of the same version is as current as this one, so its origin stays. An origin with
        // `destination_hashes` describes content that this download has replaced.
        let is_origin_kept = old_origin.as_ref().zip(self.origin.as_ref()).is_some_and(|(old, new)| {
            (old.source_hash, &old.etag) == (new.source_hash, &new.etag)
                && old.destination_hashes.is_empty()
                && old.is_newer_than(target_path, false).is_ok_and(|is_newer| !is_newer)
        });
        if !is_origin_kept {
            records.set_origin(local_path, self.origin.as_ref())?;
        }
        records.set_file_id(remote_path, local_path, info)
    }

    fn record_base(&self, bases: &BaseVersionStore) -> Result<()> {
        let Installation { info, fetched, remote_path, local_path, sets_min_version, .. } = &self.file;
        if *sets_min_version {
            bases.set_min_version(remote_path, info.version);
        }
        bases.set_base(remote_path, local_path, &BaseVersion { etag: info.etag, content_hash: fetched.content_hash })
    }
}

/// Renames `new_path` to `target_path`. It keeps the file that it displaces, unless that is still `saved_copy`, and
/// returns its new path.
fn rename_keeping_edit(
    new_path: &Path,
    target_path: &Path,
    saved_copy: Option<(FileStatus, blake3::Hash)>,
) -> io::Result<Option<PathBuf>> {
    match rename_no_replace(new_path, target_path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        result => return result.map(|()| None),
    }
    let backup_path = find_backup_path(target_path);
    let saved_copy = saved_copy.filter(|(status, _)| get_path_status(target_path).ok().as_ref() == Some(status));
    replace_file(new_path, target_path, &backup_path)?;
    // The rename has changed `changed_ns`.
    let identify_content = |status: FileStatus| (status.file_id, status.size, status.modified_ns);
    // Some writes leave the status as it was.
    if saved_copy.is_some_and(|(status, hash)| {
        get_path_status(&backup_path).ok().map(identify_content) == Some(identify_content(status))
            && hash_local_file(&backup_path, status.kind == LocalKind::Symlink).ok() == Some(hash)
    }) {
        // A file that stays only takes space.
        remove_file(&backup_path).ok();
        return Ok(None);
    }
    Ok(Some(backup_path))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn displaced_file_is_kept_unless_it_has_the_compared_bytes() {
        for (compared_content, is_kept) in [("old", false), ("odd", true)] {
            let directory = tempfile::tempdir().unwrap();
            let [new_path, target_path] = ["new", "old"].map(|name| directory.path().join(name));
            fs::write(&new_path, "new").unwrap();
            fs::write(&target_path, "old").unwrap();
            let saved_copy = (get_path_status(&target_path).unwrap(), blake3::hash(compared_content.as_bytes()));
            let backup_path = rename_keeping_edit(&new_path, &target_path, Some(saved_copy)).unwrap();
            assert_eq!(backup_path.is_some_and(|path| path.exists()), is_kept);
        }
    }
}
