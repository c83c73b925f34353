//! Creates and removes directories.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, OptionFuture, join, select};
use meshdrive_consensus::paxos::{Committed, Draft, QueueWait};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::{LogId, Record, RecordKind};
use tokio::sync::Mutex;

use crate::gossip::ReadPolicy;
use crate::namespace::errors::build_conflict;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::resolution::Location;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, FileVersion, LogState, Namespace, PendingWrite, WriteStep};

/// How often the creator of a missing directory checks whether another peer has created it.
const CREATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A removal that finds an entry among so many of this peer's heads asks a quorum before it closes the directory.
const MAX_PREDICTING_HEADS: usize = 64;

/// Locks that the first byte of a name hash selects.
pub(crate) struct NameLocks(Vec<Mutex<()>>);

impl Default for NameLocks {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Mutex::new(())).collect())
    }
}

impl NameLocks {
    pub fn get_lock(&self, first_hash_byte: u8) -> &Mutex<()> {
        &self.0[usize::from(first_hash_byte)]
    }
}

impl Namespace {
    /// Creates the directory at `path` and its missing parents. An existing directory is returned unchanged.
    pub async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        let WriteOptions { must_create, timeout, .. } = options;
        if !path.is_root() {
            match self.commit_new_directory(path, options).await {
                Err(DriveError::InvalidRequest(_)) if self.is_volume_root(path, timeout).await => {}
                result => return result,
            }
        }
        let root = self.get_info(path, None, ReadPolicy::new(Consistency::Local, timeout)).await?;
        if must_create { Err(DriveError::PreconditionRequired(Box::new(root))) } else { Ok(root) }
    }

    async fn commit_new_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        let base_rule = if options.must_create { BaseRule::RequiredIfExists } else { BaseRule::Optional };
        self.run_write(path, base_rule, options, |write| async move {
            let write = write.with_operation(Operation::CreateDirectory);
            let head = write.look_up_head().await;
            // The first save in the directory may follow at once.
            let directory_id =
                self.predict_directory_id(write.get_file_key(), head.as_ref().and_then(|head| head.entry.as_ref()));
            self.request_grants(write.location.ancestors.iter().map(|(log, _)| *log), directory_id);
            Ok(self.describe_version(&write.location.parent, &write.commit_directory(Consistency::Latest).await?))
        })
        .await
    }

    /// Removes the empty directory at `path`. If a file is created in it meanwhile, the directory reappears.
    pub async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        let commit =
            |write| PendingWrite::commit_removal(PendingWrite::with_operation(write, Operation::RemoveDirectory));
        self.run_write(path, BaseRule::OptionalButExists, options, commit).await
    }
}

/// Returns the directory that a creation found, if `record` is the no-op with its request ID.
pub(crate) fn get_confirmed_directory(record: &Record) -> Option<&Entry> {
    record.entry.as_ref().filter(|entry| record.kind == RecordKind::Noop && entry.kind == EntryKind::Directory)
}

impl PendingWrite<'_> {
    /// Closes the directory, fences it while it checks that it is empty, and commits its tombstone.
    async fn commit_removal(self) -> DriveResult<VersionInfo> {
        let (namespace, file_key, timeout) = (self.namespace, self.get_file_key(), self.options.timeout);
        let (deadline, mut is_closed_first) =
            (namespace.environment.get_time().saturating_add(timeout), self.looks_removable().await);
        loop {
            let closing = if is_closed_first { namespace.close_link(file_key, timeout).await? } else { None };
            let result = self.attempt_removal(closing.as_ref()).await;
            closing.iter().for_each(|closing| namespace.reopen_link(file_key, closing.record.slot));
            if let Some(committed) = result? {
                return self.acknowledge_commit(&committed).await;
            }
            if is_closed_first && namespace.environment.get_time() > deadline {
                return Err(DriveError::Unavailable("concurrent writes to the directory aborted each attempt".into()));
            }
            is_closed_first = true;
        }
    }

    /// Returns whether this peer's first heads of the directory predict that its removal succeeds.
    async fn looks_removable(&self) -> bool {
        let Some((directory, _)) = self.look_up_head().await.and_then(|head| head.get_link_target()) else {
            return false;
        };
        let heads = self.namespace.heads.list_directory(directory, None, MAX_PREDICTING_HEADS);
        !self.is_saved && heads.iter().all(|head| head.entry.as_ref().is_none_or(Entry::is_tombstone))
    }

    /// Returns `None` if the directory is empty, but `closing` is not the head of its log.
    async fn attempt_removal(&self, closing: Option<&Committed>) -> DriveResult<Option<Committed>> {
        let (namespace, Location { path, name, .. }) = (self.namespace, &self.location);
        let closings = Vec::from_iter(closing);
        let mut fence = pin!(namespace.fence_links(&closings, self.options.timeout));
        let empty_directory = match select(pin!(self.find_empty_directory()), &mut fence).await {
            // A refusal needs no fence.
            Either::Left((Ok(Some(directory)), fence)) => fence.await.map(|()| Some(directory))?,
            Either::Left((result, _)) => result?,
            Either::Right((fence, search)) => fence.and(search.await)?,
        };
        let mut is_open = empty_directory.is_some() && closing.is_none() && !self.is_saved;
        if is_open {
            return Ok(None);
        }
        let build_draft = |state: LogState| {
            is_open = false;
            match self.check_existing_base(&state)?.get_directory_id() {
                None => Err(build_conflict(path, "is a file, not a directory")),
                directory_id if directory_id != empty_directory => Err(build_conflict(path, "is not empty")),
                _ if closing.is_none_or(|closing| closing.record.slot != state.head_slot) => {
                    is_open = true;
                    Err(build_conflict(path, "is not closed"))
                }
                _ => self.build_write_draft(&state, namespace.draft_version(&state, EntryKind::Tombstone, name)),
            }
        };
        match self.commit_draft(self.build_request(), build_draft).await {
            Err(DriveError::PathConflict(_)) if is_open => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the directory at this location if a quorum shows that it is empty.
    async fn find_empty_directory(&self) -> DriveResult<Option<DirectoryId>> {
        let (namespace, policy) = (self.namespace, ReadPolicy::new(Consistency::Latest, self.options.timeout));
        let is_empty = |directory_id| async move {
            namespace
                .list_entries(directory_id, None, MAX_PAGE_LENGTH, policy)
                .await
                .map(|page| page.entries.is_empty())
        };
        // This peer's head predicts the directory, so that both quorum reads share one round trip.
        let head = namespace.heads.get_head(LogId::File(self.get_file_key()));
        let predicted_id = head.and_then(|head| head.entry.as_ref()?.directory_id);
        let (version, prediction) =
            join(namespace.read_named_version(&self.location, policy), OptionFuture::from(predicted_id.map(is_empty)))
                .await;
        let Some(directory_id) = version?.and_then(|version| version.get_directory_id()) else { return Ok(None) };
        let is_empty = match prediction.filter(|_| predicted_id == Some(directory_id)) {
            Some(result) => result,
            None => is_empty(directory_id).await,
        };
        Ok(is_empty?.then_some(directory_id))
    }

    /// Returns the directory at this location on behalf of a write below it, after creating it if there is none.
    pub(crate) async fn ensure_directory(&self) -> DriveResult<FileVersion> {
        if let Some(version) = self.find_local_directory().await? {
            return Ok(version);
        }
        // One of many concurrent writes into a missing directory creates it; the others then find it locally.
        let lock = self.namespace.creation_locks.get_lock(self.get_file_key().name_hash.0[0]);
        let _guard =
            self.namespace.environment.run_with_timeout(self.options.timeout, lock.lock()).await.map_err(|error| {
                DriveError::Unavailable(format!(
                    "cannot create the directory {:?}: {error}",
                    self.location.path.as_str()
                ))
            })?;
        if let Some(version) = self.find_local_directory().await? {
            return Ok(version);
        }
        // Any peer's directory serves, so the commit need not wait for its exclusive period behind many other creators.
        let other_creation = pin!(async {
            loop {
                self.namespace.environment.sleep(CREATION_POLL_INTERVAL).await;
                if let Ok(Some(version)) = self.find_local_directory().await {
                    return Ok(version);
                }
            }
        });
        match select(Box::pin(self.commit_directory(Consistency::Local)), other_creation).await.factor_first().0 {
            // The write below this directory has not been proposed, so its outcome is known.
            Err(DriveError::OutcomeUnknown) => Err(DriveError::Unavailable(format!(
                "no quorum confirmed the directory {:?}",
                self.location.path.as_str()
            ))),
            result => result,
        }
    }

    pub(crate) async fn find_local_directory(&self) -> DriveResult<Option<FileVersion>> {
        let policy = ReadPolicy::new(Consistency::Local, self.options.timeout);
        let version = self.namespace.read_named_version(&self.location, policy).await?;
        Ok(version.filter(|version| version.get_directory_id().is_some()))
    }

    /// Returns the directory at this location, after creating it if there is none.
    ///
    /// With [`Consistency::Latest`] a quorum confirms an existing one. Otherwise this peer's head suffices.
    async fn commit_directory(&self, consistency: Consistency) -> DriveResult<FileVersion> {
        let commit = self.begin_commit(self.options.timeout, QueueWait::WhileProgressing).await?;
        let mut commit = commit.with_base_version(self.get_local_version());
        let version = loop {
            let state = match commit.prepare().await? {
                WriteStep::Build(state) => state,
                WriteStep::Committed(committed) => match get_confirmed_directory(&committed.record) {
                    Some(entry) => break self.namespace.open_version(self.get_file_key(), entry.clone())?,
                    None => break self.find_own_version(&committed)?,
                },
            };
            let needs_quorum = consistency == Consistency::Latest && state.fast_voters.is_some();
            let base_check =
                (self.options.base_etag.is_some() || self.options.must_create).then(|| self.check_base(&state));
            let draft = match state.get_existing() {
                _ if let Some(Err(error)) = base_check => Err(error),
                // The no-op keeps a retry from creating the directory after it has been moved or removed.
                Some(directory) if !directory.is_file() && !needs_quorum && self.options.idempotency_key.is_some() => {
                    Ok(Draft::Noop)
                }
                Some(directory) if !directory.is_file() && !needs_quorum => break directory.clone(),
                // In a fast attempt, an error only makes the commit ask a quorum.
                Some(_) => Err(build_conflict(&self.location.path, "is a file, not a directory")),
                None => {
                    let new_version = self.namespace.draft_version(&state, EntryKind::Directory, &self.location.name);
                    self.build_write_draft(&state, new_version)
                }
            };
            commit.propose(draft).await?;
        };
        self.namespace.metadata_reader.raise_watermark(version.file_key, version.entry.version);
        Ok(version)
    }
}
