//! A database table whose rows belong to paths, and can be moved or deleted with a directory.

use std::ops::Bound;
use std::sync::Arc;

use meshdrive_core::codec::hash_value;
use meshdrive_core::environment::{Database, Table, WriteBatch, get_prefix_end};
use meshdrive_core::path::fold_name;
use meshdrive_drive::{DrivePath, DriveResult};
use serde::{Serialize, de::DeserializeOwned};

/// Long enough that no two names in a directory collide.
const NAME_HASH_BYTES: usize = 12;
const PAGE_ROW_COUNT: usize = 256;

pub(crate) struct PathTable {
    database: Arc<dyn Database>,
    table: Table,
}

/// Concatenates the hashes of the names in `path`, so a directory's key is a prefix of its members' keys and the
/// database holds no name.
fn build_key(path: &DrivePath, suffix: &[u8]) -> Vec<u8> {
    let hash_name = |name| hash_value("webdav name", &fold_name(name)).into_iter().take(NAME_HASH_BYTES);
    path.iterate_names().flat_map(hash_name).chain(suffix.iter().copied()).collect()
}

impl PathTable {
    pub(crate) fn new(database: Arc<dyn Database>, table: Table) -> Self {
        Self { database, table }
    }

    /// `suffix` distinguishes the rows of one path.
    pub(crate) fn get_row<T: DeserializeOwned>(&self, path: &DrivePath, suffix: &[u8]) -> Option<T> {
        self.database.get_value(self.table, &build_key(path, suffix))
    }

    pub(crate) fn put_row(&self, path: &DrivePath, suffix: &[u8], value: &impl Serialize) {
        self.database.put_value(self.table, build_key(path, suffix), value);
    }

    pub(crate) fn delete_row(&self, path: &DrivePath, suffix: &[u8]) {
        let key = build_key(path, suffix);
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
        let (prefix, new_prefix) = (build_key(source, &[]), destination.map(|path| build_key(path, &[])));
        let (mut start, end) = (Bound::Included(prefix.clone()), get_prefix_end(&prefix));
        loop {
            let [start_bound, end_bound] = [&start, &end].map(|bound| bound.as_ref().map(Vec::as_slice));
            let rows = self.database.scan(self.table, start_bound, end_bound, PAGE_ROW_COUNT);
            let Some((last_key, _)) = rows.last() else { return };
            start = Bound::Excluded(last_key.clone());
            let mut batch = WriteBatch::default();
            for (key, value) in rows.into_iter().filter(|(key, _)| key.ends_with(suffix)) {
                let new_key = new_prefix.as_ref().map(|new_prefix| [new_prefix, &key[prefix.len()..]].concat());
                batch.delete(self.table, key);
                batch.changes.extend(new_key.map(|new_key| (self.table, new_key, Some(value))));
            }
            self.database.write(batch);
        }
    }
}
