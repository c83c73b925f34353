//! The undecided records that an assembler knows, with their votes.

use std::collections::BTreeMap;

use meshdrive_core::certificate::{CertifiedRecord, SignedVote};
use meshdrive_core::ids::{Ballot, Slot};
use meshdrive_core::record::{LogId, SignedRecord};

/// Slots are decided within seconds, so few are pending. A full table is cleared, which only costs latency.
const MAX_PENDING_SLOTS: usize = 1024;
/// Several records may have a slot's fast ballot. The first to arrive, from this site, is often not the one that wins.
const MAX_SLOT_PROPOSALS: usize = 4;

/// The proposals with the highest ballot for each slot. Nothing in it is verified, and most have too few votes.
#[derive(Default)]
pub(super) struct ProposalTable(BTreeMap<(LogId, Slot), Vec<CertifiedRecord>>);

impl ProposalTable {
    /// Stores `record` and `vote`. Returns the proposal, unless its slot has a higher ballot or has `vote` already.
    pub fn add_proposal(
        &mut self,
        record: SignedRecord,
        ballot: Ballot,
        vote: Option<SignedVote>,
    ) -> Option<&CertifiedRecord> {
        let position = (record.log, record.slot);
        if self.0.len() >= MAX_PENDING_SLOTS && !self.0.contains_key(&position) {
            self.0.clear();
        }
        let proposals = self.0.entry(position).or_default();
        proposals.retain(|known| known.ballot >= ballot);
        proposals.iter().all(|known| known.ballot == ballot).then_some(())?;
        let index = proposals.iter().position(|known| known.signed.signature == record.signature);
        let index = index.unwrap_or(proposals.len());
        if index == proposals.len() && index < MAX_SLOT_PROPOSALS {
            proposals.push(CertifiedRecord { signed: record, ballot, votes: Vec::new() });
        }
        let proposal = proposals.get_mut(index)?;
        if let Some(vote) = vote {
            if proposal.votes.iter().any(|known| known.acceptor == vote.acceptor) {
                return None;
            }
            proposal.votes.push(vote);
        }
        Some(proposal)
    }

    /// Returns the proposal for the highest slot of `log`.
    pub fn get_newest_record(&self, log: LogId) -> Option<&SignedRecord> {
        self.0.range((log, 0)..=(log, Slot::MAX)).next_back()?.1.first().map(|proposal| &proposal.signed)
    }

    /// Removes the proposals of `log` up to and including `head_slot`.
    pub fn remove_decided(&mut self, log: LogId, head_slot: Slot) {
        self.0.extract_if((log, 0)..=(log, head_slot), |_, _| true).for_each(drop);
    }
}
