//! Frees the path of a past file that a directory has taken, or the reverse.
//!
//! The current entry is renamed, and is deleted under its new name when every restore has succeeded. If one fails, the
//! entry stays, and is new to a repetition of the restore.

use std::sync::OnceLock;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    DirectoryEntry, Drive, DriveError, DriveResult, Etag, MoveRequest, ReadOptions, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::bases::insert_label;
use crate::trees::walk::{build_quorum_options, get_version};

const MAX_CONCURRENT_CHECKS: usize = 32;
const LABEL_PREFIX: &str = " (replaced version ";

/// The rename of one current entry.
pub(super) struct Displacement {
    pub path: DrivePath,
    pub etag: Option<Etag>,
    /// The past files at or below `path`.
    pub blocked_files: Vec<(DrivePath, DirectoryEntry)>,
    /// The etag at the new path, once the entry is there.
    pub new_etag: OnceLock<Etag>,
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
        let idempotency_key = options.idempotency_key.map(|key| format!("{key}-{}", format_label(self.etag)));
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
        let new_path = parent.join(&build_displaced_name(name, self.etag))?;
        let mut names = path.iterate_names().skip(self.path.iterate_names().count());
        Ok(names.try_fold(new_path, |path, name| path.join(name))?)
    }
}

fn format_label(etag: Option<Etag>) -> String {
    etag.unwrap_or_default().to_string().replace('"', "")
}

/// Returns the name that the entry `name` with `etag` has while another one takes its path.
pub(super) fn build_displaced_name(name: &str, etag: Option<Etag>) -> String {
    insert_label(name, &format!("{LABEL_PREFIX}{})", format_label(etag)))
}

pub(super) fn is_displaced_name(path: &DrivePath) -> bool {
    path.split_last().is_some_and(|(_, name)| name.contains(LABEL_PREFIX))
}

/// Fails if the content of `past` cannot be fetched, as after its retention period.
async fn check_file(drive: &dyn Drive, path: &DrivePath, past: &DirectoryEntry, timeout: Duration) -> DriveResult<()> {
    let (file_key, version) = (Some(past.file_id.0), Some(get_version(past)?));
    let reader = drive.open_file(path, ReadOptions { file_key, version, ..build_quorum_options(timeout) }).await?;
    reader.read_range(0..1, timeout).await.map(drop)
}
