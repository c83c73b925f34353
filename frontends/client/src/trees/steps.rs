//! Commits the changes of a plan.

mod paired_deletions;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, FileSetPart, MoveRequest, PartChange,
    VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use self::paired_deletions::PairedDeletion;
pub(super) use self::paired_deletions::pair_deletions;
use crate::history::build_expired_error;
use crate::trees::baseline::hash_identity;
use crate::trees::planned_changes::{DirectoryIds, Phase, Stage, UnrestoredPaths};
use crate::trees::walk::{build_quorum_options, get_version};
use crate::trees::{TreeAction, TreeChange};

/// The changes of one commit: a single write, or a file set.
pub struct TreeStep {
    changes: Vec<TreeChange>,
    pub(super) order: (Phase, Stage),
    unrestored_paths: Arc<UnrestoredPaths>,
    directory_ids: Arc<DirectoryIds>,
    /// The error that the step returns instead of writing.
    pub(super) refusal: Option<DriveError>,
    /// A restore shares it with the deletion that can make room for it.
    paired_deletion: Option<Arc<PairedDeletion>>,
}

impl TreeStep {
    /// Adds the restores among `changes` to `unrestored_paths`. The step has the order of the last of them, if any.
    pub(super) fn new(
        changes: Vec<TreeChange>,
        unrestored_paths: &Arc<UnrestoredPaths>,
        directory_ids: &Arc<DirectoryIds>,
    ) -> Self {
        let restores = changes.iter().filter(|change| change.action != TreeAction::Delete);
        let order = restores.clone().map(TreeChange::get_order).max().unwrap_or_else(|| changes[0].get_order());
        unrestored_paths.lock().extend(restores.map(|change| (order.0, change.path.clone())));
        let expired_past =
            changes.iter().find_map(|change| Some((&change.path, change.past.as_ref().filter(|past| past.expired)?)));
        let refusal = expired_past.map(|(path, past)| build_expired_error(path, past.version.unwrap_or(0)));
        Self {
            changes,
            order,
            unrestored_paths: unrestored_paths.clone(),
            directory_ids: directory_ids.clone(),
            refusal,
            paired_deletion: None,
        }
    }

    /// Returns the changes, of which there is at least one.
    pub fn get_changes(&self) -> &[TreeChange] {
        &self.changes
    }

    /// Returns an ID that is equal in each plan with this step, if it creates a path. No etag guards such a write, so
    /// concurrent runs of one request need an idempotency key in common.
    pub fn compute_creation_id(&self) -> Option<String> {
        let describe_change = |change: &TreeChange| {
            let source = change.past.as_ref().map(|past| (past.file_id, past.version.unwrap_or(0)));
            let (file_id, version) = source.unwrap_or_default();
            format!("{}\0{file_id} {version} {}\0", change.path.fold(), change.base_etag.unwrap_or_default())
        };
        let creates_path = self.changes.iter().any(|change| change.is_creation);
        creates_path.then(|| hash_identity(&String::from_iter(self.changes.iter().map(describe_change))))
    }

    /// Returns the error that [`Self::apply_to`] would return without a write. Otherwise the step counts as applied, so
    /// a dry run shows what a refusal holds back.
    pub fn simulate(&self) -> DriveResult<()> {
        self.check_plan()?;
        self.record_success();
        Ok(())
    }

    fn check_plan(&self) -> DriveResult<Option<DirectoryId>> {
        self.refusal.clone().map_or_else(|| self.check_earlier_phases(), Err)?;
        self.find_parent_id()
    }

    fn record_success(&self) {
        let mut unrestored_paths = self.unrestored_paths.lock();
        self.changes.iter().for_each(|change| _ = unrestored_paths.remove(&(self.order.0, change.path.clone())));
    }

    /// Commits all changes or none, and returns the version that each has saved.
    ///
    /// `options` gives the idempotency key, the timeout and any attributes that files get instead of their past ones, and
    /// `get_lease_epoch` the leases that the caller holds.
    pub async fn apply_to(
        &self,
        drive: &dyn Drive,
        options: WriteOptions,
        get_lease_epoch: &(dyn Fn(&DrivePath) -> Option<u64> + Sync),
    ) -> DriveResult<Vec<VersionInfo>> {
        let (deletion, is_deletion) = (self.paired_deletion.as_deref(), self.order.0 == Phase::Delete);
        if let Some(versions) = deletion.filter(|_| is_deletion).and_then(|deletion| deletion.versions.get()) {
            return Ok(versions.clone());
        }
        let parent_id = self.check_plan()?;
        let result = commit_changes(drive, &self.changes, parent_id, options.clone(), get_lease_epoch).await;
        let saved = match (result, deletion.filter(|_| !is_deletion)) {
            (Err(error @ DriveError::QuotaExceeded(_)), Some(deletion)) => {
                let changes = [&self.changes[..], &deletion.changes].concat();
                let mut saved = match commit_changes(drive, &changes, parent_id, options, get_lease_epoch).await {
                    Err(DriveError::CrossesVolumes(_)) => return Err(error),
                    result => result?,
                };
                _ = deletion.versions.set(saved.split_off(self.changes.len().min(saved.len())));
                saved
            }
            (result, _) => result?,
        };
        let directories = saved.iter().filter(|info| !info.deleted && self.order.0 != Phase::Clear);
        let ids = directories.filter_map(|info| Some((info.path.fold(), info.directory_id.as_ref()?.parse().ok()?)));
        self.directory_ids.lock().extend(ids);
        self.record_success();
        Ok(saved)
    }

    /// Returns the directory that the first change must be an entry of, if it is a restore. A write by path alone would
    /// create a directory again that a colleague has moved away.
    fn find_parent_id(&self) -> DriveResult<Option<DirectoryId>> {
        let change = self.changes.first().filter(|change| change.action != TreeAction::Delete && !change.is_clearing);
        let Some((parent, _)) = change.and_then(|change| change.path.split_last()) else { return Ok(None) };
        let parent_id = self.directory_ids.lock().get(&parent.fold()).copied();
        let is_unrestored = |phase| self.unrestored_paths.lock().contains(&(phase, parent.clone()));
        if parent_id.is_none() && [Phase::Restore, Phase::RestoreBlocked].into_iter().any(is_unrestored) {
            return Err(DriveError::PathConflict(format!("it is not restored, because {parent} could not be")));
        }
        Ok(parent_id)
    }

    fn check_earlier_phases(&self) -> DriveResult<()> {
        let unrestored_paths = self.unrestored_paths.lock();
        let Some((_, path)) = unrestored_paths.first().filter(|(phase, _)| *phase < self.order.0) else {
            return Ok(());
        };
        let verb = if self.order.0 == Phase::Delete { "deleted" } else { "replaced" };
        Err(DriveError::PathConflict(format!("it is not {verb}, because {path} could not be restored")))
    }
}

/// Saves `changes` as one write or one file set, whose first path must be in the directory `parent_id`.
async fn commit_changes(
    drive: &dyn Drive,
    changes: &[TreeChange],
    parent_id: Option<DirectoryId>,
    options: WriteOptions,
    get_lease_epoch: &(dyn Fn(&DrivePath) -> Option<u64> + Sync),
) -> DriveResult<Vec<VersionInfo>> {
    let mut parts = Vec::new();
    for change in changes {
        let lease_epoch = get_lease_epoch(&change.path);
        parts.push(change.prepare_part(drive, WriteOptions { lease_epoch, ..options.clone() }).await?);
    }
    let options = WriteOptions { parent_id, ..options };
    match (changes, &parts[..]) {
        ([change], [part]) => {
            let options = WriteOptions { base_etag: part.base_etag, lease_epoch: part.lease_epoch, ..options };
            Ok(vec![change.write_alone(drive, &part.path.clone(), options).await?])
        }
        _ => drive.write_file_set(stream::iter(parts).map(Ok).boxed(), options).await,
    }
}

impl TreeChange {
    /// Frees the path of a restore, and returns the write as a part of a file set.
    async fn prepare_part(&self, drive: &dyn Drive, options: WriteOptions) -> DriveResult<FileSetPart> {
        let (mut path, mut base_etag, mut lease_epoch) = (self.path.clone(), self.base_etag, options.lease_epoch);
        let attributes = options.attributes.clone();
        match (&self.displacement, self.action) {
            (None, _) | (_, TreeAction::Move) => {}
            (Some(displacement), TreeAction::Restore) => displacement.free_path(drive, &path, options).await?,
            (Some(displacement), TreeAction::Delete) => {
                if let Some(etag) = displacement.get_new_etag(&path) {
                    (base_etag, lease_epoch) = (Some(etag), None);
                }
                path = displacement.translate_path(&path)?;
            }
        }
        let change = match &self.past {
            Some(past) if self.kind == FileKind::File => {
                PartChange::Copy { file_id: past.file_id, version: get_version(past)? }
            }
            Some(_) => PartChange::Replace,
            None => PartChange::Delete,
        };
        let body = Bytes::new().into();
        Ok(FileSetPart { path, base_etag, lease_epoch, attributes, change, body })
    }

    async fn write_alone(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        match (&self.past, self.kind) {
            (None, FileKind::File) => drive.delete_file(path, options).await,
            (None, FileKind::Directory) => drive.remove_directory(path, options).await,
            (Some(past), FileKind::File) => drive.copy_version(path, past.file_id.0, get_version(past)?, options).await,
            (Some(past), FileKind::Directory) => match &self.directory_move {
                Some(directory_move) => directory_move.apply_to(drive, path, past, options).await,
                None => {
                    restore_directory(drive, [self.creation_path.as_ref().unwrap_or(path), path], past, options).await
                }
            },
        }
    }
}

/// Creates the directory, or changes the one with `options.base_etag`. Each write is based on the result of the one
/// before, so only the creation takes the idempotency key.
async fn restore_directory(
    drive: &dyn Drive,
    [creation_path, path]: [&DrivePath; 2],
    past: &DirectoryEntry,
    options: WriteOptions,
) -> DriveResult<VersionInfo> {
    let attributes = Attributes {
        modified_ns: Some(past.modified_ns),
        mode: Some(past.mode),
        extended_attributes: Some(past.extended_attributes.clone()),
        ..Attributes::default()
    };
    let WriteOptions { idempotency_key, base_etag, parent_id, timeout, .. } = options;
    let options = WriteOptions { attributes, parent_id, timeout, ..WriteOptions::default() };
    let mut info = match base_etag {
        Some(_) => drive.get_info(path, build_quorum_options(timeout)).await?,
        None => drive.create_directory(creation_path, WriteOptions { idempotency_key, ..options.clone() }).await?,
    };
    let mut etag = base_etag.unwrap_or(info.etag);
    if (info.mode, &info.extended_attributes) != (past.mode, &past.extended_attributes) {
        info = drive.set_attributes(creation_path, WriteOptions { base_etag: Some(etag), ..options.clone() }).await?;
        etag = info.etag;
    }
    if info.path.iterate_names().next_back() != Some(&past.name) {
        let request =
            MoveRequest { from: info.path, to: path.clone(), from_etag: Some(etag), ..MoveRequest::default() };
        info = drive.move_entry(request, options).await?;
    }
    Ok(info)
}
