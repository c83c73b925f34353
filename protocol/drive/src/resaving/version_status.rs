//! Decides whether a local copy of a version is dispensable: in a pin, the cache, or a directory of `get` or `sync`.
//!
//! It is if the drive serves that version or one that [supersedes](FileVersion::supersedes) it, has saved it again, or has
//! expired or purged it. A record alone is not enough, since it can outlast its content.

use std::time::Duration;

use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult, VersionRef, VersionStatus};
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::FileVersion;

use super::Resaver;

/// The most later versions that are searched for one with content.
const MAX_SUCCESSOR_COUNT: u64 = 64;

impl Resaver {
    /// Returns the status of `version` if this peer can read a version that supersedes it. It sends no message.
    pub(super) async fn find_local_status(&self, version: VersionRef) -> Option<VersionStatus> {
        let (file_key, log) = (version.file_id.0, LogId::File(version.file_id.0));
        self.check_verified(file_key.directory).ok()?;
        let newest_entry = self.heads.get_head(log)?.entry.clone();
        let is_rolled_back = |past: &FileVersion| {
            let open_newest = || self.namespace.open_version(file_key, newest_entry.clone()?).ok();
            self.predates_home_recovery(past) && !open_newest().is_some_and(|it| it.supersedes(past.get_reference()))
        };
        for entry in newest_entry.clone().into_iter().chain(self.metadata_reader.list_held_entries(file_key)) {
            let Ok(later) = self.namespace.open_version(file_key, entry) else { continue };
            let is_readable = async || match &later.entry.content {
                Some(content) => {
                    let mut content = content.clone();
                    self.heads.resolve_holders(file_key, &mut content);
                    self.block_service.is_readable(file_key, &content).await
                }
                None => true,
            };
            if later.supersedes(version) && !is_rolled_back(&later) && is_readable().await {
                return later.find_status(version);
            }
        }
        None
    }

    /// Asks a quorum and the holders for the status of `version`.
    pub(super) async fn read_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        self.verify_status(version, self.namespace.read_status(version, timeout).await?, timeout).await
    }

    /// Returns `status`, which the records give `version`, if the content agrees. It fails while only silent holders may
    /// have that content.
    pub(super) async fn verify_status(
        &self,
        version: VersionRef,
        status: VersionStatus,
        timeout: Duration,
    ) -> DriveResult<VersionStatus> {
        let (file_key, number) = (version.file_id.0, version.etag.get_version());
        if status != VersionStatus::Saved || self.is_expired(file_key, number) {
            return Ok(status);
        }
        let newest = self.namespace.read_newest_version(file_key, timeout).await?;
        let is_successor = |later: &FileVersion| later.supersedes(version);
        match self.has_served_successor(newest.as_ref(), number, &is_successor, timeout).await {
            Ok(true) => return Ok(status),
            _ if self.namespace.has_marker(version, timeout).await? => return Ok(VersionStatus::SavedAgain),
            result => result?,
        };
        if let Some(newest) =
            newest.filter(|newest| newest.entry.version > number && self.predates_home_recovery(newest))
        {
            self.check_no_rollback(&newest, version).await?;
        }
        Ok(VersionStatus::Undone)
    }

    /// Returns whether the drive serves a version from `number` up to the `newest` of its log for which `is_successor` holds.
    async fn has_served_successor(
        &self,
        newest: Option<&FileVersion>,
        number: Version,
        is_successor: &(dyn Fn(&FileVersion) -> bool + Sync),
        timeout: Duration,
    ) -> DriveResult<bool> {
        let Some(newest) = newest else { return Ok(false) };
        let mut result = if is_successor(newest) { self.is_served(newest, timeout).await } else { Ok(false) };
        if !matches!(result, Ok(true)) {
            let numbers = number..=(newest.entry.version - 1).min(number + MAX_SUCCESSOR_COUNT);
            for past in self.namespace.read_past_versions(newest.file_key, numbers, timeout).await? {
                let is_rolled_back = self.predates_home_recovery(&past) && !newest.supersedes(past.get_reference());
                if is_successor(&past) && !is_rolled_back {
                    match self.is_served(&past, timeout).await {
                        Ok(true) => return Ok(true),
                        other => result = result.and(other),
                    }
                }
            }
        }
        result
    }

    /// Returns whether servers have the content of `version`, or may have collected it. The content of a moved file is that
    /// of its destination.
    async fn is_served(&self, version: &FileVersion, timeout: Duration) -> DriveResult<bool> {
        let FileVersion { file_key, entry, .. } = version;
        if let Some(&[(destination, number)]) =
            entry.transaction.as_ref().map(|transaction| &transaction.other_parts[..])
            && version.is_tombstone()
            && !self.is_expired(destination, number)
        {
            let is_successor = |later: &FileVersion| {
                let is_moved = later.entry.version > number && later.manifest.lineage.has_read_from(number);
                later.entry.version == number || is_moved
            };
            // Two deletions of one file set name each other.
            let other_part = self.namespace.read_past_versions(destination, number..=number, timeout).await?;
            if !other_part.iter().any(FileVersion::is_tombstone) {
                let newest = self.namespace.read_newest_version(destination, timeout).await?;
                return Box::pin(self.has_served_successor(newest.as_ref(), number, &is_successor, timeout)).await;
            }
        }
        let Some(content) = entry.content.as_ref().filter(|_| !self.is_collectable(version)) else { return Ok(true) };
        if self.block_service.is_served(*file_key, content, timeout).await {
            return Ok(true);
        }
        let Some(silent_servers) = self.block_service.confirm_absence(*file_key, content.root).await else {
            return Ok(true);
        };
        match content.holders.iter().find(|holder| silent_servers.contains(&holder.peer)) {
            Some(holder) => Err(DriveError::Unavailable(format!(
                "server {}, a holder of version {} of file {file_key}, does not answer",
                holder.peer, entry.version
            ))),
            None => Ok(false),
        }
    }

    /// Returns whether a rollback may have replaced `version`. No user has chosen that, so a copy in the history, which
    /// expires, does not make a local copy dispensable.
    fn predates_home_recovery(&self, version: &FileVersion) -> bool {
        let roster = self.roster.get_roster();
        roster.count_later_recoveries(version.file_key, &version.entry) > 0
            && roster.get_home_site(roster.get_directory_shard(version.file_key.directory)).is_some()
    }

    /// Returns whether the drive has expired or purged `version`.
    pub(super) fn is_collectable(&self, version: &FileVersion) -> bool {
        self.is_expired(version.file_key, version.entry.version) || self.is_purged(version.file_key, &version.entry)
    }

    fn is_expired(&self, file_key: FileKey, number: Version) -> bool {
        self.heads.get_head(LogId::File(file_key)).is_some_and(|head| number <= head.get_expired_version())
    }
}
