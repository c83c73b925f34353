//! What a move of a directory must preserve: the directories form a tree, and their paths fit the length limit.
//!
//! Only a move to another parent can close a cycle. After its intent is decided, it confirms at a quorum that the
//! ancestors of its destination have not moved, and aborts their moves that are still pending. Among moves that would
//! form a cycle together, the one with the last intent thus sees all the others. Unrelated moves share no log.

use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::path::MAX_PATH_BYTES;
use meshdrive_core::record::LogId;

use crate::gossip::ReadPolicy;
use crate::namespace::Namespace;
use crate::namespace::errors::build_conflict;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::{Directory, Location};

/// A move costs the same whatever the directory contains, so the search for paths that become too long is bounded.
const MAX_SEARCHED_ENTRIES: usize = 10_000;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_LISTINGS: usize = 16;

/// A directory and the log that names it.
pub(crate) type Ancestor = (FileKey, DirectoryId);

impl Namespace {
    /// Returns the directories above `destination`, unless `moved_directory` at `source` is one of them.
    pub(crate) async fn list_new_ancestors(
        &self,
        moved_directory: DirectoryId,
        source: &Location,
        destination: &Location,
        timeout: Duration,
    ) -> DriveResult<Vec<Ancestor>> {
        if source.file_key.directory == destination.file_key.directory {
            return Ok(Vec::new());
        }
        let components = self.resolve_path(&destination.parent, ReadPolicy::new(Consistency::Latest, timeout)).await?;
        if Directory::find_last(&components).is_none_or(|parent| parent.id != destination.file_key.directory) {
            return Err(build_conflict(&destination.parent, "was moved concurrently"));
        }
        let ancestors: Vec<Ancestor> = (components.iter())
            .filter_map(|component| Some((component.location.file_key, component.enter_directory()?.id)))
            .filter(|(_, directory)| !directory.is_volume_root())
            .collect();
        if ancestors.iter().any(|&(_, directory)| directory == moved_directory) {
            return Err(build_conflict(&source.path, "cannot be moved into itself"));
        }
        Ok(ancestors)
    }

    /// Returns whether each of `ancestors` is still in its log, after settling every move of it that has an intent.
    pub(crate) async fn confirm_ancestors(&self, ancestors: &[Ancestor], timeout: Duration) -> DriveResult<bool> {
        let confirm_ancestor = async |&(file_key, directory): &Ancestor| {
            let Some(head) = self.consensus.reader.read_latest(LogId::File(file_key), timeout).await?.head else {
                return Ok(false);
            };
            let mut entry = head.entry.as_ref();
            if let Some(intent) = head.get_parent_intent() {
                // It moves nothing.
                entry =
                    self.consensus.proposer.decide_intent(intent, timeout).await?.then_some(&intent.entry).or(entry);
            } else if let Some(intent) = head.get_intent() {
                self.consensus.proposer.fill_slot(LogId::File(intent.primary), intent.primary_slot, timeout).await?;
                if self.consensus.reader.read_intent_outcome(intent, timeout).await? != Some(false) {
                    return Ok(false);
                }
            }
            Ok(entry.is_some_and(|entry| entry.directory_id == Some(directory)))
        };
        let results = try_join_all(ancestors.iter().map(confirm_ancestor)).await.map_err(|error: ConsensusError| {
            DriveError::Unavailable(format!("cannot confirm the directories above the destination: {error}"))
        })?;
        Ok(!results.contains(&false))
    }

    /// Refuses the move of `directory` if this peer finds a path below it that `destination` would make too long.
    pub(crate) async fn check_path_lengths(
        &self,
        directory: DirectoryId,
        source: &Location,
        destination: &Location,
    ) -> DriveResult<()> {
        let root_length = destination.path.as_str().len();
        if root_length <= source.path.as_str().len() {
            return Ok(());
        }
        match self.environment.run_with_timeout(SEARCH_TIMEOUT, self.find_long_path(directory, root_length)).await {
            Ok(Some(length)) => Err(DriveError::InvalidRequest(format!(
                "the move would give a path below {:?} {length} bytes; the limit is {MAX_PATH_BYTES}",
                source.path.as_str()
            ))),
            Ok(None) | Err(_) => Ok(()),
        }
    }

    /// Returns the length of a path below `root` that exceeds the limit if the path of `root` has `root_length` bytes.
    async fn find_long_path(&self, root: DirectoryId, root_length: usize) -> Option<usize> {
        let policy = ReadPolicy::new(Consistency::Offline, SEARCH_TIMEOUT);
        let (mut pending_pages, mut entry_count) = (vec![(root, None, root_length)], 0);
        while !pending_pages.is_empty() {
            let list_page = move |(directory, cursor, length)| async move {
                (
                    directory,
                    length,
                    self.metadata_reader.peek_directory(directory, cursor, MAX_PAGE_LENGTH, policy).await,
                )
            };
            let mut pages =
                stream::iter(std::mem::take(&mut pending_pages)).map(list_page).buffered(MAX_CONCURRENT_LISTINGS);
            while let Some((directory, directory_length, page)) = pages.next().await {
                let Ok(page) = page else { continue };
                entry_count += page.entries.len();
                pending_pages.extend(page.next.map(|next| (directory, Some(next), directory_length)));
                for listed in page.entries.into_iter().filter(|listed| listed.entry.kind != EntryKind::Tombstone) {
                    let Ok(version) = self.open_version(listed.file_key, listed.entry) else { continue };
                    // Only the repair of a cycle moves a directory that is below itself, and it removes this link.
                    if version.get_directory_id() == Some(root) {
                        continue;
                    }
                    let length = directory_length + 1 + version.manifest.name.len();
                    if length > MAX_PATH_BYTES {
                        return Some(length);
                    }
                    pending_pages.extend(version.get_directory_id().map(|child| (child, None, length)));
                }
                if entry_count > MAX_SEARCHED_ENTRIES {
                    return None;
                }
            }
        }
        None
    }
}
