//! Tells whether the drive has a version, which a restore from backups may have undone.
//!
//! Whoever has saved an undone version again commits a *marker* in that version's log: a no-op whose request ID derives
//! from the etag. So other holders need not find the new save, which may have been renamed or deleted since.

use std::time::Duration;

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{FileKey, RequestId};
use meshdrive_core::interface::{DriveResult, Etag, FileId, VersionRef, VersionStatus};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use crate::namespace::{FileVersion, Namespace};

impl FileVersion {
    /// Names this version.
    pub fn get_reference(&self) -> VersionRef {
        VersionRef { file_id: FileId(self.file_key), etag: self.get_etag() }
    }

    /// Returns whether this version is proven to be `other`, or to descend from it.
    pub fn includes(&self, other: VersionRef) -> bool {
        other.file_id.0 == self.file_key && self.manifest.lineage.includes(self.get_etag(), other.etag)
    }

    /// Returns whether this version is `other`, or descends from it through versions that were all readable when they were
    /// replaced. Only such a version makes a local copy of `other` dispensable.
    pub fn supersedes(&self, other: VersionRef) -> bool {
        let is_direct = self.get_reference() == other || self.get_original() == Some(other);
        self.includes(other) && (is_direct || self.manifest.lineage.has_read_from(other.etag.get_version()))
    }

    /// Returns the undone version that this one saves again.
    pub fn get_original(&self) -> Option<VersionRef> {
        self.manifest.lineage.get_original().map(|(file_key, etag)| VersionRef { file_id: FileId(file_key), etag })
    }

    /// Returns the status of `version` if this version, the newest of its log, proves one.
    pub fn find_status(&self, version: VersionRef) -> Option<VersionStatus> {
        let is_renumbered = self.entry.version <= version.etag.get_version() && self.get_etag() != version.etag;
        self.includes(version).then_some(if is_renumbered { VersionStatus::SavedAgain } else { VersionStatus::Saved })
    }
}

fn build_marker_request(VersionRef { file_id, etag }: VersionRef, timeout: Duration) -> CommitRequest {
    let request_id = RequestId(truncate_hash(hash_value::<Etag>("saved again", &etag)));
    let (log, claim) = (LogId::File(file_id.0), LeaseClaim::Ignored);
    CommitRequest { log, request_id, batched_request_ids: Vec::new(), claim, timeout }
}

impl Namespace {
    /// Asks a quorum whether the drive's records include `version`, whatever has become of their content.
    pub async fn read_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        let (file_key, number) = (version.file_id.0, version.etag.get_version());
        let newest = self.read_newest_version(file_key, timeout).await?;
        if let Some(status) = newest.as_ref().and_then(|newest| newest.find_status(version)) {
            return Ok(status);
        }
        if self.has_marker(version, timeout).await? {
            return Ok(VersionStatus::SavedAgain);
        }
        // A lineage names only the most recent epochs, and a damaged manifest has none.
        let is_older = newest.is_some_and(|newest| (1..newest.entry.version).contains(&number));
        let past =
            if is_older { self.read_past_versions(file_key, number..=number, timeout).await? } else { Vec::new() };
        let is_saved = past.iter().any(|past| past.get_etag() == version.etag);
        Ok(if is_saved { VersionStatus::Saved } else { VersionStatus::Undone })
    }

    /// Asks a quorum whether [`Self::commit_marker`] has succeeded for `version`.
    pub async fn has_marker(&self, version: VersionRef, timeout: Duration) -> DriveResult<bool> {
        let markers = self.consensus.proposer.find_requests(&build_marker_request(version, timeout)).await;
        Ok(!markers.map_err(|error| self.convert_consensus_error(error))?.is_empty())
    }

    /// Records that the undone `version` has been saved again.
    pub async fn commit_marker(&self, version: VersionRef, timeout: Duration) -> DriveResult<()> {
        let volume_id = version.file_id.get_directory().get_volume_id();
        if volume_id.is_some_and(|id| self.roster.get_roster().get_volume(id).is_none()) {
            // The restore has undone the volume too, so the log cannot get a record.
            return Ok(());
        }
        let result = self.consensus.proposer.commit_with(build_marker_request(version, timeout), |_| Ok(Draft::Noop));
        result.await.map(drop).map_err(|error| self.convert_commit_error(error))
    }

    /// Has enough servers store the content of the decided `version`, which this peer has.
    pub async fn replicate_version(&self, version: &FileVersion, timeout: Duration) -> DriveResult<()> {
        self.copier.confirm_content(version, timeout).await.map(drop)
    }

    /// Asks a quorum for the newest version of `file_key`, also if its content is lost. No client may get the result.
    pub async fn read_newest_version(&self, file_key: FileKey, timeout: Duration) -> DriveResult<Option<FileVersion>> {
        let convert_error = |error| self.convert_consensus_error(error);
        let latest = self.consensus.reader.read_latest(LogId::File(file_key), timeout).await.map_err(convert_error)?;
        let Some(head) = latest.head else { return Ok(None) };
        let mut entry = head.entry.as_ref();
        if let Some(intent) = head.get_intent()
            && self.consensus.reader.read_intent_outcome(intent, timeout).await.map_err(convert_error)? == Some(true)
        {
            entry = Some(&intent.entry);
        }
        entry.map(|entry| self.open_any_version(file_key, entry.clone(), "")).transpose()
    }

    /// Like [`Self::read_newest_version`], for the log that `path` leads to.
    pub async fn read_newest_at_path(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<FileVersion>> {
        let Some(location) = self.find_location(path, timeout).await? else { return Ok(None) };
        self.read_newest_version(location.file_key, timeout).await
    }
}
