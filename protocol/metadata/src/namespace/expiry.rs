//! Refuses the content of versions that have expired or were purged, although a cache may still have it.
//!
//! The file's head names the expired versions, and the roster the purged ones. So that takes no message.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, pending, select};
use meshdrive_consensus::paxos::MAX_VERSIONS_PER_READ;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::record::LogId;

use crate::namespace::{FileVersion, Namespace};

/// An operation that takes this long checks whether it waits for content that was collected.
const EXPIRY_CHECK_DELAY: Duration = Duration::from_millis(500);

/// `condition` completes a sentence whose subject is `version`.
fn build_missing_error(version: &FileVersion, condition: &str) -> DriveError {
    DriveError::NotFound { detail: format!("version {} {condition}", version.entry.version), version: None }
}

fn build_expired_error(version: &FileVersion) -> DriveError {
    build_missing_error(version, "is past the retention period")
}

impl Namespace {
    /// Fails if an admin has purged the content of `version`.
    pub fn check_not_purged(&self, FileVersion { file_key, entry, .. }: &FileVersion) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        match entry.content.as_ref().is_some_and(|content| roster.is_purged(*file_key, content.root, entry.version)) {
            true => Err(DriveError::NotFound {
                detail: format!("an admin has purged version {}", entry.version),
                version: None,
            }),
            false => Ok(()),
        }
    }

    /// Fails if the content of `version` is purged, or has expired and is not the one that a pin keeps.
    pub fn check_not_expired(&self, version: &FileVersion) -> DriveResult<()> {
        self.check_not_purged(version)?;
        let FileVersion { file_key, entry, .. } = version;
        let is_expired = entry.content.is_some()
            && self
                .heads
                .get_head(LogId::File(*file_key))
                .is_some_and(|head| entry.version <= head.get_expired_version())
            && self.metadata_reader.get_pinned_entry(*file_key).is_none_or(|pinned| pinned.version != entry.version);
        if is_expired { Err(build_expired_error(version)) } else { Ok(()) }
    }

    /// Returns the versions of `file_key` up to `last_version` that pass `is_selected`, have content, and are neither
    /// expired nor purged. They are in ascending order.
    pub async fn list_retained_versions(
        &self,
        file_key: FileKey,
        last_version: Version,
        is_selected: impl Fn(&FileVersion) -> bool,
        timeout: Duration,
    ) -> DriveResult<Vec<FileVersion>> {
        let expired_version = self.heads.get_head(LogId::File(file_key)).map_or(0, |head| head.get_expired_version());
        let mut versions = Vec::new();
        for first_version in (expired_version + 1..=last_version).step_by(MAX_VERSIONS_PER_READ as usize) {
            let range = first_version..=last_version.min(first_version + MAX_VERSIONS_PER_READ - 1);
            versions.extend(self.read_past_versions(file_key, range, timeout).await?.into_iter().filter(|version| {
                version.entry.content.is_some() && is_selected(version) && self.check_not_purged(version).is_ok()
            }));
        }
        Ok(versions)
    }

    /// Runs `operation`, which needs the content of `version`. It fails with `not_found` if that is expired, purged or
    /// lost, and the file has a later version.
    pub async fn run_on_past_content<T>(
        &self,
        version: &FileVersion,
        timeout: Duration,
        operation: impl Future<Output = DriveResult<T>>,
    ) -> DriveResult<T> {
        self.check_not_expired(version)?;
        match select(pin!(operation), Box::pin(self.wait_for_expiry(version, timeout))).await {
            // Only the failure shows that no cache and no delta has the content either.
            Either::Left((Err(DriveError::Unavailable(_)), _)) if self.is_content_lost(version).await => {
                Err(build_missing_error(version, "is on no server any more"))
            }
            Either::Left((result, _)) => result,
            Either::Right((error, _)) => Err(error),
        }
    }

    /// Completes only if `version` has expired although this peer's head did not show that.
    async fn wait_for_expiry(&self, version: &FileVersion, timeout: Duration) -> DriveError {
        self.environment.sleep(EXPIRY_CHECK_DELAY).await;
        let log = LogId::File(version.file_key);
        if self.is_superseded(version) && self.consensus.reader.read_latest(log, timeout).await.is_ok() {
            if let Err(error) = self.check_not_expired(version) {
                return error;
            }
            if self.is_collected_without_record(version, timeout).await {
                return build_expired_error(version);
            }
        }
        pending().await
    }

    fn is_superseded(&self, FileVersion { file_key, entry, .. }: &FileVersion) -> bool {
        self.heads.get_head(LogId::File(*file_key)).is_some_and(|head| head.get_version() > entry.version)
    }

    /// Returns whether `version` is superseded, and all servers answer that they lack a part of its content.
    pub(crate) async fn is_content_lost(&self, version: &FileVersion) -> bool {
        let Some(content) = version.entry.content.as_ref().filter(|_| self.is_superseded(version)) else {
            return false;
        };
        let silent_servers = self.copier.confirm_absence(version.file_key, content).await;
        silent_servers.is_some_and(|servers| servers.into_iter().all(|server| self.roster.is_lost(server)))
    }

    /// Returns whether a release before 0.3.0, which recorded no expiry, has collected `version`.
    ///
    /// The wall clocks must show that, and the servers too: a retained version has 3 holders, of which one would answer.
    async fn is_collected_without_record(&self, version: &FileVersion, timeout: Duration) -> bool {
        let (FileVersion { file_key, entry, .. }, roster) = (version, self.roster.get_roster());
        let Some(content) = &entry.content else { return false };
        let now_ns = self.environment.runtime.get_wall_time_ns();
        let retention_ns = Duration::from_secs(roster.retention_seconds).as_nanos() as i128;
        let is_old = |version: &FileVersion| i128::from(now_ns) - i128::from(version.manifest.saved_ns) > retention_ns;
        self.is_superseded(version)
            && is_old(version)
            && self.read_past_version(*file_key, entry.version + 1, timeout).await.is_ok_and(|next| is_old(&next))
            && self.copier.confirm_absence(*file_key, content).await.is_some_and(|silent_servers| {
                let is_holder = |server: &&_| content.holders.iter().any(|holder| holder.peer == **server);
                silent_servers.iter().filter(is_holder).count() < REPLICA_COUNT
            })
    }
}
