//! Lease renewals.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{FileKey, LeaseEpoch};
use meshdrive_core::record::LogId;

use super::Proposer;
use super::accept::Durability;
use super::prepare::Purpose;
use crate::paxos::messages::{Rejection, Renew};
use crate::paxos::quorum::Group;
use crate::paxos::retry::Retry;
use crate::paxos::{ConsensusError, LeaseClaim};

impl Proposer {
    /// Restarts the lifetime of the live lease of `lease_epoch` at a quorum, and returns a head that has the lease.
    ///
    /// It takes one round trip and no disk write, unless acceptors have missed the acquisition or earlier renewals,
    /// or have restarted. Then it commits a no-op first.
    pub async fn renew_lease(
        &self,
        file_key: FileKey,
        lease_epoch: LeaseEpoch,
        timeout: Duration,
    ) -> Result<Arc<CertifiedRecord>, ConsensusError> {
        let mut retry = Retry::new(&self.environment, &self.metrics, timeout);
        loop {
            match Box::pin(self.attempt_renewal(Renew { file_key, lease_epoch, proof: None }, &retry)).await {
                Ok(Some(head)) => return Ok(head),
                Ok(None) => {
                    self.record_expiry(LogId::File(file_key), lease_epoch, retry.get_remaining_time()).await;
                    return Err(ConsensusError::StaleLease(lease_epoch));
                }
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
    }

    /// Returns `None` if the lease is stale.
    async fn attempt_renewal(
        &self,
        request: Renew,
        retry: &Retry<'_>,
    ) -> Result<Option<Arc<CertifiedRecord>>, Rejection> {
        let (log, epoch) = (LogId::File(request.file_key), request.lease_epoch);
        let known_head = self.logs.get_head(log).filter(|head| head.lease_epoch == epoch && head.lease.is_some());
        if known_head.is_some() && self.send_renewal(&self.client.get_log_group(log)?, &request, retry).await? {
            return Ok(known_head);
        }
        // A takeover may be under way at the acceptors whose timers have run out. A ballot completes or excludes it.
        let purpose = Purpose::new(log, LeaseClaim::Held(epoch));
        let prepared = self.prepare_ballot(&purpose, retry).await?;
        if prepared.is_promised
            && let Some(proposal) = self.select_vote(&prepared, retry).await?
        {
            self.propose_record(prepared, proposal, Durability::Quorum, retry).await?;
            return Err(Rejection::Outdated);
        }
        if !(prepared.is_promised && prepared.view.is_lease_held(epoch, self.environment.peer_id)) {
            return Ok(None);
        }
        // Only a decided slot excludes a takeover that has a vote outside this quorum.
        let (group, noop) = (prepared.ballot_guard.group.clone(), self.build_noop(&prepared, retry).await?);
        let head = self.propose_record(prepared, noop, Durability::Quorum, retry).await?.head;
        let is_renewed = self.send_renewal(&group, &Renew { proof: Some(head.clone()), ..request }, retry).await?;
        if is_renewed { Ok(Some(head)) } else { Err(Rejection::Outdated) }
    }

    /// Returns whether a quorum has renewed the lease.
    async fn send_renewal(&self, group: &Group, request: &Renew, retry: &Retry<'_>) -> Result<bool, Rejection> {
        let mut round = self.client.begin_round(group, request);
        let answers = round.collect_answers(|is_renewed| *is_renewed, group.quorum_size, retry.get_remaining_time());
        Ok(answers.await?.iter().all(|answer| answer.value))
    }
}
