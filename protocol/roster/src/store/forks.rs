//! Brings a recovery to a peer whose log has continued on the side of the lost servers.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::wait_until;
use meshdrive_core::roster::Roster;

use super::RosterStore;
use super::exchange::PullRequest;
use crate::error::{RosterError, require};
use crate::genesis::Genesis;
use crate::roles::{check_admin, is_server};

/// At least one of this many servers runs unmodified code.
const MIN_WITNESS_COUNT: usize = 2;

impl RosterStore {
    /// Returns the first recovery that the sender of `request` lacks, if its log has another record in that slot.
    pub(super) fn find_missed_recovery(&self, request: &PullRequest) -> Option<Arc<CertifiedRecord>> {
        let version = self.get_roster().recovery_versions.get(request.recovery_count).copied();
        self.get_record(version.filter(|&version| version <= request.position.version)?)
    }

    /// Refuses a recovery that one other server has certified alone: it and the admin may have been removed in a record
    /// that this peer has missed. A new ticket then proves the recovery.
    pub(super) fn check_witnesses(&self, roster: &Roster, record: &CertifiedRecord) -> Result<(), RosterError> {
        let mut signers = record.votes.iter().map(|vote| vote.acceptor).chain([record.writer]);
        require!(
            record.ballot.generation <= roster.roster_shard.get_generation()
                || record.votes.len() >= MIN_WITNESS_COUNT
                || signers.any(|signer| signer == self.environment.peer_id),
            Forbidden,
            "only one server confirms the drive's recovery; run `meshdrive join` with a new ticket"
        );
        Ok(())
    }

    /// Prepares the replacement of this peer's log, if the log has another record in the slot of `recovery`.
    pub(super) fn resolve_fork(&self, recovery: Option<Arc<CertifiedRecord>>) -> Result<(), RosterError> {
        let roster = self.get_roster();
        let is_conflicting = |record: &Arc<CertifiedRecord>| {
            (2..=roster.version).contains(&record.slot) && roster.recovery_versions.last() < Some(&record.slot)
        };
        let Some(record) = recovery.filter(is_conflicting) else { return Ok(()) };
        // Otherwise a recovery at an old slot would undo the removal of its own signers.
        check_admin(&roster, record.writer)?;
        let are_enrolled = record.votes.iter().all(|vote| is_server(&roster, vote.acceptor));
        require!(are_enrolled, Forbidden, "a removed server has certified the recovery");
        let mut genesis = self.export_genesis(record.slot - 1)?;
        self.check_witnesses(&genesis.state.roster, &record)?;
        genesis.append_record(record.clone(), &*self.environment.signer)?;
        let is_recovery = genesis.state.roster.recovery_versions.last() == Some(&record.slot);
        require!(is_recovery, Invalid, "roster record {} is not a recovery", record.slot);
        self.replacement_log.lock().get_or_insert(genesis);
        self.changes.notify(usize::MAX);
        Ok(())
    }

    /// Returns the log of the drive, once this peer's own has turned out to be a fork of it.
    pub async fn wait_for_replacement_log(&self) -> Genesis {
        wait_until(&self.changes, || self.replacement_log.lock().clone()).await
    }
}
