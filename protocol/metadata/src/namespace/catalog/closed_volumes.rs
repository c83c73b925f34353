//! Answers queries of closed volumes from this peer's own tables.
//!
//! Servers usually lack their keys, and must learn neither a path nor a pattern. So the peer that asks lists the volume's
//! directories, and adds what has changed to its tables. An answer for the root directory merges the parts.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_consensus::heads::QueuedLog;
use meshdrive_core::ids::{DirectoryId, FileKey, VolumeId};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use super::Catalog;
use crate::gossip::{ChangedLog, ReadPolicy, Visibility};
use crate::namespace::reads::MAX_PAGE_LENGTH;

/// Each listing takes a round trip to a quorum.
const MAX_CONCURRENT_LISTINGS: usize = 32;

impl Catalog {
    /// Returns the closed volume that `path` is in or names.
    pub(super) fn find_closed_volume(&self, path: &DrivePath) -> Option<VolumeId> {
        self.namespace.find_volume(path).filter(|volume| volume.is_closed()).map(|volume| volume.id)
    }

    /// Returns the closed volumes below `path` that this peer may read, in ascending order.
    pub(super) fn list_closed_volumes(&self, path: &DrivePath) -> Vec<(VolumeId, DrivePath)> {
        let (roster, own_id) = (self.namespace.roster.get_roster(), self.namespace.environment.peer_id);
        let volumes = roster.iterate_volumes().filter(|volume| {
            path.is_root() && volume.is_closed() && roster.may_read(own_id, DirectoryId::for_volume_root(volume.id))
        });
        volumes.filter_map(|volume| Some((volume.id, volume.name.parse().ok()?))).collect()
    }

    /// Returns whether no server answers this peer for `path`, because that is the root directory of a guest.
    pub(super) fn has_only_volumes(&self, path: &DrivePath) -> bool {
        path.is_root() && self.namespace.check_read_access(DirectoryId::ROOT).is_err()
    }

    /// Returns `None` for the answer of the closed volume at `path` if that must be omitted, like an unreachable home.
    pub(super) fn omit_if_cut_off<T>(&self, path: &DrivePath, answer: DriveResult<T>) -> DriveResult<Option<T>> {
        let is_cut_off = self.namespace.metadata_reader.is_scope_cut_off(self.get_scope(path));
        match answer {
            Err(DriveError::Unavailable(_)) if is_cut_off => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// Makes the rows of `volume` include each version that was decided before the call. The caller holds the tables' lock.
    pub(super) async fn index_volume(&self, volume: VolumeId, timeout: Duration) -> DriveResult<()> {
        let top = DirectoryId::for_volume_root(volume);
        self.namespace.get_naming_key(top)?;
        self.snapshots.lock().drop_expired(self.namespace.environment.get_time());
        let (mut queue, mut visited, mut listings) = (vec![top], BTreeSet::from([top]), FuturesUnordered::new());
        loop {
            let first_index = queue.len().saturating_sub(MAX_CONCURRENT_LISTINGS - listings.len());
            listings.extend(queue.drain(first_index..).map(|directory| self.index_directory(directory, timeout)));
            let Some(children) = listings.next().await else { break };
            queue.extend(children?.into_iter().filter(|&child| visited.insert(child)));
        }
        self.complete_subtrees(top).await;
        Ok(())
    }

    /// Updates the items of `directory`, and returns the directories that have or had a name in it.
    async fn index_directory(&self, directory: DirectoryId, timeout: Duration) -> DriveResult<Vec<DirectoryId>> {
        let policy = ReadPolicy {
            visibility: Visibility::Peek,
            needs_content: false,
            ..ReadPolicy::new(Consistency::Latest, timeout)
        };
        let (roster, mut cursor) = (self.namespace.roster.get_roster(), None);
        let purged_logs = BTreeSet::from_iter(roster.purged_versions.keys().map(|&(file_key, _)| file_key));
        let items = self.iterate_pages(directory).flatten();
        let mut missing_logs = BTreeSet::from_iter(items.map(|item| FileKey { directory, name_hash: item.name_hash }));
        let describe_log = |file_key, entry| {
            let (head, mut queued) = (self.namespace.heads.get_head(LogId::File(file_key)), QueuedLog::default());
            queued.change.is_reset = purged_logs.contains(&file_key);
            let expired_version = head.map_or(0, |head| head.get_expired_version());
            ChangedLog { file_key, queued, entry, expired_version }
        };
        loop {
            let page = self.namespace.list_logs(directory, cursor, MAX_PAGE_LENGTH, policy).await?;
            let logs = Vec::from_iter(page.entries.into_iter().map(|it| describe_log(it.file_key, Some(it.entry))));
            logs.iter().for_each(|log| _ = missing_logs.remove(&log.file_key));
            self.apply_logs(&logs, timeout).await?;
            cursor = page.next;
            if cursor.is_none() {
                break;
            }
        }
        // A restore has undone these.
        self.apply_logs(&Vec::from_iter(missing_logs.into_iter().map(|it| describe_log(it, None))), timeout).await?;
        Ok(self.iterate_pages(directory).flatten().flat_map(|it| Vec::from_iter(it.iterate_directories())).collect())
    }
}
