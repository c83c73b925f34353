//! Writes to one log: preconditions, idempotency and the commit.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, RequestId, Slot, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Role;
use meshdrive_drive::{Consistency, DriveError, DrivePath, DriveResult, VersionInfo, WriteOptions};
use meshdrive_gossip::{Exposure, ReadPolicy};
use meshdrive_lease::{
    BuildContext, CommitError, CommitRequest, Committed, Draft, LeaseClaim, QueueWait, RecordBuilder,
};

use crate::errors::{build_conflict, build_not_found};
use crate::resolution::{Location, split_path};
use crate::versions::{LogState, NewVersion};
use crate::{ContentBuilder, FileVersion, Namespace};

/// What a write requires of the version before it. A base etag that the client sends must match in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseRule {
    /// Any version or none, as for an append.
    Optional,
    /// Any version of an existing path, as for a change of attributes.
    OptionalButExists,
    /// An existing file needs a base etag, as for an overwrite.
    RequiredIfExists,
    /// The path must exist and needs a base etag, as for a patch or a delete.
    Required,
}

/// A write whose path is resolved.
pub struct PendingWrite<'a> {
    pub(crate) namespace: &'a Namespace,
    pub(crate) location: Location,
    pub(crate) base_rule: BaseRule,
    pub(crate) options: WriteOptions,
    pub(crate) request_id: RequestId,
}

/// What this peer knows of a log before its Prepare.
pub struct PredictedHead {
    /// A decided record; a quorum may know later ones.
    pub record: Option<Arc<CertifiedRecord>>,
    /// The existing file.
    pub file: Option<FileVersion>,
}

/// The result of a Prepare that proposes nothing.
pub(crate) enum Probe {
    /// An earlier call with the same request ID was saved.
    Decided(Committed),
    Undecided(LogState),
}

/// The version that a write to one log adds.
pub(crate) enum Change<'a> {
    File(&'a mut dyn ContentBuilder),
    Deletion,
    /// The existing file or directory with new attributes and, if given, a new spelling of its name.
    Metadata {
        spelling: Option<&'a str>,
    },
}

impl Namespace {
    /// Resolves `path` for a write. It creates missing parent directories unless the preconditions imply that they exist.
    pub async fn begin_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
    ) -> DriveResult<PendingWrite<'_>> {
        let roster = self.roster.get_roster();
        if roster.get_role_at(self.environment.peer_id, roster.version) == Some(Role::Reader) {
            // A promotion may not have arrived yet. Without a quorum the local roster decides.
            _ = self.consensus.read_latest(LogId::Roster, options.timeout).await;
        }
        self.check_writer_role()?;
        self.prefetch_path(path, options.timeout);
        if let Some(location) = self.locate_idempotent_write(path, &options).await? {
            return Ok(self.begin_write_at(location, base_rule, options));
        }
        let result = self.locate_write(path, base_rule, &options).await;
        // Its quorum reads and commits may have revealed a move that this peer had not seen.
        let location = self.locate_idempotent_write(path, &options).await?.map_or(result, Ok)?;
        Ok(self.begin_write_at(location, base_rule, options))
    }

    async fn locate_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: &WriteOptions,
    ) -> DriveResult<Location> {
        let missing_error = match (options.lease_epoch, base_rule, &options.base_etag) {
            (Some(lease_epoch), ..) => DriveError::StaleLease(lease_epoch),
            (None, BaseRule::Required | BaseRule::OptionalButExists, _) => build_not_found(path, None),
            (None, _, Some(_)) => DriveError::StaleVersion(None),
            (None, _, None) => {
                let (parent, name) = split_path(path)?;
                return self.locate_child(&self.create_directories(&parent, options.timeout).await?, name);
            }
        };
        self.find_location(path, options.timeout).await?.ok_or(missing_error)
    }

    /// Waits briefly for a proposed record of `file_key` after `known_slot`, and returns its slot and its file.
    pub async fn predict_next_head(&self, file_key: FileKey, known_slot: Slot) -> Option<(Slot, Option<FileVersion>)> {
        let record = self.catalog.wait_for_proposal(file_key, known_slot).await?;
        let version = record.entry.clone().map(|entry| self.open_version(file_key, entry));
        Some((record.slot, version.transpose().ok()?.filter(FileVersion::is_file)))
    }

    pub(crate) fn begin_write_at(
        &self,
        location: Location,
        base_rule: BaseRule,
        options: WriteOptions,
    ) -> PendingWrite<'_> {
        let request_id = match &options.idempotency_key {
            Some(key) => {
                let member = self.roster.get_roster().get_peer(self.environment.peer_id).map(|peer| peer.member);
                truncate_hash(hash_value("request id", &(member, key)))
            }
            None => self.environment.draw_bytes(),
        };
        PendingWrite { namespace: self, location, base_rule, options, request_id: RequestId(request_id) }
    }

    /// Refuses a reader before it uploads anything. The acceptors enforce the role.
    fn check_writer_role(&self) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        let is_enrolled = roster.get_peer(self.environment.peer_id).is_some();
        match roster.get_role_at(self.environment.peer_id, roster.version) {
            Some(Role::Writer | Role::Admin) => Ok(()),
            Some(Role::Reader) => Err(DriveError::Forbidden("this peer's member has the reader role".to_owned())),
            None if is_enrolled => Err(DriveError::Forbidden("this peer was removed from the drive".to_owned())),
            None => Err(DriveError::CatchingUp("this peer has not fetched its own enrolment yet".to_owned())),
        }
    }
}

impl PendingWrite<'_> {
    /// Returns the key of the log that the write extends.
    pub fn get_file_key(&self) -> FileKey {
        self.location.file_key
    }

    /// Returns the path that the write saves.
    pub fn get_path(&self) -> &DrivePath {
        &self.location.path
    }

    /// Returns the client's longest wait without progress.
    pub fn get_timeout(&self) -> Duration {
        self.options.timeout
    }

    /// Returns the head that the commit will probably find, without asking a quorum.
    pub async fn predict_head(&self) -> PredictedHead {
        let policy =
            ReadPolicy { exposure: Exposure::Peek, ..ReadPolicy::new(Consistency::Local, self.options.timeout) };
        // An import's logs are almost always empty, and each lookup would subscribe a laptop to its own write.
        let is_import = (self.base_rule, &self.options.base_etag) == (BaseRule::RequiredIfExists, &None)
            && self.namespace.consensus.is_busy();
        let version = if is_import {
            None
        } else {
            self.namespace.read_version(self.get_file_key(), policy).await.ok().flatten()
        };
        let record = self.namespace.heads.get_head(LogId::File(self.get_file_key()));
        PredictedHead { record, file: version.filter(FileVersion::is_file) }
    }

    /// Returns whether the write may follow any version, so that it waits for other writers instead of failing.
    pub fn is_unconditional(&self) -> bool {
        (self.base_rule, &self.options.base_etag, self.options.lease_epoch) == (BaseRule::Optional, &None, None)
    }

    /// Checks the preconditions against a quorum before a large upload. Returns the result of an earlier call with
    /// the same idempotency key, if that was saved.
    pub async fn check_early(&self) -> DriveResult<Option<VersionInfo>> {
        match self.probe_log().await? {
            Probe::Decided(committed) => self.acknowledge_commit(&committed).await.map(Some),
            Probe::Undecided(state) => self.check_file_base(&state).map(|_| None),
        }
    }

    /// Saves a file with the content from `builder`. Call it only after the client has handed over the last byte.
    pub async fn commit_file(&self, builder: &mut dyn ContentBuilder) -> DriveResult<VersionInfo> {
        self.commit_change(Change::File(builder)).await
    }

    /// Deletes the file.
    pub async fn commit_deletion(&self) -> DriveResult<VersionInfo> {
        self.commit_change(Change::Deletion).await
    }

    /// Saves the existing file or directory with the attributes in the write's options.
    pub async fn commit_attributes(&self) -> DriveResult<VersionInfo> {
        self.commit_change(Change::Metadata { spelling: None }).await
    }

    pub(crate) async fn commit_change(&self, change: Change<'_>) -> DriveResult<VersionInfo> {
        self.commit_in_order(change, self.options.timeout, QueueWait::WhileProgressing).await
    }

    pub(crate) async fn commit_in_order(
        &self,
        change: Change<'_>,
        timeout: Duration,
        queue_wait: QueueWait,
    ) -> DriveResult<VersionInfo> {
        let mut builder = ChangeBuilder { write: self, change };
        let request = CommitRequest { timeout, ..self.build_request() };
        let committed = self.namespace.consensus.commit_in_order(request, queue_wait, &mut builder).await;
        self.acknowledge_commit(&committed.map_err(|error| self.namespace.convert_commit_error(error))?).await
    }

    /// Commits the record that `build_draft` derives from the log's state.
    pub(crate) async fn commit_draft<E: From<DriveError> + Send>(
        &self,
        request: CommitRequest,
        mut build_draft: impl FnMut(LogState) -> Result<Draft, E> + Send,
    ) -> Result<Committed, E> {
        let build = |context: &BuildContext| build_draft(self.namespace.open_log_state(self.get_file_key(), context)?);
        let result = self.namespace.consensus.commit_with(request, build).await;
        result.map_err(|error| self.namespace.convert_commit_error(error))
    }

    pub(crate) async fn probe_log(&self) -> DriveResult<Probe> {
        let capture_state =
            |context: &BuildContext| Err(Box::new(self.namespace.open_log_state(self.get_file_key(), context)));
        match self.namespace.consensus.commit_with(self.build_request(), capture_state).await {
            Ok(committed) => Ok(Probe::Decided(committed)),
            Err(CommitError::Refused(state)) => state.map(Probe::Undecided),
            Err(CommitError::Consensus(error)) => Err(self.namespace.convert_consensus_error(error)),
        }
    }

    pub(crate) fn build_request(&self) -> CommitRequest {
        CommitRequest {
            log: LogId::File(self.get_file_key()),
            request_id: self.request_id,
            batched_request_ids: Vec::new(),
            claim: self.options.lease_epoch.map_or(LeaseClaim::Unleased, LeaseClaim::Held),
            timeout: self.options.timeout,
        }
    }

    pub(crate) fn build_write_draft(&self, state: &LogState, new_version: NewVersion) -> DriveResult<Draft> {
        let new_version = new_version.with_attributes(self.options.attributes);
        let entry = self.namespace.seal_version(state, &new_version, self.request_id)?.entry;
        Ok(Draft::Write { entries: vec![entry], receipts: new_version.content.receipts })
    }

    /// Checks the client's base against `state`, and returns the existing file or directory.
    pub(crate) fn check_base<'s>(&self, state: &'s LogState) -> DriveResult<Option<&'s FileVersion>> {
        let describe = |version| Box::new(self.namespace.describe_version(&self.location.parent, version));
        match (&self.options.base_etag, &state.current, state.get_existing()) {
            (Some(etag), Some(current), _) if *etag != current.get_etag() => {
                Err(DriveError::StaleVersion(Some(describe(current))))
            }
            (_, _, None) if matches!(self.base_rule, BaseRule::Required | BaseRule::OptionalButExists) => {
                Err(self.build_not_found(state))
            }
            (Some(_), None, _) => Err(DriveError::StaleVersion(None)),
            (None, _, Some(existing)) if matches!(self.base_rule, BaseRule::Required | BaseRule::RequiredIfExists) => {
                Err(DriveError::PreconditionRequired(describe(existing)))
            }
            (_, _, existing) => Ok(existing),
        }
    }

    /// As [`PendingWrite::check_base`], for a path that must exist.
    pub(crate) fn check_existing_base<'s>(&self, state: &'s LogState) -> DriveResult<&'s FileVersion> {
        self.check_base(state)?.ok_or_else(|| self.build_not_found(state))
    }

    /// As [`PendingWrite::check_base`], for a path that must not be a directory.
    pub(crate) fn check_file_base<'s>(&self, state: &'s LogState) -> DriveResult<Option<&'s FileVersion>> {
        if state.get_existing().is_some_and(|existing| !existing.is_file()) {
            return Err(build_conflict(&self.location.path, "is a directory, not a file"));
        }
        self.check_base(state)
    }

    fn build_not_found(&self, state: &LogState) -> DriveError {
        build_not_found(&self.location.path, state.current.as_ref().map(|tombstone| tombstone.entry.version))
    }

    pub(crate) fn build_key_reuse_error(&self) -> DriveError {
        let key = self.options.idempotency_key.as_deref().unwrap_or_default();
        DriveError::InvalidRequest(format!(
            "idempotency key {key:?} was used for another kind of operation on this path"
        ))
    }
}

struct ChangeBuilder<'a, 'b> {
    write: &'a PendingWrite<'a>,
    change: Change<'b>,
}

#[async_trait]
impl RecordBuilder for ChangeBuilder<'_, '_> {
    type Error = DriveError;

    async fn build_draft(&mut self, context: &BuildContext) -> DriveResult<Draft> {
        let PendingWrite { namespace, location, options, .. } = self.write;
        let state = namespace.open_log_state(location.file_key, context)?;
        let new_version = match &mut self.change {
            Change::File(builder) => {
                let content = builder
                    .build_content(self.write.check_file_base(&state)?, state.key_version, state.head_slot)
                    .await?;
                NewVersion { content, ..namespace.draft_version(&state, EntryKind::File, &location.name) }
            }
            Change::Deletion => {
                self.write.check_file_base(&state)?;
                namespace.draft_version(&state, EntryKind::Tombstone, &location.name)
            }
            Change::Metadata { spelling } => {
                let source = self.write.check_existing_base(&state)?;
                let name = spelling.unwrap_or(&source.manifest.name);
                namespace.copy_version(source, &state, name, options.timeout).await?
            }
        };
        self.write.build_write_draft(&state, new_version)
    }

    /// An etag begins with its version: see [`FileVersion::get_etag`].
    fn get_base_version(&self) -> Option<Version> {
        self.write.options.base_etag.as_ref()?.strip_prefix('"')?.split_once('-')?.0.parse().ok()
    }
}
