//! The key prefixes of which SQLite has no row.
//!
//! Most keys begin with a directory's ID. Each new file is looked up in several tables on every server, so one query
//! for a new directory replaces those for all its files.

use std::collections::HashMap;

use super::overlay::TABLE_PREFIX_BYTES;

/// A table and a directory's ID.
pub(super) type Prefix = [u8; TABLE_PREFIX_BYTES + 16];

const MAX_PREFIX_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// One key was missing. Most such prefixes are never read again, so they are not worth a query.
    Missed,
    /// A query is running, or has found a row.
    Queried,
    Empty,
}

/// It describes SQLite between two commits, each of which replaces it.
#[derive(Default)]
pub(super) struct EmptyPrefixes(HashMap<Prefix, Status>);

impl EmptyPrefixes {
    /// Returns whether SQLite is known to lack the stored key `key`.
    pub fn covers_key(&self, key: &[u8]) -> bool {
        key.first_chunk().is_some_and(|prefix: &Prefix| self.0.get(prefix) == Some(&Status::Empty))
    }

    /// Records that SQLite lacks `key`. Returns its prefix if the caller should query that.
    pub fn record_miss(&mut self, key: &[u8]) -> Option<Prefix> {
        let prefix = *key.first_chunk()?;
        if self.0.len() >= MAX_PREFIX_COUNT {
            self.0.clear();
        }
        match self.0.get(&prefix) {
            None => self.0.insert(prefix, Status::Missed).and(None),
            Some(Status::Missed) => self.0.insert(prefix, Status::Queried).and(Some(prefix)),
            Some(Status::Queried | Status::Empty) => None,
        }
    }

    pub fn mark_empty(&mut self, prefix: Prefix) {
        self.0.insert(prefix, Status::Empty);
    }
}
