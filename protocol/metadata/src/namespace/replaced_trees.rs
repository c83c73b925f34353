//! Deletes the entries of a directory that a move has replaced.
//!
//! The move's transaction also adds a marker to the move log of that directory, with the newest save time among the
//! entries that the client has listed. No path leads to them afterwards. The mover deletes them, and the recovery of
//! orphans continues if it fails. A later entry was saved during the move, and is recovered like any orphan.

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Attributes, Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, WriteOptions};

use crate::gossip::{ListedEntry, REPLACEMENT_MARKER_NAME, ReadPolicy};
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::Location;
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

const MAX_CONCURRENT_DELETIONS: usize = 16;

/// A directory that no path reaches since it was replaced.
#[derive(Clone, Copy)]
pub(crate) struct ReplacedDirectory {
    pub id: DirectoryId,
    /// The entries that were saved by this time are deleted.
    pub max_saved_ns: i64,
}

impl ReplacedDirectory {
    /// Returns the marker that follows `state` in the move log.
    pub fn draft_marker(self, namespace: &Namespace, state: &LogState) -> NewVersion {
        let attributes = Attributes { modified_ns: Some(self.max_saved_ns), ..Attributes::default() };
        namespace.draft_version(state, EntryKind::Tombstone, REPLACEMENT_MARKER_NAME).with_attributes(attributes)
    }

    /// Returns the version of `listed` if the replacement deletes it.
    pub fn open_replaced_entry(self, namespace: &Namespace, listed: &ListedEntry) -> Option<FileVersion> {
        let version = namespace.open_version(listed.file_key, listed.entry.clone()).ok()?;
        (version.manifest.saved_ns <= self.max_saved_ns).then_some(version)
    }
}

impl Namespace {
    /// Begins a write to the move log of `directory_id`, as a part of a transaction with `write`.
    pub(crate) fn begin_move_log_write(&self, directory_id: DirectoryId, write: &PendingWrite<'_>) -> PendingWrite<'_> {
        let location = Location { file_key: FileKey::for_directory_moves(directory_id), ..write.location.clone() };
        let options = WriteOptions { timeout: write.options.timeout, ..WriteOptions::default() };
        self.begin_write_at(location, BaseRule::Optional, options)
    }

    /// Asks a quorum whether the move log of the directory `id` ends with a marker.
    pub(crate) async fn find_replaced_directory(&self, id: DirectoryId) -> DriveResult<Option<ReplacedDirectory>> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let version = self.read_version(FileKey::for_directory_moves(id), policy).await?;
        let marker = version.filter(|version| version.manifest.name == REPLACEMENT_MARKER_NAME);
        Ok(marker.map(|marker| ReplacedDirectory { id, max_saved_ns: marker.manifest.modified_ns }))
    }

    /// Deletes the replaced entries below `root`, except those that are leased or that change meanwhile.
    pub(crate) async fn delete_replaced_tree(&self, root: ReplacedDirectory) -> DriveResult<()> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let mut pending_pages = vec![(root, None)];
        while let Some((directory, cursor)) = pending_pages.pop() {
            let page = self.list_entries(directory.id, cursor, MAX_PAGE_LENGTH, policy).await?;
            pending_pages.extend(page.next.map(|next| (directory, Some(next))));
            let versions = page.entries.iter().filter_map(|listed| directory.open_replaced_entry(self, listed));
            let deletions = Vec::from_iter(versions.map(|version| self.delete_replaced_entry(directory, version)));
            let children: Vec<_> =
                stream::iter(deletions).buffer_unordered(MAX_CONCURRENT_DELETIONS).try_collect().await?;
            pending_pages.extend(children.into_iter().flatten().map(|child| (child, None)));
        }
        Ok(())
    }

    /// Returns the directory that it has removed, if any. A directory is removed before its entries, in a transaction
    /// with its own marker, so a concurrent move either takes all of them along or fails.
    async fn delete_replaced_entry(
        &self,
        parent: ReplacedDirectory,
        version: FileVersion,
    ) -> DriveResult<Option<ReplacedDirectory>> {
        let write = self.begin_write_on(&version)?;
        let child = version.get_directory_id().map(|id| ReplacedDirectory { id, ..parent });
        let result = match child {
            None => write.commit_deletion().await.map(drop),
            Some(directory) => {
                let marker_write = self.begin_move_log_write(directory.id, &write);
                let writes = [write, marker_write];
                self.commit_transaction(&writes, &mut RemovalPlan { write: &writes[0], directory }).await.map(drop)
            }
        };
        match result {
            Err(DriveError::StaleVersion(_) | DriveError::LeaseHeld(_) | DriveError::PathConflict(_)) => Ok(None),
            result => result.map(|()| child),
        }
    }
}

/// Removes `directory`, which `write` names, and marks it as replaced.
struct RemovalPlan<'a> {
    write: &'a PendingWrite<'a>,
    directory: ReplacedDirectory,
}

#[async_trait]
impl TransactionPlan for RemovalPlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let PendingWrite { namespace, location, .. } = self.write;
        self.write.check_existing_base(&states[0])?;
        let tombstone = namespace.draft_version(&states[0], EntryKind::Tombstone, &location.name);
        Ok(vec![tombstone, self.directory.draft_marker(namespace, &states[1])])
    }

    fn needs_quorum_states(&self) -> bool {
        true
    }
}
