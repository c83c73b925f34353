//! Returns the first servers of a drive to its log, if they were restored from before it grew and continued on their own.
//!
//! They are all acceptors of their old roster, so they decide its next slots again. No file can depend on those records.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::RosterVersion;
use meshdrive_core::roster::Roster;

use super::{PAGE_BYTES, RosterStore};
use crate::error::{RosterError, require};

/// Returns whether no shard has ever had enough acceptors for a save.
fn is_founding(roster: &Roster) -> bool {
    roster.iterate_file_shards().all(|(_, shard)| shard.has_only_founders())
}

impl RosterStore {
    /// Returns the version after which an unknown peer should offer its records.
    ///
    /// A founding log may be a fork, so it asks for all records, while a page has room for many more than its own.
    pub(super) fn get_offer_version(&self, roster: &Roster) -> RosterVersion {
        let is_short = || {
            let records = self.list_records_after(1);
            records.last().is_some_and(|record| record.slot >= roster.version)
                && encode(&records).len() < PAGE_BYTES / 2
        };
        if is_founding(roster) && is_short() { 1 } else { roster.version }
    }

    /// Prepares the replacement of this peer's founding log, if the consecutive `records` contradict it and reach a
    /// roster that can have files.
    pub(super) fn resolve_founding_fork(&self, records: &[Arc<CertifiedRecord>]) -> Result<(), RosterError> {
        let roster = self.get_roster();
        let is_conflicting = |record: &Arc<CertifiedRecord>| {
            record.slot > 1
                && self.get_record(record.slot).is_some_and(|own| own.signed.signature != record.signed.signature)
        };
        let Some(index) = is_founding(&roster).then(|| records.iter().position(is_conflicting)).flatten() else {
            return Ok(());
        };
        let fork = &records[index];
        // Nobody else can make this vote, which proves that this peer's disk went back.
        let has_voted = fork.votes.iter().any(|vote| vote.acceptor == self.environment.peer_id);
        require!(has_voted, Forbidden, "this peer has not voted for the other record in roster slot {}", fork.slot);
        let mut genesis = self.export_genesis(fork.slot - 1)?;
        let verifier = &*self.environment.signer;
        records[index..].iter().try_for_each(|record| genesis.append_record(record.clone(), verifier))?;
        require!(
            !is_founding(&genesis.state.roster),
            Invalid,
            "the other roster log has no more servers than a new drive"
        );
        self.replacement_log.lock().get_or_insert(genesis);
        self.changes.notify(usize::MAX);
        Ok(())
    }
}
