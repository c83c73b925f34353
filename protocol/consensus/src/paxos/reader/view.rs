//! What a quorum's answers together say about one log.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{LeaseEpoch, PeerId, RequestId, Slot, Version};
use meshdrive_core::record::{LogId, RecordKind, SignedRecord};
use meshdrive_core::roster::Roster;

use super::LogReader;
use crate::paxos::history::list_request_ids;
use crate::paxos::logs::{get_lease_ttl, get_slot, has_valid_lease};
use crate::paxos::messages::{Decided, LogView, Rejection, Vote, select_counting_votes};
use crate::paxos::quorum::{Answer, Group};
use crate::paxos::validation::is_same_member;
use crate::paxos::{ConsensusError, LeaseClaim, LiveLease};

pub struct QuorumView {
    pub log: LogId,
    /// The highest head of the answers, or this peer's head from before the request if that is higher.
    pub head: Option<Arc<CertifiedRecord>>,
    /// The slot of this peer's head before the request.
    pub known_slot: Slot,
    pub answers: Vec<Answer<LogView>>,
    /// At least as new as the roster of every answer.
    pub roster: Arc<Roster>,
    /// The parent intents that count as the results of their requests.
    pub request_intents: Vec<SignedRecord>,
}

/// Upper bounds for all records of a log up to some instant.
#[derive(Clone, Copy, Default)]
pub struct LogBounds {
    /// The highest version, also that of an intent.
    pub version: Version,
    /// See [`meshdrive_core::link::LinkState::min_claim_slot`].
    pub min_claim_slot: Slot,
}

fn has_reached_slot(view: &LogView, slot: Slot) -> bool {
    view.head_slot >= slot || view.votes.iter().any(|vote| vote.proposal.record.slot >= slot)
}

impl QuorumView {
    pub fn get_head_slot(&self) -> Slot {
        get_slot(&self.head)
    }

    /// Returns the votes for slots after the head.
    pub fn iterate_undecided_votes(&self) -> impl Iterator<Item = &Vote> {
        let votes = self.answers.iter().flat_map(|answer| &answer.value.votes);
        votes.filter(|vote| vote.proposal.record.slot > self.get_head_slot())
    }

    /// Returns the highest slot after the head that may be decided.
    pub fn find_undecided_slot(&self) -> Option<Slot> {
        self.iterate_undecided_votes().map(|vote| vote.proposal.record.slot).max()
    }

    /// Returns whether each undecided vote is a no-op that keeps the directory, the marks and the expiry of the head.
    pub fn has_only_undecided_grants(&self) -> bool {
        let head = self.head.as_ref().filter(|head| !matches!(head.kind, RecordKind::Intent(_)));
        self.iterate_undecided_votes().map(|vote| &vote.proposal.record).all(|record| {
            record.kind == RecordKind::Noop
                && record.get_link_target().is_some()
                && head.is_some_and(|head| {
                    (head.slot + 1, head.get_link_target(), head.link.min_claim_slot, head.expiry)
                        == (record.slot, record.get_link_target(), record.link.min_claim_slot, record.expiry)
                })
        })
    }

    /// Returns bounds for every record that was decided before the request.
    pub fn compute_bounds(&self) -> LogBounds {
        let votes = self.iterate_undecided_votes().map(|vote| &vote.proposal.record);
        votes.chain(self.head.iter().map(|head| &head.signed)).fold(LogBounds::default(), |bounds, record| LogBounds {
            version: bounds
                .version
                .max(record.get_intent().map_or(record.get_version(), |intent| intent.entry.version)),
            min_claim_slot: bounds.min_claim_slot.max(record.link.min_claim_slot),
        })
    }

    /// Returns one of 2 fast voters that force a record on an acceptor that probably cannot store its content.
    ///
    /// Without a third vote that record may never be completed. A quorum without this voter is free to replace it, or
    /// else shows a third voter.
    pub fn find_dispensable_voter(&self) -> Option<PeerId> {
        let votes: Vec<&Vote> = self.iterate_undecided_votes().collect();
        let vote = select_counting_votes(&votes).into_iter().find(|vote| vote.ballot.is_fast())?;
        let has_voted = |answer: &&Answer<LogView>| answer.value.votes.iter().any(|other| other.is_same_as(vote));
        let is_blocked = self.answers.iter().any(|answer| answer.value.has_failed_hold && !has_voted(&answer));
        self.answers.iter().find(has_voted).filter(|_| is_blocked).map(|answer| answer.acceptor)
    }

    /// Returns the record up to the head that has `request_id`.
    pub fn find_request(&self, request_id: RequestId) -> Option<&SignedRecord> {
        let has_entry =
            |record: &&SignedRecord| record.get_intent().is_some_and(|intent| intent.entry.request_id == request_id);
        let record = self.iterate_request_records().find(|record| list_request_ids(record).contains(&request_id));
        record.or_else(|| self.request_intents.iter().find(has_entry))
    }

    /// Returns the head, and the records up to it that the acceptors have found by a request ID.
    pub fn iterate_request_records(&self) -> impl Iterator<Item = &SignedRecord> {
        let records = self.answers.iter().flat_map(|answer| &answer.value.request_records);
        records.filter(|record| record.slot <= self.get_head_slot()).chain(self.head.iter().map(|head| &head.signed))
    }

    /// Returns whether every acceptor answered after any vote that it gave for the head. Only then is a request that
    /// [`Self::find_request`] misses known to be absent, without the help of a ballot.
    pub fn is_after_head(&self) -> bool {
        let head_slot = self.get_head_slot();
        self.known_slot == head_slot || self.answers.iter().all(|answer| answer.value.head_slot == head_slot)
    }

    /// Returns whether [`Self::find_request`] finds every request up to the head. That holds if each acceptor answered
    /// after the head was proposed, since a quorum then had the slot before it.
    pub fn is_lookup_complete(&self) -> bool {
        let head_slot = self.get_head_slot();
        self.known_slot == head_slot || self.answers.iter().all(|answer| has_reached_slot(&answer.value, head_slot))
    }

    /// Returns the head's lease unless it has expired. A renewal reaches a quorum, so one answer knows the last one.
    pub fn get_live_lease(&self) -> Option<LiveLease> {
        let head = self.head.as_ref().filter(|head| has_valid_lease(head, &self.roster))?;
        let views = self.answers.iter().map(|answer| &answer.value);
        let timers = views.filter(|view| view.lease_epoch == head.lease_epoch).map(|view| view.lease_remaining);
        let remaining = timers.max().or(get_lease_ttl(head))?;
        head.lease.filter(|_| !remaining.is_zero()).map(|lease| LiveLease { holder: lease.holder, remaining })
    }

    /// Returns whether the lease of `epoch` is live and belongs to the member of `peer`.
    pub fn is_lease_held(&self, epoch: LeaseEpoch, peer: PeerId) -> bool {
        self.head.as_ref().is_some_and(|head| head.lease_epoch == epoch)
            && self.get_live_lease().is_some_and(|lease| is_same_member(&self.roster, lease.holder, peer))
    }

    /// Checks that the head's lease allows `peer` to commit under `claim`.
    pub fn check_claim(&self, claim: LeaseClaim, peer: PeerId) -> Result<(), ConsensusError> {
        match claim {
            LeaseClaim::Unleased => self.get_live_lease().map_or(Ok(()), |lease| Err(ConsensusError::LeaseHeld(lease))),
            LeaseClaim::Held(epoch) => {
                self.is_lease_held(epoch, peer).then_some(()).ok_or(ConsensusError::StaleLease(epoch))
            }
            LeaseClaim::Ignored | LeaseClaim::Overriding => Ok(()),
        }
    }
}

impl LogReader {
    /// Returns a view of this peer's own head, without any answer, if that belongs to the newest epoch of the view's roster.
    pub(crate) fn read_local(&self, log: LogId) -> Option<QuorumView> {
        let roster = self.roster.get_roster();
        let shard = roster.get_log_shard(log);
        let head = self
            .logs
            .heads
            .is_current_in(shard, roster.epochs.get_newest_id(shard))
            .then(|| self.logs.get_head(log))?;
        Some(QuorumView {
            log,
            known_slot: get_slot(&head),
            head,
            answers: Vec::new(),
            roster,
            request_intents: Vec::new(),
        })
    }

    /// Verifies and stores the highest head of `answers`, which came from `group`. `known_head` is this peer's head from before the request.
    pub(crate) fn merge_answers(
        &self,
        group: &Group,
        log: LogId,
        known_head: Option<Arc<CertifiedRecord>>,
        answers: Vec<Answer<LogView>>,
    ) -> Result<QuorumView, Rejection> {
        answers.iter().for_each(|answer| self.client.ballot_clock.observe_counter(answer.value.highest_counter));
        let (known_slot, roster) = (get_slot(&known_head), self.roster.get_roster());
        let highest = answers.iter().max_by_key(|answer| answer.value.head_slot);
        self.logs.heads.is_current_in(group.shard, group.epoch).then_some(()).ok_or(Rejection::Outdated)?;
        let Some(highest) = highest.filter(|answer| answer.value.head_slot > known_slot) else {
            return Ok(QuorumView { log, head: known_head, known_slot, answers, roster, request_intents: Vec::new() });
        };
        let slot = highest.value.head_slot;
        // The roster of every answer has been fetched.
        let head = if log == LogId::Roster { self.roster.get_record(slot) } else { highest.value.head.clone() };
        let head = head.filter(|head| (head.log, head.slot) == (log, slot));
        let head =
            head.ok_or_else(|| Rejection::Unavailable(format!("peer {} sent a wrong head", highest.acceptor)))?;
        if log != LogId::Roster {
            head.verify(&roster, &*self.environment.signer).map_err(Rejection::from_transient)?;
            self.logs.store_head(&head, group)?;
        }
        Ok(QuorumView { log, head: Some(head), known_slot, answers, roster, request_intents: Vec::new() })
    }

    /// Sends the head to the acceptors that answered without it.
    pub(crate) fn send_missing_head(&self, view: &QuorumView) {
        let lagging = view.answers.iter().filter(|answer| answer.value.head_slot < view.get_head_slot());
        let lagging: Vec<_> = lagging.map(|answer| answer.acceptor).collect();
        if let Some(head) = view.head.as_ref().filter(|_| !lagging.is_empty()) {
            self.environment.notify(lagging, &Decided(head.clone()));
        }
    }
}
