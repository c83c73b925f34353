//! The state machine of the roster log.

pub(crate) mod rules;

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::truncate_hash;
use meshdrive_core::ids::RecordHash;
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::Signer;

use self::rules::check_change;
use crate::change::RosterChange;
use crate::change::abridgement::{compute_original_hash, is_abridged};
use crate::error::{RosterError, require};
use crate::open_tickets::Tickets;
use crate::removal::Removal;
use crate::roles::get_current_peer;

fn derive_record_id(record_hash: RecordHash) -> u64 {
    u64::from_le_bytes(truncate_hash(record_hash.0))
}

/// The result of applying a prefix of the log.
#[derive(Clone, Debug)]
pub(crate) struct LogState {
    pub roster: Arc<Roster>,
    pub head: Arc<CertifiedRecord>,
    head_hash: RecordHash,
    pub tickets: Tickets,
    /// Who will be removed once their servers are drained.
    pub pending_removal: Removal,
}

impl LogState {
    pub fn new(mut roster: Roster, first_record: Arc<CertifiedRecord>) -> Self {
        let head_hash = first_record.compute_hash();
        roster.record_ids = vec![derive_record_id(head_hash)];
        Self {
            roster: Arc::new(roster),
            head: first_record,
            head_hash,
            tickets: Tickets::default(),
            pending_removal: Removal::default(),
        }
    }

    /// Checks that `record` is an authorised successor of the head.
    pub fn validate_record(&self, record: &Record, verifier: &dyn Signer) -> Result<(), RosterError> {
        require!(!is_abridged(record), Invalid, "a new roster record cannot be abridged");
        self.validate_successor(record, verifier)
    }

    fn validate_successor(&self, record: &Record, verifier: &dyn Signer) -> Result<(), RosterError> {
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
        let Some(change) = RosterChange::from_record(record)? else { return Ok(()) };
        let lacks_grants = change.get_rotation().is_some_and(|rotation| rotation.grants.is_empty());
        require!(lacks_grants == is_abridged(record), Invalid, "a rotation must grant the new key to some peer");
        check_change(self, record.writer, &change, verifier)
    }

    /// Checks that `record` is valid, and that the acceptors which the head names decided it.
    pub fn verify_record(&self, record: &CertifiedRecord, verifier: &dyn Signer) -> Result<(), RosterError> {
        // Replaced acceptors may belong to removed members, so their votes must not extend the log.
        let generation = self.roster.roster_shard.get_generation();
        if record.ballot.generation == generation + 1
            && let Ok(Some(RosterChange::Recover(recovery))) = RosterChange::from_record(record)
        {
            self.validate_record(record, verifier)?;
            return recovery.verify_unanimous_record(record, &self.roster, verifier);
        }
        require!(
            record.ballot.generation == generation,
            Invalid,
            "roster slot {} needs votes of generation {generation}",
            record.slot
        );
        record.verify_with_hash(compute_original_hash(record)?, &self.roster, verifier)?;
        self.validate_successor(record, verifier).map_err(|error| match error {
            // A quorum has decoded it.
            RosterError::Malformed(_) => RosterError::UpgradeRequired,
            error => error,
        })
    }

    /// Makes the verified `record` the head, and returns its change.
    pub fn apply_record(&mut self, record: Arc<CertifiedRecord>) -> Result<Option<RosterChange>, RosterError> {
        require!(
            record.previous_hash == self.head_hash,
            Invalid,
            "roster record {} belongs to another drive or is out of order",
            record.slot
        );
        let (change, record_hash) = (RosterChange::from_record(&record)?, compute_original_hash(&record)?);
        let roster = Arc::make_mut(&mut self.roster);
        roster.version = record.slot;
        roster.record_ids.push(derive_record_id(record_hash));
        if let Some(change) = &change {
            change.apply_to(roster);
            self.tickets.apply_change(change, roster);
            if let RosterChange::BeginRemoval(removal) | RosterChange::LockOut(removal, _) = change {
                self.pending_removal = self.pending_removal.merge(removal);
            }
            if change.get_rotation().is_some() {
                self.pending_removal.retain_current(roster);
            }
        }
        self.head_hash = record_hash;
        self.head = record;
        Ok(change)
    }
}
