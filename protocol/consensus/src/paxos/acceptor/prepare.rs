//! The acceptor's side of the first phase: promises, and reads without a ballot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use event_listener::EventListener;
use meshdrive_core::certificate::{CertifiedRecord, IncarnationVector};
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{PeerId, RequestId, Slot};
use meshdrive_core::record::{LogId, SignedRecord};

use super::{Acceptor, AdmittedShard};
use crate::paxos::history::list_request_ids;
use crate::paxos::interface::MAX_EXCLUSIVE_DURATION;
use crate::paxos::logs::{get_record, get_slot};
use crate::paxos::messages::{
    AwaitSlot, Envelope, LogView, Outcome, Prepare, ReadLog, Rejection, RequiredState, require,
};
use crate::paxos::quorum::{MAX_RESEND_INTERVAL, RESEND_MARGIN};
use crate::paxos::{LeaseClaim, MAX_BATCHED_REQUESTS};

/// A Prepare waits for its exclusive period at least this long, which covers two resend intervals. The ballots of
/// proposers that have stopped resending therefore leave the queue together, instead of blocking it for one exclusive
/// period each.
const MIN_WAIT_TIMEOUT: Duration = MAX_RESEND_INTERVAL.saturating_mul(2).saturating_add(RESEND_MARGIN);
/// How long a read waits for the decision of a vote. Its sender then asks again.
const SLOT_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

impl Acceptor {
    pub(super) fn handle_read<R>(&self, request: &Envelope<R>, read: &ReadLog) -> Outcome<LogView> {
        self.check_log_shard(read.log, request.shard)?;
        let shard = self.admit_request(request, RequiredState::Active)?;
        let (view, _) = self.read_view(&shard, read)?;
        Ok((shard.incarnations, view))
    }

    /// Answers once no vote of this acceptor up to the awaited slot is undecided, or after [`SLOT_WAIT_TIMEOUT`].
    pub(super) async fn handle_await_slot(&self, request: Envelope<AwaitSlot>) -> Outcome<LogView> {
        let AwaitSlot { ref read, slot } = request.body;
        let is_pending = |answer: &Outcome<LogView>| {
            answer.as_ref().is_ok_and(|(_, view)| view.votes.iter().any(|vote| vote.proposal.record.slot <= slot))
        };
        let read_final_view = || Some(self.handle_read(&request, read)).filter(|answer| !is_pending(answer));
        let decision = wait_until(&self.get_shard(request.shard).head_changes, read_final_view);
        let answer = self.environment.run_with_timeout(SLOT_WAIT_TIMEOUT, decision).await;
        answer.unwrap_or_else(|_| self.handle_read(&request, read))
    }

    pub(super) async fn handle_prepare(&self, sender: PeerId, request: Envelope<Prepare>) -> Outcome<LogView> {
        let (log, ballot) = (request.body.read.log, request.body.ballot);
        self.check_ballot(sender, &request, log, ballot)?;
        self.check_contention(sender, &request)?;
        if request.body.claim == LeaseClaim::Overriding {
            require!(self.roster.check_current_admin(sender).is_ok(), "only an admin can break a lease");
        }
        let (incarnations, view) = match self.try_promise(&request)? {
            Some(answer) => answer,
            None => {
                self.lock_shard(request.shard).0.promises.add_waiter(log, ballot)?;
                let timeout = request.body.exclusive_duration.clamp(MIN_WAIT_TIMEOUT, MAX_EXCLUSIVE_DURATION);
                let result = self.environment.run_with_timeout(timeout, self.wait_for_exclusive_period(&request)).await;
                self.lock_shard(request.shard).0.promises.remove_waiter(log, ballot);
                result.map_err(Rejection::from_transient)??
            }
        };
        if view.is_promised {
            self.promise_bounds.get_bound(request.shard).sync_counter(ballot.counter).await?;
        }
        Ok((incarnations, view))
    }

    async fn wait_for_exclusive_period(&self, request: &Envelope<Prepare>) -> Outcome<LogView> {
        loop {
            let (listener, timeout) = self.watch_queue(request)?;
            if let Some(answer) = self.try_promise(request)? {
                return Ok(answer);
            }
            // The timeout is the end of the current exclusive period, which is a change like any other.
            let _ = self.environment.run_with_timeout(timeout, listener).await;
        }
    }

    fn watch_queue(&self, request: &Envelope<Prepare>) -> Result<(EventListener, Duration), Rejection> {
        let (state, _) = self.lock_shard(request.shard);
        state.contention.check_request(&request.body, self.environment.get_time())?;
        let (listener, exclusive_deadline) = state
            .promises
            .watch_queue(request.body.read.log, request.body.ballot)
            .ok_or_else(|| state.promises.build_rejection())?;
        let remaining = self.environment.get_remaining_time(exclusive_deadline);
        Ok((listener, if remaining.is_zero() { MAX_EXCLUSIVE_DURATION } else { remaining }))
    }

    /// Returns `None` while the ballot has to wait for its exclusive period.
    pub(super) fn try_promise(
        &self,
        request: &Envelope<Prepare>,
    ) -> Result<Option<(IncarnationVector, LogView)>, Rejection> {
        let Prepare { ref read, ballot, claim, exclusive_duration, target_slot, base_version, .. } = request.body;
        let mut shard = self.admit_request(request, RequiredState::Active)?;
        if shard.state.promises.is_abandoned(ballot) {
            return Err(Rejection::Outdated);
        }
        let now = self.environment.get_time();
        let is_reached = target_slot.is_some_and(|slot| self.logs.get_head_slot(read.log) >= slot);
        if !is_reached && shard.state.promises.is_blocked(read.log, ballot, now) {
            return Ok(None);
        }
        let (mut view, head) = self.read_view(&shard, read)?;
        view.has_attested = self.can_attest_links(&shard, request);
        if !is_reached && !is_excluded_by_lease(claim, &view) {
            // A slow acceptor may get a Prepare after its certificate. Nothing would end that exclusive period.
            let is_late = head.as_ref().is_some_and(|head| ballot <= head.ballot);
            let mut records = view.votes.iter().map(|vote| &*vote.proposal.record).chain(get_record(&head));
            let is_stale = base_version.is_some_and(|version| records.any(|record| record.get_version() > version));
            let is_needless = is_late || (is_stale && !request.body.needs_exclusive_period);
            let exclusive_duration = if is_needless { Duration::ZERO } else { exclusive_duration };
            shard.state.promises.promise_ballot(read.log, ballot, exclusive_duration, now)?;
            shard.state.promises.set_target_slot(read.log, target_slot);
            view.is_promised = true;
            let voted_slot = view.votes.last().map_or(0, |vote| vote.proposal.record.slot);
            // A proposer with a stale base proposes nothing new, and a slot with a vote is closed anyway.
            view.closed_slot = voted_slot;
            if !is_stale && matches!(read.log, LogId::File(_)) {
                let next_slot = read.known_slot.max(view.head_slot).max(voted_slot).saturating_add(1);
                view.closed_slot = next_slot.min(target_slot.unwrap_or(Slot::MAX));
                shard.state.closed_slots.close_slot(read.log, view.closed_slot);
            }
            if let Some(head) = head.filter(|_| matches!(claim, LeaseClaim::Unleased | LeaseClaim::Overriding)) {
                self.lease_timers.mark_contested(&head);
            }
        }
        Ok(Some((shard.incarnations, view)))
    }

    /// Returns the state of a log, and its head.
    ///
    /// A record moves from the votes to the head and then to the history, also during this call. Reading them in that
    /// order cannot miss it.
    pub(super) fn read_view(
        &self,
        shard: &AdmittedShard,
        read: &ReadLog,
    ) -> Result<(LogView, Option<Arc<CertifiedRecord>>), Rejection> {
        let id_count = read.request_ids.len();
        require!(id_count <= MAX_BATCHED_REQUESTS + 1, "{id_count} request IDs exceed the limit of one commit");
        let mut votes = shard.state.votes.list_log_votes(read.log);
        let head = self.logs.get_head(read.log);
        let head_slot = get_slot(&head);
        votes.retain(|vote| vote.proposal.record.slot > head_slot);
        let view = LogView {
            head_slot,
            head: head.clone().filter(|_| head_slot > read.known_slot && read.log != LogId::Roster),
            signed_vote: votes.first().and_then(|vote| shard.state.votes.get_signature(vote.get_position())),
            votes,
            request_records: head.iter().flat_map(|head| self.find_requests(&head.signed, &read.request_ids)).collect(),
            lease_epoch: head.as_ref().map_or(0, |head| head.lease_epoch),
            lease_remaining: head.as_ref().map_or(Duration::ZERO, |head| self.get_lease_remaining(shard, head)),
            is_promised: false,
            closed_slot: 0,
            highest_counter: shard.state.promises.get_highest_counter(),
            has_failed_hold: self.has_failed_hold.load(Ordering::Relaxed),
            has_attested: false,
            has_fast_votes: self.has_fast_votes(shard, read.log),
            omits_requested_vote: false,
        };
        Ok((view, head))
    }

    /// Returns the decided records that have one of `request_ids` or are its parent intent, in the log of `head`.
    pub(super) fn find_requests(&self, head: &SignedRecord, request_ids: &[RequestId]) -> Vec<SignedRecord> {
        let head_ids = list_request_ids(head);
        let find_record = |request_id: &RequestId| match head.log {
            _ if head_ids.contains(request_id) => Some(head.clone()),
            LogId::File(file_key) if head.slot > 1 => self.history.find_request(file_key, *request_id),
            LogId::Roster => self.roster.find_request(*request_id).map(|record| record.signed.clone()),
            // A cutover repeats its predecessors, so its proposer needs no lookup.
            LogId::File(_) | LogId::Control(_) => None,
        };
        let request_ids: Vec<_> = request_ids.iter().flat_map(|&id| [id, id.derive_intent_id()]).collect();
        let records: BTreeMap<Slot, SignedRecord> =
            request_ids.iter().filter_map(find_record).map(|record| (record.slot, record)).collect();
        records.into_values().collect()
    }
}

fn is_excluded_by_lease(claim: LeaseClaim, view: &LogView) -> bool {
    let is_other_lease = match claim {
        LeaseClaim::Unleased => true,
        LeaseClaim::Held(epoch) => epoch < view.lease_epoch,
        LeaseClaim::Ignored | LeaseClaim::Overriding => false,
    };
    is_other_lease && !view.lease_remaining.is_zero()
}
