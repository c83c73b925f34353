//! Decides the outcomes of intents.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::{Intent, LogId, RecordKind, SignedRecord};

use super::Proposer;
use crate::paxos::messages::Rejection;
use crate::paxos::reader::QuorumView;
use crate::paxos::retry::Retry;
use crate::paxos::{CommitRequest, ConsensusError};

/// How often a blocked proposer reads the primary log before it aborts the transaction. Each read takes a round trip,
/// and the transaction's owner needs about four.
const OUTCOME_READ_COUNT: u32 = 5;
/// The delay after each of those reads.
const OUTCOME_READ_DELAY: Duration = Duration::from_millis(40);
/// A primary that names more parts is not sent along, since each of those parts would carry it. Gossip delivers it, and
/// an acceptor that lacks it asks a quorum.
const MAX_SENT_PRIMARY_PARTS: usize = 8;

impl Proposer {
    /// Returns the head that shows an acceptor the outcome of the intent or guard in `head`, if there is one.
    pub(super) fn get_primary_head(&self, head: Option<&CertifiedRecord>) -> Option<Arc<CertifiedRecord>> {
        let primary = self.logs.get_head(LogId::File(head?.get_primary_position()?.0))?;
        let transaction = primary.entry.as_ref().and_then(|entry| entry.transaction.as_ref());
        transaction.is_none_or(|transaction| transaction.other_parts.len() <= MAX_SENT_PRIMARY_PARTS).then_some(primary)
    }

    /// Returns the current version of the log of `head`. An intent that stays undecided is aborted.
    ///
    /// The future is boxed because it is recursive: filling the primary slot settles that log's head too.
    pub(super) fn settle_entry<'a>(
        &'a self,
        head: Option<&'a CertifiedRecord>,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<Option<Entry>, Rejection>> {
        let entry = head.and_then(|head| head.entry.clone());
        if let Some(&RecordKind::Guard(primary, slot)) = head.map(|head| &head.kind) {
            return self.end_guard(LogId::File(primary), slot, timeout).map_ok(|()| entry).boxed();
        }
        let Some((record, intent)) = head.and_then(|head| Some((head, head.get_intent()?))) else {
            return std::future::ready(Ok(entry)).boxed();
        };
        async move {
            let is_committed = match self.decide_outcome(intent, timeout).await {
                // The seal of the horizon has settled the intents of all transactions that committed before it.
                Err(Rejection::Collected) => {
                    let retry = &mut Retry::new(&self.environment, &self.metrics, timeout);
                    let view = self.reader.read_quorum(record.log, Vec::new(), retry).await?;
                    (view.get_head_slot() == record.slot).then_some(false).ok_or(Rejection::Outdated)?
                }
                result => result?,
            };
            Ok(if is_committed { Some(intent.entry.clone()) } else { entry })
        }
        .boxed()
    }

    /// Returns whether the decided `intent` takes effect. If that stays open, it aborts the intent.
    pub async fn decide_intent(&self, intent: &Intent, timeout: Duration) -> Result<bool, ConsensusError> {
        Ok(self.decide_outcome(intent, timeout).await?)
    }

    /// Returns once `slot` of `log`, which a guard names, is decided. If it stays open, it is filled.
    async fn end_guard(&self, log: LogId, slot: Slot, timeout: Duration) -> Result<(), Rejection> {
        self.wait_for_own_commit(log, slot).await;
        let mut retry = Retry::new(&self.environment, &self.metrics, timeout);
        for _ in 0..OUTCOME_READ_COUNT {
            if !self.reader.is_slot_open(log, slot, &mut retry).await? {
                return Ok(());
            }
            self.environment.sleep(OUTCOME_READ_DELAY).await;
        }
        self.decide_slot(log, slot, &mut retry).await
    }

    /// Waits for `slot` of `log` while this peer commits to that log, but no longer than a quorum read would take.
    async fn wait_for_own_commit(&self, log: LogId, slot: Slot) {
        let round_trip = self.client.get_log_group(log).map(|group| group.round_trip).unwrap_or_default();
        let decision = self.commit_locks.wait_for_head(log, || self.logs.get_head_slot(log) >= slot);
        _ = self.environment.run_with_timeout(round_trip, decision).await;
    }

    async fn decide_outcome(&self, intent: &Intent, timeout: Duration) -> Result<bool, Rejection> {
        if intent.parent.is_none() {
            self.wait_for_own_commit(LogId::File(intent.primary), intent.primary_slot).await;
        }
        let (mut retry, mut read_count) = (Retry::new(&self.environment, &self.metrics, timeout), 0);
        loop {
            read_count += 1;
            match self.reader.trace_outcome(intent, &mut retry).await? {
                Ok(is_committed) => return Ok(is_committed),
                Err(_) if read_count < OUTCOME_READ_COUNT => self.environment.sleep(OUTCOME_READ_DELAY).await,
                Err((log, slot)) => self.decide_slot(log, slot, &mut retry).await?,
            }
        }
    }

    /// Returns the decided record of each request ID in `request` that has one and takes effect. Unlike a commit, it
    /// does not wait for this peer's other commits to the log.
    pub async fn find_requests(
        &self,
        request: &CommitRequest,
    ) -> Result<BTreeMap<RequestId, SignedRecord>, ConsensusError> {
        let mut retry = Retry::new(&self.environment, &self.metrics, request.timeout);
        loop {
            let mut view =
                Box::pin(self.reader.read_decided(request.log, request.list_request_ids(), &mut retry)).await?;
            if view.is_lookup_complete() {
                self.resolve_request_intents(&mut view, request, true, retry.get_remaining_time()).await?;
                let find_record = |request_id| Some((request_id, view.find_request(request_id)?.clone()));
                return Ok(request.list_request_ids().into_iter().filter_map(find_record).collect());
            }
            retry.wait_after(Rejection::Outdated).await?;
        }
    }

    /// Like [`Self::decide_outcome`]. After the retention of the primary record, only the head of `view` answers for it.
    async fn decide_past_outcome(
        &self,
        intent: &Intent,
        view: &QuorumView,
        timeout: Duration,
    ) -> Result<bool, Rejection> {
        match self.decide_outcome(intent, timeout).await {
            Err(Rejection::Collected) => {
                Ok(view.head.as_ref().and_then(|head| head.entry.as_ref()) == Some(&intent.entry))
            }
            result => result,
        }
    }

    /// Makes `view` show each intent of `request` that takes effect or, without `needs_effect`, that is decided.
    pub(super) async fn resolve_request_intents(
        &self,
        view: &mut QuorumView,
        request: &CommitRequest,
        needs_effect: bool,
        timeout: Duration,
    ) -> Result<(), Rejection> {
        let is_own = |intent: &Intent| request.list_request_ids().contains(&intent.entry.request_id);
        let records = view.iterate_request_records().filter(|record| record.get_request_intent().is_some_and(is_own));
        let records: BTreeMap<_, _> = records.map(|record| (record.slot, record.clone())).collect();
        for record in records.into_values() {
            if let Some(intent) = record.get_intent()
                && (!needs_effect || Box::pin(self.decide_past_outcome(intent, view, timeout)).await?)
            {
                view.request_intents.push(record);
            }
        }
        Ok(())
    }
}
