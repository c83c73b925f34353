//! The state machine of the roster log.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{PublicKey, RecordHash};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::Signer;

use crate::change::{Removal, RosterChange};
use crate::error::{RosterError, require};
use crate::rules::{check_change, get_current_peer};

/// The result of applying a prefix of the log.
#[derive(Clone, Debug)]
pub(crate) struct LogState {
    pub roster: Arc<Roster>,
    pub head: Arc<CertifiedRecord>,
    head_hash: RecordHash,
    /// The enrolments of each ticket of the current key version.
    pub ticket_uses: BTreeMap<PublicKey, u32>,
    /// Who will be removed once their servers are drained.
    pub pending_removal: Removal,
}

impl LogState {
    pub fn new(roster: Roster, first_record: Arc<CertifiedRecord>) -> Self {
        let head_hash = first_record.compute_hash();
        Self {
            roster: Arc::new(roster),
            head: first_record,
            head_hash,
            ticket_uses: BTreeMap::new(),
            pending_removal: Removal::default(),
        }
    }

    /// Checks that `record` is an authorised successor of the head.
    pub fn validate_record(&self, record: &Record, verifier: &dyn Signer) -> Result<(), RosterError> {
        let roster = &self.roster;
        let is_successor = record.log == LogId::Roster
            && record.slot == roster.version + 1
            && record.previous_hash == self.head_hash
            && (record.roster_version, record.key_version) == (roster.version, roster.key_version);
        require!(
            is_successor,
            Invalid,
            "the record for slot {} does not follow roster version {}",
            record.slot,
            roster.version
        );
        require!(
            get_current_peer(roster, record.writer).is_some(),
            Forbidden,
            "peer {} is unknown or removed",
            record.writer
        );
        RosterChange::from_record(record)?.map_or(Ok(()), |change| check_change(self, record.writer, &change, verifier))
    }

    /// Checks that `record` is valid, and that the acceptors which the head names decided it.
    pub fn verify_record(&self, record: &CertifiedRecord, verifier: &dyn Signer) -> Result<(), RosterError> {
        // Replaced acceptors may belong to removed members, so their votes must not extend the log.
        let generation = self.roster.roster_shard.get_generation();
        require!(
            record.ballot.generation == generation,
            Invalid,
            "roster slot {} needs votes of generation {generation}",
            record.slot
        );
        record.verify(&self.roster, verifier)?;
        self.validate_record(record, verifier)
    }

    /// Makes the verified `record` the head, and returns its change.
    pub fn apply_record(&mut self, record: Arc<CertifiedRecord>) -> Result<Option<RosterChange>, RosterError> {
        require!(
            record.previous_hash == self.head_hash,
            Invalid,
            "roster record {} belongs to another drive or is out of order",
            record.slot
        );
        let change = RosterChange::from_record(&record)?;
        let roster = Arc::make_mut(&mut self.roster);
        roster.version = record.slot;
        if let Some(change) = &change {
            change.apply_to(roster);
            if let RosterChange::Enrol(enrolment) = change {
                *self.ticket_uses.entry(enrolment.request.ticket.terms.ticket_key).or_default() += 1;
            } else if let RosterChange::BeginRemoval(removal) = change {
                self.pending_removal = self.pending_removal.merge(removal);
            } else if change.get_rotation().is_some() {
                self.pending_removal.retain_current(roster);
                self.ticket_uses.clear();
            }
        }
        self.head_hash = record.compute_hash();
        self.head = record;
        Ok(change)
    }
}
