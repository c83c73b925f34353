//! Continues the files of a recovered home from their off-site copies, by saving those as new versions.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_blocks::repair::Rollback;
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, FileId, FileSetPart, PartChange, RollbackInfo, RollbackReport, VersionRef,
};
use meshdrive_core::path::{DrivePath, LOST_AND_FOUND};
use meshdrive_metadata::namespace::FileVersion;

use super::save::build_part;
use super::{MAX_CONCURRENT_UNITS, Resaver, STEP_TIMEOUT};
use crate::reading::OpenContent;

impl Resaver {
    /// Rolls back the next files after `cursor` that need it. A group that fails stays as it is, and a later call repeats it.
    pub async fn roll_back_files(&self, cursor: Option<FileId>) -> DriveResult<RollbackReport> {
        let page = self.repair.fetch_rollbacks(cursor.map(|cursor| cursor.0)).await.map_err(DriveError::Unavailable)?;
        let groups = stream::iter(page.groups).map(|group| self.roll_back_group(group)).buffered(MAX_CONCURRENT_UNITS);
        Ok(RollbackReport { files: groups.boxed().try_concat().await?, next_cursor: page.next_cursor.map(FileId) })
    }

    /// Fails if a rollback is going to replace `newest`, whose content is lost, by `version` or by one that supersedes it.
    pub(super) async fn check_no_rollback(&self, newest: &FileVersion, version: VersionRef) -> DriveResult<()> {
        let file_key = newest.file_key;
        let restored = self.repair.fetch_restored_version(file_key).await.map_err(DriveError::Unavailable)?;
        let restored = restored.map(|entry| self.open_original(file_key, &entry)).transpose()?;
        // The plan lacks a rollback that has been saved meanwhile.
        let current = self.namespace.read_newest_version(file_key, STEP_TIMEOUT).await?;
        let is_pending = restored.is_some_and(|restored| restored.version.supersedes(version))
            || current.is_some_and(|current| current.entry.version != newest.entry.version);
        let detail = "the file is not rolled back yet; if `meshdrive recover` has ended, an admin must repeat it";
        if is_pending { Err(DriveError::Unavailable(detail.to_owned())) } else { Ok(()) }
    }

    async fn roll_back_group(&self, group: Vec<Rollback>) -> DriveResult<Vec<RollbackInfo>> {
        let parts = try_join_all(group.into_iter().map(|rollback| self.prepare_rollback(rollback))).await?;
        let (parts, mut files): (Vec<_>, Vec<_>) = parts.into_iter().flatten().unzip();
        if let Err(error) = self.write_parts(parts).await {
            files.iter_mut().for_each(|file| file.error = Some(error.to_string()));
        }
        Ok(files)
    }

    /// Returns `None` for the deletion of a file that no path leads to.
    async fn prepare_rollback(&self, rollback: Rollback) -> DriveResult<Option<(FileSetPart, RollbackInfo)>> {
        let Rollback { file_key, newest, restored } = rollback;
        let newest = self.open_original(file_key, &newest)?.version;
        let restored = restored.map(|entry| self.open_original(file_key, &entry)).transpose()?.map(|it| it.version);
        let directories = Default::default();
        let parent =
            self.find_directory_path(file_key.directory, &directories, Consistency::Latest, STEP_TIMEOUT).await?;
        let (path, base_etag) = match (parent, &restored) {
            (Some(parent), _) => {
                (parent.join(&restored.as_ref().unwrap_or(&newest).manifest.name)?, Some(newest.get_etag()))
            }
            (None, Some(restored)) => {
                let volume =
                    self.roster.get_roster().get_directory_volume(file_key.directory).map(|it| it.name.clone());
                let names = volume.iter().map(String::as_str).chain([LOST_AND_FOUND, &restored.manifest.name]);
                (names.into_iter().try_fold(DrivePath::ROOT, |path, name| path.join(name))?, None)
            }
            (None, None) => return Ok(None),
        };
        let base_etag = base_etag.filter(|_| !newest.entry.is_tombstone());
        let file = RollbackInfo {
            path: path.clone(),
            replaced_version: newest.entry.version,
            replaced_saved_ns: newest.manifest.saved_ns,
            restored_version: restored.as_ref().map(|restored| restored.entry.version),
            restored_saved_ns: restored.as_ref().map(|restored| restored.manifest.saved_ns),
            error: None,
        };
        let part = match &restored {
            Some(restored) => {
                let content = OpenContent::open(&self.block_service, restored, Priority::Bulk, STEP_TIMEOUT);
                let mut part = build_part(path, base_etag, restored, content.as_ref());
                // The rollback supersedes no later version, even if a peer has uploaded its content since the plan.
                let original = part.attributes.original.take();
                part.attributes.original = original.map(|it| it.with_rollback(newest.entry.version).into());
                part
            }
            None => FileSetPart {
                change: PartChange::Delete,
                attributes: Default::default(),
                ..build_part(path, base_etag, &newest, None)
            },
        };
        Ok(Some((part, file)))
    }
}
