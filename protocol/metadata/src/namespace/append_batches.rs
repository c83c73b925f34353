//! Commits several peers' appends to one file in one slot. Each append still gets its own version.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, join, join_all, pending, select, try_join};
use meshdrive_consensus::paxos::{
    BuildContext, CommitError, CommitRequest, Committed, Draft, LeaseClaim, QueueWait, Step,
};
use meshdrive_core::ancestry::Ancestry;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind, compute_delegation_digest};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, RequestId, RosterVersion, Signature, Slot};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};
use meshdrive_core::record::LogId;

use crate::namespace::versions::NewVersion;
use crate::namespace::writes::Probe;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BodyDigest, FileVersion, Namespace, PathLink, PendingWrite, PreparedContent};

/// Identifies one append of a batch.
#[derive(Clone, Debug)]
pub struct AppendOrigin {
    /// The peer whose client appends.
    pub author: PeerId,
    /// The ID that the author also uses if it commits the append itself, so that it applies once.
    pub request_id: RequestId,
    /// The digest of the body, by which a retry is recognized.
    pub body: BodyDigest,
    /// The result of [`PendingWrite::sign_delegation`].
    pub delegation: Signature,
    /// The result of [`PendingWrite::list_checked_links`].
    pub links: Vec<PathLink>,
    /// The result of [`PendingWrite::build_ancestry`].
    pub ancestry: Ancestry,
    /// The result of [`PendingWrite::record_departure`].
    pub departure: RosterVersion,
}

/// The appends of a batch that are saved, by this commit or by an earlier one.
pub struct SavedAppends {
    /// A record at or after all of them.
    pub head: Arc<CertifiedRecord>,
    /// Their versions.
    pub entries: Vec<Entry>,
}

/// Supplies the contents of a batch of appends.
#[async_trait]
pub trait AppendBuilder: Sync {
    /// Appends the bodies with these `indexes` to `base`, and returns the content after each, with fresh receipts.
    async fn build_contents(&self, base: &FileVersion, indexes: &[usize]) -> DriveResult<Vec<PreparedContent>>;
}

impl Namespace {
    /// Returns the peer that has written this peer's head of `file_key`.
    pub fn get_last_writer(&self, file_key: FileKey) -> Option<PeerId> {
        self.heads.get_head(LogId::File(file_key)).map(|head| head.writer)
    }

    /// Commits the appends of `origins` to an existing file.
    ///
    /// The result lacks each append that has a stale path, departure or delegation, so that it fails no other. An error
    /// concerns the file: a lease, a creation, or the first save after a key rotation. Authors commit those themselves.
    pub async fn commit_append_batch(
        &self,
        file_key: FileKey,
        origins: &[AppendOrigin],
        contents: &dyn AppendBuilder,
        timeout: Duration,
    ) -> DriveResult<SavedAppends> {
        let request = CommitRequest {
            log: LogId::File(file_key),
            request_id: RequestId(self.environment.generate_bytes()),
            batched_request_ids: origins.iter().map(|origin| origin.request_id).collect(),
            claim: LeaseClaim::Unleased,
            timeout,
        };
        let prediction = self.build_on_local_head(file_key, origins.len(), contents).boxed().shared();
        let path_check = self.check_batch_links(file_key, origins, timeout).boxed().shared();
        let background = join(prediction.clone(), path_check.clone()).then(|_| pending());
        let (prediction, path_check, decided) = (Some(prediction), Some(path_check), Vec::new());
        let mut builder =
            BatchBuilder { namespace: self, file_key, origins, contents, timeout, prediction, path_check, decided };
        let committed = select(pin!(builder.commit_batch(request)), background).await.factor_first().0;
        let committed = committed.map_err(|error| self.convert_commit_error(error))?;
        // An author may be among the 3 other peers that synced the record. This peer's copy then takes its place.
        self.environment.database.sync().await?;
        builder.decided.extend(committed.record.list_new_entries().into_iter().cloned());
        Ok(SavedAppends { head: committed.head, entries: builder.decided })
    }

    /// Reads each link of `origins` at its quorum.
    async fn check_batch_links(&self, file_key: FileKey, origins: &[AppendOrigin], timeout: Duration) -> PathCheck {
        let head_slot = self.heads.get_slot(LogId::File(file_key));
        let links = BTreeSet::from_iter(origins.iter().flat_map(|origin| origin.links.iter().cloned()));
        let check_link = async |link: PathLink| {
            let is_current = self.are_links_current(std::slice::from_ref(&link), timeout).await;
            (is_current == Ok(true)).then_some(link)
        };
        let current_links = join_all(links.into_iter().map(check_link)).await.into_iter().flatten().collect();
        PathCheck { head_slot, current_links }
    }

    /// Builds all `append_count` contents on this peer's head, so that their receipts arrive with the promises.
    async fn build_on_local_head(
        &self,
        file_key: FileKey,
        append_count: usize,
        contents: &dyn AppendBuilder,
    ) -> Option<PredictedBatch> {
        let head = self.heads.get_head(LogId::File(file_key)).filter(|head| head.get_intent().is_none())?;
        let base = self.open_version(file_key, head.entry.clone()?).ok().filter(FileVersion::is_file)?;
        let contents = contents.build_contents(&base, &Vec::from_iter(0..append_count)).await.ok()?;
        Some(PredictedBatch {
            head_slot: head.slot,
            contents,
            expiry_time: self.environment.get_time() + PreparedContent::MAX_RECEIPT_AGE,
        })
    }
}

/// The contents of every append of a batch, built on the record of `head_slot`.
#[derive(Clone)]
struct PredictedBatch {
    head_slot: Slot,
    contents: Vec<PreparedContent>,
    expiry_time: MonotonicTime,
}

/// The links of a batch that were current after `head_slot` of its log was decided.
#[derive(Clone)]
struct PathCheck {
    head_slot: Slot,
    current_links: BTreeSet<PathLink>,
}

struct BatchBuilder<'a> {
    namespace: &'a Namespace,
    file_key: FileKey,
    origins: &'a [AppendOrigin],
    contents: &'a dyn AppendBuilder,
    timeout: Duration,
    /// Only the first attempt may use it, because a later one must not seal the same keys again.
    prediction: Option<Shared<BoxFuture<'a, Option<PredictedBatch>>>>,
    /// It runs beside the Prepare, and serves the first attempt if that finds no later head.
    path_check: Option<Shared<BoxFuture<'a, PathCheck>>>,
    /// The appends that the log has already.
    decided: Vec<Entry>,
}

impl BatchBuilder<'_> {
    async fn build_contents(
        &mut self,
        base: &FileVersion,
        head_slot: Slot,
        indexes: &[usize],
    ) -> DriveResult<Vec<PreparedContent>> {
        let is_usable = |batch: &PredictedBatch| {
            (batch.head_slot, batch.contents.len()) == (head_slot, indexes.len())
                && self.namespace.environment.get_time() < batch.expiry_time
        };
        match OptionFuture::from(self.prediction.take()).await.flatten().filter(is_usable) {
            Some(batch) => Ok(batch.contents),
            None => self.contents.build_contents(base, indexes).await,
        }
    }

    async fn commit_batch(&mut self, request: CommitRequest) -> Result<Committed, CommitError<DriveError>> {
        let mut commit = self.namespace.consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await?;
        loop {
            match commit.prepare().await? {
                Step::Build(context) => commit.propose(self.build_draft(&context).await).await?,
                Step::Committed(committed) => return Ok(committed),
            }
        }
    }

    /// A retry reports success only once 3 peers have synced a head that includes it.
    fn build_empty_draft(&self) -> DriveResult<Draft> {
        match self.decided.is_empty() {
            true => Err(DriveError::Forbidden("each append has a stale path, departure or delegation".to_owned())),
            false => Ok(Draft::Noop),
        }
    }

    async fn build_draft(&mut self, context: &BuildContext) -> DriveResult<Draft> {
        let mut state = self.namespace.open_log_state(self.file_key, "", context)?;
        // An append includes the content of its base.
        state.is_readable = true;
        let is_batchable = |&index: &usize| {
            let AppendOrigin { author, request_id, delegation, departure, .. } = self.origins[index];
            let (roster, verifier) = (&context.roster, &self.namespace.environment.signer);
            let digest = compute_delegation_digest(roster.drive_id, self.file_key, request_id, roster.key_version);
            // An earlier record with the request ID may be collected once the horizon has passed its departure.
            departure >= roster.get_log_checkpoints(LogId::File(self.file_key)).get_horizon()
                && roster.may_write(author, self.file_key.directory)
                && roster.get_peer(author).is_some_and(|peer| verifier.verify(&peer.public_key, &digest, &delegation))
                && context.decided_batched.iter().all(|entry| entry.request_id != request_id)
                && self.origins[..index].iter().all(|earlier| earlier.request_id != request_id)
        };
        let mut indexes: Vec<usize> = (0..self.origins.len()).filter(is_batchable).collect();
        self.decided.clone_from(&context.decided_batched);
        if indexes.is_empty() {
            return self.build_empty_draft();
        }
        let base = state
            .get_existing()
            .filter(|base| base.is_file() && base.entry.manifest.key_version >= state.first_key_version);
        let Some(base) = base.filter(|base| !base.is_damaged) else {
            return Err(DriveError::Unavailable("the file is missing or sealed under an older key".to_owned()));
        };
        let (mut entries, mut receipts) = (Vec::new(), Vec::new());
        let Self { namespace, file_key, origins, timeout, .. } = *self;
        let (head_slot, early_check) = (state.head_slot, self.path_check.take());
        // The head may follow a barrier, like that of any other write with an idempotency key.
        let path_check = async {
            Ok(match OptionFuture::from(early_check).await.filter(|check| check.head_slot >= head_slot) {
                Some(check) => check,
                None => namespace.check_batch_links(file_key, origins, timeout).await,
            })
        };
        let (mut contents, paths) = try_join(self.build_contents(base, head_slot, &indexes), path_check).await?;
        indexes.retain(|&index| origins[index].links.iter().all(|link| paths.current_links.contains(link)));
        if indexes.is_empty() {
            return self.build_empty_draft();
        }
        if indexes.len() < contents.len() {
            contents = self.build_contents(base, head_slot, &indexes).await?;
        }
        for (content, &index) in contents.into_iter().zip(&indexes) {
            let kept_bytes = content.size.saturating_sub(self.origins[index].body.length);
            let content = PreparedContent { kept_bytes, ..content };
            let new_version = NewVersion { content, ..self.namespace.draft_version(&state, EntryKind::File, "") };
            let AppendOrigin { author, request_id, body, .. } = self.origins[index];
            let fingerprint = Operation::Append(body).compute_fingerprint();
            let mut version = self.namespace.seal_version(&state, &new_version, request_id, Some(fingerprint))?;
            (version.entry.author, version.entry.ancestry) = (author, self.origins[index].ancestry.clone());
            entries.push(version.entry.clone());
            receipts.extend(new_version.content.receipts);
            (state.current, state.lease_epoch) = (Some(version), state.lease_epoch + 1);
        }
        let origins = indexes.iter().map(|&index| &self.origins[index]);
        let foreign_origins = origins.filter(|origin| origin.author != self.namespace.environment.peer_id);
        receipts.extend(foreign_origins.map(|origin| origin.delegation));
        Ok(Draft::Write { entries, receipts })
    }
}

impl PendingWrite<'_> {
    /// Returns this peer's roster version when the write first left it, which may be now.
    pub fn record_departure(&self) -> RosterVersion {
        *self.departure.get_or_init(|| self.namespace.roster.get_roster().version)
    }

    /// Returns the ID under which the write is committed.
    pub fn get_request_id(&self) -> RequestId {
        self.request_id
    }

    /// Returns the signature with which a server can commit this write in this peer's name, under `key_version`.
    pub fn sign_delegation(&self, key_version: KeyVersion) -> Signature {
        let drive_id = self.namespace.roster.get_roster().drive_id;
        let digest = compute_delegation_digest(drive_id, self.get_file_key(), self.request_id, key_version);
        self.namespace.environment.signer.sign(&digest)
    }

    /// Asks a quorum whether the file is free of leases, and confirms the claimed path. Afterwards this peer's roster has
    /// every removal that returned before the call, so the body cannot be handed to a removed server.
    pub async fn prepare_forwarding(&self, timeout: Duration) -> DriveResult<bool> {
        let lease = self.namespace.consensus.reader.peek_lease(LogId::File(self.get_file_key()), timeout);
        let lease = lease.map(|lease| lease.map_err(|error| self.namespace.convert_consensus_error(error)));
        Ok(try_join(lease, self.check_claims()).await?.0.is_none())
    }

    /// Decides `slot`, for which an abandoned commit has proposed this write. Returns the result if the log then has it.
    pub async fn decide_proposal(&self, slot: Slot) -> DriveResult<Option<VersionInfo>> {
        let log = LogId::File(self.get_file_key());
        self.namespace
            .consensus
            .proposer
            .fill_slot(log, slot, self.get_timeout())
            .await
            .or(Err(DriveError::OutcomeUnknown))?;
        self.read_result(self.get_timeout()).await
    }

    /// Returns the result of this write if a quorum shows it within `timeout`. It takes no ballot, so it delays no writer.
    pub async fn read_result(&self, timeout: Duration) -> DriveResult<Option<VersionInfo>> {
        let probe = self.namespace.environment.run_with_timeout(timeout, self.probe_log()).await;
        let Probe::Decided(committed) = probe.or(Err(DriveError::OutcomeUnknown))?? else { return Ok(None) };
        self.path_status.claims.record_decision();
        self.acknowledge_commit(&committed).await.map(Some)
    }

    /// Returns the result of this write, which `server` reports as saved in `entry`, at or before `head`.
    ///
    /// It returns `None` unless `head` proves that. A commit of this write then finds any earlier result.
    pub async fn acknowledge_batch(
        &self,
        entry: Entry,
        head: Arc<CertifiedRecord>,
        server: PeerId,
    ) -> Option<VersionInfo> {
        let Namespace { heads, roster, environment, .. } = self.namespace;
        heads.add_record(head.clone(), server).await.ok()?;
        let is_in_head = (head.get_file_key(), entry.request_id) == (Some(self.get_file_key()), self.request_id)
            && head.list_new_entries().contains(&&entry);
        // The head store does not verify a record whose slot it knows.
        head.verify(&roster.get_roster(), &*environment.signer).ok().filter(|_| is_in_head)?;
        self.acknowledge_version(&self.open_own_version(entry).ok()?).await.ok()
    }
}
