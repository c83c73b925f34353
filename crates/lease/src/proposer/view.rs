//! What a quorum's answers together say about one log.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{RequestId, Slot};
use meshdrive_core::record::{LogId, SignedRecord};

use crate::acceptor::get_lease_ttl;
use crate::consensus::get_slot;
use crate::history::list_request_ids;
use crate::messages::{Decided, LogView, Rejection, Vote};
use crate::quorum::Answer;
use crate::{Consensus, LiveLease};

pub struct QuorumView {
    pub log: LogId,
    /// The highest head of the answers, or this peer's head from before the request if that is higher.
    pub head: Option<Arc<CertifiedRecord>>,
    /// The slot of this peer's head before the request.
    pub known_slot: Slot,
    pub answers: Vec<Answer<LogView>>,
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

    /// Returns the record up to the head that has `request_id`.
    pub fn find_request(&self, request_id: RequestId) -> Option<&SignedRecord> {
        let head = self.head.as_ref()?;
        let mut records = self.answers.iter().flat_map(|answer| &answer.value.request_records).chain([&head.signed]);
        records.find(|record| record.slot <= head.slot && list_request_ids(record).contains(&request_id))
    }

    /// Returns whether every acceptor answered after any vote that it gave for the head. Only then is a request that
    /// [`Self::find_request`] misses known to be absent, without the help of a ballot.
    pub fn is_after_head(&self) -> bool {
        let head_slot = self.get_head_slot();
        self.known_slot == head_slot || self.answers.iter().all(|answer| answer.value.head_slot == head_slot)
    }

    /// Returns the head's lease unless it has expired. A renewal reaches a quorum, so one answer knows the last one.
    pub fn get_live_lease(&self) -> Option<LiveLease> {
        let head = self.head.as_ref()?;
        let views = self.answers.iter().map(|answer| &answer.value);
        let timers = views.filter(|view| view.lease_epoch == head.lease_epoch).map(|view| view.lease_remaining);
        let remaining = timers.max().or(get_lease_ttl(head))?;
        head.lease.filter(|_| !remaining.is_zero()).map(|lease| LiveLease { holder: lease.holder, remaining })
    }
}

impl Consensus {
    /// Verifies and stores the highest head of `answers`. `known_head` is this peer's head from before the request.
    pub(super) fn merge_answers(
        &self,
        log: LogId,
        known_head: Option<Arc<CertifiedRecord>>,
        answers: Vec<Answer<LogView>>,
    ) -> Result<QuorumView, Rejection> {
        answers.iter().for_each(|answer| self.ballot_clock.observe_counter(answer.value.highest_counter));
        let known_slot = get_slot(&known_head);
        let highest = answers.iter().max_by_key(|answer| answer.value.head_slot);
        let Some(highest) = highest.filter(|answer| answer.value.head_slot > known_slot) else {
            return Ok(QuorumView { log, head: known_head, known_slot, answers });
        };
        let slot = highest.value.head_slot;
        // The roster of every answer has been fetched.
        let head = if log == LogId::Roster { self.roster.get_record(slot) } else { highest.value.head.clone() };
        let head = head.filter(|head| (head.log, head.slot) == (log, slot));
        let head =
            head.ok_or_else(|| Rejection::Unavailable(format!("peer {} sent a wrong head", highest.acceptor)))?;
        if log != LogId::Roster {
            head.verify(&self.roster.get_roster(), &*self.environment.signer).map_err(Rejection::from_transient)?;
            self.heads.add_verified_record(head.clone());
        }
        Ok(QuorumView { log, head: Some(head), known_slot, answers })
    }

    /// Sends the head to the acceptors that answered without it.
    pub(super) fn send_missing_head(&self, view: &QuorumView) {
        let lagging = view.answers.iter().filter(|answer| answer.value.head_slot < view.get_head_slot());
        let lagging: Vec<_> = lagging.map(|answer| answer.acceptor).collect();
        if let Some(head) = view.head.as_ref().filter(|_| !lagging.is_empty()) {
            self.environment.notify(lagging, &Decided(head.clone()));
        }
    }
}
