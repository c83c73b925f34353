//! The acceptor's side of the first phase: promises, and reads without a ballot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::EventListener;
use meshdrive_core::certificate::{CertifiedRecord, IncarnationVector};
use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::{LogId, SignedRecord};

use super::AdmittedShard;
use super::promises::MAX_TURN_DURATION;
use crate::consensus::{get_record, get_slot};
use crate::history::list_request_ids;
use crate::messages::{Envelope, LogView, Outcome, Prepare, ReadLog, Rejection, RequiredState};
use crate::validation::require;
use crate::{Consensus, LeaseClaim, MAX_BATCHED_REQUESTS};

/// A Prepare waits for its turn at least this long, which covers two resend intervals. The ballots of proposers that
/// have stopped resending therefore leave the queue together, instead of blocking it for one turn each.
const MIN_WAIT_TIMEOUT: Duration = Duration::from_millis(2250);

impl Consensus {
    pub(super) fn handle_read(&self, request: &Envelope<ReadLog>) -> Outcome<LogView> {
        self.check_log_shard(request.body.log, request.shard)?;
        let shard = self.admit_request(request, RequiredState::Active)?;
        let (view, _) = self.read_view(&shard, &request.body)?;
        Ok((shard.incarnations, view))
    }

    pub(super) async fn handle_prepare(&self, request: Envelope<Prepare>) -> Outcome<LogView> {
        let (log, ballot) = (request.body.read.log, request.body.ballot);
        self.check_log_shard(log, request.shard)?;
        require!(ballot.generation == request.generation, "the ballot belongs to another generation");
        let (incarnations, view) = match self.try_promise(&request)? {
            Some(answer) => answer,
            None => {
                self.lock_shard(request.shard).0.promises.add_waiter(log, ballot)?;
                let timeout = request.body.turn_duration.clamp(MIN_WAIT_TIMEOUT, MAX_TURN_DURATION);
                let result = self.environment.run_with_timeout(timeout, self.wait_for_turn(&request)).await;
                self.lock_shard(request.shard).0.promises.remove_waiter(log, ballot);
                result.map_err(Rejection::from_transient)??
            }
        };
        if view.is_promised {
            self.acceptor.promise_bounds.get_bound(request.shard).sync_counter(ballot.counter).await?;
        }
        Ok((incarnations, view))
    }

    async fn wait_for_turn(&self, request: &Envelope<Prepare>) -> Outcome<LogView> {
        loop {
            let (listener, timeout) = self.watch_queue(request)?;
            if let Some(answer) = self.try_promise(request)? {
                return Ok(answer);
            }
            // The timeout is the end of the current turn, which is a change like any other.
            let _ = self.environment.run_with_timeout(timeout, listener).await;
        }
    }

    fn watch_queue(&self, request: &Envelope<Prepare>) -> Result<(EventListener, Duration), Rejection> {
        let (state, _) = self.lock_shard(request.shard);
        let (listener, turn_deadline) = state
            .promises
            .watch_queue(request.body.read.log, request.body.ballot)
            .ok_or_else(|| state.promises.build_rejection())?;
        let remaining = self.environment.get_remaining_time(turn_deadline);
        Ok((listener, if remaining.is_zero() { MAX_TURN_DURATION } else { remaining }))
    }

    /// Returns `None` while the ballot has to wait for its turn.
    fn try_promise(&self, request: &Envelope<Prepare>) -> Result<Option<(IncarnationVector, LogView)>, Rejection> {
        let Prepare { ref read, ballot, claim, turn_duration, target_slot, base_version } = request.body;
        let mut shard = self.admit_request(request, RequiredState::Active)?;
        if shard.state.promises.is_abandoned(ballot) {
            return Err(Rejection::Outdated);
        }
        let now = self.environment.get_time();
        let is_reached = target_slot.is_some_and(|slot| self.get_head_slot(read.log) >= slot);
        if !is_reached && shard.state.promises.is_blocked(read.log, ballot, now) {
            return Ok(None);
        }
        let (mut view, head) = self.read_view(&shard, read)?;
        if !is_reached && !is_excluded_by_lease(claim, &view) {
            // A slow acceptor may get a Prepare after its certificate. Nothing would end that turn.
            let is_late = head.as_ref().is_some_and(|head| ballot <= head.ballot);
            let mut records = view.votes.iter().map(|vote| &*vote.proposal.record).chain(get_record(&head));
            let is_stale = base_version.is_some_and(|version| records.any(|record| record.get_version() > version));
            let turn_duration = if is_late || is_stale { Duration::ZERO } else { turn_duration };
            shard.state.promises.promise_ballot(read.log, ballot, turn_duration, now)?;
            view.is_promised = true;
        }
        Ok(Some((shard.incarnations, view)))
    }

    /// Returns the state of a log, and its head.
    ///
    /// A record moves from the votes to the head and then to the history, also during this call. Reading them in that
    /// order cannot miss it.
    fn read_view(
        &self,
        shard: &AdmittedShard,
        read: &ReadLog,
    ) -> Result<(LogView, Option<Arc<CertifiedRecord>>), Rejection> {
        let id_count = read.request_ids.len();
        require!(id_count <= MAX_BATCHED_REQUESTS + 1, "{id_count} request IDs exceed the limit of one commit");
        let mut votes = shard.state.votes.list_log_votes(read.log);
        let head = self.get_head(read.log);
        let head_slot = get_slot(&head);
        votes.retain(|vote| vote.proposal.record.slot > head_slot);
        let (timers, now) = (&self.acceptor.lease_timers, self.environment.get_time());
        let lease_remaining = head.as_ref().map(|head| timers.get_remaining_time(head, shard.ready_time, now));
        let view = LogView {
            head_slot,
            head: head.clone().filter(|_| head_slot > read.known_slot && read.log != LogId::Roster),
            signed_vote: votes.first().and_then(|vote| shard.state.votes.get_signature(vote.get_position())),
            votes,
            request_records: head.iter().flat_map(|head| self.find_requests(&head.signed, &read.request_ids)).collect(),
            lease_epoch: head.as_ref().map_or(0, |head| head.lease_epoch),
            lease_remaining: lease_remaining.unwrap_or_default(),
            is_promised: false,
            highest_counter: shard.state.promises.get_highest_counter(),
        };
        Ok((view, head))
    }

    /// Returns the decided records that have one of `request_ids`, in the log of `head`.
    fn find_requests(&self, head: &SignedRecord, request_ids: &[RequestId]) -> Vec<SignedRecord> {
        let head_ids = list_request_ids(head);
        let find_record = |request_id: &RequestId| match head.log {
            _ if head_ids.contains(request_id) => Some(head.clone()),
            LogId::File(file_key) if head.slot > 1 => self.history.find_request(file_key, *request_id),
            LogId::Roster => self.roster.find_request(*request_id).map(|record| record.signed.clone()),
            // A cutover repeats its predecessors, so its proposer needs no lookup.
            LogId::File(_) | LogId::Control(_) => None,
        };
        let records: BTreeMap<Slot, SignedRecord> =
            request_ids.iter().filter_map(find_record).map(|record| (record.slot, record)).collect();
        records.into_values().collect()
    }
}

fn is_excluded_by_lease(claim: LeaseClaim, view: &LogView) -> bool {
    let is_other_lease = match claim {
        LeaseClaim::Unleased => true,
        LeaseClaim::Held(epoch) => epoch < view.lease_epoch,
        LeaseClaim::Ignored => false,
    };
    is_other_lease && !view.lease_remaining.is_zero()
}
