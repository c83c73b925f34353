//! Turns the evidence of a save into one transaction.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::interface::{
    Attributes, BaseKind, Body, Drive, DriveError, DriveResult, FileSetPart, MoveRequest, PartChange, VersionInfo,
    WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use super::{ConflictCopy, Evidence, SaveDecision, decide_save};
use crate::retry_write;

/// A save that is not refused. Every attempt of one save must use the same value.
#[derive(Clone, Debug)]
pub struct SavePlan {
    /// What the new version records.
    pub base: BaseKind,
    /// The copies that are saved in its transaction: none, or one for each file of the unit.
    pub copies: Vec<ConflictCopy>,
}

/// Compares, decides and saves the file at `path`, and retries through short outages.
///
/// Each call of `create_body` returns the whole new content. Returns the new version and the plan that was carried out.
pub async fn save_file(
    drive: &dyn Drive,
    path: &DrivePath,
    evidence: Evidence,
    create_body: impl Fn() -> Body,
    options: WriteOptions,
) -> DriveResult<(VersionInfo, SavePlan)> {
    let plan = plan_save(drive, path, evidence, &mut create_body(), options.timeout).await?;
    let saved = retry_write(options, |options| plan.write_file(drive, path, create_body(), options)).await?;
    Ok((saved, plan))
}

/// Compares `body` as [`Evidence::compare_contents`] does, and decides its save at `path`.
///
/// A refusal is [`DriveError::StaleVersion`].
pub async fn plan_save(
    drive: &dyn Drive,
    path: &DrivePath,
    mut evidence: Evidence,
    body: &mut Body,
    timeout: Duration,
) -> DriveResult<SavePlan> {
    evidence.compare_contents(drive, path, body, timeout).await?;
    let versions = Vec::from_iter(evidence.replaced.clone().map(|replaced| (path.clone(), replaced)));
    plan_unit_save(drive, &[evidence], async { Ok(versions) }, timeout).await
}

/// Decides the save of the files of one unit, whose contents are compared. The most careful decision applies to all.
///
/// `replaced_versions` runs only if a copy is needed. It returns each file to copy with its path, the main file first.
pub async fn plan_unit_save<E: From<DriveError>>(
    drive: &dyn Drive,
    files: &[Evidence],
    replaced_versions: impl Future<Output = Result<Vec<(DrivePath, VersionInfo)>, E>>,
    timeout: Duration,
) -> Result<SavePlan, E> {
    files.iter().try_for_each(Evidence::check_refusal)?;
    match files.iter().map(decide_save).max() {
        None => Ok(SavePlan::new(BaseKind::Named)),
        Some(SaveDecision::Save(base)) => Ok(SavePlan::new(base)),
        Some(_) => {
            let copies = ConflictCopy::plan_unit(drive, &replaced_versions.await?, timeout).await?;
            Ok(SavePlan { base: BaseKind::Doubtful, copies })
        }
    }
}

impl Evidence {
    /// Returns the replaced version if [`decide_save`] keeps a copy of it.
    pub fn find_copied_version(&self) -> Option<&VersionInfo> {
        self.replaced.as_ref().filter(|_| decide_save(self) == SaveDecision::SaveWithCopy)
    }

    /// Fails with [`DriveError::StaleVersion`] if [`decide_save`] refuses the save, whatever its content is.
    pub fn check_refusal(&self) -> DriveResult<()> {
        match decide_save(self) {
            SaveDecision::Refuse => Err(DriveError::StaleVersion(self.replaced.clone().map(Box::new))),
            _ => Ok(()),
        }
    }
}

impl SavePlan {
    /// Plans a save with `base` and no copy.
    pub fn new(base: BaseKind) -> Self {
        Self { base, copies: Vec::new() }
    }

    /// Returns `options` with the base for the new version to record.
    pub fn add_base(&self, mut options: WriteOptions) -> WriteOptions {
        options.attributes.base = Some(self.base);
        options
    }

    /// Replaces the file at `path` with `body`, and saves the copies. Returns the file's new version.
    pub async fn write_file(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        if self.copies.is_empty() {
            return drive.write_file(path, WriteMode::Replace, body, self.add_base(options)).await;
        }
        let WriteOptions { base_etag, lease_epoch, attributes, .. } = options.clone();
        let file =
            FileSetPart { path: path.clone(), base_etag, lease_epoch, attributes, change: PartChange::Replace, body };
        let options = WriteOptions { base_etag: None, lease_epoch: None, attributes: Attributes::default(), ..options };
        self.write_file_set(drive, vec![file], options).await?.into_iter().next().ok_or(DriveError::OutcomeUnknown)
    }

    /// Carries out `request`, which renames `moved` to the file, and saves the copies. Returns the file's new version.
    pub async fn move_file(
        &self,
        drive: &dyn Drive,
        request: &MoveRequest,
        moved: &VersionInfo,
        mut options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        if self.copies.is_empty() {
            return drive.move_entry(request.clone(), self.add_base(options)).await;
        }
        let MoveRequest { from, to, from_etag, to_etag, from_lease_epoch, to_lease_epoch } = request.clone();
        let ends = [
            (to, to_etag, to_lease_epoch, PartChange::Copy { file_id: moved.file_id, version: moved.version }),
            (from, from_etag, from_lease_epoch, PartChange::Delete),
        ];
        let mut parts = ends.map(|(path, base_etag, lease_epoch, change)| {
            let (attributes, body) = (Attributes::default(), Bytes::new().into());
            FileSetPart { path, base_etag, lease_epoch, attributes, change, body }
        });
        parts[0].attributes = std::mem::take(&mut options.attributes);
        self.write_file_set(drive, parts.into(), options).await?.into_iter().next().ok_or(DriveError::OutcomeUnknown)
    }

    /// Saves `parts` and the copies, all or none. Returns the new versions of `parts`.
    ///
    /// A part that has a base in its attributes keeps it.
    pub async fn write_file_set(
        &self,
        drive: &dyn Drive,
        mut parts: Vec<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let part_count = parts.len();
        parts.iter_mut().for_each(|part| part.attributes.base = part.attributes.base.or(Some(self.base)));
        parts.extend(self.copies.iter().map(ConflictCopy::create_part));
        let mut versions = drive.write_file_set(stream::iter(parts).map(Ok).boxed(), options).await?;
        versions.truncate(part_count);
        Ok(versions)
    }
}
