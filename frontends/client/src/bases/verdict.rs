//! Adapts [`Evidence`] and [`SavePlan`] for the front ends that do not call them yet. Their saves record no base.

use std::time::Duration;

use meshdrive_core::interface::{BaseKind, Body, Drive, DriveResult, Etag, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::{ConflictCopy, Evidence, FileBases, Likelihood, OlderVersion, SavePlan, plan_save};
use crate::retry_write;

/// The evidence of a save that is not refused.
#[derive(Clone, Debug, Default)]
pub struct Verdict(Evidence);

impl FileBases {
    /// As [`Self::gather_evidence`], and fails if the save is refused.
    pub async fn judge_save(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        current: Option<&VersionInfo>,
        timeout: Duration,
    ) -> DriveResult<Verdict> {
        let evidence = self.gather_evidence(drive, path, current, timeout).await?;
        evidence.check_refusal().map(|()| Verdict(evidence))
    }

    /// See [`Self::gather_update_evidence`].
    pub fn judge_update(&self, current: &VersionInfo) -> Verdict {
        Verdict(self.gather_update_evidence(current))
    }
}

impl Verdict {
    /// See [`Evidence::new`].
    pub fn new(displaced: VersionInfo, possible_etags: Vec<String>, unlikely_etags: Vec<String>) -> Self {
        let groups = [(possible_etags, Likelihood::Possible), (unlikely_etags, Likelihood::Unlikely)];
        let versions = groups
            .iter()
            .flat_map(|(etags, likelihood)| etags.iter().map(|etag| OlderVersion::new(&**etag, *likelihood)));
        Self(Evidence::new(displaced, versions))
    }

    /// See [`Evidence::record_load`].
    pub fn record_load(&mut self, etag: Etag) {
        self.0.record_load(etag);
    }

    /// See [`Evidence::record_partial_read`].
    pub fn record_partial_read(&mut self) {
        self.0.record_partial_read();
    }

    /// See [`plan_save`].
    pub async fn plan_conflict_copy(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        body: &mut Body,
        timeout: Duration,
    ) -> DriveResult<Option<ConflictCopy>> {
        Ok(plan_save(drive, path, self.0.clone(), body, timeout).await?.copies.pop())
    }
}

impl ConflictCopy {
    fn create_plan(&self) -> SavePlan {
        SavePlan { base: BaseKind::Doubtful, copies: vec![self.clone()] }
    }

    /// See [`SavePlan::write_file`].
    pub async fn save_with_file(
        &self,
        drive: &dyn Drive,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        self.create_plan().write_file(drive, &self.version.path, body, options).await
    }

    /// See [`SavePlan::move_file`].
    pub async fn save_with_move(
        &self,
        drive: &dyn Drive,
        request: &MoveRequest,
        moved: &VersionInfo,
        timeout: Duration,
    ) -> DriveResult<VersionInfo> {
        let (plan, options) = (self.create_plan(), WriteOptions { timeout, ..WriteOptions::default() });
        retry_write(options, |options| plan.move_file(drive, request, moved, options)).await
    }
}
