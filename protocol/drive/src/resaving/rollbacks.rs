//! Continues the files of a recovered home from their off-site copies, by saving those as new versions.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_blocks::repair::{Rollback, RollbackKind};
use meshdrive_core::conflicts::{MAX_COPY_NUMBER, format_copy_name};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, FileId, FileSetPart, PartChange, RollbackInfo, RollbackReport, VersionRef,
};
use meshdrive_core::path::{DrivePath, LOST_AND_FOUND};
use meshdrive_metadata::namespace::FileVersion;

use super::lost_moves::LostMoves;
use super::originals::Original;
use super::save::build_part;
use super::{MAX_CONCURRENT_UNITS, Resaver, STEP_TIMEOUT};
use crate::reading::OpenContent;

/// The groups that one call saves.
const MAX_GROUP_COUNT: usize = 256;

/// The progress of one recovery's rollbacks. All pages are planned before any is saved, because a rollback looks like any
/// later save to the planner, and would let it keep the other parts of the transactions that the rollback has undone.
#[derive(Default)]
pub(super) struct RollbackPlan {
    /// The last planned file.
    cursor: Option<FileKey>,
    is_complete: bool,
    /// By a key of their own, the groups that are not saved yet.
    groups: BTreeMap<FileKey, Vec<Rollback>>,
    /// The key in `groups` of each file's group.
    group_keys: BTreeMap<FileKey, FileKey>,
    /// Their copies are saved first, since a rollback replaces the version by which a repeated plan would find them.
    lost_moves: LostMoves,
}

impl RollbackPlan {
    /// Merges `group` with those of earlier pages that share a file with it.
    fn add_group(&mut self, mut group: Vec<Rollback>) {
        let Some(group_key) = group.first().map(|rollback| rollback.file_key) else { return };
        let file_keys = BTreeSet::from_iter(group.iter().map(|rollback| rollback.file_key));
        for other_key in file_keys.iter().filter_map(|file_key| self.group_keys.get(file_key)) {
            let others = self.groups.remove(other_key).into_iter().flatten();
            group.extend(others.filter(|other| !file_keys.contains(&other.file_key)));
        }
        self.group_keys.extend(group.iter().map(|rollback| (rollback.file_key, group_key)));
        self.groups.insert(group_key, group);
    }
}

impl Resaver {
    /// Takes the next step of the rollbacks, or the first one if `cursor` is `None`. A group whose save fails stays as it
    /// is, and a later series of calls repeats it. So does each group in a closed volume that this peer may not read.
    pub async fn roll_back_files(&self, cursor: Option<FileId>) -> DriveResult<RollbackReport> {
        let mut plan = self.rollback_plan.lock().await;
        if cursor.is_none() {
            *plan = RollbackPlan::default();
        }
        if !plan.is_complete {
            let page = self.repair.fetch_rollbacks(plan.cursor).await.map_err(DriveError::Unavailable)?;
            self.repair_directories(page.directories).await?;
            self.find_lost_moves(page.continued_versions, &mut plan.lost_moves).await?;
            let roster = self.roster.get_roster();
            let is_hidden =
                |rollback: &Rollback| roster.is_hidden(self.environment.peer_id, rollback.file_key.directory);
            page.groups
                .into_iter()
                .filter(|group| !group.iter().any(is_hidden))
                .for_each(|group| plan.add_group(group));
            (plan.cursor, plan.is_complete) = (page.next_cursor.or(plan.cursor), page.next_cursor.is_none());
        }
        let (mut files, mut failure) = (Vec::new(), None);
        if plan.is_complete && !plan.lost_moves.copies.is_empty() {
            for _ in 0..MAX_CONCURRENT_UNITS {
                let Some(copy) = plan.lost_moves.copies.last() else { break };
                match self.save_moved_file(copy, &plan.lost_moves).await {
                    Ok(copy_files) => files.extend(copy_files),
                    Err(error) => {
                        failure = Some(error);
                        break;
                    }
                }
                plan.lost_moves.copies.pop();
            }
        } else if plan.is_complete {
            let groups = Vec::from_iter(plan.groups.iter().take(MAX_GROUP_COUNT).map(|(&key, it)| (key, it.clone())));
            let results = stream::iter(groups).map(async |(key, group)| (key, self.roll_back_group(group).await));
            let mut results = results.buffered(MAX_CONCURRENT_UNITS).boxed();
            while let Some((group_key, result)) = results.next().await {
                match result {
                    Ok(group_files) => {
                        plan.groups.remove(&group_key);
                        files.extend(group_files);
                    }
                    Err(error) => failure = Some(error),
                }
            }
        }
        let is_done = plan.is_complete && plan.groups.is_empty() && plan.lost_moves.copies.is_empty();
        match failure.filter(|_| files.is_empty()) {
            Some(error) => Err(error),
            None => Ok(RollbackReport { files, next_cursor: plan.cursor.filter(|_| !is_done).map(FileId) }),
        }
    }

    async fn repair_directories(&self, directories: BTreeMap<DirectoryId, Vec<FileKey>>) -> DriveResult<()> {
        let repair_directory = async |(directory_id, known_logs): (DirectoryId, Vec<FileKey>)| {
            match self.namespace.repair_directory(directory_id, &known_logs).await {
                // The servers that may write in a closed volume repair it.
                Err(DriveError::Forbidden(_) | DriveError::NotFound { .. }) => Ok(()),
                result => result,
            }
        };
        stream::iter(directories).map(repair_directory).buffered(MAX_CONCURRENT_UNITS).boxed().try_collect().await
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

    pub(super) async fn roll_back_group(&self, group: Vec<Rollback>) -> DriveResult<Vec<RollbackInfo>> {
        let revived = group.iter().filter(|rollback| rollback.kind != RollbackKind::SameFile);
        let revived = revived.filter_map(|it| Some(self.open_original(it.file_key, it.restored.as_ref()?)));
        let revived = revived.collect::<DriveResult<Vec<_>>>()?;
        let parts = try_join_all(group.into_iter().map(|rollback| self.prepare_rollback(rollback))).await?;
        let (parts, mut files): (Vec<_>, Vec<_>) = parts.into_iter().flatten().unzip();
        match self.write_parts(parts).await {
            Err(error) => files.iter_mut().for_each(|file| file.error = Some(error.to_string())),
            // A later plan may list these versions as copies, since their removals stay undone.
            Ok(()) => {
                for original in revived {
                    if let Err(error) =
                        self.namespace.commit_marker(original.version.get_reference(), STEP_TIMEOUT).await
                    {
                        tracing::warn!(file_key = %original.version.file_key, %error, "a repeated recovery may copy this file");
                    }
                }
            }
        }
        Ok(files)
    }

    /// Returns the path in `parent` for a copy of `original`, or `None` if that version is saved again already.
    async fn find_copy_path(&self, parent: &DrivePath, original: &Original) -> DriveResult<Option<DrivePath>> {
        let (version, reference) = (&original.version, original.version.get_reference());
        let is_saved_by = |later: &FileVersion| later.get_original() == Some(reference);
        if self.namespace.read_newest_version(version.file_key, STEP_TIMEOUT).await?.iter().any(is_saved_by) {
            return Ok(None);
        }
        for copy_number in 1..=MAX_COPY_NUMBER {
            let name = format_copy_name(&version.manifest.name, version.entry.version, &original.member, copy_number);
            let path = parent.join(&name)?;
            match self.namespace.read_newest_at_path(&path, STEP_TIMEOUT).await? {
                None => return Ok(Some(path)),
                Some(copy) if is_saved_by(&copy) => return Ok(None),
                Some(_) => {}
            }
        }
        Err(DriveError::PathConflict(format!("the first {MAX_COPY_NUMBER} names for a conflict copy are taken")))
    }

    /// Returns `None` for the deletion of a file that no path leads to, and for a removed version that is saved again already.
    async fn prepare_rollback(&self, rollback: Rollback) -> DriveResult<Option<(FileSetPart, RollbackInfo)>> {
        let Rollback { file_key, newest, restored, kind } = rollback;
        let newest = self.open_original(file_key, &newest)?.version;
        let original = restored.map(|entry| self.open_original(file_key, &entry)).transpose()?;
        if let Some(original) = original.as_ref().filter(|_| kind != RollbackKind::SameFile)
            && self.namespace.has_marker(original.version.get_reference(), STEP_TIMEOUT).await?
        {
            return Ok(None);
        }
        let directories = Default::default();
        let parent = self
            .find_directory_path((file_key.directory, None), &directories, Consistency::Latest, STEP_TIMEOUT)
            .await?;
        let get_fallback_directory = || {
            let volume = self.roster.get_roster().get_directory_volume(file_key.directory).map(|it| it.name.clone());
            let mut names = volume.iter().map(String::as_str).chain([LOST_AND_FOUND]);
            names.try_fold(DrivePath::ROOT, |path, name| path.join(name))
        };
        let mut conflict = None;
        let (path, base_etag) = match (parent, &original) {
            (parent, Some(original)) if kind == RollbackKind::Copy || parent.is_none() => {
                let parent = parent.map_or_else(get_fallback_directory, Ok)?;
                let Some(path) = self.find_copy_path(&parent, original).await? else { return Ok(None) };
                conflict = Some(self.describe_conflict(original, None));
                (path, None)
            }
            (Some(parent), _) => {
                let name = &original.as_ref().map_or(&newest, |original| &original.version).manifest.name;
                (parent.join(name)?, Some(newest.get_etag()))
            }
            (None, _) => return Ok(None),
        };
        let restored = original.map(|original| original.version);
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
                part.attributes.conflict = conflict.or(part.attributes.conflict);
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
