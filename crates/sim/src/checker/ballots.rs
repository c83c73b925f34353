//! Derives decisions from votes, and checks the agreement of all ballots of a log.
//!
//! A record is decided once a certificate could be formed from the votes sent, even if nobody receives them.

use std::collections::BTreeMap;

use meshdrive_core::certificate::{Ballot, IncarnationVector};
use meshdrive_core::ids::{PeerId, Signature, Slot};
use meshdrive_core::record::{LogId, Record, SignedRecord};

use super::{CheckResult, Model, ensure};

/// The acceptor that sent a promise or a vote.
#[derive(Debug, PartialEq)]
pub struct Responder {
    /// Its index among the acceptors of the ballot's generation.
    pub index: usize,
    pub incarnations: IncarnationVector,
}

#[derive(Debug, PartialEq)]
pub struct Promise {
    pub responder: Responder,
    pub head_slot: Slot,
    /// The writer's signature identifies each voted record.
    pub votes: Vec<(Slot, Signature)>,
}

#[derive(Default)]
struct Round {
    /// The last slot that was decided when the first Prepare was sent.
    known_slot: Slot,
    promises: Vec<Promise>,
    proposals: BTreeMap<Slot, Signature>,
    voters: BTreeMap<Slot, Vec<Responder>>,
}

struct Decision {
    record: SignedRecord,
    /// The lowest ballot that has a quorum of votes.
    ballot: Ballot,
}

#[derive(Default)]
pub struct Log {
    rounds: BTreeMap<Ballot, Round>,
    decisions: BTreeMap<Slot, Decision>,
}

/// Returns whether some majority of `responders` has no answer from an incarnation that another shows to be superseded.
fn contains_quorum(responders: &[&Responder]) -> bool {
    fn extend_quorum(candidates: &[&Responder], missing_count: usize) -> bool {
        let supersedes =
            |newer: &Responder, older: &Responder| newer.incarnations[older.index] > older.incarnations[older.index];
        missing_count == 0
            || candidates.iter().enumerate().any(|(position, member)| {
                let mut others = candidates[position + 1..].to_vec();
                others.retain(|other| {
                    other.index != member.index && !supersedes(other, member) && !supersedes(member, other)
                });
                extend_quorum(&others, missing_count - 1)
            })
    }
    let quorum_size = responders.first().map_or(1, |responder| responder.incarnations.len() / 2 + 1);
    responders.len() >= quorum_size && extend_quorum(responders, quorum_size)
}

impl Round {
    fn check_against(&self, ballot: Ballot, Decision { record, ballot: decided_ballot }: &Decision) -> CheckResult {
        let (Record { log, slot, .. }, is_later) = (&**record, ballot > *decided_ballot);
        ensure!(
            !is_later || self.proposals.get(slot).is_none_or(|signature| *signature == record.signature),
            OneRecordPerSlot,
            "{ballot:?} proposes another record for slot {slot} of {log:?}, which {decided_ballot:?} decided"
        );
        if is_later || self.known_slot >= *slot {
            let is_unaware =
                |promise: &&Promise| promise.head_slot < *slot && !promise.votes.contains(&(*slot, record.signature));
            let unaware: Vec<_> = self.promises.iter().filter(is_unaware).map(|promise| &promise.responder).collect();
            ensure!(
                !contains_quorum(&unaware),
                PromisesShowDecisions,
                "a quorum of promises for {ballot:?} misses slot {slot} of {log:?}, which {decided_ballot:?} decided"
            );
        }
        Ok(())
    }
}

impl Log {
    pub fn get_head(&self) -> Option<&SignedRecord> {
        self.decisions.values().next_back().map(|decision| &decision.record)
    }

    pub fn iterate_records(&self) -> impl DoubleEndedIterator<Item = &SignedRecord> {
        self.decisions.values().map(|decision| &decision.record)
    }

    fn check_round(&self, ballot: Ballot) -> CheckResult {
        let round = &self.rounds[&ballot];
        self.decisions.values().try_for_each(|decision| round.check_against(ballot, decision))
    }
}

impl Model {
    pub(super) fn get_record(&self, log: LogId, slot: Slot) -> Option<&SignedRecord> {
        Some(&self.logs.get(&log)?.decisions.get(&slot)?.record)
    }

    pub fn add_prepare(&mut self, log_id: LogId, ballot: Ballot) {
        let log = self.logs.entry(log_id).or_default();
        let known_slot = log.get_head().map_or(0, |head| head.slot);
        log.rounds.entry(ballot).or_insert_with(|| {
            tracing::debug!(?log_id, ?ballot, "prepare");
            Round { known_slot, ..Round::default() }
        });
    }

    pub fn add_promise(&mut self, log: LogId, ballot: Ballot, promise: Promise) -> CheckResult {
        tracing::debug!(?log, ?ballot, ?promise);
        let log = self.logs.entry(log).or_default();
        let promises = &mut log.rounds.entry(ballot).or_default().promises;
        if !promises.contains(&promise) {
            promises.push(promise);
        }
        log.check_round(ballot)
    }

    pub fn add_proposal(&mut self, ballot: Ballot, record: &SignedRecord) -> CheckResult {
        let log = self.logs.entry(record.log).or_default();
        if let Some(earlier) = log.rounds.entry(ballot).or_default().proposals.insert(record.slot, record.signature) {
            ensure!(earlier == record.signature, OneRecordPerSlot, "{ballot:?} proposes two records for one slot");
            return Ok(());
        }
        tracing::debug!(log = ?record.log, record.slot, ?ballot, ?record.request_id, record.key_version, "propose");
        log.check_round(ballot)?;
        self.check_proposed_key(record)
    }

    pub fn add_vote(&mut self, ballot: Ballot, record: &SignedRecord, voter: Responder) -> CheckResult {
        let Record { log: log_id, slot, .. } = **record;
        tracing::debug!(?log_id, slot, ?ballot, ?voter);
        let log = self.logs.entry(log_id).or_default();
        let voters = log.rounds.entry(ballot).or_default().voters.entry(slot).or_default();
        if !voters.contains(&voter) {
            voters.push(voter);
        }
        if !contains_quorum(&voters.iter().collect::<Vec<_>>()) {
            return Ok(());
        }
        if let Some(decision) = log.decisions.get(&slot) {
            ensure!(decision.record == *record, OneRecordPerSlot, "slot {slot} of {log_id:?} decides two records");
            if decision.ballot <= ballot {
                return Ok(());
            }
        } else {
            self.apply_decision(record)?;
        }
        let (log, decision) = (self.logs.entry(log_id).or_default(), Decision { record: record.clone(), ballot });
        let result = log.rounds.iter().try_for_each(|(ballot, round)| round.check_against(*ballot, &decision));
        log.decisions.insert(slot, decision);
        result
    }

    pub fn check_stored_head(&self, peer: PeerId, head: &Record) -> CheckResult {
        let Record { log, slot, .. } = *head;
        let is_decided = self.get_record(log, slot).is_some_and(|decided| decided.record == *head);
        ensure!(
            is_decided,
            OnlyDecidedRecordsAreUsed,
            "peer {peer} stores an undecided head at slot {slot} of {log:?}"
        );
        Ok(())
    }
}
