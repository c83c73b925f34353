//! Tells another peer what this acceptor has in a slot, so that it can compare that with its own record.

use meshdrive_core::ids::{Generation, Signature, Slot};
use meshdrive_core::record::{LogId, Record};
use serde::{Deserialize, Serialize};

use crate::paxos::Consensus;

/// What an acceptor has in one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SlotState {
    /// The record of this slot has this writer's signature. A shorter roster log reports its last slot instead.
    Decided(Slot, Signature),
    /// The log ends before the slot, and has no vote for it.
    Empty,
    /// The slot is in a gap of the history.
    Unknown,
}

impl Consensus {
    /// Returns whether this peer has an undecided vote, in the slot of `record` or below, for a record that names a later roster.
    pub(crate) fn has_later_vote(&self, record: &Record) -> bool {
        let (shard, _) = self.recovery.acceptor.lock_shard(self.reader.roster.get_roster().get_log_shard(record.log));
        shard.votes.list_log_votes(record.log).iter().any(|vote| {
            vote.proposal.record.slot <= record.slot && vote.proposal.record.roster_version > record.roster_version
        })
    }

    /// Returns the state of `slot`, or `None` if it has an undecided vote, or `log` is a file log in whose `generation`
    /// this peer may not vote.
    pub(crate) fn get_slot_state(&self, log: LogId, generation: Generation, slot: Slot) -> Option<SlotState> {
        let (reader, roster) = (&self.reader, self.reader.roster.get_roster());
        let LogId::File(file_key) = log else {
            let record = reader.roster.get_record(slot.min(roster.version))?;
            return Some(SlotState::Decided(record.slot, record.signed.signature));
        };
        // A vote is deleted after its head is stored, so the votes are read first.
        let (mut shard, _) = self.recovery.acceptor.lock_shard(roster.get_log_shard(log));
        shard.generations.get_state(generation).filter(|state| state.is_ready() && !state.is_stopped)?;
        let has_vote = shard.votes.list_log_votes(log).iter().any(|vote| vote.proposal.record.slot >= slot);
        drop(shard);
        let signature = match reader.logs.get_head(log).filter(|head| head.slot >= slot) {
            Some(head) if head.slot == slot => Some(head.signed.signature),
            Some(_) => reader.history.get_record(file_key, slot).map(|record| record.signature),
            None if has_vote => return None,
            None => return Some(SlotState::Empty),
        };
        Some(signature.map_or(SlotState::Unknown, |signature| SlotState::Decided(slot, signature)))
    }
}
