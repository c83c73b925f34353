//! Saves kept edits. Those that only make sense together are saved together, or not at all.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, PART_COUNT, PartName};
use meshdrive_client::{SavePlan, find_moved_path, retry_write, write_on_same_content};
use meshdrive_core::interface::{
    Attributes, BaseKind, Consistency, DriveError, DriveResult, FileSetPart, PartChange, ReadOptions, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};

use crate::sqlite::{Sidecar, has_sidecar_prefix};
use crate::unsaved::stream_content;
use crate::{UnsavedEdit, UnsavedStore};

/// Format 2 kept each file of a unit apart. Those that failed within this time of each other belong together.
const MAX_FAILURE_DISTANCE: Duration = Duration::from_secs(300);

/// The shapefile that an edit is one part of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptUnit {
    pub id: String,
    pub part_count: usize,
    /// Whether the program was interrupted before all parts had a common state.
    pub is_incomplete: bool,
}

/// The version that a retry replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryBase {
    /// The one that the edit was made from.
    Original,
    /// Whichever is the newest.
    Newest,
    /// This version of the file, or of a shapefile's `.shp`.
    Version(u64),
}

/// Returns the path of the main file of the unit that a file at `path` would belong to.
fn get_unit_key(path: &DrivePath) -> String {
    let sidecar_key = || Sidecar::parse_path(path).map(|(main_path, _)| main_path.fold());
    PartName::parse(path).map(|name| name.key).or_else(sidecar_key).unwrap_or_else(|| path.fold())
}

pub fn belongs_to_unit(edit: &UnsavedEdit, unit: &[UnsavedEdit]) -> bool {
    unit.iter().all(|other| match (&edit.unit, &other.unit) {
        (Some(own_unit), Some(other_unit)) => own_unit.id == other_unit.id,
        (None, None) => {
            get_unit_key(&edit.path) == get_unit_key(&other.path)
                && edit.path.fold() != other.path.fold()
                && Duration::from_nanos(edit.failed_ns.abs_diff(other.failed_ns)) < MAX_FAILURE_DISTANCE
        }
        _ => false,
    })
}

/// Groups `edits`, which are oldest first, as [`UnsavedStore::list_units`] does.
pub fn group_edits(
    edits: Vec<UnsavedEdit>,
    is_member: fn(&UnsavedEdit, &[UnsavedEdit]) -> bool,
) -> Vec<Vec<UnsavedEdit>> {
    let mut units: Vec<Vec<UnsavedEdit>> = Vec::new();
    for edit in edits.into_iter().rev() {
        match units.iter_mut().find(|unit| is_member(&edit, unit)) {
            Some(unit) => unit.push(edit),
            None => units.push(vec![edit]),
        }
    }
    units.iter_mut().for_each(|unit| unit.sort_by_cached_key(|edit| edit.path.fold() != get_unit_key(&edit.path)));
    units
}

impl UnsavedStore {
    /// Returns the edits in units, newest first. The main file is the first of its unit.
    pub fn list_units(&self) -> Result<Vec<Vec<UnsavedEdit>>> {
        Ok(group_edits(self.list_edits()?, belongs_to_unit))
    }

    /// Saves one of [`Self::list_units`] in one transaction, and removes its edits from the store.
    pub async fn retry_unit(&self, unit: &[UnsavedEdit], base: RetryBase) -> Result<Vec<VersionInfo>> {
        for edit in unit {
            self.check_retry(edit, unit.len()).await?;
        }
        // Format 2 saved each file of a unit by itself, and any of those saves may have been applied.
        let has_separate_saves = unit.len() > 1 && unit[0].unit.is_none();
        let mut edits = Vec::new();
        for (index, edit) in unit.iter().enumerate() {
            let base = if index > 0 && base != RetryBase::Original { RetryBase::Newest } else { base };
            ensure!(
                !edit.is_interrupted || base != RetryBase::Original,
                "the edit {} may be incomplete; export and check it, and save it with --force",
                edit.id
            );
            edits.push(self.rebase_edit(edit, base, has_separate_saves).await?);
        }
        // With its own key, a failed save that was applied would be returned instead of replacing `base`.
        let idempotency_key =
            (base == RetryBase::Original && !has_separate_saves).then(|| edits[0].idempotency_key.clone());
        let options = WriteOptions { idempotency_key, timeout: self.timeout, ..WriteOptions::default() };
        let plan = match base {
            RetryBase::Original => self.plan_retry(&edits).await?,
            RetryBase::Newest | RetryBase::Version(_) => SavePlan::new(BaseKind::Named),
        };
        let result = match &edits[..] {
            [edit] if edit.unit.is_none() => self.save_file(edit, &plan, options).await,
            edits => self.save_file_set(edits, &plan, options).await,
        };
        let versions = match result {
            // Each change has its own key, so the save that seemed to fail was applied.
            Err(error) if matches!(error.downcast_ref(), Some(DriveError::IdempotencyKeyReused(_))) => {
                Vec::from_iter(self.find_version(&edits[0].path, None).await?)
            }
            result => result?,
        };
        unit.iter().try_for_each(|edit| self.remove_edit(&edit.id))?;
        Ok(versions)
    }

    /// Refuses an edit that would leave a unit on the drive in a state that no program committed.
    async fn check_retry(&self, edit: &UnsavedEdit, part_count: usize) -> Result<()> {
        let is_complete = edit.unit.as_ref().is_none_or(|unit| !unit.is_incomplete && unit.part_count == part_count);
        ensure!(
            is_complete,
            "the parts of this shapefile are incomplete; export them, check them, and save them with `put`"
        );
        if Sidecar::parse_path(&edit.path).is_some() {
            let block = self.read_partial_content(edit)?.stream.try_next().await?.unwrap_or_default();
            if has_sidecar_prefix(&block[..block.len().min(8)]) {
                bail!(
                    "{} belongs to one state of its database; export the database's edits under their own names, open \
                     it with SQLite, and save it with `put`",
                    edit.path
                );
            }
        }
        Ok(())
    }

    /// Returns `edit` with its current path and the etag of `base`.
    async fn rebase_edit(&self, edit: &UnsavedEdit, base: RetryBase, has_separate_saves: bool) -> Result<UnsavedEdit> {
        self.complete_content(edit).await?;
        let mut edit = edit.clone();
        if let Some(file_id) = edit.get_file_id()
            && let Some(path) = find_moved_path(&*self.drive, file_id, &edit.path, self.timeout).await
        {
            edit.path = path;
        }
        // The content is complete and verified now.
        (edit.missing_ranges, edit.checksum) = Default::default();
        edit.base_etag = match base {
            RetryBase::Original if edit.failed_saves.is_empty() && !has_separate_saves => edit.base_etag,
            RetryBase::Original => {
                let newest = self.find_version(&edit.path, None).await?;
                let is_own_version = |info: &VersionInfo| {
                    edit.failed_saves.has_created(info)
                        || has_separate_saves
                            && (info.size, Some(info.modified_ns)) == (edit.size, edit.attributes.modified_ns)
                };
                newest.filter(is_own_version).map(|info| info.etag).or(edit.base_etag)
            }
            RetryBase::Newest => self.find_version(&edit.path, None).await?.map(|info| info.etag),
            RetryBase::Version(number) => self.find_version(&edit.path, Some(number)).await?.map(|info| info.etag),
        };
        Ok(edit)
    }

    pub(super) async fn find_version(
        &self,
        path: &DrivePath,
        version: Option<u64>,
    ) -> DriveResult<Option<VersionInfo>> {
        let options =
            ReadOptions { consistency: Consistency::Latest, version, timeout: self.timeout, ..ReadOptions::default() };
        match self.drive.get_info(path, options).await {
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn save_file(&self, edit: &UnsavedEdit, plan: &SavePlan, options: WriteOptions) -> Result<Vec<VersionInfo>> {
        let content = Arc::new(self.complete_content(edit).await?);
        let options = WriteOptions { base_etag: edit.base_etag, attributes: edit.attributes.clone(), ..options };
        let save = write_on_same_content(&*self.drive, options, |options| {
            plan.write_file(&*self.drive, &edit.path, stream_content(Arc::clone(&content), edit), options)
        });
        Ok(vec![save.await?])
    }

    /// Saves `edits`, and deletes the spatial indexes that describe another state of their shapefile.
    async fn save_file_set(
        &self,
        edits: &[UnsavedEdit],
        plan: &SavePlan,
        options: WriteOptions,
    ) -> Result<Vec<VersionInfo>> {
        let (mut contents, mut old_indexes) = (Vec::new(), Vec::new());
        for edit in edits {
            contents.push(Arc::new(self.complete_content(edit).await?));
        }
        if let Some(name) = PartName::parse(&edits[0].path).filter(|_| edits[0].unit.is_some()) {
            for path in (FIRST_INDEX_PART..PART_COUNT).map(|index| name.create_path(index)) {
                if edits.iter().all(|edit| edit.path.fold() != path.fold()) {
                    old_indexes.extend(self.find_version(&path, None).await?);
                }
            }
        }
        let save = retry_write(options, |options| {
            let create_part = |path: &DrivePath, base_etag, attributes, change, body| FileSetPart {
                path: path.clone(),
                base_etag,
                lease_epoch: None,
                attributes,
                change,
                body,
            };
            let writes = edits.iter().zip(&contents).map(|(edit, content)| {
                let body = stream_content(Arc::clone(content), edit);
                create_part(&edit.path, edit.base_etag, edit.attributes.clone(), PartChange::Replace, body)
            });
            let deletions = old_indexes.iter().map(|info| {
                create_part(&info.path, Some(info.etag), Attributes::default(), PartChange::Delete, Bytes::new().into())
            });
            plan.write_file_set(&*self.drive, Vec::from_iter(writes.chain(deletions)), options)
        });
        Ok(save.await?.into_iter().filter(|info| !info.deleted).collect())
    }
}
