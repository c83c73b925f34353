//! The proposer's side of the first phase: a new ballot, its promises, and the vote that it has to complete.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::{Ballot, CertifiedRecord};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{LeaseEpoch, PeerId, RequestId, Slot, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;

use super::Retry;
use super::view::QuorumView;
use crate::consensus::get_slot;
use crate::cutover::{KeyStatus, get_key_status};
use crate::messages::{Abandon, AwaitCutover, LogView, Prepare, Proposal, ReadLog, Rejection, Vote};
use crate::quorum::{Answer, Group, Round};
use crate::validation::is_same_member;
use crate::{Consensus, LeaseClaim};

/// Round trips in a turn: the promise, the vote, and a builder that fetches an index page and collects receipts.
const TURN_ROUND_TRIPS: u32 = 6;
/// The time in a turn for disk syncs and scheduling.
const TURN_MARGIN: Duration = Duration::from_millis(300);
/// A turn doubles with each failure up to this many times, in case the builder was too slow for it.
const MAX_TURN_DOUBLINGS: u32 = 4;
/// Smaller differences between the distances of acceptors are within the error of their estimates.
const MIN_ALIGNMENT_DELAY: Duration = Duration::from_millis(10);

/// One ballot of this peer. Dropping it before it has a certificate lets the next ballot begin at the acceptors.
pub struct Turn<'a> {
    environment: &'a Environment,
    pub group: Group,
    pub log: LogId,
    pub ballot: Ballot,
    pub is_certified: bool,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if !self.is_certified {
            let acceptors = self.group.acceptors.iter().copied();
            self.environment.notify(acceptors, &Abandon { log: self.log, ballot: self.ballot });
        }
    }
}

/// A quorum's answers to a Prepare. Proposing consumes it, so one ballot never proposes two records.
pub struct Prepared<'a> {
    pub turn: Turn<'a>,
    pub view: QuorumView,
    /// Whether the answers are promises, so that the ballot may propose a successor of the head.
    pub is_promised: bool,
    /// At least as new as the roster of every answer.
    pub roster: Arc<Roster>,
    /// The head of the shard's control log before the Prepare was sent.
    pub control_head: Option<Arc<CertifiedRecord>>,
}

impl Prepared<'_> {
    /// Returns whether the lease of `epoch` is live and belongs to the member of `peer`.
    pub fn is_lease_held(&self, epoch: LeaseEpoch, peer: PeerId) -> bool {
        self.view.head.as_ref().is_some_and(|head| head.lease_epoch == epoch)
            && self.view.get_live_lease().is_some_and(|lease| is_same_member(&self.roster, lease.holder, peer))
    }
}

/// What a ballot is for.
pub struct Purpose {
    pub log: LogId,
    pub claim: LeaseClaim,
    pub request_ids: Vec<RequestId>,
    /// See [`Prepare::target_slot`].
    pub target_slot: Option<Slot>,
    /// See [`Prepare::base_version`].
    pub base_version: Option<Version>,
}

impl Consensus {
    /// Sends a Prepare with a new ballot, and waits for a quorum of answers.
    pub(super) async fn prepare_ballot(&self, purpose: &Purpose, retry: &Retry<'_>) -> Result<Prepared<'_>, Rejection> {
        let Purpose { log, claim, target_slot, base_version, .. } = *purpose;
        let group = self.get_log_group(log)?;
        let known_head = self.get_head(log);
        let has_cutover = self.roster.get_roster().key_version > 1 && matches!(log, LogId::File(_));
        let control_head = has_cutover.then(|| self.get_head(LogId::Control(group.shard))).flatten();
        known_head.iter().for_each(|head| self.ballot_clock.observe_counter(head.ballot.counter));
        // A distant proposer's ballot is old when it arrives. Without a lead, nearer proposers could always preempt it.
        let lead = if retry.failure_count > 1 { group.round_trip * 2 } else { Duration::ZERO };
        let ballot = self.ballot_clock.draw_ballot(group.generation, lead);
        let doublings = retry.failure_count.saturating_sub(1).min(MAX_TURN_DOUBLINGS);
        let turn_duration = (group.round_trip * TURN_ROUND_TRIPS + TURN_MARGIN) * (1 << doublings);
        let read = ReadLog { log, known_slot: get_slot(&known_head), request_ids: purpose.request_ids.clone() };
        let request = Prepare { read, ballot, claim, turn_duration, target_slot, base_version };
        let turn = Turn { environment: &self.environment, group, log, ballot, is_certified: false };

        let is_preferred = |view: &LogView| view.is_promised || target_slot.is_some_and(|slot| view.head_slot >= slot);
        let request_promise = |acceptor| self.request_promise(&turn.group, acceptor, &request);
        let mut round = Round::new(&self.environment, &turn.group, request_promise);
        let answers = round.collect_answers(is_preferred, turn.group.quorum_size, retry.get_remaining_time()).await?;
        let is_promised = answers.iter().all(|answer| answer.value.is_promised);
        let mut view = self.merge_answers(log, known_head, answers)?;
        let is_assembled = self.assemble_next_head(&mut view, &mut round, turn.group.get_grace_period()).await;
        drop(round);
        if let Some(head) = view.head.as_ref().filter(|_| is_assembled && target_slot.is_some()) {
            // A slot needs completion when its proposer has failed, so nobody else announces the record.
            self.announce_record(head, &turn.group.acceptors).await?;
        }
        // A head from a lower ballot got its votes before the promises, so they report every request up to it.
        if let Some(head) = view.head.as_ref().filter(|head| is_promised && head.ballot > ballot) {
            self.ballot_clock.observe_counter(head.ballot.counter);
            return Err(Rejection::Preempted { highest_counter: head.ballot.counter });
        }
        let roster = self.roster.get_roster();
        // A starting server detects a roster proposal by a promised counter above that of the head.
        let is_tied = is_promised && view.head.as_ref().is_some_and(|head| head.ballot.counter >= ballot.counter);
        if log == LogId::Roster && (roster.version != view.get_head_slot() || is_tied) {
            return Err(Rejection::Outdated);
        }
        Ok(Prepared { turn, view, is_promised, roster, control_head })
    }

    /// Delays `request` to a near acceptor so that it arrives there when it arrives at the quorum, at no cost in time.
    ///
    /// Otherwise that acceptor would promise this ballot before an older one that is still in flight, and then deny the
    /// older one its vote. With 2 acceptors down, every vote is needed.
    async fn request_promise(
        &self,
        group: &Group,
        acceptor: PeerId,
        request: &Prepare,
    ) -> Result<Answer<LogView>, Rejection> {
        let delay = group.network_round_trip.saturating_sub(self.estimate_round_trip(acceptor)) / 2;
        if delay >= MIN_ALIGNMENT_DELAY {
            self.environment.sleep(delay).await;
        }
        self.call_acceptor(group, acceptor, request.clone()).await
    }

    /// Returns the proposal that the ballot must complete: the usable vote with the highest ballot in the next slot.
    pub(super) async fn select_vote(
        &self,
        prepared: &Prepared<'_>,
        retry: &Retry<'_>,
    ) -> Result<Option<Arc<Proposal>>, Rejection> {
        let next_position = (prepared.turn.log, prepared.view.get_head_slot() + 1);
        let votes: Vec<&Vote> =
            prepared.view.iterate_undecided_votes().filter(|vote| vote.get_position() == next_position).collect();
        let mut usable_votes = Vec::new();
        for vote in votes {
            let record = &vote.proposal.record;
            match get_key_status(record, &prepared.roster, || prepared.control_head.clone()) {
                KeyStatus::Current | KeyStatus::Listed => usable_votes.push(vote),
                KeyStatus::Unlisted => {}
                KeyStatus::AwaitingCutover => {
                    // An unlisted record may be decided. Only promises given after the cutover are sure to show that.
                    let request = AwaitCutover { key_version: record.key_version + 1, needs_completion: false };
                    self.request_cutover(prepared.turn.group.shard, request, retry.get_remaining_time()).await?;
                    return Err(Rejection::Outdated);
                }
            }
        }
        Ok(usable_votes.into_iter().max_by_key(|vote| vote.ballot).map(|vote| vote.proposal.clone()))
    }
}
