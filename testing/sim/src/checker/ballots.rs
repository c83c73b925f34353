//! Derives decisions from votes, and checks the agreement of all ballots of a log.
//!
//! A record is decided once a certificate could be formed from the votes sent, even if nobody receives them.

use std::collections::BTreeMap;

use meshdrive_core::certificate::IncarnationVector;
use meshdrive_core::ids::{Ballot, Generation, PeerId, ShardId, Signature, Slot};
use meshdrive_core::record::{LogId, Prerequisite, Record, SignedRecord};

use super::{CheckResult, Model, ensure};

/// The acceptor that sent a promise or a vote.
#[derive(Clone, Debug, PartialEq)]
pub struct Responder {
    /// Its index among the acceptors of the ballot's generation.
    pub index: usize,
    pub incarnations: IncarnationVector,
}

#[derive(Debug, PartialEq)]
pub struct Promise {
    pub responder: Responder,
    pub head_slot: Slot,
    pub closed_slot: Slot,
    /// The writer's signature identifies each voted record.
    pub votes: Vec<(Slot, Signature)>,
    /// The slots whose vote is a fast one, which does not count alone.
    pub fast_slots: Vec<Slot>,
}

#[derive(Default)]
struct Round {
    /// The last slot that was decided when the first Prepare was sent.
    known_slot: Slot,
    promises: Vec<Promise>,
    proposals: BTreeMap<Slot, Signature>,
    /// The voters for each slot and record. Only the fast ballot may have several records in a slot.
    voters: BTreeMap<(Slot, [u8; 32]), Vec<Responder>>,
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
    /// The intents and guards that were proposed at a fast ballot.
    fast_prerequisites: Vec<SignedRecord>,
}

impl Responder {
    /// Returns whether both are distinct acceptors, and neither shows the other's incarnation to be superseded.
    fn is_compatible(&self, other: &Self) -> bool {
        let supersedes = |newer: &Self, older: &Self| newer.incarnations[older.index] > older.incarnations[older.index];
        self.index != other.index && !supersedes(self, other) && !supersedes(other, self)
    }

    /// Returns whether this and some of `candidates` are `size` pairwise compatible responders.
    fn forms_group(&self, candidates: &[&Self], size: usize) -> bool {
        let others: Vec<&Self> = candidates.iter().copied().filter(|other| self.is_compatible(other)).collect();
        size == 1 || (0..others.len()).any(|index| others[index].forms_group(&others[index + 1..], size - 1))
    }

    fn forms_quorum(&self, candidates: &[&Self]) -> bool {
        self.forms_group(candidates, self.incarnations.len() / 2 + 1)
    }

    fn forms_certificate(&self, ballot: Ballot, voters: &[&Self]) -> bool {
        if ballot.counter == 0 { self.forms_group(voters, 4) } else { self.forms_quorum(voters) }
    }
}

fn contains_quorum(responders: &[&Responder]) -> bool {
    responders.iter().any(|responder| responder.forms_quorum(responders))
}

impl Promise {
    fn misses_record(&self, record: &SignedRecord) -> bool {
        self.head_slot < record.slot && !self.votes.contains(&(record.slot, record.signature))
    }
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
            let unaware: Vec<_> = self
                .promises
                .iter()
                // A fast certificate may follow promises that left its slot open.
                .filter(|promise| !decided_ballot.is_fast() || self.known_slot >= *slot || promise.closed_slot >= *slot)
                .filter(|promise| promise.misses_record(record))
                .map(|promise| &promise.responder)
                .collect();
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

    /// Checks the step on which quorum intersection rests, since its failure only rarely reaches a whole quorum.
    fn check_recovered_state(&self, generation: Generation, promise: &Promise) -> CheckResult {
        let Responder { index, incarnations } = &promise.responder;
        // An acceptor may keep its own fast vote through a restart, but not through a handover.
        let is_unrecovered = |Decision { record, ballot }: &&Decision| {
            promise.misses_record(record) || ballot.generation < generation && promise.fast_slots.contains(&record.slot)
        };
        for Decision { record, ballot } in self.decisions.values().filter(is_unrecovered) {
            let Record { log, slot, .. } = **record;
            let voters: Vec<&Responder> = self.rounds[ballot].voters[&(slot, record.compute_hash().0)].iter().collect();
            let is_predecessor =
                |voter: &Responder| voter.index == *index && voter.incarnations[*index] < incarnations[*index];
            let must_know = ballot.generation < generation
                || ballot.generation == generation
                    && voters.iter().any(|voter| is_predecessor(voter) && voter.forms_certificate(*ballot, &voters));
            ensure!(
                !must_know,
                CatchUpIsComplete,
                "acceptor {index} of generation {generation} is ready without slot {slot} of {log:?}"
            );
        }
        Ok(())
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

    /// Checks that no earlier promise in `generation` of `shard` supersedes the incarnation of `responder`.
    pub fn check_incarnation(&mut self, shard: ShardId, generation: Generation, responder: &Responder) -> CheckResult {
        let Responder { index, incarnations } = responder;
        let highest = self.incarnations.entry((shard, generation)).or_insert_with(|| incarnations.clone());
        highest.iter_mut().zip(incarnations).for_each(|(highest, known)| *highest = (*highest).max(*known));
        let (own, known) = (incarnations[*index], highest[*index]);
        ensure!(
            own == known,
            IncarnationsRise,
            "acceptor {index} of shard {shard} is ready in {own:?}, below {known:?}"
        );
        Ok(())
    }

    pub fn add_promise(&mut self, log: LogId, ballot: Ballot, promise: Promise) -> CheckResult {
        tracing::debug!(?log, ?ballot, ?promise);
        let log = self.logs.entry(log).or_default();
        log.check_recovered_state(ballot.generation, &promise)?;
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
        let promises = log.rounds[&ballot].promises.iter().filter(|promise| promise.closed_slot >= record.slot);
        ensure!(
            record.get_file_key().is_none()
                || contains_quorum(&promises.map(|promise| &promise.responder).collect::<Vec<_>>()),
            ClosedSlotsExcludeFastVotes,
            "{ballot:?} proposes for slot {} of {:?}, which no quorum has closed",
            record.slot,
            record.log
        );
        self.check_proposed_key(record)
    }

    /// Checks the conditions of one fast vote, since a violation only rarely reaches enough acceptors to decide.
    pub fn check_fast_vote(&self, generation: Generation, record: &SignedRecord, voter: &Responder) -> CheckResult {
        let (Record { log: log_id, slot, request_id, .. }, index) = (&**record, voter.index);
        let Some(log) = self.logs.get(log_id) else { return Ok(()) };
        let rounds = log.rounds.iter().filter(|(ballot, _)| ballot.generation == generation);
        let is_closed = rounds.flat_map(|(_, round)| &round.promises).any(|promise| {
            promise.responder.index == index
                && (promise.head_slot + 1..=promise.closed_slot).contains(slot)
                && promise.votes.iter().all(|(voted_slot, _)| voted_slot != slot)
        });
        ensure!(
            !is_closed,
            ClosedSlotsExcludeFastVotes,
            "acceptor {index} votes in the closed slot {slot} of {log_id:?}"
        );
        let mut earlier_records = log.decisions.range(..slot).map(|(_, decision)| &decision.record);
        let is_repeated =
            earlier_records.any(|earlier| earlier.request_id == *request_id && earlier.get_intent().is_none());
        ensure!(!is_repeated, RequestAppliesOnce, "acceptor {index} casts a fast vote for the decided {request_id:?}");
        Ok(())
    }

    pub fn add_fast_proposal(&mut self, record: &SignedRecord) {
        if record.get_primary_position().is_some() {
            self.logs.entry(record.log).or_default().fast_prerequisites.push(record.clone());
        }
    }

    /// Counts the fast votes for the undecided prerequisites of `primary`. They are synced, but may not have been sent.
    fn add_prerequisite_votes(&mut self, ballot: Ballot, primary: &SignedRecord, voter: &Responder) -> CheckResult {
        for &Prerequisite { file_key, slot, .. } in &primary.prerequisites {
            let log = self.logs.get(&LogId::File(file_key)).filter(|log| !log.decisions.contains_key(&slot));
            let mut records = log.into_iter().flat_map(|log| &log.fast_prerequisites).rev();
            if let Some(record) =
                records.find(|record| record.slot == slot && record.is_prerequisite_of(primary)).cloned()
            {
                self.add_vote(ballot, &record, voter.clone())?;
            }
        }
        Ok(())
    }

    pub fn add_vote(&mut self, ballot: Ballot, record: &SignedRecord, voter: Responder) -> CheckResult {
        if ballot.is_fast() {
            self.add_prerequisite_votes(ballot, record, &voter)?;
        }
        let Record { log: log_id, slot, .. } = **record;
        tracing::debug!(?log_id, slot, ?ballot, ?voter);
        let log = self.logs.entry(log_id).or_default();
        let voters = log.rounds.entry(ballot).or_default().voters.entry((slot, record.compute_hash().0)).or_default();
        if !voters.contains(&voter) {
            voters.push(voter);
        }
        let voters: Vec<&Responder> = voters.iter().collect();
        if !voters.iter().any(|voter| voter.forms_certificate(ballot, &voters)) {
            return Ok(());
        }
        if let Some(decision) = log.decisions.get(&slot) {
            ensure!(decision.record == *record, OneRecordPerSlot, "slot {slot} of {log_id:?} decides two records");
            if decision.ballot <= ballot {
                return Ok(());
            }
        } else {
            self.apply_decision(record)?;
            if ballot.is_fast() {
                self.count_event("fast decisions");
            }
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
