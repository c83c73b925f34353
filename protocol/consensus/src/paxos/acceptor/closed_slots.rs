//! The slots of one shard that promises have closed to fast votes.
//!
//! The table is in memory only, which is why a restarted acceptor casts no fast votes.

use std::collections::BTreeMap;

use meshdrive_core::ids::{Generation, Slot};
use meshdrive_core::record::LogId;

/// An entry stays only if its proposer neither decided the slot nor was followed by another, so there are few.
const MAX_ENTRIES: usize = 4096;
/// Above this length, the acceptor decides closed slots in order to free their entries.
const RECLAIM_LENGTH: usize = MAX_ENTRIES * 3 / 4;

/// The highest closed slot of each log, while it is after the head.
#[derive(Default)]
pub struct ClosedSlots {
    entries: BTreeMap<LogId, Slot>,
    /// Whether an entry did not fit. Every slot counts as closed from then on.
    has_overflowed: bool,
    /// The generation in which every slot is closed for a seal.
    closed_generation: Option<Generation>,
}

impl ClosedSlots {
    pub fn close_slot(&mut self, log: LogId, slot: Slot) {
        self.has_overflowed |= self.entries.len() >= MAX_ENTRIES && !self.entries.contains_key(&log);
        if !self.has_overflowed {
            self.entries.entry(log).and_modify(|closed| *closed = slot.max(*closed)).or_insert(slot);
        }
    }

    pub fn is_closed(&self, log: LogId, slot: Slot) -> bool {
        self.has_overflowed || self.entries.get(&log).is_some_and(|&closed| closed >= slot)
    }

    pub fn close_generation(&mut self, generation: Generation) {
        self.closed_generation = self.closed_generation.max(Some(generation));
    }

    pub fn is_generation_closed(&self, generation: Generation) -> bool {
        self.closed_generation >= Some(generation)
    }

    /// Returns whether the entries are all the closed slots of `generation`.
    pub fn has_open_slots(&self, generation: Generation) -> bool {
        !self.has_overflowed && !self.is_generation_closed(generation)
    }

    pub fn iterate_slots(&self) -> impl Iterator<Item = (LogId, Slot)> {
        self.entries.iter().map(|(&log, &slot)| (log, slot))
    }

    /// Removes the entry of `log` if `head_slot` has reached it, and returns whether it did.
    pub fn remove_decided(&mut self, log: LogId, head_slot: Slot) -> bool {
        self.entries.extract_if(log..=log, |_, closed| *closed <= head_slot).count() > 0
    }

    /// Returns the slots to decide so that the table does not overflow.
    pub fn iterate_excess_slots(&self) -> impl Iterator<Item = (LogId, Slot)> {
        self.iterate_slots().take(self.entries.len().saturating_sub(RECLAIM_LENGTH))
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::ShardId;

    use super::*;

    #[test]
    fn overflow_closes_every_slot() {
        let (mut table, get_log) = (ClosedSlots::default(), |index| LogId::Control(ShardId(index as u16)));
        (0..MAX_ENTRIES).for_each(|index| table.close_slot(get_log(index), 2));
        assert!(table.is_closed(get_log(0), 2) && !table.is_closed(get_log(0), 3));
        assert_eq!(table.iterate_excess_slots().count(), MAX_ENTRIES - RECLAIM_LENGTH);
        table.close_slot(get_log(MAX_ENTRIES), 1);
        assert!(table.remove_decided(get_log(0), 2) && table.is_closed(get_log(0), 3));
    }
}
