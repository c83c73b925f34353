//! The slot of every head, in an order that spreads any directory evenly, with a fingerprint for each range.
//!
//! The ranges of a shard form a tree. Fingerprints of depth 1 are stored, and deeper ones are computed by a scan.

use std::iter::Sum;
use std::ops::Bound;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{encode, hash_value, truncate_hash};
use meshdrive_core::environment::{Database, Table, WriteBatch, get_prefix_end};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{ShardId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use serde::{Deserialize, Serialize};

/// The slots of the stored heads.
pub(crate) const STORED_INDEX: Index = Index { slots: Table(21), fingerprints: Table(22) };
/// Each range has 64 children, so two levels split 10 million heads in 256 shards into ranges of about 10.
const BITS_PER_LEVEL: u32 = 6;
/// Length of a shard and a position at the start of a key.
const KEY_PREFIX_LENGTH: usize = 10;
/// Rows that a scan holds in memory at once.
const SCAN_PAGE_LENGTH: usize = 1024;

/// Identifies a head of a known log, since an epoch decides each slot once. The default stands for no head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HeadId {
    pub slot: Slot,
    /// The epoch of the certificate.
    pub epoch: EpochId,
}

impl HeadId {
    /// Identifies `head`, which is valid under `roster`.
    pub fn new(head: &CertifiedRecord, roster: &Roster) -> Self {
        Self { slot: head.slot, epoch: head.get_epoch(roster) }
    }

    /// A row from before 0.3.0 has only the slot. Only the last byte of an encoded integer is below 128.
    fn decode(database: &(dyn Database + 'static), value: &[u8]) -> Self {
        match value.iter().filter(|&&byte| byte < 128).count() {
            1 => Self { slot: database.decode_value(value), epoch: EpochId::INITIAL },
            _ => database.decode_value(value),
        }
    }
}

/// Summary of a set of heads. Equal fingerprints mean equal logs with equal heads.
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

    /// Accounts for the head of `log` changing from `old_id` to `new_id`.
    pub(crate) fn replace_head(&mut self, log: LogId, old_id: HeadId, new_id: HeadId) {
        let from_hash = |hash| Self { head_count: 1, hash_sum: u128::from_le_bytes(truncate_hash(hash)) };
        let hash_head = |id| match id {
            HeadId { slot: 0, .. } => Self::default(),
            HeadId { slot, epoch: EpochId::INITIAL } => from_hash(hash_value("head", &(log, slot))),
            _ => from_hash(hash_value("head in epoch", &(log, id))),
        };
        *self = self.replace_heads(hash_head(old_id), hash_head(new_id));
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
    /// Maps a shard, a position and a log to its [`HeadId`].
    pub slots: Table,
    /// Maps the first key of a range of depth 1 to its fingerprint.
    pub fingerprints: Table,
}

impl Index {
    /// Returns the ID of the head of `log`.
    pub fn read_id(self, database: &(dyn Database + 'static), shard: ShardId, log: LogId) -> HeadId {
        let value = database.get(self.slots, &encode_key(shard, log));
        value.map(|value| HeadId::decode(database, &value)).unwrap_or_default()
    }

    /// Adds to `batch` the changes that move `log` from `old_id` to `new_id`. The caller holds the shard's lock.
    pub fn update_head(
        self,
        database: &(dyn Database + 'static),
        shard: ShardId,
        log: LogId,
        (old_id, new_id): (HeadId, HeadId),
        batch: &mut WriteBatch,
    ) {
        let root = LogRange::from_shard(shard);
        let range = root.get_child(root.get_child_index(get_position(log)));
        let mut fingerprint = self.read_fingerprint(database, range);
        fingerprint.replace_head(log, old_id, new_id);
        batch.put(self.fingerprints, range.get_first_key(), &fingerprint);
        match new_id.slot {
            0 => batch.delete(self.slots, encode_key(shard, log)),
            _ => batch.put(self.slots, encode_key(shard, log), &new_id),
        }
    }

    /// Returns the first `limit` logs of `range` that follow `after`, each with the ID of its head.
    pub fn list_slots(
        self,
        database: &(dyn Database + 'static),
        range: LogRange,
        after: Option<LogId>,
        limit: usize,
    ) -> Vec<(LogId, HeadId)> {
        let start = match after {
            Some(log) => Bound::Excluded(encode_key(range.shard, log)),
            None => Bound::Included(range.get_first_key()),
        };
        let end = range.get_end_key();
        let rows = database.scan(self.slots, start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice), limit);
        rows.iter()
            .map(|(key, id)| (database.decode_value(&key[KEY_PREFIX_LENGTH..]), HeadId::decode(database, id)))
            .collect()
    }

    /// Calls `visit` with each log of `range` and the ID of its head.
    pub fn scan_slots(
        self,
        database: &(dyn Database + 'static),
        range: LogRange,
        mut visit: impl FnMut(LogId, HeadId),
    ) {
        let mut after = None;
        loop {
            let page = self.list_slots(database, range, after, SCAN_PAGE_LENGTH);
            page.iter().for_each(|&(log, id)| visit(log, id));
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
        self.scan_slots(database, range, |log, id| fingerprint.replace_head(log, HeadId::default(), id));
        fingerprint
    }

    /// Returns the fingerprint of each child of `range`, whose depth is below [`LogRange::MAX_DEPTH`].
    pub fn read_child_fingerprints(self, database: &(dyn Database + 'static), range: LogRange) -> Vec<Fingerprint> {
        let mut children = vec![Fingerprint::default(); LogRange::CHILD_COUNT];
        if range.depth > 0 {
            self.scan_slots(database, range, |log, id| {
                children[range.get_child_index(get_position(log))].replace_head(log, HeadId::default(), id)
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
