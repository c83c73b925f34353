//! Adds one version to each of several logs, all or nothing.
//!
//! Each secondary log first decides an intent that names the next slot of the primary log. That slot then decides the
//! transaction: it holds either the primary's version, or any other record, which aborts.
//!
//! The first attempt builds on this peer's own heads, so with fast commits it takes two round trips. Each commit checks
//! that its log still has that head. Only later attempts, which read the logs at a quorum, may refuse the write.
//!
//! The logs of one directory have the same acceptors. There the primary leaves together with the intents, which it names
//! as its *prerequisites*, and the transaction takes one round trip.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared, join, join_all, ready, try_join, try_join_all};
use futures::{FutureExt, TryFutureExt};
use meshdrive_consensus::paxos::{Commit, CommitRequest, Committed, Draft, QueueWait, Step};
use meshdrive_core::content::Content;
use meshdrive_core::entry::{Entry, Transaction};
use meshdrive_core::ids::{FileKey, RequestId, Signature, TransactionId};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};
use meshdrive_core::record::{Intent, LogId, MAX_PREREQUISITES, Prerequisite};

use crate::namespace::pacing::MAX_UNPACED_COUNT;
use crate::namespace::quotas::compute_growth;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::volumes::check_transaction_volume;
use crate::namespace::writes::{Probe, WriteOrigin};
use crate::namespace::{FileVersion, Namespace, PendingWrite};

/// The shortest mean delay before an aborted transaction runs again.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
/// In a larger transaction each secondary names only the primary, so that the records grow linearly. Up to this size,
/// a reader finds all parts from any one in a single lookup.
const MAX_FULLY_LINKED_PARTS: usize = 6;

/// Decides what a transaction writes.
#[async_trait]
pub(crate) trait TransactionPlan: Send {
    /// Checks the preconditions against `states`, and returns the next version of each log, in the same order.
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>>;

    /// Returns whether even the first attempt needs states that a quorum has confirmed.
    fn needs_quorum_states(&self) -> bool {
        false
    }

    /// Runs beside the commits of the intents, and adds what the primary's `version` still lacks.
    async fn complete_primary(&mut self, _state: &LogState, _version: &mut NewVersion) -> DriveResult<()> {
        Ok(())
    }

    /// Returns the content of the version at `index` with the holders that have given receipts, if it names voters.
    fn wait_for_receipts(&self, _index: usize) -> BoxFuture<'static, Option<Content>> {
        ready(None).boxed()
    }

    /// Runs when every intent is decided, and returns whether the attempt may commit.
    async fn confirm_attempt(&mut self) -> DriveResult<bool> {
        Ok(true)
    }
}

/// Why one attempt did not commit.
#[derive(Clone)]
pub(super) enum AttemptError {
    /// A log or the drive key changed after the attempt read it.
    Aborted,
    Failed(DriveError),
}

impl From<DriveError> for AttemptError {
    fn from(error: DriveError) -> Self {
        Self::Failed(error)
    }
}

impl AttemptError {
    /// Converts the error of an intent whose `primary` is never proposed. Whatever its outcome, it has no effect.
    fn without_primary(self, primary: &PendingWrite<'_>) -> Self {
        let Self::Failed(DriveError::OutcomeUnknown) = self else { return self };
        let detail = format!("no quorum answered for a part of the write of {:?}", primary.get_path().as_str());
        DriveError::Unavailable(detail).into()
    }
}

/// The next version of one log, and the receipts that are collected beside its commit.
pub(super) type Change = (NewVersion, BoxFuture<'static, Option<Content>>);
/// Takes the log and the slot in which an intent or a guard is proposed.
type PositionSender = oneshot::Sender<Prerequisite>;
/// The commits of all intents and guards of one attempt.
type SharedIntents<'a> = Shared<BoxFuture<'a, Result<Vec<Committed>, AttemptError>>>;

/// One log's share of one attempt.
struct Part<'a> {
    write: &'a PendingWrite<'a>,
    base: &'a LogState,
    /// `None` for a guard.
    new_version: Option<NewVersion>,
    /// The time of each version that the record adds. Only the `.shp` of a batch has several.
    saved_times: Vec<i64>,
    /// Whether the record answers for the request ID of a client's call: the primary, or else each part of a batch.
    is_call: bool,
    transaction: Option<Transaction>,
    /// The result of [`TransactionPlan::wait_for_receipts`].
    receipts: Shared<BoxFuture<'static, Option<Content>>>,
}

/// The primary's commit, and the versions that this call has sealed.
type Decision = (Committed, Vec<FileVersion>);

impl Namespace {
    /// Commits the versions of `plan` to the logs of `writes`, of which the first is the primary.
    pub(crate) async fn commit_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        check_transaction_volume(writes)?;
        let primary = &writes[0];
        if primary.is_saved {
            return self.acknowledge_transaction(writes, &primary.read_saved_commit().await?, &[]).await;
        }
        if let Some(states) = self.peek_logs(writes, plan).await {
            match self.commit_parts(writes, &states, plan).await {
                Ok((committed, versions)) => return self.acknowledge_transaction(writes, &committed, &versions).await,
                Err(AttemptError::Failed(error @ (DriveError::OutcomeUnknown | DriveError::Unavailable(_)))) => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        let mut deadline = None;
        loop {
            let start_time = self.environment.get_time();
            match self.attempt_transaction(writes, plan).await {
                Ok((committed, versions)) => return self.acknowledge_transaction(writes, &committed, &versions).await,
                // An earlier call may have committed between two probes, and so caused this refusal.
                Err(AttemptError::Failed(error))
                    if primary.options.idempotency_key.is_some()
                        && !matches!(error, DriveError::OutcomeUnknown | DriveError::Unavailable(_)) =>
                {
                    let Probe::Decided(committed) = primary.probe_log().await? else { return Err(error) };
                    return self.acknowledge_transaction(writes, &committed, &[]).await;
                }
                Err(AttemptError::Failed(error)) => return Err(error),
                Err(AttemptError::Aborted) => {}
            }
            let now = self.environment.get_time();
            if now > *deadline.get_or_insert(now + primary.options.timeout) {
                return Err(DriveError::Unavailable("concurrent writes to the same paths aborted each attempt".into()));
            }
            let mean_delay = (now - start_time).min(primary.options.timeout / 4).max(MIN_RETRY_DELAY);
            self.environment.sleep(self.environment.generate_jitter(mean_delay)).await;
        }
    }

    /// Returns the states of this peer's heads, unless the transaction has to begin with a quorum's.
    pub(super) async fn peek_logs(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> Option<Vec<LogState>> {
        let file_keys: Vec<FileKey> = writes.iter().map(PendingWrite::get_file_key).collect();
        let is_fast = |&file_key: &FileKey| self.consensus.proposer.list_fast_voters(LogId::File(file_key)).is_some();
        (!plan.needs_quorum_states() && file_keys.iter().all(is_fast)).then_some(())?;
        self.metadata_reader.refresh_heads(&file_keys, writes[0].options.timeout / 4).await;
        join_all(writes.iter().map(PendingWrite::peek_log)).await.into_iter().collect()
    }

    async fn attempt_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> Result<Decision, AttemptError> {
        let (path_check, states) = join(self.check_all_claims(writes), Box::pin(self.probe_logs(writes))).await;
        path_check?;
        match states {
            Ok(states) => self.commit_parts(writes, &states, plan).await,
            Err(result) => Ok((result?, Vec::new())),
        }
    }

    /// Returns the states of the logs at their quorums, or else the commit of an earlier call or the first error.
    async fn probe_logs(&self, writes: &[PendingWrite<'_>]) -> Result<Vec<LogState>, DriveResult<Committed>> {
        let probe_log = async |write: &PendingWrite<'_>| match write.probe_log().await.map_err(Err)? {
            Probe::Decided(committed) => Err(Ok(committed)),
            Probe::Undecided(state) => Ok(state),
        };
        let mut states = self.run_paced(Vec::from_iter(writes.iter().map(probe_log))).await?;
        // The probe of a secondary aborts the previous attempt, by filling the slot that this one would name.
        if self.heads.get_slot(LogId::File(states[0].file_key)) > states[0].head_slot {
            states[0] = probe_log(&writes[0]).await?;
        }
        Ok(states)
    }

    /// Commits the successors of `states`.
    async fn commit_parts(
        &self,
        writes: &[PendingWrite<'_>],
        states: &[LogState],
        plan: &mut dyn TransactionPlan,
    ) -> Result<Decision, AttemptError> {
        try_join_all(states[1..].iter().map(|state| writes[0].check_secondary_log(state))).await?;
        // An intent under an older key than its primary could take effect after a removal has returned.
        if states.iter().any(|state| state.key_version != states[0].key_version) {
            return Err(AttemptError::Aborted);
        }
        let (changes, path_check) =
            join(build_changes(writes, states, plan), self.check_paths(writes, &states[0])).await;
        let changes = path_check.and(changes)?;
        let closing = self.close_primary(&writes[0], &states[0]).await?;
        let mut states = Cow::Borrowed(states);
        if let Some(closing) = &closing {
            states.to_mut()[0].head_slot = closing.record.slot;
        }
        self.commit_changes(writes, &states, changes, closing, plan).await
    }

    /// Commits `changes` as the successors of `states`. `closing` is the closing record in the primary's log.
    ///
    /// If the primary is a repetition, the transaction is a [batch](super::part_batches) of independent calls.
    pub(super) async fn commit_changes(
        &self,
        writes: &[PendingWrite<'_>],
        states: &[LogState],
        changes: Vec<Option<Change>>,
        closing: Option<Committed>,
        plan: &mut dyn TransactionPlan,
    ) -> Result<Decision, AttemptError> {
        let is_batch = writes[0].origin == WriteOrigin::Repetition;
        let (id, saved_ns) =
            (TransactionId(self.environment.generate_bytes()), self.environment.runtime.get_wall_time_ns());
        let changed_states = Vec::from_iter(states.iter().zip(&changes).filter(|(_, it)| it.is_some()).map(|it| it.0));
        // A write with nothing but guards is no part of a move or a file set.
        let has_parts = changed_states.len() > 1 || states.len() == 1;
        let mut parts = Vec::new();
        for ((write, base), change) in writes.iter().zip(states).zip(changes) {
            let others = changed_states.iter().filter(|it| it.file_key != base.file_key && !it.file_key.is_internal());
            let link_count =
                if parts.is_empty() || changed_states.len() <= MAX_FULLY_LINKED_PARTS { states.len() } else { 1 };
            let other_parts = others.take(link_count).map(|other| (other.file_key, other.get_version() + 1)).collect();
            let (new_version, receipts) = change.unzip();
            // In a batch, each part has the time of its own version of the `.shp`.
            let indexes = if parts.is_empty() { 1..writes.len() } else { parts.len()..parts.len() + 1 };
            let indexes = if is_batch { indexes } else { 0..1 };
            parts.push(Part {
                write,
                base,
                new_version,
                saved_times: indexes.map(|index| saved_ns.saturating_add(index as i64)).collect(),
                is_call: is_batch != parts.is_empty(),
                transaction: has_parts.then_some(Transaction { id, other_parts }),
                receipts: receipts.unwrap_or_else(|| ready(None).boxed()).shared(),
            });
        }
        let (committed, intents) = self.commit_records(&mut parts, closing, plan).await?;
        let secondaries = &parts[1..];
        writes.iter().for_each(|write| write.path_status.claims.record_decision());
        // The servers settle a large transaction. Its no-ops would take this peer's uplink from the reply's confirmations.
        for (part, intent) in secondaries.iter().zip(&intents).filter(|_| intents.len() <= MAX_UNPACED_COUNT) {
            if part.new_version.is_some() {
                self.settle_intent(part.base.file_key, intent.record.slot, &part.write.options);
            }
        }
        let mut versions = Vec::new();
        let commits = parts.iter().zip([&committed].into_iter().chain(&intents));
        for (part, Committed { record, .. }) in commits.filter(|(part, _)| part.new_version.is_some()) {
            // An earlier call may have committed the primary.
            let is_part = |entry: &&Entry| entry.transaction == part.transaction;
            let Some(entry) = record.list_new_entries().into_iter().find(is_part) else { break };
            versions
                .push(self.open_version(part.base.file_key, entry.clone())?.with_receipts(part.receipts.clone().await));
        }
        Ok((committed, versions))
    }

    /// Commits the intents and guards of `parts`, and its primary. `closing` is the closing record in the primary's log.
    async fn commit_records(
        &self,
        parts: &mut [Part<'_>],
        closing: Option<Committed>,
        plan: &mut dyn TransactionPlan,
    ) -> Result<(Committed, Vec<Committed>), AttemptError> {
        let directory = parts[0].base.file_key.directory;
        let is_sibling = |part: &Part<'_>| {
            part.base.file_key.directory == directory
                && part.base.current.as_ref().is_none_or(|current| current.get_directory_id().is_none())
        };
        let has_prerequisites =
            !plan.needs_quorum_states() && parts.len() <= MAX_PREREQUISITES + 1 && parts.iter().all(is_sibling);
        let (primary, secondaries) = parts.split_first_mut().expect("a transaction has a primary");
        let (senders, positions): (Vec<_>, Vec<_>) = secondaries.iter().map(|_| oneshot::channel()).unzip();
        let intents = self.commit_intents(secondaries, senders, primary.base).boxed().shared();
        let commit_primary = async {
            let new_version = primary.new_version.as_mut().expect("a primary has a version");
            plan.complete_primary(primary.base, new_version).await?;
            // Each of those commits has the lock of its log now, so the primary can wait for them while it has its own.
            let positions = try_join_all(positions).await.ok().filter(|_| has_prerequisites);
            if positions.is_none() {
                let intents = intents.clone().await.map_err(|error| error.without_primary(primary.write))?;
                let closings = closing.iter().chain(intents.iter().filter(|intent| intent.record.is_closing()));
                self.confirm_attempt(&Vec::from_iter(closings), primary.write.options.timeout, plan).await?;
            }
            primary.commit_primary(positions.unwrap_or_default(), &intents).await
        };
        let (intents, committed) = join(intents.clone(), Box::pin(commit_primary)).await;
        match (committed?, intents) {
            (committed, Ok(intents)) => Ok((committed, intents)),
            // An intent lacks its replicas.
            (_, Err(AttemptError::Failed(DriveError::OutcomeUnknown))) => Err(DriveError::OutcomeUnknown.into()),
            // An earlier call has committed the primary.
            (committed, Err(_)) => Ok((committed, Vec::new())),
        }
    }

    /// Fences the links that `closings` end, and fails unless `plan` confirms the attempt.
    async fn confirm_attempt(
        &self,
        closings: &[&Committed],
        timeout: Duration,
        plan: &mut dyn TransactionPlan,
    ) -> Result<(), AttemptError> {
        let (is_confirmed, fence) = join(plan.confirm_attempt(), self.fence_links(closings, timeout)).await;
        if let Err(error) = fence {
            // Otherwise the writes below the directories would confirm their paths until a grant opens them.
            closings
                .iter()
                .filter_map(|it| it.record.get_file_key().zip(Some(it.record.slot)))
                .for_each(|(log, slot)| self.reopen_link(log, slot));
            return Err(error.into());
        }
        is_confirmed?.then_some(()).ok_or(AttemptError::Aborted)
    }

    /// Checks the paths of an attempt whose primary has `state`, unless the acceptors of each part will attest its own.
    pub(super) async fn check_paths(&self, writes: &[PendingWrite<'_>], state: &LogState) -> DriveResult<()> {
        let has_own_path = |write: &&PendingWrite<'_>| write.origin != WriteOrigin::Repetition;
        if writes.iter().filter(has_own_path).all(PendingWrite::awaits_attestation) {
            return Ok(());
        }
        self.check_all_claims(writes).await?;
        writes[0].check_path(state.head_slot).await
    }

    /// Closes the directory in `state`, if there is one. The primary has no intent that would.
    async fn close_primary(
        &self,
        write: &PendingWrite<'_>,
        state: &LogState,
    ) -> Result<Option<Committed>, AttemptError> {
        let Some(directory) = state.current.as_ref().filter(|current| current.get_directory_id().is_some()) else {
            return Ok(None);
        };
        let closing = self.close_link(state.file_key, write.options.timeout).await?;
        // Any other record after `state` could be a barrier.
        let follows_state = |closing: &Committed| {
            closing.record.slot <= state.head_slot + 1 && closing.record.get_version() == directory.entry.version
        };
        closing.filter(follows_state).map(Some).ok_or(AttemptError::Aborted)
    }

    /// Commits the intents of `parts`. Those of a large transaction follow its content, which they would overtake.
    async fn commit_intents(
        &self,
        parts: &[Part<'_>],
        senders: Vec<PositionSender>,
        primary: &LogState,
    ) -> Result<Vec<Committed>, AttemptError> {
        if parts.len() > MAX_UNPACED_COUNT {
            join_all(parts.iter().map(|part| part.receipts.clone())).await;
        }
        self.run_paced(Vec::from_iter(
            parts.iter().zip(senders).map(|(part, sender)| part.commit_intent(primary, sender)),
        ))
        .await
    }

    async fn acknowledge_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        committed: &Committed,
        own_versions: &[FileVersion],
    ) -> DriveResult<Vec<VersionInfo>> {
        writes[0].path_status.claims.record_decision();
        let primary = writes[0].find_own_version(committed)?;
        let (repetitions, path_writes): (Vec<_>, Vec<_>) = (writes.iter())
            .filter(|write| !write.get_file_key().is_internal())
            .partition(|write| write.origin == WriteOrigin::Repetition);
        let write_count = path_writes.len();
        let transaction = match &primary.entry.transaction {
            // An earlier call was a part of a batch.
            Some(_) if write_count == 1 && committed.record.get_intent().is_some() => {
                return Ok(vec![writes[0].acknowledge_version(&primary).await?]);
            }
            // There was no `.shp` to repeat.
            None if write_count == 1 && !repetitions.is_empty() => {
                let version = own_versions.first().unwrap_or(&primary);
                return Ok(vec![writes[0].acknowledge_version(version).await?]);
            }
            transaction => transaction.as_ref().ok_or_else(|| writes[0].build_key_reuse_error())?,
        };
        let is_part =
            |version: &&FileVersion| version.entry.transaction.as_ref().is_some_and(|own| own.id == transaction.id);
        let known_versions: Vec<&FileVersion> = own_versions.iter().chain([&primary]).filter(is_part).collect();
        // Each write may have added the repetition of a `.shp`.
        let max_part_count = write_count + path_writes.iter().filter(|write| write.may_repeat_main_part()).count();
        if !(write_count..=max_part_count).contains(&(transaction.other_parts.len() + 1)) {
            return Err(writes[0].build_key_reuse_error());
        }
        // The parts are in the order of the writes, whose paths may lead to other logs by now.
        let positions = [(primary.file_key, primary.entry.version)].into_iter().chain(transaction.other_parts.clone());
        let repeated_parts = repetitions.into_iter().filter_map(|write| {
            Some((write, *transaction.other_parts.iter().find(|(file_key, _)| *file_key == write.get_file_key())?))
        });
        let (path_writes, positions): (Vec<_>, Vec<_>) =
            path_writes.into_iter().zip(positions).chain(repeated_parts).unzip();
        let path_writes = path_writes.iter();
        let known_versions = &known_versions;
        let versions =
            try_join_all(path_writes.clone().zip(positions).map(|(write, (file_key, version))| async move {
                if file_key.name_hash != self.derive_child_key(file_key.directory, &write.location.name)?.name_hash {
                    return Err(writes[0].build_key_reuse_error());
                }
                if let Some(&version) = known_versions.iter().find(|version| version.file_key == file_key) {
                    return Ok(version.clone());
                }
                self.read_past_version(file_key, version, write.options.timeout)
                    .await
                    .or(Err(DriveError::OutcomeUnknown))
            }))
            .await?;
        let mut saved = acknowledge_versions(&Vec::from_iter(path_writes.copied()), &versions).await?;
        saved.truncate(write_count);
        Ok(saved)
    }
}

/// Makes the `versions` of one transaction visible, each of which the write at the same index has added.
pub(super) async fn acknowledge_versions(
    writes: &[&PendingWrite<'_>],
    versions: &[FileVersion],
) -> DriveResult<Vec<VersionInfo>> {
    let versions = Box::pin(writes[0].collect_part_replicas(versions)).await?;
    try_join_all(writes.iter().zip(&versions).map(|(write, version)| write.retain_version(version))).await?;
    // A pin's download may have taken long.
    let versions = Box::pin(writes[0].collect_part_replicas(&versions)).await?;
    Ok(writes.iter().zip(&versions).map(|(write, version)| write.make_version_visible(version)).collect())
}

/// Returns the change of each log, or `None` for a `.shp` that is only guarded. It reserves their quota.
pub(super) async fn build_changes(
    writes: &[PendingWrite<'_>],
    states: &[LogState],
    plan: &mut dyn TransactionPlan,
) -> DriveResult<Vec<Option<Change>>> {
    let own_count = writes.iter().take_while(|write| write.origin != WriteOrigin::Repetition).count();
    let repetitions = writes.iter().zip(states).skip(own_count).map(|(write, state)| write.build_repetition(state));
    let (versions, repetitions) = join(plan.build_versions(&states[..own_count]), try_join_all(repetitions)).await;
    let (versions, repetitions) = (versions?, repetitions?);
    writes[0].reserve_quota(compute_growth(&states[..own_count], &versions)).await?;
    let changes =
        versions.into_iter().enumerate().map(|(index, version)| Some((version, plan.wait_for_receipts(index))));
    Ok(changes.chain(repetitions).collect())
}

impl Part<'_> {
    /// Commits the intent or the guard of this part. `sender` gets the slot of its first proposal, if that is fast.
    async fn commit_intent(&self, primary: &LogState, sender: PositionSender) -> Result<Committed, AttemptError> {
        let (namespace, mut sender) = (self.write.namespace, Some(sender));
        let request_id =
            if self.is_call { self.write.request_id } else { RequestId(namespace.environment.generate_bytes()) };
        let (primary, primary_slot) = (primary.file_key, primary.head_slot + 1);
        let mut commit = self.begin_commit(request_id).await?.with_parent_intent(self.is_call);
        loop {
            let state = match self.prepare_commit(&mut commit).await? {
                ControlFlow::Continue(state) => state,
                ControlFlow::Break(committed) => {
                    // An earlier call with the same request ID may have a record, which excludes this one.
                    let transaction = committed.record.get_intent().map(|intent| &intent.entry.transaction);
                    let is_own = !self.is_call || transaction == Some(&self.transaction);
                    return is_own.then_some(committed).ok_or(AttemptError::Aborted);
                }
            };
            let draft = state.and_then(|state| {
                let (mut entries, receipts) = self.seal_entries(&state, request_id)?;
                let fast_sender = sender.take().filter(|_| state.fast_voters.is_some());
                let (file_key, slot) = (state.file_key, state.head_slot + 1);
                let request_id = if self.is_call { request_id.derive_intent_id() } else { request_id };
                fast_sender.map(|sender| sender.send(Prerequisite { file_key, slot, request_id }));
                Ok(match entries.pop().map(|entry| Box::new(Intent { primary, primary_slot, entry, parent: None })) {
                    Some(intent) if self.is_call => Draft::RequestIntent { intent, receipts },
                    Some(intent) => Draft::Intent { intent, receipts },
                    None => Draft::Guard(primary, primary_slot),
                })
            });
            self.propose_draft(&mut commit, draft).await?;
        }
    }

    /// Commits the primary record. Only its first fast proposal, which has `prerequisites`, may precede `intents`.
    async fn commit_primary(
        &self,
        mut prerequisites: Vec<Prerequisite>,
        intents: &SharedIntents<'_>,
    ) -> Result<Committed, AttemptError> {
        let (request_id, mut has_proposed) = (self.write.request_id, false);
        let convert_error = |error: AttemptError, has_proposed| match has_proposed {
            true => error,
            false => error.without_primary(self.write),
        };
        let mut commit = self.begin_commit(request_id).await?;
        loop {
            let state = match self.prepare_commit(&mut commit).await? {
                ControlFlow::Continue(state) => state,
                ControlFlow::Break(committed) => return Ok(committed),
            };
            if intents.peek().is_some() || !state.as_ref().is_ok_and(|state| state.fast_voters.is_some()) {
                prerequisites.clear();
            }
            if prerequisites.is_empty() {
                intents.clone().await.map_err(|error| convert_error(error, has_proposed))?;
            }
            commit.set_prerequisites(std::mem::take(&mut prerequisites));
            let entries = state.and_then(|state| self.seal_entries(&state, request_id));
            let draft = entries.map(|(mut entries, receipts)| match entries.len() {
                1 => self.write.build_entry_draft(entries.remove(0), receipts),
                _ => Draft::Write { entries, receipts },
            });
            has_proposed |= draft.is_ok();
            // After the refusal of a prerequisite, the record that has left can never be decided.
            try_join(
                self.propose_draft(&mut commit, draft),
                intents.clone().map_err(|it| convert_error(it, has_proposed)),
            )
            .await?;
        }
    }

    async fn begin_commit(&self, request_id: RequestId) -> DriveResult<Commit<'_>> {
        let (namespace, request) = (self.write.namespace, CommitRequest { request_id, ..self.write.build_request() });
        let commit = namespace.consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await;
        self.write.attach_claims(commit.map_err(|error| namespace.convert_consensus_error(error))?)
    }

    /// Returns the result of `commit`, or else the state on which its next draft builds.
    async fn prepare_commit(
        &self,
        commit: &mut Commit<'_>,
    ) -> DriveResult<ControlFlow<Committed, Result<LogState, AttemptError>>> {
        let context =
            match commit.prepare().await.map_err(|error| self.write.namespace.convert_consensus_error(error))? {
                Step::Build(context) => context,
                Step::Committed(committed) => return Ok(ControlFlow::Break(committed)),
            };
        let path_check = self.write.check_proposal(commit, context.fast_voters.is_some()).await;
        Ok(ControlFlow::Continue(self.write.load_state(path_check, &context).await.map_err(AttemptError::from)))
    }

    async fn propose_draft(
        &self,
        commit: &mut Commit<'_>,
        draft: Result<Draft, AttemptError>,
    ) -> Result<(), AttemptError> {
        let result = commit.propose_during(draft, self.receipts.clone().map(|content| content.is_some())).await;
        result.map_err(|error| self.write.namespace.convert_commit_error(error))
    }

    /// Returns whether `state` is the base and one record without a version, such as the no-op with which a server settles
    /// an earlier intent. Those of a large transaction would otherwise abort each attempt of the next.
    ///
    /// A receipt is usable in two slots. An unconditional write may have requested it before its base was decided.
    fn may_skip_slot(&self, state: &LogState) -> bool {
        let get_etag = |state: &LogState| state.current.as_ref().map(FileVersion::get_etag);
        self.base.head_slot + 1 == state.head_slot
            && (get_etag(state), state.history_epoch) == (get_etag(self.base), self.base.history_epoch)
            && (self.new_version.iter().all(|it| it.content.receipts.is_empty()) || !self.write.is_unconditional())
    }

    /// Returns the entries of this part and their receipts. A guard has none.
    fn seal_entries(
        &self,
        state: &LogState,
        request_id: RequestId,
    ) -> Result<(Vec<Entry>, Vec<Signature>), AttemptError> {
        let is_intent = request_id != self.write.request_id;
        // Content that names voters has been sent to those only.
        let has_other_voters =
            state.fast_voters.as_ref().zip(self.base.fast_voters.as_ref()).is_some_and(|(new, old)| new != old);
        // The writes below a moved directory add grants to it, which must not abort the move.
        let has_same_base = state.head_slot == self.base.head_slot
            || is_intent && self.may_skip_slot(state)
            || is_intent
                && state.get_version() == self.base.get_version()
                && state.current.as_ref().is_some_and(|it| it.get_directory_id().is_some());
        if !has_same_base || state.key_version != self.base.key_version || has_other_voters {
            return Err(AttemptError::Aborted);
        }
        let (namespace, mut state, mut entries, mut receipts) =
            (self.write.namespace, state.clone(), Vec::new(), Vec::new());
        let Some(new_version) = &self.new_version else { return Ok((entries, receipts)) };
        for &saved_ns in &self.saved_times {
            let is_last = entries.len() + 1 == self.saved_times.len();
            let request_id = if is_last { request_id } else { RequestId(namespace.environment.generate_bytes()) };
            let new_version = NewVersion { saved_ns: Some(saved_ns), ..new_version.clone() };
            let version = namespace.seal_version(&state, &new_version, request_id, self.write.get_fingerprint())?;
            let mut entry = Entry { ancestry: self.write.build_ancestry(), ..version.entry.clone() };
            if let Some(transaction) = self.transaction.clone().filter(|_| is_last) {
                entry = entry.into_part(transaction, state.current.as_ref().map(|base| &base.entry));
            }
            entries.push(entry);
            receipts.extend(new_version.content.receipts);
            state.current = Some(version);
            state.lease_epoch += u64::from(self.write.options.lease_epoch.is_none());
        }
        Ok((entries, receipts))
    }
}
