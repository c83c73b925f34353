//! Writes to one log: their location and preconditions.

pub(crate) mod locating;
pub(crate) mod new_directories;
pub(crate) mod operations;
mod request_notes;

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::paxos::{CommitRequest, Committed, Draft, LeaseClaim, QueueWait, Step};
use meshdrive_core::ancestry::Ancestry;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, RequestId, Signature, Slot};
use meshdrive_core::interface::{Attributes, BaseKind, Consistency, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use self::new_directories::ProposedDirectory;
use self::operations::Operation;
use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::{build_conflict, build_not_found};
use crate::namespace::path_status::PathStatus;
use crate::namespace::quotas::{QuotaReservation, compute_growth};
use crate::namespace::resolution::Location;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::{FileVersion, Namespace, PathLink};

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

/// Who has asked for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteOrigin {
    Client,
    /// The deletion or the recovery of an entry to which no path leads.
    Recovery,
    /// The peer repeats a `.shp` in the transaction of another part.
    Repetition,
}

/// A write whose path is resolved.
#[derive(Clone)]
pub struct PendingWrite<'a> {
    pub(crate) namespace: &'a Namespace,
    pub(crate) location: Location,
    pub(crate) base_rule: BaseRule,
    pub(crate) options: WriteOptions,
    pub(crate) origin: WriteOrigin,
    pub(crate) request_id: RequestId,
    pub(crate) operation: Option<Operation>,
    /// The directory of `location`, if its creation was not decided when the write began.
    pub(crate) parent: Option<ProposedDirectory>,
    /// The links that led to `location`. The primary of a transaction has those of all parts.
    pub(crate) links: Vec<PathLink>,
    pub(crate) path_status: Arc<PathStatus>,
    /// Whether the log is known to have an earlier call with the same idempotency key.
    pub(crate) is_saved: bool,
    pub(crate) departure: meshdrive_consensus::paxos::Departure,
    pub(crate) quota_reservation: Arc<parking_lot::Mutex<Option<QuotaReservation>>>,
}

/// What this peer knows of a log before its Prepare.
pub struct PredictedHead {
    /// A decided record; a quorum may know later ones.
    pub record: Option<Arc<CertifiedRecord>>,
    /// The existing file.
    pub file: Option<FileVersion>,
    /// Whether the lookup has failed for lack of answers. It may have waited for the whole timeout.
    pub is_unavailable: bool,
}

/// What a quorum shows of a write that has not been proposed.
pub(crate) enum Probe {
    /// An earlier call with the same request ID was saved.
    Decided(Committed),
    Undecided(LogState),
}

impl Namespace {
    /// Waits briefly for a proposed record of `file_key` after `known_slot`, and returns its slot and its file.
    pub async fn predict_next_head(&self, file_key: FileKey, known_slot: Slot) -> Option<(Slot, Option<FileVersion>)> {
        let record = self.metadata_reader.wait_for_proposal(file_key, known_slot).await?;
        let version = record.entry.clone().map(|entry| self.open_version(file_key, entry));
        Some((record.slot, version.transpose().ok()?.filter(FileVersion::is_file)))
    }

    /// Like [`Self::prefetch_path`], in separate requests. A busy peer omits the file itself: see [`PendingWrite::predict_head`].
    pub(crate) fn prefetch_write_path(&self, path: &DrivePath, timeout: Duration) {
        let parent = self.consensus.proposer.is_busy().then(|| path.split_last()).flatten().map(|(parent, _)| parent);
        self.prefetch_entries(&self.predict_unknown_keys(parent.as_ref().unwrap_or(path)).unwrap_or_default(), timeout);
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
            None => self.environment.generate_bytes(),
        };
        PendingWrite {
            namespace: self,
            location,
            base_rule,
            options,
            origin: WriteOrigin::Client,
            request_id: RequestId(request_id),
            operation: None,
            parent: None,
            links: Vec::new(),
            path_status: Arc::default(),
            is_saved: false,
            departure: Default::default(),
            quota_reservation: Arc::default(),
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

    /// Returns the directories that have led to the log of this write.
    pub fn build_ancestry(&self) -> Ancestry {
        let get_slot = |file_key| self.namespace.heads.get_slot(LogId::File(file_key));
        Ancestry::new(&self.location.ancestors, self.location.file_key.directory).with_slots(get_slot)
    }

    /// Returns whether an earlier call is known to have saved this write, so that its body needs no upload.
    pub fn is_saved(&self) -> bool {
        self.is_saved
    }

    /// Returns the client's longest wait without progress.
    pub fn get_timeout(&self) -> Duration {
        self.options.timeout
    }

    /// Returns the head that the commit will probably find, without asking a quorum about its log.
    pub async fn predict_head(&self) -> PredictedHead {
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, self.options.timeout) };
        // An import's logs are almost always empty, and each lookup would subscribe a laptop to its own write.
        let is_import = self.is_creation() && self.namespace.consensus.proposer.is_busy();
        let mut lookup = if is_import || self.is_in_new_directory() {
            Ok(None)
        } else {
            self.namespace.read_version(self.get_file_key(), policy).await
        };
        let file = lookup.as_mut().ok().and_then(Option::take).filter(FileVersion::is_file);
        let mut error = lookup.err();
        let record = self.namespace.heads.get_head(LogId::File(self.get_file_key()));
        if let Some(record) = record.as_ref().filter(|_| self.has_base() && !self.has_open_claims()) {
            // The commit would do this after the upload, when a move could make it fail. It repeats any failure.
            error = self.check_path(record.slot).await.err().or(error);
        }
        let is_unavailable = matches!(error, Some(DriveError::Unavailable(_) | DriveError::CatchingUp(_)));
        PredictedHead { record, file: file.map(|file| self.namespace.resolve_holders(file)), is_unavailable }
    }

    /// Returns at once what [`Self::predict_head`] returns if its lookup is unavailable.
    pub fn assume_unavailable_head(&self) -> PredictedHead {
        let record = self.namespace.heads.get_head(LogId::File(self.get_file_key()));
        PredictedHead { record, file: None, is_unavailable: true }
    }

    pub(crate) fn is_creation(&self) -> bool {
        (self.base_rule, &self.options.base_etag) == (BaseRule::RequiredIfExists, &None)
    }

    /// Returns the head of an empty log if the write creates a file of whose name this peer has no record.
    pub fn assume_new_file(&self) -> Option<PredictedHead> {
        let is_new = self.is_creation() && self.namespace.heads.get_slot(LogId::File(self.get_file_key())) == 0;
        is_new.then_some(PredictedHead { record: None, file: None, is_unavailable: false })
    }

    /// Returns whether `head` has the file and the lease that the client names, and none that it does not name.
    pub fn is_based_on(&self, head: &PredictedHead) -> bool {
        let leased_record = head.record.as_ref().filter(|record| record.lease.is_some());
        leased_record.map(|record| record.lease_epoch) == self.options.lease_epoch
            && head.file.as_ref().map(FileVersion::get_etag) == self.options.base_etag
    }

    /// Returns whether the write may follow any version, so that it waits for other writers instead of failing.
    pub fn is_unconditional(&self) -> bool {
        (self.base_rule, &self.options.base_etag, self.options.lease_epoch) == (BaseRule::Optional, &None, None)
    }

    /// Checks the preconditions against a quorum before a large upload. Returns the commit of an earlier call with
    /// the same idempotency key, for [`Self::acknowledge_commit`].
    pub async fn check_early(&self) -> DriveResult<Option<Committed>> {
        match self.probe_log().await? {
            Probe::Decided(committed) => Ok(Some(committed)),
            Probe::Undecided(state) => self.check_file_base(&state).map(|_| None),
        }
    }

    /// Returns the commit of the earlier call of a write that [is saved](Self::is_saved).
    pub async fn read_saved_commit(&self) -> DriveResult<Committed> {
        match self.probe_log().await {
            Ok(Probe::Decided(committed)) => Ok(committed),
            Ok(Probe::Undecided(_)) | Err(_) => Err(DriveError::OutcomeUnknown),
        }
    }

    /// Returns the state of this peer's own head, if a commit could build on it without a Prepare.
    pub(crate) async fn peek_log(&self) -> Option<LogState> {
        let commit =
            self.namespace.consensus.proposer.begin_commit(self.build_request(), QueueWait::WhileProgressing).await;
        self.namespace.open_log_state(self.get_file_key(), &self.location.name, &commit.ok()?.peek().await?).ok()
    }

    pub(crate) async fn probe_log(&self) -> DriveResult<Probe> {
        let namespace = self.namespace;
        let probe = async {
            namespace
                .consensus
                .proposer
                .begin_commit(self.build_request(), QueueWait::WhileProgressing)
                .await?
                .probe()
                .await
        };
        match probe.await.map_err(|error| namespace.convert_consensus_error(error))? {
            Step::Committed(committed) => Ok(Probe::Decided(committed)),
            Step::Build(context) => {
                namespace.open_log_state(self.get_file_key(), &self.location.name, &context).map(Probe::Undecided)
            }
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

    /// Returns the attributes of the new version. A base etag counts as named, unless the client says otherwise.
    pub(crate) fn get_attributes(&self) -> Attributes {
        let WriteOptions { attributes, base_etag, .. } = &self.options;
        Attributes { base: attributes.base.or(base_etag.map(|_| BaseKind::Named)), ..attributes.clone() }
    }

    /// Like [`Self::build_write_draft`], for a version that may be larger than its predecessor.
    pub(crate) async fn build_content_draft(&self, state: &LogState, new_version: NewVersion) -> DriveResult<Draft> {
        self.reserve_quota(compute_growth(std::slice::from_ref(state), std::slice::from_ref(&new_version))).await?;
        self.build_write_draft(state, new_version)
    }

    pub(crate) fn build_write_draft(&self, state: &LogState, new_version: NewVersion) -> DriveResult<Draft> {
        let new_version = new_version.with_attributes(self.get_attributes());
        let entry = self.namespace.seal_version(state, &new_version, self.request_id, self.get_fingerprint())?.entry;
        Ok(self.build_entry_draft(Entry { ancestry: self.build_ancestry(), ..entry }, new_version.content.receipts))
    }

    /// Returns the draft that adds `entry`, and that ends the client's lease if it has asked for that.
    pub(crate) fn build_entry_draft(&self, entry: Entry, receipts: Vec<Signature>) -> Draft {
        if self.options.releases_lease && self.options.lease_epoch.is_some() {
            Draft::WriteAndRelease { entry: Box::new(entry), receipts }
        } else {
            Draft::Write { entries: vec![entry], receipts }
        }
    }

    /// Checks the client's base against `state`, and returns the existing file or directory.
    pub(crate) fn check_base<'s>(&self, state: &'s LogState) -> DriveResult<Option<&'s FileVersion>> {
        let describe = |version| Box::new(self.namespace.describe_version(&self.location.parent, version));
        match (&self.options.base_etag, &state.current, state.get_existing()) {
            (Some(etag), Some(current), _) if !current.get_etag().accepts_base(*etag) => {
                Err(DriveError::StaleVersion(Some(describe(current))))
            }
            (_, _, None) if matches!(self.base_rule, BaseRule::Required | BaseRule::OptionalButExists) => {
                Err(self.build_not_found(state))
            }
            (Some(_), None, _) => Err(DriveError::StaleVersion(None)),
            (None, _, Some(existing)) if matches!(self.base_rule, BaseRule::Required | BaseRule::RequiredIfExists) => {
                Err(DriveError::PreconditionRequired(describe(existing)))
            }
            (_, _, existing) if self.base_rule == BaseRule::RequiredIfExists => Ok(existing),
            (_, _, existing) if matches!(self.operation, Some(Operation::DeleteFile)) => Ok(existing),
            // Any other write keeps content of its base.
            (_, _, existing) => existing.map(FileVersion::check_manifest).transpose(),
        }
    }

    /// As [`PendingWrite::check_base`], for a path that must exist.
    pub(crate) fn check_existing_base<'s>(&self, state: &'s LogState) -> DriveResult<&'s FileVersion> {
        self.check_base(state)?.ok_or_else(|| self.build_not_found(state))
    }

    /// Checks the client's base against `state`, and returns the existing file. A directory is a conflict.
    pub fn check_file_base<'s>(&self, state: &'s LogState) -> DriveResult<Option<&'s FileVersion>> {
        if state.get_existing().is_some_and(|existing| !existing.is_file()) {
            return Err(build_conflict(&self.location.path, "is a directory, not a file"));
        }
        self.check_base(state)
    }

    fn build_not_found(&self, state: &LogState) -> DriveError {
        build_not_found(&self.location.path, state.current.as_ref().map(|tombstone| tombstone.entry.version))
    }
}
