//! Turns a decided write into its reply, after which this peer's reads include it.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use meshdrive_consensus::paxos::Committed;
use meshdrive_core::content::Content;
use meshdrive_core::entry::Entry;
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};

use crate::namespace::pacing::MAX_UNPACED_COUNT;
use crate::namespace::{FileVersion, Namespace, PendingWrite, VersionRetainer};

impl Namespace {
    /// Returns a handle to this namespace whose writes are acknowledged only after `retainer` has the saved file.
    pub fn with_retainer(&self, retainer: Arc<dyn VersionRetainer>) -> Arc<Self> {
        Arc::new(Self { retainer: Some(retainer), ..self.clone() })
    }
}

impl FileVersion {
    /// Replaces the voters that this version names as holders by those of `stored`, if that is the same tree.
    ///
    /// A retry through another peer may have a receipt from the author, which does not count.
    pub(crate) fn with_receipts(mut self, stored: Option<Content>) -> Self {
        if let Some((content, stored)) = self.entry.content.as_mut().zip(stored)
            && content.is_held_by_voters()
            && content.root == stored.root
            && stored.holders.iter().all(|holder| holder.peer != self.entry.author)
        {
            *content = stored;
        }
        self
    }
}

impl PendingWrite<'_> {
    /// Returns the version that `committed` holds for this request.
    pub(crate) fn find_own_version(&self, committed: &Committed) -> DriveResult<FileVersion> {
        self.check_unfenced(committed)?;
        let entry = committed.record.list_new_entries().into_iter().find(|entry| entry.request_id == self.request_id);
        self.open_own_version(entry.ok_or_else(|| self.build_key_reuse_error())?.clone())
    }

    /// Opens `entry`, which has this write's request ID.
    pub(crate) fn open_own_version(&self, entry: Entry) -> DriveResult<FileVersion> {
        let version = self.namespace.open_version(self.get_file_key(), entry)?;
        self.check_operation(&version)?;
        Ok(version)
    }

    /// Returns the result of this write, whose request ID `committed` has.
    pub async fn acknowledge_commit(&self, committed: &Committed) -> DriveResult<VersionInfo> {
        self.acknowledge_version(&self.find_own_version(committed)?).await
    }

    /// Like [`Self::acknowledge_commit`], for a caller that has collected the receipts of `stored` itself.
    pub async fn acknowledge_stored(&self, committed: &Committed, stored: Option<Content>) -> DriveResult<VersionInfo> {
        self.acknowledge_version(&self.find_own_version(committed)?.with_receipts(stored)).await
    }

    pub(crate) async fn acknowledge_version(&self, version: &FileVersion) -> DriveResult<VersionInfo> {
        let version = self.collect_replicas(version).await?;
        self.retain_version(&version).await?;
        // A pin's download may have taken long.
        let version = self.collect_replicas(&version).await?;
        Ok(self.make_version_visible(&version))
    }

    /// Returns `version` with holders whose receipts are true now. Voters alone may be too few or share a host, and a
    /// holder may have failed since it signed.
    pub(crate) async fn collect_replicas(&self, version: &FileVersion) -> DriveResult<FileVersion> {
        self.renew_replicas(version, self.lacks_receipts(version).await).await
    }

    /// Like [`Self::collect_replicas`], for the parts of a transaction. They share the requests that verify receipts.
    pub(crate) async fn collect_part_replicas(&self, versions: &[FileVersion]) -> DriveResult<Vec<FileVersion>> {
        if versions.len() <= MAX_UNPACED_COUNT {
            return try_join_all(versions.iter().map(|version| self.collect_replicas(version))).await;
        }
        let results = join_all(versions.iter().map(|version| self.lacks_receipts(version))).await;
        let renewals = versions.iter().zip(results).map(|(version, result)| self.renew_replicas(version, result));
        self.namespace.run_paced(Vec::from_iter(renewals)).await
    }

    async fn lacks_receipts(&self, version: &FileVersion) -> bool {
        let Some(content) = &version.entry.content else { return false };
        content.is_held_by_voters() || !self.namespace.copier.verify_receipts(version.file_key, content).await
    }

    async fn renew_replicas(&self, version: &FileVersion, lacks_receipts: bool) -> DriveResult<FileVersion> {
        let mut version = version.clone();
        if let Some(content) = version.entry.content.as_ref().filter(|_| lacks_receipts)
            && !self.is_collected(&version, content).await
        {
            let copy = self.namespace.copier.confirm_content(&version, self.get_timeout()).await;
            version.entry.content = copy.or(Err(DriveError::OutcomeUnknown))?.content;
        }
        Ok(version)
    }

    /// Returns whether `version` has no replicas to confirm any more. A retry must still get its result.
    async fn is_collected(&self, version: &FileVersion, content: &Content) -> bool {
        self.namespace.check_not_expired(version).is_err()
            // Content that was decided without receipts may not have had its replicas yet.
            || !content.is_held_by_voters() && self.namespace.is_content_lost(version).await
    }

    /// Precedes [`Self::make_version_visible`] of any part of a transaction. The write is saved, so no error may deny
    /// that.
    pub(crate) async fn retain_version(&self, version: &FileVersion) -> DriveResult<()> {
        let Some(retainer) = self.namespace.retainer.as_ref().filter(|_| version.is_file()) else { return Ok(()) };
        retainer.retain_version(self.get_path(), version, self.get_timeout()).await.map_err(|error| {
            tracing::warn!(file_key = %version.file_key, %error, "cannot download a pinned file that this peer saved");
            DriveError::OutcomeUnknown
        })
    }

    /// Makes local reads include `version`, and describes it for the reply.
    pub(crate) fn make_version_visible(&self, version: &FileVersion) -> VersionInfo {
        self.namespace.metadata_reader.raise_watermark(version.file_key, version.entry.version);
        self.namespace.describe_version(&self.location.parent, version)
    }
}
