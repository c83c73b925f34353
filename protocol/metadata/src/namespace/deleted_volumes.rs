//! Shows deleted volumes to reads of the past, as a removed directory holds the history of its files.
//!
//! The deletion is a flag in the roster, so the root entry has no tombstone with a time. Only an empty volume can be
//! deleted. So it counts as present at exactly those times at which it had an entry.

use meshdrive_core::ids::{DirectoryId, FileKey, NameHash};
use meshdrive_core::interface::DriveResult;

use crate::gossip::{EntryPage, ListedEntry, ReadPolicy};
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::Location;
use crate::namespace::{FileVersion, Namespace};

impl Namespace {
    /// Like [`Self::read_named_version`], but it also returns the root entry of a deleted volume.
    pub(crate) async fn read_retained_version(
        &self,
        location: &Location,
        policy: ReadPolicy,
    ) -> DriveResult<Option<FileVersion>> {
        match self.read_named_version(location, policy).await? {
            None => self.open_deleted_root(location.file_key),
            version => Ok(version),
        }
    }

    /// Returns the root entry in the log `file_key`, if its volume is deleted and this peer may read that.
    fn open_deleted_root(&self, file_key: FileKey) -> DriveResult<Option<FileVersion>> {
        let record = self.metadata_reader.context.get_volume_root(file_key).filter(|_| self.is_deleted_root(file_key));
        let is_readable = |directory| !self.roster.get_roster().is_hidden(self.environment.peer_id, directory);
        let entry = record.and_then(|it| it.entry.clone()).filter(|entry| entry.directory_id.is_some_and(is_readable));
        entry.map(|entry| self.open_version(file_key, entry)).transpose()
    }

    /// Returns whether the log `file_key` has the root entry of a deleted volume.
    pub(crate) fn is_deleted_root(&self, file_key: FileKey) -> bool {
        self.metadata_reader.context.is_deleted_volume(file_key)
    }

    /// Returns whether `version` is the root entry of a deleted volume that had no entry at `time_ns`.
    pub(crate) async fn is_absent_root(
        &self,
        version: &FileVersion,
        time_ns: i64,
        policy: ReadPolicy,
    ) -> DriveResult<bool> {
        let Some(directory) = version.entry.directory_id.filter(|_| self.is_deleted_root(version.file_key)) else {
            return Ok(false);
        };
        let mut cursor = None;
        loop {
            let page = self.list_logs(directory, cursor, MAX_PAGE_LENGTH, policy).await?;
            let is_empty = self.describe_logs(page.entries, Some(time_ns), false, policy.timeout).await?.is_empty();
            cursor = page.next;
            if !is_empty || cursor.is_none() {
                return Ok(is_empty);
            }
        }
    }

    /// Like [`Self::list_logs`], but a page of the root directory also has the volumes that were deleted after `time_ns`.
    pub(crate) async fn list_logs_at(
        &self,
        directory: DirectoryId,
        cursor: Option<NameHash>,
        (length, time_ns): (usize, i64),
        policy: ReadPolicy,
    ) -> DriveResult<EntryPage> {
        let mut page = self.list_logs(directory, cursor, length, policy).await?;
        let roster = self.roster.get_roster();
        let deleted_roots = roster.volumes.list_rows().iter().filter(|it| it.is_deleted).map(|volume| volume.root);
        for file_key in deleted_roots.filter(|root| root.directory == directory) {
            let is_in_page = cursor < Some(file_key.name_hash) && page.next.is_none_or(|end| file_key.name_hash <= end);
            if is_in_page
                && page.entries.iter().all(|listed| listed.file_key != file_key)
                && self.read_entry(file_key, policy).await?.is_none()
                && let Some(root) = self.open_deleted_root(file_key)?
                && !self.is_absent_root(&root, time_ns, policy).await?
            {
                page.entries.push(ListedEntry { file_key, entry: root.entry, is_available: true, lease: None });
            }
        }
        if page.entries.len() > length {
            page.entries.sort_unstable_by_key(|listed| listed.file_key);
            page.entries.truncate(length);
            page.next = page.entries.last().map(|listed| listed.file_key.name_hash);
        }
        Ok(page)
    }
}
