//! Applies a write once although a directory above it is moved between the client's calls.
//!
//! A request ID is stored in the file's log, and the move takes that log to another path. Two rules cover that:
//!
//! - A call with an idempotency key looks for its request ID in each former log of its path. Before that, the log gets a
//!   *barrier*: a no-op that is decided after the move. All calls share one barrier for each move and log.
//! - Such a call proposes a record only if it has confirmed its path after the slot before that record was decided. The
//!   attestations of a fast proposal's voters are such a confirmation.
//!
//! So an earlier call's record either precedes the barrier and is found, or is never proposed.
//!
//! A name can have had any number of directories, so only its first [`SEARCHED_DIRECTORY_COUNT`] are searched. A call that
//! meets a name with that many *registers* its directory under its key, and searches those that earlier calls have registered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hashlink::LruCache;
use meshdrive_consensus::paxos::{CommitRequest, Committed, Draft, LeaseClaim};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, RequestId, Slot, Version};
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::{LogId, Record, RecordKind};
use parking_lot::Mutex;

use crate::namespace::confirmed_paths::{ConfirmedPath, PathLink, build_moved_error};
use crate::namespace::directories::get_confirmed_directory;
use crate::namespace::path_status::PathStatus;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::{Directory, Location};
use crate::namespace::shared_calls::SharedCalls;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

/// Stored registrations rely on it, so it may rise but not fall.
const SEARCHED_DIRECTORY_COUNT: usize = 4;
/// The newest directories of a name are searched too, because the writes of release 0.1.0 registered none.
const RECENT_DIRECTORY_COUNT: usize = 3;
/// Distinguishes a barrier from other no-ops, such as the one that settles an intent.
const BARRIER_ID_PREFIX: &[u8] = b"barrier";
const MAX_CACHED_LOGS: usize = 256;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// The first [`SEARCHED_DIRECTORY_COUNT`] directory IDs of a log, and then its most recent other ones, each with the last
/// version that has it.
type DirectoryIds = Vec<(DirectoryId, Version)>;
/// The moves that took a directory from a path. Each is a log and the version before the move.
type Moves = BTreeSet<(FileKey, Version)>;

/// The directories in which an earlier call for a path may write without having registered them.
struct FormerDirectories {
    moves_by_directory: BTreeMap<DirectoryId, Moves>,
    /// Whether a name has had [`SEARCHED_DIRECTORY_COUNT`] directories, so that a call may write in a further one.
    is_incomplete: bool,
}

fn add_directory_id(ids: &mut DirectoryIds, entry: &Entry) {
    let Some(id) = entry.directory_id else { return };
    if let Some(first) = ids.iter_mut().take(SEARCHED_DIRECTORY_COUNT).find(|(other, _)| *other == id) {
        first.1 = entry.version;
        return;
    }
    ids.retain(|(other, _)| *other != id);
    ids.push((id, entry.version));
    if ids.len() > SEARCHED_DIRECTORY_COUNT + RECENT_DIRECTORY_COUNT {
        ids.remove(SEARCHED_DIRECTORY_COUNT);
    }
}

/// What this peer's writes share of their work on former logs.
pub(crate) struct MoveCache {
    /// The results of [`Namespace::list_directory_ids`], which never change and cost a round trip.
    directory_ids: Mutex<LruCache<(FileKey, Version), DirectoryIds>>,
    barrier_commits: SharedCalls<(FileKey, RequestId), (), 1>,
}

impl Default for MoveCache {
    fn default() -> Self {
        Self { directory_ids: Mutex::new(LruCache::new(MAX_CACHED_LOGS)), barrier_commits: SharedCalls::default() }
    }
}

/// Returns whether `record`, which has the request ID of a write, is a barrier and not that write.
fn is_barrier(record: &Record) -> bool {
    record.kind == RecordKind::Noop && get_confirmed_directory(record).is_none()
}

impl Namespace {
    /// Returns the log in which an earlier call with the idempotency key in `options` was saved, unless `path` leads
    /// there through existing directories. After `None`, no earlier call can be saved in a former log of `path`.
    pub(crate) async fn find_earlier_call(
        &self,
        path: &ConfirmedPath,
        options: &WriteOptions,
    ) -> DriveResult<Option<Location>> {
        if options.idempotency_key.is_none() {
            return Ok(None);
        }
        let FormerDirectories { moves_by_directory: mut directories, is_incomplete } =
            self.list_moved_directories(path, options.timeout).await?;
        if is_incomplete {
            let registered =
                self.register_directory(&path.location.path, options, path.location.file_key.directory).await?;
            // The links below a file are predictions, whose logs were not read.
            let links = if path.find_file().is_some() { &path.links[..path.components.len()] } else { &path.links };
            // A later call may have registered first, and then has not seen this one.
            if !registered.is_empty() && !self.are_links_current(links, options.timeout).await? {
                return Err(build_moved_error(&path.location.path));
            }
            for directory in registered {
                directories.entry(directory).or_default().extend(path.list_last_moves());
            }
        }
        if path.has_parent_id() && !path.has_parent() {
            // The retry of a saved write must not create the removed directory again.
            directories.insert(path.location.file_key.directory, Moves::new());
        }
        let search_directory = |(directory, moves): (DirectoryId, Moves)| async move {
            let location =
                Location { file_key: self.derive_child_key(directory, &path.location.name)?, ..path.location.clone() };
            let write = self.begin_write_at(location, BaseRule::Optional, options.clone());
            DriveResult::Ok(write.is_saved_before_barrier(&moves).await?.then_some(write.location))
        };
        let searches = stream::iter(directories).map(search_directory).buffered(MAX_CONCURRENT_LOOKUPS);
        Ok(searches.try_collect::<Vec<_>>().await?.into_iter().flatten().next())
    }

    pub(crate) fn derive_child_key(&self, directory: DirectoryId, name: &str) -> DriveResult<FileKey> {
        Ok(self.locate_child(&Directory::from_id(directory, DrivePath::ROOT), name)?.file_key)
    }

    /// Returns the directories in which an earlier call for `path` may write, also those that it would first create.
    /// Example: `a` was moved to `b`. For `a/x/f` it returns `b/x`, or the ID that `b/x` would get.
    ///
    /// It sends no message unless a directory on `path` has been moved.
    async fn list_moved_directories(&self, path: &ConfirmedPath, timeout: Duration) -> DriveResult<FormerDirectories> {
        let (mut directories, mut is_incomplete) = (BTreeMap::<DirectoryId, Moves>::new(), false);
        for (index, name) in path.location.parent.iterate_names().enumerate() {
            let list_children = |(parent, moves): (DirectoryId, Moves)| async move {
                let file_key = self.derive_child_key(parent, name)?;
                let entry = self.read_directory_entry(file_key, timeout).await?;
                let ids = self.list_directory_ids(file_key, entry.as_ref(), timeout).await?;
                let is_full = ids.len() >= SEARCHED_DIRECTORY_COUNT;
                let next_id = (!is_full).then(|| self.predict_directory_id(file_key, entry.as_ref()));
                DriveResult::Ok((Vec::from_iter(ids.into_iter().map(|(id, _)| id).chain(next_id)), moves, is_full))
            };
            let children = stream::iter(std::mem::take(&mut directories)).map(list_children);
            for (ids, moves, is_full) in children.buffered(MAX_CONCURRENT_LOOKUPS).try_collect::<Vec<_>>().await? {
                is_incomplete |= is_full;
                ids.into_iter().for_each(|id| directories.entry(id).or_default().extend(&moves));
            }
            let Some(version) = path.components.get(index).and_then(|component| component.version.as_ref()) else {
                continue;
            };
            let ids = self.list_directory_ids(version.file_key, Some(&version.entry), timeout).await?;
            is_incomplete |= ids.len() >= SEARCHED_DIRECTORY_COUNT;
            for (id, last_version) in ids {
                let moves = directories.entry(id).or_default();
                moves.extend((last_version < version.entry.version).then_some((version.file_key, last_version)));
            }
            // A file keeps the ID of the removed directory that it replaced, but the path does not lead through it.
            if let Some(current_id) = version.entry.directory_id.filter(|_| !version.is_file()) {
                directories.remove(&current_id);
            }
        }
        Ok(FormerDirectories { moves_by_directory: directories, is_incomplete })
    }

    /// Returns the directory IDs of the log `file_key` up to `entry`.
    async fn list_directory_ids(
        &self,
        file_key: FileKey,
        entry: Option<&Entry>,
        timeout: Duration,
    ) -> DriveResult<DirectoryIds> {
        let Some(entry) = entry else { return Ok(DirectoryIds::new()) };
        // Only a move takes an ID from a log.
        let (cache, last_move) = (&self.move_cache.directory_ids, entry.get_last_part_version());
        let cached_ids =
            if last_move > 1 { cache.lock().get(&(file_key, last_move)).cloned() } else { Some([].into()) };
        let mut ids = match cached_ids {
            Some(ids) => ids,
            None => {
                let mut ids = DirectoryIds::new();
                for first_version in (1..last_move).step_by(MAX_PAGE_LENGTH) {
                    let page = self.read_past_versions(file_key, first_version..=last_move - 1, timeout).await?;
                    page.iter().for_each(|past| add_directory_id(&mut ids, &past.entry));
                }
                cache.lock().insert((file_key, last_move), ids.clone());
                ids
            }
        };
        add_directory_id(&mut ids, entry);
        Ok(ids)
    }
}

impl PendingWrite<'_> {
    /// Returns whether an earlier call has saved this transaction, of which `other_path` is a secondary part. After
    /// `false`, no earlier call can save it with a former log of `other_path`.
    pub(crate) async fn is_saved_with(&self, other_path: &ConfirmedPath) -> DriveResult<bool> {
        if self.is_saved || self.options.idempotency_key.is_none() {
            return Ok(self.is_saved);
        }
        let former = self.namespace.list_moved_directories(other_path, self.options.timeout).await?;
        let is_removed = other_path.has_parent_id() && !other_path.has_parent();
        if former.moves_by_directory.is_empty() && !is_removed {
            return Ok(false);
        }
        let unsearched_moves = other_path.list_last_moves().filter(|_| former.is_incomplete);
        self.is_saved_before_barrier(
            &former.moves_by_directory.into_values().flatten().chain(unsearched_moves).collect(),
        )
        .await
    }

    /// Returns whether the log has this write. It first commits the barrier of `moves`, if there are any.
    async fn is_saved_before_barrier(&self, moves: &Moves) -> DriveResult<bool> {
        let mut barrier_id = RequestId(truncate_hash(hash_value("barrier", moves)));
        barrier_id.0[..BARRIER_ID_PREFIX.len()].copy_from_slice(BARRIER_ID_PREFIX);
        let request = CommitRequest { batched_request_ids: vec![barrier_id], ..self.build_request() };
        let (namespace, mut has_barrier) = (self.namespace, moves.is_empty());
        loop {
            let records = namespace.consensus.proposer.find_requests(&request).await;
            let records = records.map_err(|error| namespace.convert_consensus_error(error))?;
            let is_saved = records.get(&self.request_id).is_some_and(|record| !is_barrier(record));
            if is_saved || has_barrier || records.contains_key(&barrier_id) {
                return Ok(is_saved);
            }
            let (key, commit) = ((self.get_file_key(), barrier_id), |timeout| self.commit_barrier(barrier_id, timeout));
            namespace.move_cache.barrier_commits.run_call(&namespace.environment, key, request.timeout, commit).await?;
            has_barrier = true;
        }
    }

    async fn commit_barrier(&self, request_id: RequestId, timeout: Duration) -> DriveResult<()> {
        let request = CommitRequest { request_id, claim: LeaseClaim::Ignored, timeout, ..self.build_request() };
        let result = self.namespace.consensus.proposer.commit_with(request, |_| Ok(Draft::Noop)).await;
        result.map(drop).map_err(|error| match self.namespace.convert_commit_error(error) {
            // The write itself has not been proposed, so its outcome is known.
            DriveError::OutcomeUnknown => DriveError::Unavailable(format!(
                "no quorum answered for a former log of {:?}",
                self.get_path().as_str()
            )),
            error => error,
        })
    }

    /// Returns the links that must be current when this write is proposed after a slot that it has not seen.
    pub fn list_checked_links(&self) -> &[PathLink] {
        if self.options.idempotency_key.is_some() { &self.links } else { &[] }
    }

    /// Fails if the slots up to `head_slot`, which are decided, may include a barrier that excludes this call.
    pub(crate) async fn check_path(&self, head_slot: Slot) -> DriveResult<()> {
        let PathStatus { confirmed_slot, is_moved, .. } = &*self.path_status;
        let head = self.namespace.heads.get_head(LogId::File(self.get_file_key()));
        if let Some(head) = head.filter(|head| head.slot > 1 && !head.request_id.0.starts_with(BARRIER_ID_PREFIX)) {
            _ = confirmed_slot.compare_exchange(head.slot - 1, head.slot, Ordering::SeqCst, Ordering::SeqCst);
        }
        if head_slot <= confirmed_slot.load(Ordering::SeqCst) {
            return Ok(());
        }
        if !self.namespace.are_links_current(self.list_checked_links(), self.options.timeout).await? {
            is_moved.store(true, Ordering::SeqCst);
            return Err(build_moved_error(self.get_path()));
        }
        confirmed_slot.fetch_max(head_slot, Ordering::SeqCst);
        Ok(())
    }

    /// Returns whether this write has failed because a directory above it was moved. It then has an idempotency key,
    /// so the caller may begin it again.
    pub fn is_moved(&self) -> bool {
        self.path_status.is_moved.load(Ordering::SeqCst)
    }

    /// Fails if `committed` is a barrier with this write's request ID, as format 2 stored them.
    pub(crate) fn check_unfenced(&self, committed: &Committed) -> DriveResult<()> {
        if !is_barrier(&committed.record) {
            return Ok(());
        }
        Err(DriveError::InvalidRequest(format!(
            "the idempotency key was used before a directory above {:?} was moved back; nothing was saved, so use a new key",
            self.get_path().as_str()
        )))
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::entry::{EntryKind, SealedManifest};
    use meshdrive_core::ids::PeerId;

    use super::*;

    #[test]
    fn first_and_most_recent_directories_of_a_name_are_kept() {
        let mut ids = DirectoryIds::new();
        for (version, number) in (1..).zip([1, 2, 3, 4, 5, 6, 7, 5, 2, 8]) {
            let entry = Entry {
                version,
                kind: EntryKind::Directory,
                request_id: RequestId([0; 16]),
                author: PeerId(0),
                lease_epoch: 0,
                directory_id: Some(DirectoryId([number; 16])),
                content: None,
                transaction: None,
                previous_part_version: 0,
                block_count: 0,
                ancestry: Default::default(),
                manifest: SealedManifest::default(),
            };
            add_directory_id(&mut ids, &entry);
        }
        let numbers = Vec::from_iter(ids.into_iter().map(|(id, version)| (id.0[0], version)));
        assert_eq!(numbers, [(1, 1), (2, 9), (3, 3), (4, 4), (7, 7), (5, 8), (8, 10)]);
    }
}
