//! Records the expiry of a lease in its log. Timers are in memory, so a restart would otherwise revive the lease.

use std::time::Duration;

use meshdrive_core::ids::{LeaseEpoch, RequestId};
use meshdrive_core::record::LogId;

use super::Proposer;
use super::accept::Durability;
use super::prepare::Purpose;
use crate::paxos::messages::Rejection;
use crate::paxos::retry::Retry;
use crate::paxos::validation::is_same_member;
use crate::paxos::{Draft, LeaseClaim};

impl Proposer {
    /// Returns whether this peer's head of `log` has the lease of `epoch`, expired or not.
    pub(crate) fn has_lease_record(&self, log: LogId, epoch: LeaseEpoch) -> bool {
        self.logs.get_head(log).is_some_and(|head| head.lease_epoch == epoch && head.lease.is_some())
    }

    /// Precedes the refusal of a call under the lease of `epoch`, so that no later call under it succeeds.
    pub(super) async fn record_expiry(&self, log: LogId, epoch: LeaseEpoch, timeout: Duration) {
        let holder = self.logs.get_head(log).and_then(|head| head.lease).map(|lease| lease.holder);
        if holder.is_some_and(|holder| is_same_member(&self.roster.get_roster(), holder, self.environment.peer_id))
            && let Err(cause) = self.release_expired_lease(log, epoch, timeout).await
        {
            tracing::debug!(?log, epoch, %cause, "the acceptors will release the expired lease");
        }
    }

    /// Releases the lease of `epoch` if it has expired at a quorum, as a takeover requires. Otherwise it returns the
    /// remaining time of that lease. Only a server or a peer of the holder's member may do that.
    pub(crate) async fn release_expired_lease(
        &self,
        log: LogId,
        epoch: LeaseEpoch,
        timeout: Duration,
    ) -> Result<Option<Duration>, Rejection> {
        let mut retry = Retry::new(&self.environment, &self.metrics, timeout);
        while self.has_lease_record(log, epoch) {
            match Box::pin(self.attempt_release(log, epoch, &retry)).await {
                Ok(remaining_time) => return Ok(remaining_time),
                Err(rejection) => retry.wait_after(rejection).await?,
            }
        }
        Ok(None)
    }

    async fn attempt_release(
        &self,
        log: LogId,
        epoch: LeaseEpoch,
        retry: &Retry<'_>,
    ) -> Result<Option<Duration>, Rejection> {
        let purpose = Purpose {
            log,
            claim: LeaseClaim::Unleased,
            request_ids: Vec::new(),
            target_slot: None,
            base_version: None,
            needs_exclusive_period: false,
            is_forwardable: false,
            fast_proposal: None,
            links: Vec::new(),
        };
        let prepared = self.prepare_ballot(&purpose, retry).await?;
        if prepared.view.head.as_ref().is_none_or(|head| head.lease_epoch != epoch || head.lease.is_none()) {
            return Ok(None);
        }
        if let Some(lease) = prepared.view.get_live_lease() {
            self.reader.send_missing_head(&prepared.view);
            return Ok(Some(lease.remaining));
        }
        if !prepared.is_promised {
            return Err(Rejection::Outdated);
        }
        if let Some(proposal) = self.select_vote(&prepared, retry).await? {
            self.propose_record(prepared, proposal, Durability::Quorum, retry).await?;
            return Err(Rejection::Outdated);
        }
        let entry = self.settle_entry(prepared.view.head.as_deref(), retry.get_remaining_time()).await?;
        let request = (RequestId(self.environment.generate_bytes()), LeaseClaim::Held(epoch));
        let release = self.build_proposal(&prepared.view, entry, request, Draft::Release)?;
        self.propose_record(prepared, release, Durability::Quorum, retry).await?;
        Ok(None)
    }
}
