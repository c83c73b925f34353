//! Turns a decided write into its reply, after which this peer's reads include it.

use std::sync::Arc;

use meshdrive_drive::{DriveError, DriveResult, VersionInfo};
use meshdrive_lease::Committed;

use crate::{FileVersion, Namespace, PendingWrite, VersionRetainer};

impl Namespace {
    /// Makes the acknowledgement of each saved file wait for `retainer`. The first call counts.
    pub fn set_version_retainer(&self, retainer: Arc<dyn VersionRetainer>) {
        self.retainer.get_or_init(|| retainer);
    }
}

impl PendingWrite<'_> {
    /// Returns the version that `committed` holds for this request.
    pub(crate) fn find_own_version(&self, committed: &Committed) -> DriveResult<FileVersion> {
        self.check_unfenced(committed)?;
        let entry = committed.record.list_new_entries().into_iter().find(|entry| entry.request_id == self.request_id);
        self.namespace.open_version(self.get_file_key(), entry.ok_or_else(|| self.build_key_reuse_error())?.clone())
    }

    pub(crate) async fn acknowledge_commit(&self, committed: &Committed) -> DriveResult<VersionInfo> {
        self.acknowledge_version(&self.find_own_version(committed)?).await
    }

    pub(crate) async fn acknowledge_version(&self, version: &FileVersion) -> DriveResult<VersionInfo> {
        self.retain_version(version).await?;
        Ok(self.expose_version(version))
    }

    /// Precedes [`Self::expose_version`] of any part of a transaction. The write is saved, so no error may deny that.
    pub(crate) async fn retain_version(&self, version: &FileVersion) -> DriveResult<()> {
        let Some(retainer) = self.namespace.retainer.get().filter(|_| version.is_file()) else { return Ok(()) };
        retainer.retain_version(self.get_path(), version, self.get_timeout()).await.map_err(|error| {
            tracing::warn!(file_key = %version.file_key, %error, "cannot download a pinned file that this peer saved");
            DriveError::OutcomeUnknown
        })
    }

    /// Makes local reads include `version`, and describes it for the reply.
    pub(crate) fn expose_version(&self, version: &FileVersion) -> VersionInfo {
        self.namespace.catalog.raise_floor(version.file_key, version.entry.version);
        self.namespace.describe_version(&self.location.parent, version)
    }
}
