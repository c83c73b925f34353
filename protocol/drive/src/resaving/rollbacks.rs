//! Continues the files of a recovered home from their off-site copies, by saving those as new versions.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_blocks::repair::{Repair, Rollback};
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, FileId, FileSetPart, PartChange, RollbackInfo, RollbackReport,
};
use meshdrive_core::path::DrivePath;

use super::originals::LOST_AND_FOUND;
use super::save::build_part;
use super::{MAX_CONCURRENT_UNITS, Resaver, STEP_TIMEOUT};
use crate::reading::OpenContent;

impl Resaver {
    /// Rolls back the next files after `cursor` that need it. A group that fails stays as it is, and a later call repeats it.
    pub async fn roll_back_files(&self, repair: &Repair, cursor: Option<FileId>) -> DriveResult<RollbackReport> {
        let page = repair.fetch_rollbacks(cursor.map(|cursor| cursor.0)).await.map_err(DriveError::Unavailable)?;
        let groups = stream::iter(page.groups).map(|group| self.roll_back_group(group)).buffered(MAX_CONCURRENT_UNITS);
        Ok(RollbackReport { files: groups.boxed().try_concat().await?, next_cursor: page.next_cursor.map(FileId) })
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
                part.attributes.original = original.map(|it| it.with_unread_version(newest.entry.version).into());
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
