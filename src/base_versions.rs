//! Remembers which version of a drive file each local copy came from.
//!
//! `put` sends that version as its base, so it cannot overwrite a save that the local copy does not contain. Each
//! local copy has its own entry: fetching a newer version to another name does not advance an older copy's base.

use std::path::Path;

use anyhow::{Context, Result};
use meshdrive_client::{open_local_database, run_transaction};
use meshdrive_core::interface::Etag;
use meshdrive_core::path::DrivePath;
use parking_lot::ReentrantMutex;
use rusqlite::{Connection, OptionalExtension, ToSql, params};

use crate::record_keys::{RecordKey, build_local_key, build_remote_key};

// A power cut can lose the newest entries. An older base only causes a refusal.
// The tables `*_v1` have the rows of earlier releases, until they are written again.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS base_versions_{table} (
        remote_key BLOB NOT NULL,
        local_key BLOB NOT NULL,
        etag TEXT NOT NULL,
        content_hash BLOB NOT NULL,
        PRIMARY KEY (remote_key, local_key)
    ) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS base_versions_by_local_key{index} ON base_versions_{table} (local_key);
    CREATE TABLE IF NOT EXISTS min_versions_{table} (remote_key BLOB PRIMARY KEY, version INTEGER NOT NULL) WITHOUT ROWID;";

const REMOVE_LEGACY_BASE: &str =
    "DELETE FROM base_versions_v1 WHERE remote_key = substr(?1, -32) AND local_key = substr(?2, -32)";

/// The version that a local copy was fetched from or saved as.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BaseVersion {
    pub etag: Etag,
    /// Hash of that version's content, which shows whether the copy has been edited since.
    pub content_hash: blake3::Hash,
}

/// The user's base versions for one drive. Paths are stored as hashes, so the database holds no file names.
pub struct BaseVersionStore {
    connection: ReentrantMutex<Connection>,
    history_id: String,
}

impl BaseVersionStore {
    /// Opens the database, creating it if needed.
    pub fn open(database_path: &Path, history_id: String) -> Result<Self> {
        let schema = [("v1", ""), ("v2", "_v2")]
            .map(|(table, index)| SCHEMA.replace("{table}", table).replace("{index}", index));
        let connection = open_local_database(database_path, &schema.concat())
            .with_context(|| format!("cannot open the base version database {}", database_path.display()))?;
        Ok(Self { connection: ReentrantMutex::new(connection), history_id })
    }

    /// Commits all changes that `function` makes to this database together. Other threads and processes wait meanwhile.
    pub fn run_transaction<T>(&self, function: impl FnOnce() -> Result<T>) -> Result<T> {
        run_transaction(&self.connection.lock(), function).context("cannot write the base version database")?
    }

    /// Returns the base of the copy at the canonical `local_path`.
    pub fn get_base(&self, remote_path: &DrivePath, local_path: &Path) -> Result<Option<BaseVersion>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached(
            "SELECT etag, content_hash FROM base_versions_v2 WHERE remote_key = ?1 AND local_key = ?2 UNION ALL
             SELECT etag, content_hash FROM base_versions_v1 WHERE remote_key = substr(?1, -32) AND local_key = substr(?2, -32)",
        )?;
        let base =
            statement.query_row(params![self.hash_remote_path(remote_path), hash_local_path(local_path)], |row| {
                Ok(BaseVersion {
                    etag: row.get::<_, String>(0)?.into(),
                    content_hash: blake3::Hash::from_bytes(row.get(1)?),
                })
            });
        Ok(base.optional()?)
    }

    /// Records that the copy at the canonical `local_path` now equals `base`.
    pub fn set_base(&self, remote_path: &DrivePath, local_path: &Path, base: &BaseVersion) -> Result<()> {
        let connection = self.connection.lock();
        connection.prepare_cached("INSERT OR REPLACE INTO base_versions_v2 VALUES (?1, ?2, ?3, ?4)")?.execute(
            params![
                self.hash_remote_path(remote_path),
                hash_local_path(local_path),
                base.etag.to_string(),
                base.content_hash.as_bytes()
            ],
        )?;
        let keys = [self.hash_remote_path(remote_path), hash_local_path(local_path)];
        Ok(connection.prepare_cached(REMOVE_LEGACY_BASE)?.execute(keys).map(drop)?)
    }

    /// Returns the newest version of `remote_path` that the user has seen through any peer, or 0.
    pub fn get_min_version(&self, remote_path: &DrivePath, local_path: Option<&Path>) -> Result<u64> {
        let base = local_path.map(|local_path| self.get_base(remote_path, local_path)).transpose()?.flatten();
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached(
            "SELECT version FROM min_versions_v2 WHERE remote_key = ?1 UNION ALL
             SELECT version FROM min_versions_v1 WHERE remote_key = substr(?1, -32)",
        )?;
        let version = statement.query_row([self.hash_remote_path(remote_path)], |row| row.get(0)).optional()?;
        Ok(version.map(i64::cast_unsigned).max(base.map(|base| base.etag.get_version())).unwrap_or(0))
    }

    /// Records that `version` was the newest one. That lowers the value only if the path's versions have started again.
    ///
    /// The read or save has succeeded, so a failure of the local disk is ignored.
    pub fn set_min_version(&self, remote_path: &DrivePath, version: u64) {
        let connection = self.connection.lock();
        let sql =
            "INSERT INTO min_versions_v2 VALUES (?1, ?2) ON CONFLICT DO UPDATE SET version = ?2 WHERE version != ?2";
        let parameters = params![self.hash_remote_path(remote_path), version.cast_signed()];
        connection.prepare_cached(sql).and_then(|mut statement| statement.execute(parameters)).ok();
    }

    /// Forgets the copy that was at `local_path`.
    pub fn remove_base(&self, remote_path: &DrivePath, local_path: &Path) -> Result<()> {
        let sql = "DELETE FROM base_versions_v2 WHERE remote_key = ?1 AND local_key = ?2";
        self.execute_all(
            [REMOVE_LEGACY_BASE, sql],
            params![self.hash_remote_path(remote_path), hash_local_path(local_path)],
        )
    }

    /// Returns whether `local_path` has a base for any path of any drive.
    pub fn has_base(&self, local_path: &Path) -> Result<bool> {
        let sql = "SELECT 1 FROM base_versions_v2 WHERE local_key = ?1 UNION ALL
            SELECT 1 FROM base_versions_v1 WHERE local_key = substr(?1, -32)";
        Ok(self.connection.lock().prepare_cached(sql)?.exists([hash_local_path(local_path)])?)
    }

    /// Forgets that the file at `local_path` is a copy of any path of any drive, except of versions with `content_hash`.
    pub fn remove_other_contents(&self, local_path: &Path, content_hash: blake3::Hash) -> Result<()> {
        let statements = [
            "DELETE FROM base_versions_v1 WHERE local_key = substr(?1, -32) AND content_hash != ?2",
            "DELETE FROM base_versions_v2 WHERE local_key = ?1 AND content_hash != ?2",
        ];
        self.execute_all(statements, params![hash_local_path(local_path), content_hash.as_bytes()])
    }

    /// Returns the etags that are the base of a copy of `remote_path`.
    pub fn list_etags(&self, remote_path: &DrivePath) -> Result<Vec<Etag>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached(
            "SELECT etag FROM base_versions_v2 WHERE remote_key = ?1 UNION
             SELECT etag FROM base_versions_v1 WHERE remote_key = substr(?1, -32)",
        )?;
        let etags =
            statement.query_map([self.hash_remote_path(remote_path)], |row| row.get::<_, String>(0).map(Etag::from))?;
        Ok(etags.collect::<rusqlite::Result<_>>()?)
    }

    /// Forgets the copies of `remote_path` whose base is `etag`.
    pub fn remove_bases(&self, remote_path: &DrivePath, etag: Etag) -> Result<()> {
        let statements = [
            "DELETE FROM base_versions_v1 WHERE remote_key = substr(?1, -32) AND etag = ?2",
            "DELETE FROM base_versions_v2 WHERE remote_key = ?1 AND etag = ?2",
        ];
        self.execute_all(statements, params![self.hash_remote_path(remote_path), etag.to_string()])
    }

    fn execute_all(&self, statements: [&str; 2], parameters: &[&dyn ToSql]) -> Result<()> {
        let connection = self.connection.lock();
        statements.into_iter().try_for_each(|sql| Ok(connection.prepare_cached(sql)?.execute(parameters).map(drop)?))
    }

    fn hash_remote_path(&self, remote_path: &DrivePath) -> RecordKey {
        build_remote_key(&self.history_id, remote_path)
    }
}

fn hash_local_path(local_path: &Path) -> RecordKey {
    build_local_key(b"", local_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_base(version: u64) -> BaseVersion {
        BaseVersion { etag: Etag::new(version, [0xab; 8]), content_hash: blake3::hash(b"content") }
    }

    #[test]
    fn rows_of_an_earlier_release_are_read_replaced_and_removed() {
        let directory = tempfile::tempdir().unwrap();
        let store = BaseVersionStore::open(&directory.path().join("bases.sqlite"), "drive".into()).unwrap();
        let (remote_path, local_path) = ("Job/Plan".parse().unwrap(), Path::new("/copy/plan"));
        let [remote_key, local_key] =
            ["drive/job/plan", "/copy/plan"].map(|text| *blake3::hash(text.as_bytes()).as_bytes());
        let BaseVersion { etag, content_hash } = create_base(1);
        let insert_row = || {
            let row = params![remote_key, local_key, etag.to_string(), content_hash.as_bytes()];
            store.connection.lock().execute("INSERT INTO base_versions_v1 VALUES (?, ?, ?, ?)", row).unwrap()
        };
        insert_row();
        assert_eq!(store.get_base(&remote_path, local_path).unwrap(), Some(create_base(1)));
        assert!(store.has_base(local_path).unwrap());
        store.set_base(&remote_path, local_path, &create_base(2)).unwrap();
        assert_eq!(store.list_etags(&remote_path).unwrap(), [create_base(2).etag]);
        insert_row();
        store.remove_base(&remote_path, local_path).unwrap();
        assert!(!store.has_base(local_path).unwrap());
    }

    #[test]
    fn each_local_copy_and_each_drive_has_its_own_base() {
        let directory = tempfile::tempdir().unwrap();
        let database_path = directory.path().join("bases.sqlite");
        let store = BaseVersionStore::open(&database_path, "first".into()).unwrap();
        let (remote_path, old_copy, new_copy) = ("Plan.DWG".parse().unwrap(), Path::new("/old"), Path::new("/new"));
        store.set_base(&remote_path, old_copy, &create_base(1)).unwrap();
        store.set_base(&remote_path, new_copy, &create_base(2)).unwrap();

        assert_eq!(store.get_base(&"plan.dwg".parse().unwrap(), old_copy).unwrap(), Some(create_base(1)));
        assert_eq!(store.get_base(&remote_path, new_copy).unwrap(), Some(create_base(2)));
        let other_drive = BaseVersionStore::open(&database_path, "second".into()).unwrap();
        assert_eq!(other_drive.get_base(&remote_path, old_copy).unwrap(), None);

        store.remove_bases(&remote_path, create_base(2).etag).unwrap();
        assert_eq!(store.get_base(&remote_path, old_copy).unwrap(), Some(create_base(1)));
        assert_eq!(store.get_base(&remote_path, new_copy).unwrap(), None);
    }
}
