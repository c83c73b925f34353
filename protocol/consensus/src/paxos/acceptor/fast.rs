//! The acceptor's side of a fast commit: a vote at the fast ballot, and a promise in the same answer.
//!
//! Two fast votes can force a decision, and no proposer has read a quorum before them. So the acceptor also makes the
//! checks that a classic proposer makes with its promises.

use meshdrive_core::certificate::IncarnationVector;
use meshdrive_core::content::{ContentSource, HoldError};
use meshdrive_core::ids::{Ballot, PeerId, RecordHash};
use meshdrive_core::record::{Intent, LogId, Record, SignedRecord};
use meshdrive_core::roster::Roster;

use super::{Acceptor, AdmittedShard};
use crate::paxos::history::list_request_ids;
use crate::paxos::logs::get_slot;
use crate::paxos::messages::{
    Envelope, FastAccept, LogView, Outcome, Prepare, Rejection, RequiredState, Vote, require,
};

impl Acceptor {
    pub(super) async fn handle_fast_accept(&self, sender: PeerId, request: Envelope<FastAccept>) -> Outcome<LogView> {
        let Envelope { shard, generation, epoch, roster, body: FastAccept { prepare, proposal, heads } } = request;
        let request = Envelope { shard, generation, epoch, roster, body: prepare };
        let (Prepare { read, ballot, target_slot, .. }, record) = (&request.body, &proposal.record);
        self.check_ballot(sender, &request, read.log, *ballot)?;
        require!(
            (record.log, Some(record.slot), record.writer) == (read.log, *target_slot, sender)
                && matches!(record.log, LogId::File(_)),
            "a fast record must be its sender's, for the target slot of a file log"
        );
        self.adopt_heads(&heads, sender).await?;
        self.check_contention(sender, &request)?;
        let mut vote = Vote { ballot: Ballot::get_fast(generation), proposal };
        let Some((record_hash, vote_incarnations)) = self.cast_fast_vote(sender, &request, &mut vote).await? else {
            return match self.report_rival_vote(&request, &vote)? {
                Some(answer) => Ok(answer),
                None => self.handle_prepare(sender, request).await,
            };
        };
        // The vote may complete a certificate, so its answer does not wait for an exclusive period.
        let promise = self.try_promise(&request).ok().flatten();
        let (incarnations, mut view) = promise.map_or_else(|| self.handle_read(&request, &request.body.read), Ok)?;
        if view.is_promised {
            self.promise_bounds.get_bound(shard).raise_counter(ballot.counter);
        }
        let signed = self.sync_and_sign_vote(record_hash, &vote, vote_incarnations).await?;
        self.metrics.fast_votes.inc();
        if view.votes.first().is_some_and(|first| first.is_same_as(&vote)) {
            self.events.report_proposal(&vote.proposal.record, vote.ballot, Some(&signed));
            view.votes.remove(0);
            (view.signed_vote, view.omits_requested_vote) = (Some(signed), true);
        }
        Ok((incarnations, view))
    }

    /// Answers without a promise if the slot of `vote` has a vote for another peer's record.
    ///
    /// The ballots of all losers would otherwise take turns, ahead of the one that resolves the slot.
    fn report_rival_vote(
        &self,
        request: &Envelope<Prepare>,
        vote: &Vote,
    ) -> Result<Option<(IncarnationVector, LogView)>, Rejection> {
        let shard = self.admit_request(request, RequiredState::Active)?;
        let earlier = shard.state.votes.get_vote(vote.get_position());
        if earlier.is_none_or(|earlier| earlier.proposal.record.writer == vote.proposal.record.writer) {
            return Ok(None);
        }
        let (view, _) = self.read_view(&shard, &request.body.read)?;
        let has_attested = self.can_attest_links(&shard, request);
        Ok(Some((shard.incarnations, LogView { has_attested, ..view })))
    }

    /// Writes `vote`, without a sync, if the rules allow it.
    async fn cast_fast_vote(
        &self,
        sender: PeerId,
        request: &Envelope<Prepare>,
        vote: &mut Vote,
    ) -> Result<Option<(RecordHash, IncarnationVector)>, Rejection> {
        if self.admit_fast_vote(request, vote)?.is_none() || !self.add_fetched_receipts(vote).await {
            return Ok(None);
        }
        let record_hash = match self.verify_proposal(&vote.proposal, sender).await {
            Err(Rejection::Outdated) => return Ok(None),
            result => result?,
        };
        match self.hold_content(&vote.proposal.record, ContentSource::Delivery).await {
            Err(error @ HoldError::NotDelivered) => return Err(Rejection::from_transient(error)),
            Err(HoldError::Failed(_)) => return Ok(None),
            Ok(()) => {}
        }
        if !self.wait_for_prerequisites(request.shard, vote).await {
            return Ok(None);
        }
        let write_vote = |mut shard: AdmittedShard| -> IncarnationVector {
            shard.state.votes.add_vote(vote.clone(), &self.environment);
            shard.incarnations
        };
        let incarnations = self.admit_fast_vote(request, vote)?.map(write_vote);
        self.notify_primary(request.shard, &vote.proposal.record);
        Ok(incarnations.map(|incarnations| (record_hash, incarnations)))
    }

    /// Returns the locked shard if this acceptor has `vote` already, or may cast it.
    fn admit_fast_vote(
        &self,
        request: &Envelope<Prepare>,
        vote: &Vote,
    ) -> Result<Option<AdmittedShard<'_>>, Rejection> {
        let (record, shard) = (&vote.proposal.record, self.admit_request(request, RequiredState::Active)?);
        if record.key_version != shard.roster.key_version {
            return Err(Rejection::Outdated);
        }
        let is_allowed = self.remembers_closed_slots(&shard.roster, record.log)
            && match shard.state.votes.get_vote(vote.get_position()) {
                Some(earlier) => earlier.is_same_as(vote),
                None => {
                    self.has_fast_votes(&shard, record.log)
                        && self.is_slot_open(&shard, record)
                        && self.can_attest_links(&shard, request)
                }
            };
        Ok(is_allowed.then_some(shard))
    }

    /// Returns whether this acceptor has run without a restart since the newest generation of `log` began.
    pub(super) fn remembers_closed_slots(&self, roster: &Roster, log: LogId) -> bool {
        let set = roster.get_shard(roster.get_log_shard(log)).map(|row| row.get_acceptor_set());
        set.and_then(|set| set.get_boot_id(self.environment.peer_id)) == Some(self.environment.boot_id)
    }

    /// Returns whether `record` may get the first vote of its slot.
    ///
    /// The head is read under the lock, because a new head deletes the vote and the closing of its slot.
    fn is_slot_open(&self, shard: &AdmittedShard, record: &Record) -> bool {
        let head = self.logs.get_head(record.log);
        let is_free = get_slot(&head) + 1 == record.slot
            && !shard.state.closed_slots.is_closed(record.log, record.slot)
            && shard.state.votes.has_capacity_for((record.log, record.slot));
        let Some(head) = head.filter(|_| is_free) else { return is_free };
        let mut request_ids = list_request_ids(record);
        request_ids.extend(record.get_request_intent().map(|intent| intent.entry.request_id));
        // A write that takes the version of the parent intent at the head is valid only if that intent is aborted.
        let is_aborted_head = |found: &SignedRecord| {
            let replaces_version = |intent: &Intent| record.get_version() == intent.entry.version;
            found.slot == head.slot
                && head.get_parent_intent().is_some_and(replaces_version)
                && record.get_intent().is_none()
                && record.list_new_entries().len() == 1
        };
        // Only under the same horizon has the writer checked that no earlier record of its call is collected.
        let is_new_request = shard.roster.get_log_checkpoints(record.log).get_last() <= record.roster_version
            && self.history.is_complete(&head)
            && self.find_requests(&head.signed, &request_ids).iter().all(is_aborted_head);
        // A takeover needs the timers of a quorum.
        let continues_live_lease =
            || record.lease_epoch == head.lease_epoch && !self.get_lease_remaining(shard, &head).is_zero();
        is_new_request && (head.lease.is_none() || continues_live_lease())
    }
}
