//! Changes that are visible but not yet in SQLite, and the keys under which all tables share one key space.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use meshdrive_core::environment::{Row, Table};

/// Two bytes, so that the number after the last table is a valid upper bound.
pub(super) const TABLE_PREFIX_BYTES: usize = 2;
/// The approximate memory of one map entry besides its key and value.
const ROW_OVERHEAD_BYTES: usize = 112;

/// A range of stored keys.
pub(super) type KeyRange = Range<Vec<u8>>;

pub(super) fn build_stored_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&u16::from(table.0).to_be_bytes()[..], key].concat()
}

pub(super) fn split_stored_key(stored_key: &[u8]) -> Option<(Table, &[u8])> {
    let (prefix, key) = stored_key.split_first_chunk()?;
    Some((Table(u16::from_be_bytes(*prefix).try_into().ok()?), key))
}

/// Returns the least key that is greater than `key`.
pub(super) fn get_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

pub(super) fn build_key_range(table: Table, start: Bound<&[u8]>, end: Bound<&[u8]>) -> KeyRange {
    let start = match start {
        Bound::Included(key) => build_stored_key(table, key),
        Bound::Excluded(key) => build_stored_key(table, &get_successor(key)),
        Bound::Unbounded => build_stored_key(table, &[]),
    };
    let end = match end {
        Bound::Included(key) => build_stored_key(table, &get_successor(key)),
        Bound::Excluded(key) => build_stored_key(table, key),
        Bound::Unbounded => (u16::from(table.0) + 1).to_be_bytes().into(),
    };
    start..end
}

pub(super) fn count_row_bytes(key: &[u8], value: &Option<Bytes>) -> usize {
    key.len() + value.as_ref().map_or(0, Bytes::len)
}

#[derive(Clone, Default)]
pub(super) struct Overlay {
    /// `None` is a deletion.
    pub rows: BTreeMap<Vec<u8>, Option<Bytes>>,
    pub memory_bytes: usize,
}

impl Overlay {
    pub fn insert(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        self.memory_bytes += ROW_OVERHEAD_BYTES + count_row_bytes(&key, &value);
        let key_length = key.len();
        if let Some(old_value) = self.rows.insert(key, value) {
            self.memory_bytes -= ROW_OVERHEAD_BYTES + key_length + count_row_bytes(&[], &old_value);
        }
    }

    /// Applies the changes within `range` to `base_rows`, which are in key order, and so is the result.
    pub fn merge_rows(&self, range: KeyRange, base_rows: impl Iterator<Item = Row>) -> impl Iterator<Item = Row> {
        let (mut changes, mut base_rows) = (self.rows.range(range).peekable(), base_rows.peekable());
        std::iter::from_fn(move || {
            while let Some((key, value)) = changes.next_if(|(key, _)| base_rows.peek().is_none_or(|row| **key <= row.0))
            {
                base_rows.next_if(|row| row.0 == *key);
                if let Some(value) = value {
                    return Some((key.clone(), value.clone()));
                }
            }
            base_rows.next()
        })
    }
}
