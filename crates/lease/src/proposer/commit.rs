//! A commit: its attempts, and the outcome that it may report.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{KeyVersion, Slot};
use meshdrive_core::record::SignedRecord;

use super::Retry;
use super::accept::{Decision, Durability};
use super::locks::{LogLock, QueueWait};
use super::prepare::{Prepared, Purpose};
use super::replication::get_required_replica_count;
use super::retry::MAX_TIMEOUT;
use super::view::QuorumView;
use crate::messages::{Proposal, Rejection};
use crate::{
    BuildContext, CommitError, CommitRequest, Committed, Consensus, ConsensusError, Draft, LeaseClaim, RecordBuilder,
};

/// This many attempts begin no turn if their base is stale. A distant proposer's first 2 ballots are often overtaken on
/// their way. Later attempts may have to complete another peer's record, which needs a turn.
const MAX_ATTEMPTS_WITHOUT_TURN: u32 = 3;

/// Why one attempt of a commit has no result.
enum Failure<E> {
    Rejected(Rejection),
    Refused(CommitError<E>),
}

impl<E> From<Rejection> for Failure<E> {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl<E> From<ConsensusError> for Failure<E> {
    fn from(error: ConsensusError) -> Self {
        Self::Refused(error.into())
    }
}

struct ClosureBuilder<F>(F);

#[async_trait]
impl<E: Send, F: FnMut(&BuildContext) -> Result<Draft, E> + Send> RecordBuilder for ClosureBuilder<F> {
    type Error = E;

    async fn build_draft(&mut self, context: &BuildContext) -> Result<Draft, E> {
        self.0(context)
    }
}

impl Consensus {
    /// Appends the record that `builder` derives from the head, unless the log has the request ID already.
    ///
    /// Without contention it takes two round trips. Commits of one peer to one log run one after another.
    pub async fn commit<B: RecordBuilder>(
        &self,
        request: CommitRequest,
        builder: &mut B,
    ) -> Result<Committed, CommitError<B::Error>> {
        self.commit_in_order(request, QueueWait::WhileProgressing, builder).await
    }

    /// Like [`Self::commit`], but `queue_wait` bounds the wait for this peer's earlier commits.
    pub async fn commit_in_order<B: RecordBuilder>(
        &self,
        request: CommitRequest,
        queue_wait: QueueWait,
        builder: &mut B,
    ) -> Result<Committed, CommitError<B::Error>> {
        let lock = self.commit_locks.get_lock(request.log);
        let guard = lock.acquire_guard(&self.environment, request.timeout.min(MAX_TIMEOUT), queue_wait).await;
        let (_guard, timeout) = guard.map_err(|error| {
            ConsensusError::Unavailable(format!("earlier commits of this peer occupy the log: {error}"))
        })?;
        let retry = Retry::new(self, timeout);
        let mut commit = Commit {
            consensus: self,
            lock: &lock,
            request,
            retry,
            open_slot: None,
            build_count: 0,
            sent_key_version: None,
        };
        // Boxed, because callers nest this future several levels deep.
        let result = Box::pin(commit.run_attempts(builder)).await;
        match result {
            Err(CommitError::Consensus(ConsensusError::OutcomeUnknown)) => _ = self.metrics.unknown_outcomes.inc(),
            Err(CommitError::Consensus(ConsensusError::Unavailable(_))) => {}
            _ => lock.record_progress(self.environment.get_time()),
        }
        result
    }

    /// Like [`Self::commit`], for a builder that does not wait.
    pub async fn commit_with<E: Send>(
        &self,
        request: CommitRequest,
        build: impl FnMut(&BuildContext) -> Result<Draft, E> + Send,
    ) -> Result<Committed, CommitError<E>> {
        self.commit(request, &mut ClosureBuilder(build)).await
    }
}

struct Commit<'a> {
    consensus: &'a Consensus,
    lock: &'a LogLock<'a>,
    request: CommitRequest,
    retry: Retry<'a>,
    /// The slot for which a record of this call has left the peer, until the slot is known to hold another.
    open_slot: Option<Slot>,
    build_count: u32,
    sent_key_version: Option<KeyVersion>,
}

impl Commit<'_> {
    async fn run_attempts<B: RecordBuilder>(&mut self, builder: &mut B) -> Result<Committed, CommitError<B::Error>> {
        let (record, mut decision) = loop {
            let refusal = match self.run_attempt(builder).await {
                Ok(result) => break result,
                Err(Failure::Refused(refusal)) => refusal,
                Err(Failure::Rejected(rejection)) => match self.retry.wait_after(rejection).await {
                    Ok(()) => continue,
                    Err(rejection) => ConsensusError::from(rejection).into(),
                },
            };
            break self.settle_open_slot().await.or(Err(ConsensusError::OutcomeUnknown))?.ok_or(refusal)?;
        };
        let Decision { head, replicas } = &mut decision;
        self.consensus.add_replicas(head, replicas, stream::pending().boxed(), self.retry.get_remaining_time()).await;
        if replicas.len() < get_required_replica_count(self.request.log) {
            return Err(ConsensusError::OutcomeUnknown.into());
        }
        Ok(Committed { record, head: decision.head, replicas: decision.replicas.into_iter().collect() })
    }

    /// Decides the open slot, and returns the request's record if the log then has it.
    ///
    /// Rejections prove nothing about a record that has left: one vote is enough for another proposer to complete it.
    async fn settle_open_slot(&mut self) -> Result<Option<(SignedRecord, Decision)>, Rejection> {
        let Some(slot) = self.open_slot else { return Ok(None) };
        let CommitRequest { log, request_id, .. } = self.request;
        self.consensus.decide_slot(log, slot, &mut self.retry).await?;
        // This peer has a head at or after the slot now, so the lookup covers the slot.
        let view = self.consensus.read_quorum(log, vec![request_id], &mut self.retry).await?;
        Ok(self.find_result(&view))
    }

    fn find_result(&self, view: &QuorumView) -> Option<(SignedRecord, Decision)> {
        let record = view.find_request(self.request.request_id)?;
        Some((record.clone(), Decision { head: view.head.clone()?, replicas: BTreeSet::new() }))
    }

    async fn run_attempt<B: RecordBuilder>(
        &mut self,
        builder: &mut B,
    ) -> Result<(SignedRecord, Decision), Failure<B::Error>> {
        let (consensus, CommitRequest { log, request_id, claim, .. }) = (self.consensus, &self.request);
        let request_ids = [&[*request_id], &self.request.batched_request_ids[..]].concat();
        let needs_turn = self.open_slot.is_some() || self.retry.failure_count >= MAX_ATTEMPTS_WITHOUT_TURN;
        let base_version = builder.get_base_version().filter(|_| !needs_turn);
        let purpose = Purpose { log: *log, claim: *claim, request_ids, target_slot: None, base_version };
        let prepared = consensus.prepare_ballot(&purpose, &self.retry).await?;
        if let Some(result) = self.find_result(&prepared.view) {
            return Ok(result);
        }
        if !prepared.is_promised {
            return Err(self.explain_missing_promises(prepared).await);
        }
        self.open_slot.take_if(|slot| *slot <= prepared.view.get_head_slot());
        if let Some(proposal) = consensus.select_vote(&prepared, &self.retry).await? {
            consensus.propose_record(prepared, proposal, Durability::Quorum, &self.retry).await?;
            return Err(Rejection::Outdated.into());
        }
        self.check_claim(&prepared)?;
        consensus.check_server_count(self.request.log)?;
        let proposal = self.build_proposal(&prepared, builder).await?;
        (self.open_slot, self.sent_key_version) = (Some(proposal.record.slot), Some(proposal.record.key_version));
        let decision = consensus.propose_record(prepared, proposal, Durability::Replicas, &self.retry).await?;
        Ok((decision.head.signed.clone(), decision))
    }

    /// Some acceptors saw a live lease. That refuses the commit only if their answers show the log's current state.
    async fn explain_missing_promises<E>(&mut self, prepared: Prepared<'_>) -> Failure<E> {
        self.consensus.send_missing_head(&prepared.view);
        if let Some(slot) = prepared.view.find_undecided_slot() {
            // The slot may hold the release, or an earlier attempt of this request.
            drop(prepared);
            let result = self.consensus.decide_slot(self.request.log, slot, &mut self.retry).await;
            return result.err().unwrap_or(Rejection::Outdated).into();
        }
        match self.check_claim(&prepared) {
            Err(error) if prepared.view.is_after_head() => error.into(),
            _ => Rejection::Outdated.into(),
        }
    }

    fn check_claim(&self, prepared: &Prepared) -> Result<(), ConsensusError> {
        let lease = prepared.view.get_live_lease();
        match self.request.claim {
            LeaseClaim::Unleased => lease.map_or(Ok(()), |lease| Err(ConsensusError::LeaseHeld(lease))),
            LeaseClaim::Held(epoch) => {
                let is_held = prepared.is_lease_held(epoch, self.consensus.environment.peer_id);
                is_held.then_some(()).ok_or(ConsensusError::StaleLease(epoch))
            }
            LeaseClaim::Ignored => Ok(()),
        }
    }

    async fn build_proposal<B: RecordBuilder>(
        &mut self,
        prepared: &Prepared<'_>,
        builder: &mut B,
    ) -> Result<Arc<Proposal>, Failure<B::Error>> {
        let (consensus, head) = (self.consensus, &prepared.view.head);
        let head_epoch = head.as_ref().map_or(0, |head| head.lease_epoch);
        let context = BuildContext {
            head: head.clone(),
            entry: consensus.settle_entry(head.as_deref(), self.retry.get_remaining_time()).await?,
            roster: prepared.roster.clone(),
            lease_epoch: head_epoch + u64::from(self.request.claim == LeaseClaim::Unleased),
            decided_batched: self.list_decided_entries(&prepared.view),
            attempt: self.build_count,
            sent_key_version: self.sent_key_version,
        };
        self.build_count += 1;
        let start_time = consensus.environment.get_time();
        let draft = self.lock.run_builder(&consensus.environment, builder.build_draft(&context)).await;
        self.retry.extend_deadline(consensus.environment.get_time() - start_time);
        let draft = draft.map_err(|error| Failure::Refused(CommitError::Refused(error)))?;
        if consensus.roster.get_roster().key_version != prepared.roster.key_version {
            // Nothing sealed under the superseded key has to leave this peer.
            return Err(Rejection::Outdated.into());
        }
        let CommitRequest { request_id, claim, .. } = self.request;
        let proposal = consensus.build_proposal(prepared, context.entry, (request_id, claim), draft)?;
        let is_decided = |entry: &&Entry| prepared.view.find_request(entry.request_id).is_some();
        if let Some(entry) = proposal.record.list_new_entries().into_iter().find(is_decided) {
            return Err(ConsensusError::Forbidden(format!("request {} is decided already", entry.request_id)).into());
        }
        Ok(proposal)
    }

    fn list_decided_entries(&self, view: &QuorumView) -> Vec<Entry> {
        let find_entry = |&request_id| {
            let entries = view.find_request(request_id)?.list_new_entries();
            entries.into_iter().find(|entry| entry.request_id == request_id).cloned()
        };
        self.request.batched_request_ids.iter().filter_map(find_entry).collect()
    }
}
