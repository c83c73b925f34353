//! Reads logs from their acceptors. No read uses a ballot, so it needs no role and disturbs no writer.

mod history;
mod view;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::{Intent, LogId};
use meshdrive_roster::RosterStore;

pub use self::history::PastEntries;
pub use self::view::{LogBounds, QuorumView};
use crate::paxos::client::AcceptorClient;
use crate::paxos::history::History;
use crate::paxos::logs::{Logs, get_slot};
use crate::paxos::messages::{AcceptorRequest, AwaitSlot, LogView, ReadLog, Rejection};
use crate::paxos::metrics::Metrics;
use crate::paxos::retry::Retry;
use crate::paxos::{ConsensusError, LatestState, LiveLease};

/// Makes linearizable reads, and reads decided records.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    pub(crate) logs: Arc<Logs>,
    pub(crate) client: Arc<AcceptorClient>,
    pub(crate) history: Arc<History>,
    pub(crate) metrics: Metrics,
}

impl LogReader {
    /// Returns the current state of `log`, and stores its head and the quorum's newest roster on this peer.
    ///
    /// It takes one round trip, unless it finds an undecided vote.
    pub async fn read_latest(&self, log: LogId, timeout: Duration) -> Result<LatestState, ConsensusError> {
        let view =
            self.read_decided(log, Vec::new(), &mut Retry::new(&self.environment, &self.metrics, timeout)).await?;
        Ok(LatestState { lease: view.get_live_lease(), head: view.head })
    }

    /// Like [`Self::read_latest`], but only the entry and the marks of the stored head are current.
    ///
    /// It does not wait for an undecided grant. A new directory gets several in a row, while its first writes confirm it.
    pub async fn read_latest_entry(&self, log: LogId, timeout: Duration) -> Result<(), ConsensusError> {
        let retry = &mut Retry::new(&self.environment, &self.metrics, timeout);
        let view = self.read_quorum(log, Vec::new(), retry).await?;
        if let Some(slot) = view.find_undecided_slot().filter(|_| !view.has_only_undecided_grants()) {
            Box::pin(self.wait_for_slot(log, slot, &[], retry)).await?;
        }
        Ok(())
    }

    /// Returns the live lease that a quorum shows, and fetches that quorum's newest roster. It takes one round trip
    /// even on a busy log, because it waits only for undecided records with a lease.
    /// So unlike [`Self::read_latest`] it is not linearizable.
    pub async fn peek_lease(&self, log: LogId, timeout: Duration) -> Result<Option<LiveLease>, ConsensusError> {
        let retry = &mut Retry::new(&self.environment, &self.metrics, timeout);
        let mut view = self.read_quorum(log, Vec::new(), retry).await?;
        let records = view.iterate_undecided_votes().map(|vote| &vote.proposal.record);
        if let Some(slot) = records.filter(|record| record.lease.is_some()).map(|record| record.slot).max() {
            view = self.wait_for_slot(log, slot, &[], retry).await?;
        }
        Ok(view.get_live_lease())
    }

    /// Returns whether the transaction of `intent` has committed, or `None` if a slot that determines that is undecided.
    ///
    /// It is linearizable and never aborts the transaction. It fails if the deciding record is collected: the record after
    /// the intent then has the outcome.
    pub async fn read_intent_outcome(
        &self,
        intent: &Intent,
        timeout: Duration,
    ) -> Result<Option<bool>, ConsensusError> {
        Ok(self.read_outcome(intent, &mut Retry::new(&self.environment, &self.metrics, timeout)).await?)
    }

    pub(crate) async fn read_outcome(&self, intent: &Intent, retry: &mut Retry<'_>) -> Result<Option<bool>, Rejection> {
        Ok(self.trace_outcome(intent, retry).await?.ok())
    }

    /// Returns whether `intent` has taken effect, or else the undecided slot on which that depends.
    pub(crate) async fn trace_outcome(
        &self,
        intent: &Intent,
        retry: &mut Retry<'_>,
    ) -> Result<Result<bool, (LogId, Slot)>, Rejection> {
        let mut intent = Cow::Borrowed(intent);
        loop {
            let log = LogId::File(intent.primary);
            self.logs.wait_for_epoch(log, retry.get_remaining_time()).await?;
            if self.logs.get_head_slot(log) < intent.primary_slot {
                self.read_decided(log, Vec::new(), retry).await?;
            }
            let Some(head) = self.logs.get_head(log).filter(|head| head.slot >= intent.primary_slot) else {
                // The primary record continues the slot before it, so it can never be decided if that is lost.
                let is_lost = self.logs.get_head_slot(log) + 1 < intent.primary_slot;
                return Ok(if is_lost { Ok(false) } else { Err((log, intent.primary_slot)) });
            };
            if intent.is_aborted_by(&head) {
                return Ok(Ok(false));
            }
            let record = if head.slot == intent.primary_slot || intent.is_committed_by(&head) {
                Cow::Borrowed(&head.signed)
            } else {
                let record = match self.read_record(intent.primary, intent.primary_slot, retry).await {
                    // No record with a directory's entry is collected.
                    Err(Rejection::Collected) if intent.parent.is_some() => return Ok(Ok(false)),
                    result => result?,
                };
                let Some(record) = record else {
                    return Box::pin(self.recover_outcome(&intent, retry)).await.map(Ok);
                };
                Cow::Owned(record)
            };
            match intent.find_parent_intent(&record) {
                Some(parent) => intent = Cow::Owned(parent.clone()),
                None => return Ok(Ok(intent.is_committed_by(&record))),
            }
        }
    }

    /// Returns whether `slot` of `log` is undecided, and can still be decided. A slot after a lost one cannot.
    pub(crate) async fn is_slot_open(&self, log: LogId, slot: Slot, retry: &mut Retry<'_>) -> Result<bool, Rejection> {
        self.logs.wait_for_epoch(log, retry.get_remaining_time()).await?;
        if self.logs.get_head_slot(log) < slot {
            self.read_decided(log, Vec::new(), retry).await?;
        }
        Ok(self.logs.get_head_slot(log) + 1 == slot)
    }

    /// Returns a view with every slot of `log` that was decided before this call.
    pub(crate) async fn read_decided(
        &self,
        log: LogId,
        request_ids: Vec<RequestId>,
        retry: &mut Retry<'_>,
    ) -> Result<QuorumView, Rejection> {
        let view = self.read_quorum(log, request_ids.clone(), retry).await?;
        match view.find_undecided_slot() {
            Some(slot) => Box::pin(self.wait_for_slot(log, slot, &request_ids, retry)).await,
            None => Ok(view),
        }
    }

    /// Returns a view with every slot up to `slot` that was decided before this call.
    ///
    /// A vote may be part of a quorum, so it waits until the vote's proposer or its acceptor has decided the slot.
    pub(crate) async fn wait_for_slot(
        &self,
        log: LogId,
        slot: Slot,
        request_ids: &[RequestId],
        retry: &mut Retry<'_>,
    ) -> Result<QuorumView, Rejection> {
        loop {
            let build_request =
                |known_slot| AwaitSlot { read: ReadLog { log, known_slot, request_ids: request_ids.to_vec() }, slot };
            match self.ask_quorum(log, build_request, retry).await {
                Ok(view) if view.iterate_undecided_votes().all(|vote| vote.proposal.record.slot > slot) => {
                    return Ok(view);
                }
                Ok(_) => retry.wait_after(Rejection::Unavailable(format!("slot {slot} is still undecided"))).await?,
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
    }

    pub(crate) async fn read_quorum(
        &self,
        log: LogId,
        request_ids: Vec<RequestId>,
        retry: &mut Retry<'_>,
    ) -> Result<QuorumView, Rejection> {
        loop {
            let build_request = |known_slot| ReadLog { log, known_slot, request_ids: request_ids.clone() };
            match self.ask_quorum(log, build_request, retry).await {
                Ok(view) => return Ok(view),
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
    }

    /// Sends the acceptors of `log` the request that `build_request` derives from the slot of this peer's head.
    async fn ask_quorum<R: AcceptorRequest<Value = LogView> + Clone>(
        &self,
        log: LogId,
        build_request: impl FnOnce(Slot) -> R,
        retry: &Retry<'_>,
    ) -> Result<QuorumView, Rejection> {
        self.logs.wait_for_epoch(log, retry.get_remaining_time()).await?;
        let group = self.client.get_log_group(log)?;
        let known_head = self.logs.get_head_for(log, &group)?;
        let request = build_request(get_slot(&known_head));
        let answers = self.client.call_quorum(&group, &request, retry.get_remaining_time()).await?;
        self.merge_answers(&group, log, known_head, answers)
    }
}
