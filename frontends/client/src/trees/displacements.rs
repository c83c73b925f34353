//! Frees the path of a past file that a directory has taken, or the reverse.
//!
//! The current entry is renamed, and is deleted under its new name when every restore has succeeded. If one fails, the
//! entry stays, and is new to a repetition of the restore.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    DirectoryEntry, Drive, DriveError, DriveResult, Etag, FileKind, MoveRequest, ReadOptions, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::bases::insert_label;
use crate::trees::restores::build_quorum_options;
use crate::trees::steps::get_version;
use crate::trees::{TreeAction, TreeChange};

const MAX_CONCURRENT_CHECKS: usize = 32;

/// The rename of one current entry.
pub(super) struct Displacement {
    path: DrivePath,
    etag: Option<Etag>,
    /// The past files at or below `path`.
    blocked_files: Vec<(DrivePath, DirectoryEntry)>,
    /// The etag at the new path, once the entry is there.
    new_etag: OnceLock<Etag>,
}

/// Gives a displacement to each change at or below a path that has both a deletion and a restore.
pub(super) fn plan_displacements(changes: &mut [TreeChange]) {
    let deletions = changes.iter().filter(|change| change.action == TreeAction::Delete);
    let deletions: HashMap<_, _> = deletions.map(|change| (change.path.fold(), change)).collect();
    let restores = || changes.iter().filter_map(|change| Some((&change.path, change.past.as_deref()?)));
    let mut displacements = HashMap::new();
    for (path, _) in restores() {
        if let Some(deletion) = deletions.get(&path.fold()) {
            let (etag, blocked_files, new_etag) = (deletion.base_etag, Vec::new(), OnceLock::new());
            displacements
                .insert(path.fold(), Displacement { path: deletion.path.clone(), etag, blocked_files, new_etag });
        }
    }
    for (path, past) in restores().filter(|(_, past)| past.kind == FileKind::File) {
        if let Some(displacement) = find_key(&displacements, path).and_then(|key| displacements.get_mut(&key)) {
            displacement.blocked_files.push((path.clone(), past.clone()));
        }
    }
    let displacements = HashMap::from_iter(displacements.into_iter().map(|(key, value)| (key, Arc::new(value))));
    for change in changes {
        change.displacement = find_key(&displacements, &change.path).map(|key| displacements[&key].clone());
    }
}

/// Returns the key of `displacements` that is the folded `path` or a directory above it.
fn find_key<T>(displacements: &HashMap<String, T>, path: &DrivePath) -> Option<String> {
    let mut key = path.fold();
    while !displacements.contains_key(&key) {
        key.truncate(key.rfind('/')?);
    }
    Some(key)
}

impl Displacement {
    /// Renames the entry if `restored_path` is its own. A path below it only needs that to have happened.
    pub async fn free_path(
        &self,
        drive: &dyn Drive,
        restored_path: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<()> {
        if self.new_etag.get().is_some() {
            return Ok(());
        }
        if restored_path.fold() != self.path.fold() {
            return Err(DriveError::PathConflict(format!("it is not restored, because {} could not be", self.path)));
        }
        let checks = Vec::from_iter(
            (self.blocked_files.iter()).map(|(path, past)| check_file(drive, path, past, options.timeout)),
        );
        stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect::<()>().await?;
        let request = MoveRequest {
            from: self.path.clone(),
            to: self.translate_path(&self.path)?,
            from_etag: self.etag,
            from_lease_epoch: options.lease_epoch,
            ..MoveRequest::default()
        };
        let idempotency_key = options.idempotency_key.map(|key| format!("{key}-{}", self.get_label()));
        let options = WriteOptions { idempotency_key, timeout: options.timeout, ..WriteOptions::default() };
        _ = self.new_etag.set(drive.move_entry(request, options).await?.etag);
        Ok(())
    }

    /// Returns the etag that the rename has given to the entry, if that was at `path`.
    pub fn get_new_etag(&self, path: &DrivePath) -> Option<Etag> {
        self.new_etag.get().filter(|_| *path == self.path).cloned()
    }

    /// Returns the path after the rename of the entry that was at `path`.
    pub fn translate_path(&self, path: &DrivePath) -> DriveResult<DrivePath> {
        let (parent, name) = self.path.split_last().unwrap_or_default();
        let new_path = parent.join(&insert_label(name, &format!(" (replaced version {})", self.get_label())))?;
        let mut names = path.iterate_names().skip(self.path.iterate_names().count());
        Ok(names.try_fold(new_path, |path, name| path.join(name))?)
    }

    fn get_label(&self) -> String {
        self.etag.unwrap_or_default().to_string().replace('"', "")
    }
}

/// Fails if the content of `past` cannot be fetched, as after its retention period.
async fn check_file(drive: &dyn Drive, path: &DrivePath, past: &DirectoryEntry, timeout: Duration) -> DriveResult<()> {
    let (file_key, version) = (Some(past.file_id.0), Some(get_version(past)?));
    let reader = drive.open_file(path, ReadOptions { file_key, version, ..build_quorum_options(timeout) }).await?;
    reader.read_range(0..1, timeout).await.map(drop)
}
