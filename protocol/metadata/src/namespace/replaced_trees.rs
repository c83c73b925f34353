//! Deletes the entries of a directory that a move has replaced.
//!
//! The mover first stores the etags of the entries that its client has listed, in an internal log. The move's transaction
//! then adds a marker, which names that list, to the move log of the directory. No path leads to the entries afterwards.
//! The mover deletes the listed versions, and the recovery of orphans continues if it fails. Any other version was saved
//! during the move, and is recovered like any orphan.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash};
use meshdrive_core::interface::{
    Attributes, Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, Etag, WriteOptions,
};

use crate::gossip::{ListedEntry, REPLACEMENT_MARKER_NAME, ReadPolicy};
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::Location;
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

const MAX_CONCURRENT_DELETIONS: usize = 16;

/// The etags in one version of a list's log, which then has about 40 KB.
const ETAGS_PER_PAGE: usize = 2000;

/// A directory that no path reaches since it was replaced.
#[derive(Clone)]
pub(crate) struct ReplacedDirectory {
    pub id: DirectoryId,
    /// Selects the log that has `etags`. A marker has it as its modification time.
    list_id: i64,
    /// The versions, at any depth below the replaced directory, that are deleted.
    etags: Arc<BTreeSet<Etag>>,
}

impl ReplacedDirectory {
    /// Returns the marker that follows `state` in the move log.
    pub fn draft_marker(&self, namespace: &Namespace, state: &LogState) -> NewVersion {
        let attributes = Attributes { modified_ns: Some(self.list_id), ..Attributes::default() };
        namespace.draft_version(state, EntryKind::Tombstone, REPLACEMENT_MARKER_NAME).with_attributes(attributes)
    }

    /// Returns the version of `listed` if the replacement deletes it.
    pub fn open_replaced_entry(&self, namespace: &Namespace, listed: &ListedEntry) -> Option<FileVersion> {
        let version = namespace.open_version(listed.file_key, listed.entry.clone()).ok()?;
        self.etags.contains(&version.get_etag()).then_some(version)
    }
}

fn derive_list_key(directory: DirectoryId, list_id: i64) -> FileKey {
    let name_hash = NameHash(truncate_hash(hash_value("replaced entries", &list_id)));
    FileKey { directory: directory.get_internal_directory(), name_hash }
}

impl Namespace {
    /// Begins a write to the move log of `directory_id`, as a part of a transaction with `write`.
    pub(crate) fn begin_move_log_write(&self, directory_id: DirectoryId, write: &PendingWrite<'_>) -> PendingWrite<'_> {
        let location = Location { file_key: FileKey::for_directory_moves(directory_id), ..write.location.clone() };
        let options = WriteOptions { timeout: write.options.timeout, ..WriteOptions::default() };
        self.begin_write_at(location, BaseRule::Optional, options)
    }

    /// Stores `etags`, the entries below the directory `id` that a move is about to replace.
    pub(crate) async fn store_replaced_entries(
        &self,
        id: DirectoryId,
        etags: &[Etag],
        timeout: Duration,
    ) -> DriveResult<ReplacedDirectory> {
        let list_id = self.environment.generate_u64() as i64;
        for (index, page) in etags.chunks(ETAGS_PER_PAGE).enumerate() {
            let text = Vec::from_iter(page.iter().map(Etag::to_string)).join(" ");
            match self.add_note(derive_list_key(id, list_id), index as u64 + 1, &text, timeout).await {
                // The move has not been proposed, so its outcome is known.
                Err(DriveError::OutcomeUnknown) => {
                    return Err(DriveError::Unavailable("no quorum recorded the entries to replace".to_owned()));
                }
                result => result?,
            }
        }
        Ok(ReplacedDirectory { id, list_id, etags: Arc::new(etags.iter().copied().collect()) })
    }

    /// Asks a quorum whether the move log of the directory `id` ends with a marker.
    pub(crate) async fn find_replaced_directory(&self, id: DirectoryId) -> DriveResult<Option<ReplacedDirectory>> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let version = self.read_version(FileKey::for_directory_moves(id), policy).await?;
        let Some(marker) = version.filter(|version| version.manifest.name == REPLACEMENT_MARKER_NAME) else {
            return Ok(None);
        };
        // The marker of a release before 0.3.0 has a time, which names no list. Its remaining entries are recovered.
        let (list_id, mut etags) = (marker.manifest.modified_ns, BTreeSet::new());
        let last_page = self.read_version(derive_list_key(id, list_id), policy).await?;
        for number in 1..=last_page.map_or(0, |page| page.entry.version) {
            let pages = self.read_past_versions(derive_list_key(id, list_id), number..=number, policy.timeout).await?;
            etags.extend(pages.iter().flat_map(|page| page.manifest.name.split(' ')).map(Etag::from));
        }
        Ok(Some(ReplacedDirectory { id, list_id, etags: Arc::new(etags) }))
    }

    /// Deletes the replaced entries below `root`, except those that are leased or that change meanwhile.
    pub(crate) async fn delete_replaced_tree(&self, root: ReplacedDirectory) -> DriveResult<()> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let mut pending_pages = vec![(root, None)];
        while let Some((directory, cursor)) = pending_pages.pop() {
            let page = self.list_entries(directory.id, cursor, MAX_PAGE_LENGTH, policy).await?;
            pending_pages.extend(page.next.map(|next| (directory.clone(), Some(next))));
            let versions = page.entries.iter().filter_map(|listed| directory.open_replaced_entry(self, listed));
            let deletions = Vec::from_iter(versions.map(|version| self.delete_replaced_entry(&directory, version)));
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
        parent: &ReplacedDirectory,
        version: FileVersion,
    ) -> DriveResult<Option<ReplacedDirectory>> {
        let write = self.begin_write_on(&version)?;
        let child = version.get_directory_id().map(|id| ReplacedDirectory { id, ..parent.clone() });
        let result = match &child {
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
    directory: &'a ReplacedDirectory,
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
