//! Ordered key-value storage with explicit durability.

use std::ops::Bound;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};

/// A separate key space. Each crate owns one range of 10 numbers, listed in docs/design/architecture.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table(pub u8);

/// A key and its value.
pub type Row = (Vec<u8>, Bytes);

/// Why data could not be made durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StorageError {
    /// The disk or the quota is full.
    #[error("no space left on the disk")]
    NoSpace,
    /// Any other failure of the disk.
    #[error("disk failure: {0}")]
    Io(String),
}

/// Changes that become visible, and later durable, all together.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    /// Each table and key with its new value, or `None` for a deletion, in order.
    pub changes: Vec<(Table, Vec<u8>, Option<Bytes>)>,
}

impl WriteBatch {
    /// Stores the encoding of `value` under `key`.
    pub fn put<T: Serialize + ?Sized>(&mut self, table: Table, key: impl Into<Vec<u8>>, value: &T) {
        self.changes.push((table, key.into(), Some(encode(value).into())));
    }

    /// Deletes `key`.
    pub fn delete(&mut self, table: Table, key: impl Into<Vec<u8>>) {
        self.changes.push((table, key.into(), None));
    }
}

/// Ordered key-value storage. After a crash it holds a prefix of the written batches, with all that were synced.
///
/// Reads cannot fail: a peer that cannot read its metadata has no right answer to give, so it stops.
pub trait Database: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// Returns the first `limit` rows between `start` and `end`, in key order.
    fn scan(&self, table: Table, start: Bound<&[u8]>, end: Bound<&[u8]>, limit: usize) -> Vec<Row>;

    /// Applies `batch` without blocking. Reads see it at once, and it becomes durable soon even without a sync.
    fn write(&self, batch: WriteBatch);

    /// Completes when every batch written before this call is durable. Concurrent calls share one disk sync.
    fn sync(&self) -> BoxFuture<'static, Result<(), StorageError>>;

    /// Stops the peer because stored data is corrupt, and tells the operator how to recover.
    fn report_corruption(&self, cause: &str) -> !;
}

impl dyn Database {
    /// Returns the decoded value of `key`.
    pub fn get_value<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Option<T> {
        self.get(table, key).map(|value| self.decode_value(&value))
    }

    /// Stores one value, without a sync.
    pub fn put_value<T: Serialize + ?Sized>(&self, table: Table, key: impl Into<Vec<u8>>, value: &T) {
        let mut batch = WriteBatch::default();
        batch.put(table, key, value);
        self.write(batch);
    }

    /// Deletes one key, without a sync.
    pub fn delete_value(&self, table: Table, key: impl Into<Vec<u8>>) {
        self.write(WriteBatch { changes: vec![(table, key.into(), None)] });
    }

    /// Returns the first `limit` decoded rows whose keys start with `prefix` and are greater than the key `after`.
    pub fn scan_prefix<T: DeserializeOwned>(
        &self,
        table: Table,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let start = after.filter(|after| *after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let end = get_prefix_end(prefix);
        let rows = self.scan(table, start, end.as_ref().map(Vec::as_slice), limit);
        rows.into_iter().map(|(key, value)| (key, self.decode_value(&value))).collect()
    }

    /// Returns every decoded row whose key starts with `prefix`. It reads page by page, so rows may change meanwhile.
    pub fn iterate_prefix<T: DeserializeOwned>(
        &self,
        table: Table,
        prefix: Vec<u8>,
    ) -> impl Iterator<Item = (Vec<u8>, T)> {
        const PAGE_LENGTH: usize = 256;
        let mut cursor: Option<Vec<u8>> = None;
        let mut page = Vec::new().into_iter();
        std::iter::from_fn(move || {
            page.next().or_else(|| {
                let rows = self.scan_prefix(table, &prefix, cursor.as_deref(), PAGE_LENGTH);
                cursor = Some(rows.last()?.0.clone());
                page = rows.into_iter();
                page.next()
            })
        })
    }

    /// Decodes a value that was read from this database.
    pub fn decode_value<T: DeserializeOwned>(&self, value: &[u8]) -> T {
        decode(value).unwrap_or_else(|error| self.report_corruption(&error.to_string()))
    }
}

/// Returns the upper bound of the keys that start with `prefix`.
pub fn get_prefix_end(prefix: &[u8]) -> Bound<Vec<u8>> {
    match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(index) => Bound::Excluded([&prefix[..index], &[prefix[index] + 1]].concat()),
        None => Bound::Unbounded,
    }
}
