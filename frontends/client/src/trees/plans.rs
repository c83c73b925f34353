//! The writes that turn one tree into another, and their order.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt};
use meshdrive_core::interface::{
    Attributes, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, MoveRequest, VersionInfo, WriteOptions,
    parse_file_id,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::Serialize;
use utoipa::ToSchema;

/// What a change does to its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TreeAction {
    /// It saves the past version again.
    Restore,
    /// It deletes the entry.
    Delete,
}

/// The changes of one stage run concurrently. A field is the depth of a directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// Deletes what has the path of a past entry of the other kind.
    Unblock(DeletionStage),
    RestoreDirectory(usize),
    RestoreFile,
    /// It is last and needs every restore, so that a failure leaves a moved file under both names and not under neither.
    Delete(DeletionStage),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DeletionStage {
    File,
    Directory(std::cmp::Reverse<usize>),
}

/// One write.
#[derive(Clone, Serialize, ToSchema)]
pub struct TreeChange {
    /// The path from the drive's root.
    pub path: DrivePath,
    /// What happens to it.
    pub action: TreeAction,
    /// What is restored or deleted.
    pub kind: FileKind,
    #[serde(skip)]
    pub(crate) past: Option<Box<DirectoryEntry>>,
    /// The version that the plan saw. The write is refused if there is a later one.
    #[serde(skip)]
    base_etag: Option<String>,
    #[serde(skip)]
    stage: Stage,
    /// The paths that the plan has not restored yet.
    #[serde(skip)]
    unrestored_paths: Arc<Mutex<BTreeSet<DrivePath>>>,
}

impl TreeChange {
    pub(crate) fn build_restore(path: DrivePath, past: DirectoryEntry, base_etag: Option<String>) -> Self {
        let stage = match past.kind {
            FileKind::Directory => Stage::RestoreDirectory(path.iterate_names().count()),
            FileKind::File => Stage::RestoreFile,
        };
        let (action, unrestored_paths) = (TreeAction::Restore, Arc::default());
        Self { path, action, kind: past.kind, past: Some(Box::new(past)), base_etag, stage, unrestored_paths }
    }

    pub(crate) fn build_deletion(path: DrivePath, current: DirectoryEntry, is_blocking: bool) -> Self {
        let stage = match current.kind {
            FileKind::Directory => DeletionStage::Directory(std::cmp::Reverse(path.iterate_names().count())),
            FileKind::File => DeletionStage::File,
        };
        let stage = if is_blocking { Stage::Unblock(stage) } else { Stage::Delete(stage) };
        let (action, unrestored_paths) = (TreeAction::Delete, Arc::default());
        Self { path, action, kind: current.kind, past: None, base_etag: current.etag, stage, unrestored_paths }
    }

    /// Performs the write. `options` gives its idempotency key, lease and timeout.
    pub async fn apply_to(&self, drive: &dyn Drive, options: WriteOptions) -> DriveResult<VersionInfo> {
        if let (Stage::Delete(_), Some(path)) = (self.stage, self.unrestored_paths.lock().first()) {
            return Err(DriveError::PathConflict(format!("it is not deleted, because {path} could not be restored")));
        }
        let saved = self.write_change(drive, options).await?;
        if self.action == TreeAction::Restore {
            self.unrestored_paths.lock().remove(&self.path);
        }
        Ok(saved)
    }

    async fn write_change(&self, drive: &dyn Drive, options: WriteOptions) -> DriveResult<VersionInfo> {
        let (path, options) = (&self.path, WriteOptions { base_etag: self.base_etag.clone(), ..options });
        match (&self.past, self.kind) {
            (None, FileKind::File) => drive.delete_file(path, options).await,
            (None, FileKind::Directory) => drive.remove_directory(path, options).await,
            (Some(past), FileKind::File) => {
                let build_error = || DriveError::Unavailable("the version to restore cannot be fetched".to_owned());
                let version = past.version.ok_or_else(build_error)?;
                drive.copy_version(path, parse_file_id(&past.file_id)?, version, options).await
            }
            (Some(past), FileKind::Directory) => restore_directory(drive, path, past, options).await,
        }
    }
}

/// Each step checks the result of the one before, so a retry needs no idempotency key.
async fn restore_directory(
    drive: &dyn Drive,
    path: &DrivePath,
    past: &DirectoryEntry,
    options: WriteOptions,
) -> DriveResult<VersionInfo> {
    let attributes = Attributes { modified_ns: Some(past.modified_ns), mode: Some(past.mode), symlink: None };
    let options = WriteOptions { attributes, timeout: options.timeout, ..WriteOptions::default() };
    let mut info = drive.create_directory(path, options.clone()).await?;
    if info.mode != past.mode {
        info = drive.set_attributes(path, options.clone()).await?;
    }
    if info.path.iterate_names().next_back() != Some(&past.name) {
        let request =
            MoveRequest { from: info.path, to: path.clone(), from_etag: Some(info.etag), ..MoveRequest::default() };
        info = drive.move_entry(request, options).await?;
    }
    Ok(info)
}

/// The writes of a restore or deletion of a tree.
pub struct TreePlan {
    changes: Vec<TreeChange>,
    /// The files that are already as they were.
    pub unchanged_count: u64,
}

impl TreePlan {
    pub(crate) fn new(mut changes: Vec<TreeChange>, unchanged_count: u64) -> Self {
        changes.sort_unstable_by(|left, right| (left.stage, &left.path).cmp(&(right.stage, &right.path)));
        let restores = changes.iter().filter(|change| change.action == TreeAction::Restore);
        let unrestored_paths = Arc::new(Mutex::new(restores.map(|change| change.path.clone()).collect()));
        changes.iter_mut().for_each(|change| change.unrestored_paths = Arc::clone(&unrestored_paths));
        Self { changes, unchanged_count }
    }

    /// Returns the writes in their order.
    pub fn get_changes(&self) -> &[TreeChange] {
        &self.changes
    }

    /// Calls `apply` for each change, `job_count` at once, and streams the results. A failure does not stop the others.
    pub fn run_changes<'a, Apply: Future + 'a>(
        &'a self,
        job_count: usize,
        apply: impl Fn(&'a TreeChange) -> Apply + Copy + 'a,
    ) -> impl Stream<Item = Apply::Output> + 'a {
        stream::iter(self.changes.chunk_by(|left, right| left.stage == right.stage))
            .flat_map(move |changes| stream::iter(changes).map(apply).buffer_unordered(job_count))
    }
}
