//! A database table whose rows belong to paths, and can be moved or deleted with a directory.
//!
//! A row's key concatenates keyed hashes of the names in its path, so a directory's key is a prefix of its members' keys.
//! Values are encrypted, because a property such as `displayname` holds a name too.

use std::ops::Bound;
use std::sync::Arc;

use axum::body::Bytes;
use meshdrive_core::codec::{encode, hash_value, truncate_hash};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table, WriteBatch, get_prefix_end};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::{DrivePath, fold_name};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Long enough that no two names in a directory collide.
const NAME_HASH_BYTES: usize = 12;
const PAGE_ROW_COUNT: usize = 256;
const VALUE_DOMAIN: &str = "webdav row";

pub(crate) struct PathTable {
    database: Arc<dyn Database>,
    table: Table,
    key: SecretKey,
}

fn hash_names(path: &DrivePath) -> Vec<[u8; NAME_HASH_BYTES]> {
    path.iterate_names().map(|name| truncate_hash(hash_value("webdav name", &fold_name(name)))).collect()
}

impl PathTable {
    pub(crate) fn open(database: Arc<dyn Database>, table: Table, key: SecretKey) -> Self {
        Self { database, table, key }
    }

    fn build_key(&self, path: &DrivePath, suffix: &[u8]) -> Vec<u8> {
        let apply_key = |hash| truncate_hash::<NAME_HASH_BYTES>(self.key.hash_value("webdav name", &hash));
        hash_names(path).into_iter().flat_map(apply_key).chain(suffix.iter().copied()).collect()
    }

    /// `suffix` distinguishes the rows of one path. It is shorter than [`NAME_HASH_BYTES`].
    pub(crate) fn get_row<T: DeserializeOwned>(&self, path: &DrivePath, suffix: &[u8]) -> Option<T> {
        Some(self.decode_row(&self.database.get(self.table, &self.build_key(path, suffix))?))
    }

    fn decode_row<T: DeserializeOwned>(&self, sealed_value: &[u8]) -> T {
        let value = self.key.open_bytes(VALUE_DOMAIN, sealed_value);
        self.database.decode_value(&value.unwrap_or_else(|error| self.database.report_corruption(&error.to_string())))
    }

    pub(crate) fn put_row(&self, path: &DrivePath, suffix: &[u8], value: &impl Serialize) {
        let value = self.key.seal_bytes(VALUE_DOMAIN, encode(value)).into();
        self.database.write(WriteBatch { changes: vec![(self.table, self.build_key(path, suffix), Some(value))] });
    }

    pub(crate) fn delete_row(&self, path: &DrivePath, suffix: &[u8]) {
        let key = self.build_key(path, suffix);
        // Most paths have no row, and then need no disk write.
        if self.database.get(self.table, &key).is_some() {
            self.database.delete_value(self.table, key);
        }
    }

    pub(crate) async fn sync_rows(&self) -> DriveResult<()> {
        Ok(self.database.sync().await?)
    }

    /// Moves the rows with `suffix` at and below `source` to `destination`, or deletes them if that is `None`.
    pub(crate) fn move_subtree(&self, source: &DrivePath, destination: Option<&DrivePath>, suffix: &[u8]) {
        let (prefix, new_prefix) = (self.build_key(source, &[]), destination.map(|path| self.build_key(path, &[])));
        self.rewrite_rows(&prefix, |batch, key, value| {
            if key.ends_with(suffix) {
                let new_key = new_prefix.as_ref().map(|new_prefix| [new_prefix, &key[prefix.len()..]].concat());
                batch.delete(self.table, key);
                batch.changes.extend(new_key.map(|new_key| (self.table, new_key, Some(value))));
            }
        });
    }

    /// Applies `update` to the rows with `suffix` at and below `source`. If it returns true, `destination` gets the old value.
    pub(crate) fn copy_subtree<T: Serialize + DeserializeOwned>(
        &self,
        source: &DrivePath,
        destination: &DrivePath,
        suffix: &[u8],
        update: impl Fn(&mut T) -> bool,
    ) {
        let (prefix, new_prefix) = (self.build_key(source, &[]), self.build_key(destination, &[]));
        if prefix == new_prefix {
            return;
        }
        self.rewrite_rows(&prefix, |batch, key, value| {
            if key.ends_with(suffix) {
                let mut row = self.decode_row(&value);
                if update(&mut row) {
                    batch.changes.push((self.table, [&new_prefix, &key[prefix.len()..]].concat(), Some(value)));
                }
                batch.changes.push((self.table, key, Some(self.key.seal_bytes(VALUE_DOMAIN, encode(&row)).into())));
            }
        });
    }

    /// Passes the key and the value of each row under `prefix` to `add_changes`, with one batch for each page.
    fn rewrite_rows(&self, prefix: &[u8], add_changes: impl Fn(&mut WriteBatch, Vec<u8>, Bytes)) {
        let (mut start, end) = (Bound::Included(prefix.to_vec()), get_prefix_end(prefix));
        loop {
            let [start_bound, end_bound] = [&start, &end].map(|bound| bound.as_ref().map(Vec::as_slice));
            let rows = self.database.scan(self.table, start_bound, end_bound, PAGE_ROW_COUNT);
            let Some((last_key, _)) = rows.last() else { return };
            start = Bound::Excluded(last_key.clone());
            let mut batch = WriteBatch::default();
            rows.into_iter().for_each(|(key, value)| add_changes(&mut batch, key, value));
            self.database.write(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::PeerId;
    use meshdrive_simenv::Simulation;

    use super::*;

    #[test]
    fn no_row_shows_a_name_or_a_value() {
        let simulation = Simulation::new(1);
        let database = simulation.start_peer(PeerId(0)).database;
        let path = "site/plan".parse().unwrap();
        let table = PathTable::open(database.clone(), Table(0), SecretKey::generate());
        table.put_row(&path, b"suffix", &"secret-value");
        assert_eq!(table.get_row::<String>(&path, b"suffix").as_deref(), Some("secret-value"));
        let rows = database.scan(Table(0), Bound::Unbounded, Bound::Unbounded, 9);
        assert_eq!(rows.len(), 1);
        let secrets = [hash_names(&path), vec![*b"secret-value"]].concat();
        for bytes in rows.iter().flat_map(|(key, value)| [&key[..], value]) {
            assert!(!bytes.array_windows().any(|window| secrets.contains(window)));
        }
    }
}
