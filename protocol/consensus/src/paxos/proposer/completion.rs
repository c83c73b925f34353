//! The completion of undecided slots.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::LogId;

use super::Proposer;
use super::accept::Durability;
use super::prepare::{Prepared, Purpose};
use crate::paxos::messages::{Proposal, Rejection};
use crate::paxos::retry::Retry;
use crate::paxos::{ConsensusError, Draft, LeaseClaim};

impl Proposer {
    /// Decides `slot` of `log`, with a no-op if it has no usable vote. The slot before it must be decided.
    pub async fn fill_slot(&self, log: LogId, slot: Slot, timeout: Duration) -> Result<(), ConsensusError> {
        Ok(self.decide_slot(log, slot, &mut Retry::new(&self.environment, &self.metrics, timeout)).await?)
    }

    /// Advances this peer's head to at least `slot`.
    pub(crate) async fn decide_slot(&self, log: LogId, slot: Slot, retry: &mut Retry<'_>) -> Result<(), Rejection> {
        while self.logs.get_head_slot(log) < slot {
            if let Err(rejection) = Box::pin(self.decide_next_slot(log, slot, retry)).await {
                retry.wait_after(rejection).await?;
            }
        }
        Ok(())
    }

    /// Runs one ballot toward `target_slot`.
    async fn decide_next_slot(&self, log: LogId, target_slot: Slot, retry: &Retry<'_>) -> Result<(), Rejection> {
        let purpose = Purpose { target_slot: Some(target_slot), ..Purpose::new(log, LeaseClaim::Ignored) };
        let prepared = self.prepare_ballot(&purpose, retry).await?;
        let head_slot = prepared.view.get_head_slot();
        if head_slot >= target_slot {
            self.reader.send_missing_head(&prepared.view);
            return Ok(());
        }
        if !prepared.is_promised {
            return Err(Rejection::Outdated);
        }
        let proposal = match self.select_vote(&prepared, retry).await? {
            Some(proposal) => proposal,
            None if head_slot + 1 < target_slot => {
                return Err(Rejection::Forbidden(format!(
                    "slot {target_slot} does not follow the head, slot {head_slot}"
                )));
            }
            None => self.build_noop(&prepared, retry).await?,
        };
        self.propose_record(prepared, proposal, Durability::Quorum, retry).await?;
        Ok(())
    }

    /// Returns a record that fills the next slot and changes nothing.
    pub(super) async fn build_noop(
        &self,
        prepared: &Prepared<'_>,
        retry: &Retry<'_>,
    ) -> Result<Arc<Proposal>, Rejection> {
        let entry = self.settle_entry(prepared.view.head.as_deref(), retry.get_remaining_time()).await?;
        self.build_proposal(
            &prepared.view,
            entry,
            (RequestId(self.environment.generate_bytes()), LeaseClaim::Ignored),
            Draft::Noop,
        )
    }
}
