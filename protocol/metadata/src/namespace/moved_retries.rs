//! Applies a write once although a directory above it is moved between the client's calls.
//!
//! A request ID is stored in the file's log, and the move takes that log to another path. So a call looks in the path's
//! former logs. After a recent move it also commits a *barrier* to each, a no-op that has its request ID: another call
//! may still be in flight, or come from a peer that has not seen the move.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hashlink::LruCache;
use meshdrive_consensus::paxos::{CommitRequest, Committed, Draft, LeaseClaim};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::RecordKind;
use parking_lot::Mutex;

use crate::gossip::ReadPolicy;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::{Component, Directory, Location, split_path};
use crate::namespace::writes::Probe;
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

/// A move is recent for this long after a write on this peer first meets it. A barrier costs a commit, and every
/// connected peer has seen the move within seconds.
const BARRIER_PERIOD: Duration = Duration::from_secs(600);
/// The newest directories of one name that get a barrier. It bounds the cost for a name that is rotated often.
const MAX_BARRIER_DIRECTORIES: usize = 3;
/// A move that is evicted counts as recent again.
const MAX_CACHED_MOVES: usize = 256;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

type VersionCache<T> = Mutex<LruCache<(FileKey, Version), T>>;

/// What this peer's writes have learned of the versions that follow a directory move.
pub(crate) struct MoveCache {
    /// When a write first met the version.
    first_times: VersionCache<MonotonicTime>,
    /// The result of [`Namespace::list_directory_ids`], which never changes and costs a round trip.
    directory_ids: VersionCache<Vec<DirectoryId>>,
}

impl Default for MoveCache {
    fn default() -> Self {
        Self {
            first_times: Mutex::new(LruCache::new(MAX_CACHED_MOVES)),
            directory_ids: Mutex::new(LruCache::new(MAX_CACHED_MOVES)),
        }
    }
}

impl MoveCache {
    fn is_recent(&self, version: &FileVersion, now: MonotonicTime) -> bool {
        now < *self.first_times.lock().entry((version.file_key, version.entry.version)).or_insert(now) + BARRIER_PERIOD
    }
}

/// The directories that a path leads to, now and in the past.
#[derive(Default)]
struct PathHistory {
    /// The directory at the path, if it and all of its ancestors exist.
    current: Option<Directory>,
    /// The directories that have been at the path and no longer are.
    former_ids: BTreeSet<DirectoryId>,
    /// The directories in which a peer that has missed the moves within [`BARRIER_PERIOD`] would write, also those
    /// that it would first create. Example: `a` was just moved to `b`. For the path `a/x`, this has the ID of `b/x`,
    /// or the ID that `b/x` would get if it does not exist.
    recent_ids: BTreeSet<DirectoryId>,
}

impl PathHistory {
    /// Adds the former directories of one log, which are in `ids`, oldest first.
    fn add_ids(&mut self, ids: &[DirectoryId], is_recent: bool) {
        self.former_ids.extend(ids);
        if is_recent {
            self.recent_ids.extend(ids.iter().rev().take(MAX_BARRIER_DIRECTORIES));
        }
    }
}

impl Namespace {
    /// Returns the log that `path` led to earlier, if a write with the idempotency key in `options` was saved there.
    /// Otherwise it returns the log that `path` leads to now, or `None` without a key or a parent directory.
    pub(crate) async fn locate_idempotent_write(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
    ) -> DriveResult<Option<Location>> {
        if options.idempotency_key.is_none() {
            return Ok(None);
        }
        let (parent, name) = split_path(path)?;
        let history = self.read_path_history(&parent, ReadPolicy::new(Consistency::Local, options.timeout)).await?;
        // An etag matches in only one log, so a write that has one cannot apply twice.
        let barrier_ids = if options.base_etag.is_none() { history.recent_ids } else { BTreeSet::new() };
        let mut lookups = Vec::new();
        for &id in history.former_ids.union(&barrier_ids) {
            let location = self.locate_child(&Directory { id, path: parent.clone() }, name)?;
            let (write, needs_barrier) =
                (self.begin_write_at(location, BaseRule::Optional, options.clone()), barrier_ids.contains(&id));
            lookups.push(async move {
                let committed = if needs_barrier { write.commit_barrier().await } else { write.find_commit().await };
                committed.map(|committed| committed.map(|_| write.location))
            });
        }
        let locations: Vec<_> = stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        if let Some(location) = locations.into_iter().flatten().next() {
            return Ok(Some(location));
        }
        history.current.map(|directory| self.locate_child(&directory, name)).transpose()
    }

    /// Returns the source and the destination of the saved move with the idempotency key in `options`, if a directory
    /// above `from` has been moved since.
    pub(crate) async fn find_saved_move(
        &self,
        from: &DrivePath,
        to: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<Option<(PendingWrite<'_>, PendingWrite<'_>)>> {
        let ((parent, name), timeout) = (split_path(from)?, options.timeout);
        let former_ids =
            self.read_path_history(&parent, ReadPolicy::new(Consistency::Local, timeout)).await?.former_ids;
        if former_ids.is_empty() {
            return Ok(None);
        }
        let location = match self.locate_idempotent_write(to, &options).await? {
            None => self.find_location(to, timeout).await?,
            location => location,
        };
        let Some(location) = location else { return Ok(None) };
        let destination = self.begin_write_at(location, BaseRule::RequiredIfExists, options);
        let Some(committed) = destination.find_commit().await? else { return Ok(None) };
        let transaction = destination.find_own_version(&committed)?.entry.transaction;
        let other_keys = transaction.iter().flat_map(|transaction| &transaction.other_parts).map(|(key, _)| *key);
        // A move that changes only the spelling has one log.
        let file_keys: Vec<_> = other_keys.chain([destination.get_file_key()]).collect();
        for id in former_ids {
            let location = self.locate_child(&Directory { id, path: parent.clone() }, name)?;
            if file_keys.contains(&location.file_key) {
                let options = WriteOptions { timeout, ..WriteOptions::default() };
                return Ok(Some((self.begin_write_at(location, BaseRule::Required, options), destination)));
            }
        }
        Ok(None)
    }

    /// Without a move of a directory on `path`, it sends no message beyond those that resolve the path.
    async fn read_path_history(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<PathHistory> {
        let mut history = PathHistory { current: Some(Directory::ROOT), ..PathHistory::default() };
        let mut has_removed_component = false;
        for name in path.iterate_names() {
            let parents = std::mem::take(&mut history);
            for &id in parents.former_ids.union(&parents.recent_ids) {
                let file_key = self.locate_child(&Directory { id, path: DrivePath::ROOT }, name)?.file_key;
                let version = self.read_version(file_key, policy).await?;
                let is_recent = parents.recent_ids.contains(&id);
                history.add_ids(&self.list_directory_ids(version.as_ref(), policy).await?, is_recent);
                if is_recent && version.as_ref().is_none_or(|version| version.entry.directory_id.is_none()) {
                    let next_version = version.map_or(1, |version| version.entry.version + 1);
                    history.recent_ids.insert(DirectoryId::derive(file_key, next_version));
                }
            }
            let Some(parent) = parents.current else { continue };
            let location = self.locate_child(&parent, name)?;
            let Some(version) = self.read_named_version(&location, policy).await? else { continue };
            let mut ids = self.list_directory_ids(Some(&version), policy).await?;
            has_removed_component |= version.is_tombstone();
            let component = Component { location, version: Some(version) };
            history.current = component.enter_directory();
            let current_id = history.current.as_ref().map(|directory| directory.id);
            ids.retain(|&id| Some(id) != current_id);
            if let Some(version) = component.version.filter(|_| !ids.is_empty()) {
                history.add_ids(&ids, self.move_cache.is_recent(&version, self.environment.get_time()));
            }
            for ids in [&mut history.former_ids, &mut history.recent_ids] {
                ids.retain(|&id| Some(id) != current_id);
            }
        }
        history.current.take_if(|_| has_removed_component);
        Ok(history)
    }

    /// Returns the directory IDs of the log of `version` up to that version, oldest first.
    async fn list_directory_ids(
        &self,
        version: Option<&FileVersion>,
        policy: ReadPolicy,
    ) -> DriveResult<Vec<DirectoryId>> {
        let Some(&FileVersion { file_key, ref entry, .. }) = version else { return Ok(Vec::new()) };
        let has_one_id =
            entry.get_last_part_version() == 0 && entry.directory_id == Some(DirectoryId::derive(file_key, 1));
        if entry.version <= 1 || has_one_id {
            return Ok(Vec::from_iter(entry.directory_id));
        }
        let (cache, cache_key) = (&self.move_cache.directory_ids, (file_key, entry.version));
        if let Some(ids) = cache.lock().get(&cache_key) {
            return Ok(ids.clone());
        }
        let first_version = entry.version.saturating_sub(MAX_PAGE_LENGTH as u64).max(1);
        let history = self.read_past_versions(file_key, first_version..=entry.version - 1, policy.timeout).await?;
        let mut ids: Vec<_> =
            history.iter().filter_map(|version| version.entry.directory_id).chain(entry.directory_id).collect();
        ids.dedup();
        cache.lock().insert(cache_key, ids.clone());
        Ok(ids)
    }
}

/// Returns whether `committed` is a barrier, and not the result of a write.
fn is_barrier(committed: &Committed) -> bool {
    committed.record.kind == RecordKind::Noop
}

impl PendingWrite<'_> {
    /// Fails if `committed`, which has this write's request ID, is another call's barrier.
    pub(crate) fn check_unfenced(&self, committed: &Committed) -> DriveResult<()> {
        if !is_barrier(committed) {
            return Ok(());
        }
        Err(DriveError::Unavailable(format!(
            "a directory above {:?} was moved, and another call with this idempotency key has seen the move; retry",
            self.location.path.as_str()
        )))
    }

    /// Like [`Self::find_commit`], but after `None` no call can commit the write in this log.
    async fn commit_barrier(&self) -> DriveResult<Option<Committed>> {
        let request = CommitRequest { claim: LeaseClaim::Ignored, ..self.build_request() };
        match self.commit_draft(request, |_| Ok(Draft::Noop)).await {
            // The write itself has not been proposed, so its outcome is known.
            Err(DriveError::OutcomeUnknown) => Err(DriveError::Unavailable(format!(
                "no quorum answered for a former log of {:?}",
                self.location.path.as_str()
            ))),
            result => Ok(Some(result?).filter(|committed| !is_barrier(committed))),
        }
    }

    /// Returns the commit of an earlier call with this write's request ID.
    async fn find_commit(&self) -> DriveResult<Option<Committed>> {
        match self.probe_log().await {
            Ok(Probe::Decided(committed)) => Ok(Some(committed).filter(|committed| !is_barrier(committed))),
            Ok(Probe::Undecided(_)) | Err(DriveError::LeaseHeld(_) | DriveError::StaleLease(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
