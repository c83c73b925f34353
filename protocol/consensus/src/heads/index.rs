//! The slot of every head, in an order that spreads any directory evenly, with a fingerprint for each range.
//!
//! The ranges of a shard form a tree. Fingerprints of depth 1 are stored, and deeper ones are computed by a scan.

use std::iter::Sum;
use std::ops::Bound;

use meshdrive_core::codec::{encode, hash_value, truncate_hash};
use meshdrive_core::environment::{Database, Table, WriteBatch, get_prefix_end};
use meshdrive_core::ids::{ShardId, Slot};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

/// The slots of the stored heads.
pub(crate) const STORED_INDEX: Index = Index { slots: Table(21), fingerprints: Table(22) };
/// Each range has 64 children, so two levels split 10 million heads in 256 shards into ranges of about 10.
const BITS_PER_LEVEL: u32 = 6;
/// Length of a shard and a position at the start of a key.
const KEY_PREFIX_LENGTH: usize = 10;
/// Rows that a scan holds in memory at once.
const SCAN_PAGE_LENGTH: usize = 1024;

/// Summary of a set of heads. Equal fingerprints mean equal logs at equal slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Number of heads in the set.
    pub head_count: u64,
    hash_sum: u128,
}

impl Fingerprint {
    /// Returns a shorter form, for periodic comparisons that no guarantee depends on.
    pub fn get_digest(self) -> [u8; 8] {
        (self.hash_sum as u64).to_le_bytes()
    }

    /// Accounts for the head of `log` moving from `old_slot` to `new_slot`. Slot 0 stands for no head.
    pub(crate) fn advance_log(&mut self, log: LogId, old_slot: Slot, new_slot: Slot) {
        let hash_head = |slot: Slot| match slot {
            0 => Self::default(),
            _ => Self { head_count: 1, hash_sum: u128::from_le_bytes(truncate_hash(hash_value("head", &(log, slot)))) },
        };
        *self = self.replace_heads(hash_head(old_slot), hash_head(new_slot));
    }

    /// Returns the fingerprint of this set without the heads of `removed`, and with those of `added`.
    fn replace_heads(self, removed: Self, added: Self) -> Self {
        Self {
            head_count: self.head_count.wrapping_sub(removed.head_count).wrapping_add(added.head_count),
            hash_sum: self.hash_sum.wrapping_sub(removed.hash_sum).wrapping_add(added.hash_sum),
        }
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(fingerprints: I) -> Self {
        fingerprints.fold(Self::default(), |total, next| total.replace_heads(Self::default(), next))
    }
}

/// The logs of `shard` whose positions start with `prefix`, which has `depth` levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogRange {
    pub shard: ShardId,
    pub depth: u32,
    prefix: u64,
}

impl LogRange {
    /// Ranges of this depth have no children.
    pub const MAX_DEPTH: u32 = u64::BITS / BITS_PER_LEVEL;
    pub const CHILD_COUNT: usize = 1 << BITS_PER_LEVEL;

    pub fn from_shard(shard: ShardId) -> Self {
        Self { shard, depth: 0, prefix: 0 }
    }

    pub fn is_valid(self) -> bool {
        self.depth <= Self::MAX_DEPTH && self.prefix >> (self.depth * BITS_PER_LEVEL) == 0
    }

    pub fn get_child(self, index: usize) -> Self {
        Self { depth: self.depth + 1, prefix: self.prefix << BITS_PER_LEVEL | index as u64, ..self }
    }

    fn get_child_index(self, position: u64) -> usize {
        (position << (self.depth * BITS_PER_LEVEL) >> (u64::BITS - BITS_PER_LEVEL)) as usize
    }

    fn get_first_position(self) -> u64 {
        self.prefix.rotate_right(self.depth * BITS_PER_LEVEL)
    }

    fn get_first_key(self) -> Vec<u8> {
        encode_key_prefix(self.shard, self.get_first_position())
    }

    fn get_end_key(self) -> Bound<Vec<u8>> {
        let last_position = self.get_first_position() | u64::MAX >> (self.depth * BITS_PER_LEVEL);
        get_prefix_end(&encode_key_prefix(self.shard, last_position))
    }
}

fn get_position(log: LogId) -> u64 {
    match log {
        LogId::File(file_key) => (u128::from_be_bytes(file_key.name_hash.0) >> u64::BITS) as u64,
        LogId::Control(_) | LogId::Roster => 0,
    }
}

fn encode_key_prefix(shard: ShardId, position: u64) -> Vec<u8> {
    [&shard.0.to_be_bytes()[..], &position.to_be_bytes()].concat()
}

fn encode_key(shard: ShardId, log: LogId) -> Vec<u8> {
    [encode_key_prefix(shard, get_position(log)), encode(&log)].concat()
}

/// A slot for each of a set of logs.
#[derive(Clone, Copy)]
pub(crate) struct Index {
    /// Maps a shard, a position and a log to the slot.
    pub slots: Table,
    /// Maps the first key of a range of depth 1 to its fingerprint.
    pub fingerprints: Table,
}

impl Index {
    /// Returns the slot of the head of `log`, or 0.
    pub fn read_slot(self, database: &(dyn Database + 'static), shard: ShardId, log: LogId) -> Slot {
        database.get_value(self.slots, &encode_key(shard, log)).unwrap_or(0)
    }

    /// Adds to `batch` the changes that move `log` from `old_slot` to `new_slot`. The caller holds the shard's lock.
    pub fn update_slot(
        self,
        database: &(dyn Database + 'static),
        shard: ShardId,
        log: LogId,
        (old_slot, new_slot): (Slot, Slot),
        batch: &mut WriteBatch,
    ) {
        let root = LogRange::from_shard(shard);
        let range = root.get_child(root.get_child_index(get_position(log)));
        let mut fingerprint = self.read_fingerprint(database, range);
        fingerprint.advance_log(log, old_slot, new_slot);
        batch.put(self.fingerprints, range.get_first_key(), &fingerprint);
        batch.put(self.slots, encode_key(shard, log), &new_slot);
    }

    /// Returns the first `limit` logs of `range` that follow `after`, each with the slot of its head.
    pub fn list_slots(
        self,
        database: &(dyn Database + 'static),
        range: LogRange,
        after: Option<LogId>,
        limit: usize,
    ) -> Vec<(LogId, Slot)> {
        let start = match after {
            Some(log) => Bound::Excluded(encode_key(range.shard, log)),
            None => Bound::Included(range.get_first_key()),
        };
        let end = range.get_end_key();
        let rows = database.scan(self.slots, start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice), limit);
        rows.iter()
            .map(|(key, slot)| (database.decode_value(&key[KEY_PREFIX_LENGTH..]), database.decode_value(slot)))
            .collect()
    }

    /// Calls `visit` with each log of `range` and the slot of its head.
    pub fn scan_slots(self, database: &(dyn Database + 'static), range: LogRange, mut visit: impl FnMut(LogId, Slot)) {
        let mut after = None;
        loop {
            let page = self.list_slots(database, range, after, SCAN_PAGE_LENGTH);
            page.iter().for_each(|&(log, slot)| visit(log, slot));
            match page.get(SCAN_PAGE_LENGTH - 1) {
                Some(&(last_log, _)) => after = Some(last_log),
                None => return,
            }
        }
    }

    /// Returns the fingerprint of `range`.
    pub fn read_fingerprint(self, database: &(dyn Database + 'static), range: LogRange) -> Fingerprint {
        if range.depth == 1 {
            return database.get_value(self.fingerprints, &range.get_first_key()).unwrap_or_default();
        }
        let mut fingerprint = Fingerprint::default();
        self.scan_slots(database, range, |log, slot| fingerprint.advance_log(log, 0, slot));
        fingerprint
    }

    /// Returns the fingerprint of each child of `range`, whose depth is below [`LogRange::MAX_DEPTH`].
    pub fn read_child_fingerprints(self, database: &(dyn Database + 'static), range: LogRange) -> Vec<Fingerprint> {
        let mut children = vec![Fingerprint::default(); LogRange::CHILD_COUNT];
        if range.depth > 0 {
            self.scan_slots(database, range, |log, slot| {
                children[range.get_child_index(get_position(log))].advance_log(log, 0, slot)
            });
            return children;
        }
        let shard_prefix = range.shard.0.to_be_bytes();
        for (key, fingerprint) in database.scan_prefix(self.fingerprints, &shard_prefix, None, LogRange::CHILD_COUNT) {
            children[usize::from(key[shard_prefix.len()] >> (u8::BITS - BITS_PER_LEVEL))] = fingerprint;
        }
        children
    }
}
