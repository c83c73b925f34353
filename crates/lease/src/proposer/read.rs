//! Linearizable reads, and the completion of undecided slots.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::LogId;

use super::Retry;
use super::accept::Durability;
use super::prepare::{Prepared, Purpose};
use super::view::QuorumView;
use crate::consensus::get_slot;
use crate::messages::{Proposal, ReadLog, Rejection};
use crate::{Consensus, ConsensusError, Draft, LatestState, LeaseClaim, LiveLease};

/// What to do with a slot in which a quorum of promises shows no usable vote.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EmptySlot {
    /// Leave it. It was not decided before the call.
    Skip,
    /// Decide a no-op, so that no record still in flight can take it.
    Fill,
}

impl Consensus {
    /// Returns the current state of `log`, and stores its head and the quorum's newest roster on this peer.
    ///
    /// It takes one round trip and disturbs no writer, unless it finds an undecided vote.
    pub async fn read_latest(&self, log: LogId, timeout: Duration) -> Result<LatestState, ConsensusError> {
        Ok(self.read_latest_state(log, &mut Retry::new(self, timeout)).await?)
    }

    /// Decides `slot` of `log`, with a no-op if it has no usable vote. The slot before it must be decided.
    pub async fn fill_slot(&self, log: LogId, slot: Slot, timeout: Duration) -> Result<(), ConsensusError> {
        Ok(self.decide_slot(log, slot, &mut Retry::new(self, timeout)).await?)
    }

    /// Returns the live lease that a quorum shows, and fetches that quorum's newest roster. It takes one round trip
    /// even on a busy log, because it ignores undecided slots. So unlike [`Self::read_latest`] it is not linearizable.
    pub async fn peek_lease(&self, log: LogId, timeout: Duration) -> Result<Option<LiveLease>, ConsensusError> {
        Ok(self.read_quorum(log, Vec::new(), &mut Retry::new(self, timeout)).await?.get_live_lease())
    }

    pub(super) async fn read_latest_state(&self, log: LogId, retry: &mut Retry<'_>) -> Result<LatestState, Rejection> {
        let mut view = self.read_quorum(log, Vec::new(), retry).await?;
        if let Some(slot) = view.find_undecided_slot() {
            self.complete_slot(log, slot, retry).await?;
            view.head = self.get_head(log);
        }
        Ok(LatestState { lease: view.get_live_lease(), head: view.head })
    }

    pub(super) async fn read_quorum(
        &self,
        log: LogId,
        request_ids: Vec<RequestId>,
        retry: &mut Retry<'_>,
    ) -> Result<QuorumView, Rejection> {
        let known_head = self.get_head(log);
        let request = ReadLog { log, known_slot: get_slot(&known_head), request_ids };
        loop {
            let answers = self.call_quorum(&self.get_log_group(log)?, &request, retry.get_remaining_time()).await;
            match answers.and_then(|answers| self.merge_answers(log, known_head.clone(), answers)) {
                Ok(view) => return Ok(view),
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
    }

    /// Advances this peer's head to every slot up to `slot` that was decided before this call.
    pub(crate) async fn complete_slot(&self, log: LogId, slot: Slot, retry: &mut Retry<'_>) -> Result<(), Rejection> {
        Box::pin(self.advance_head(log, slot, EmptySlot::Skip, retry)).await
    }

    /// Advances this peer's head to at least `slot`.
    pub(crate) async fn decide_slot(&self, log: LogId, slot: Slot, retry: &mut Retry<'_>) -> Result<(), Rejection> {
        Box::pin(self.advance_head(log, slot, EmptySlot::Fill, retry)).await
    }

    async fn advance_head(
        &self,
        log: LogId,
        slot: Slot,
        empty_slot: EmptySlot,
        retry: &mut Retry<'_>,
    ) -> Result<(), Rejection> {
        while self.get_head_slot(log) < slot {
            match self.decide_next_slot(log, slot, empty_slot, retry).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
        Ok(())
    }

    /// Runs one ballot toward `target_slot`. Returns `false` if it skipped an empty slot.
    async fn decide_next_slot(
        &self,
        log: LogId,
        target_slot: Slot,
        empty_slot: EmptySlot,
        retry: &Retry<'_>,
    ) -> Result<bool, Rejection> {
        let claim = LeaseClaim::Ignored;
        let purpose =
            Purpose { log, claim, request_ids: Vec::new(), target_slot: Some(target_slot), base_version: None };
        let prepared = self.prepare_ballot(&purpose, retry).await?;
        let head_slot = prepared.view.get_head_slot();
        if head_slot >= target_slot {
            self.send_missing_head(&prepared.view);
            return Ok(true);
        }
        if !prepared.is_promised {
            return Err(Rejection::Outdated);
        }
        let proposal = match self.select_vote(&prepared, retry).await? {
            Some(proposal) => proposal,
            None if empty_slot == EmptySlot::Skip => return Ok(false),
            None if head_slot + 1 < target_slot => {
                return Err(Rejection::Forbidden(format!(
                    "slot {target_slot} does not follow the head, slot {head_slot}"
                )));
            }
            None => self.build_noop(&prepared, retry).await?,
        };
        self.propose_record(prepared, proposal, Durability::Quorum, retry).await?;
        Ok(true)
    }

    /// Returns a record that fills the next slot and changes nothing.
    pub(super) async fn build_noop(
        &self,
        prepared: &Prepared<'_>,
        retry: &Retry<'_>,
    ) -> Result<Arc<Proposal>, Rejection> {
        let entry = self.settle_entry(prepared.view.head.as_deref(), retry.get_remaining_time()).await?;
        self.build_proposal(
            prepared,
            entry,
            (RequestId(self.environment.draw_bytes()), LeaseClaim::Ignored),
            Draft::Noop,
        )
    }
}
