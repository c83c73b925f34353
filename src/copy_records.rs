//! What `put` and `get` remember about a local copy besides its base version: its mode, its origin, and a save in progress.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshdrive_client::{open_local_database, run_transaction};
use meshdrive_core::interface::{Etag, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::ReentrantMutex;
use rusqlite::{Connection, OptionalExtension, params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::copy_origin::CopyOrigin;
use crate::record_keys::{RecordKey, build_local_key, get_legacy_key};

// `records_v1` has the rows of earlier releases, until they are written again.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS records_v1 (key BLOB PRIMARY KEY, json TEXT NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS records_v2 (key BLOB PRIMARY KEY, json TEXT NOT NULL) WITHOUT ROWID;";

/// The permission bits on both sides after the last transfer. They differ by the umask, so only a change from these
/// values is a `chmod`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Modes {
    pub local: u32,
    pub remote: u32,
}

/// Identifies the bytes of a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest {
    pub size: u64,
    pub hash: [u8; 32],
    pub is_symlink: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CopyRecord {
    pub modes: Option<Modes>,
    /// Written before a save and cleared after its base is recorded. After a kill or on a full disk, the next `put`
    /// recognizes the version by it.
    pub pending_save: Option<ContentDigest>,
}

/// The user's records for one drive. Paths are stored as hashes, so the database holds no file names.
pub struct CopyRecords {
    connection: ReentrantMutex<Connection>,
    database_path: PathBuf,
    history_id: String,
}

impl CopyRecords {
    /// Opens the database, creating it if needed.
    pub fn open(database_path: PathBuf, history_id: String) -> Result<Self> {
        let connection = open_local_database(&database_path, SCHEMA)
            .with_context(|| format!("cannot open the database {}", database_path.display()))?;
        Ok(Self { connection: ReentrantMutex::new(connection), database_path, history_id })
    }

    /// Commits all changes that `function` makes to this database together. Other threads and processes wait meanwhile.
    pub fn run_transaction<T>(&self, function: impl FnOnce() -> Result<T>) -> Result<T> {
        run_transaction(&self.connection.lock(), function).with_context(|| self.describe_write_failure())?
    }

    pub fn get_record(&self, remote_path: &DrivePath, local_path: &Path) -> Result<CopyRecord> {
        Ok(self.read_value(self.build_key(remote_path, local_path))?.unwrap_or_default())
    }

    pub fn set_record(&self, remote_path: &DrivePath, local_path: &Path, record: CopyRecord) -> Result<()> {
        self.write_value(self.build_key(remote_path, local_path), &record)
    }

    /// Records `modes`, that the copy exists, and that no save is pending.
    pub fn set_modes(&self, remote_path: &DrivePath, local_path: &Path, modes: Modes) -> Result<()> {
        self.record_presence(local_path)?;
        self.set_record(remote_path, local_path, CopyRecord { modes: Some(modes), pending_save: None })
    }

    /// Returns when a transfer last recorded that `local_path` exists.
    pub fn get_presence_time(&self, local_path: &Path) -> Result<Option<i64>> {
        self.read_value(hash_key("present", local_path))
    }

    pub fn record_presence(&self, local_path: &Path) -> Result<()> {
        self.write_value(hash_key("present", local_path), &get_time_ns())
    }

    /// Returns when a `get -r` last excluded `local_path`.
    pub fn get_exclusion_time(&self, local_path: &Path) -> Result<Option<i64>> {
        self.read_value(hash_key("excluded", local_path))
    }

    pub fn record_exclusion(&self, local_path: &Path, time_ns: i64) -> Result<()> {
        self.write_value(hash_key("excluded", local_path), &time_ns)
    }

    /// Returns the last [`Self::get_exclusion_time`], of it or a directory above it, at which `local_path` existed.
    pub fn get_excluded_presence_time(&self, local_path: &Path) -> Result<Option<i64>> {
        self.read_value(hash_key("present_while_excluded", local_path))
    }

    pub fn record_excluded_presence(&self, local_path: &Path, time_ns: i64) -> Result<()> {
        self.write_value(hash_key("present_while_excluded", local_path), &time_ns)
    }

    /// Returns the `file_id` of the version with `etag`, if that was the last one transferred between the two paths.
    pub fn get_file_id(&self, remote_path: &DrivePath, local_path: &Path, etag: Etag) -> Result<Option<FileId>> {
        // Earlier releases kept one for each local path.
        for key in [self.build_file_id_key(remote_path, local_path), hash_key("file_id", local_path)] {
            if let Some((_, file_id)) = self.read_value::<(Etag, FileId)>(key)?.filter(|stored| stored.0 == etag) {
                return Ok(Some(file_id));
            }
        }
        Ok(None)
    }

    pub fn set_file_id(&self, remote_path: &DrivePath, local_path: &Path, version: &VersionInfo) -> Result<()> {
        self.write_value(self.build_file_id_key(remote_path, local_path), &(&version.etag, &version.file_id))
    }

    /// Gives `new_path` the file ID that belongs to the base `etag` of `old_path`.
    pub fn copy_file_id(&self, remote_path: &DrivePath, old_path: &Path, new_path: &Path, etag: Etag) -> Result<()> {
        let Some(file_id) = self.get_file_id(remote_path, old_path, etag)? else { return Ok(()) };
        self.write_value(self.build_file_id_key(remote_path, new_path), &(etag, file_id))
    }

    fn build_file_id_key(&self, remote_path: &DrivePath, local_path: &Path) -> RecordKey {
        hash_key(&format!("file_id/{}/{}", self.history_id, remote_path.fold()), local_path)
    }

    pub fn get_tree_origin(&self, directory: &Path) -> Result<Option<TreeOrigin>> {
        self.read_value(hash_key("tree", directory))
    }

    pub fn set_tree_origin(&self, directory: &Path, origin: &TreeOrigin) -> Result<()> {
        self.write_value(hash_key("tree", directory), origin)
    }

    /// Returns whether a move of the directory `source` to `destination`, in another volume, has begun and not ended.
    pub fn is_move_unfinished(&self, source: &VersionInfo, destination: &DrivePath) -> Result<bool> {
        Ok(self.read_value(self.build_move_key(source, destination))?.unwrap_or(false))
    }

    pub fn set_move_unfinished(
        &self,
        source: &VersionInfo,
        destination: &DrivePath,
        is_unfinished: bool,
    ) -> Result<()> {
        let key = self.build_move_key(source, destination);
        if is_unfinished { self.write_value(key, &true) } else { self.remove_value(key) }
    }

    /// Returns the content IDs that unfinished moves of the file `source_id` may have saved at `destination`.
    pub fn list_moved_contents(&self, source_id: FileId, destination: &DrivePath) -> Result<Vec<Option<String>>> {
        Ok(self.read_value(self.build_moved_file_key(source_id, destination))?.unwrap_or_default())
    }

    pub fn set_moved_contents(
        &self,
        source_id: FileId,
        destination: &DrivePath,
        content_ids: &[Option<String>],
    ) -> Result<()> {
        let key = self.build_moved_file_key(source_id, destination);
        if content_ids.is_empty() { self.remove_value(key) } else { self.write_value(key, &content_ids) }
    }

    fn build_moved_file_key(&self, source_id: FileId, destination: &DrivePath) -> RecordKey {
        hash_key(&format!("moved/{}/{source_id}/{}", self.history_id, destination.fold()), Path::new(""))
    }

    fn build_move_key(&self, source: &VersionInfo, destination: &DrivePath) -> RecordKey {
        let directory_id = source.directory_id.as_deref().unwrap_or_default();
        hash_key(&format!("move/{}/{directory_id}/{}", self.history_id, destination.fold()), Path::new(""))
    }

    /// Returns the modification time that the directory `local_path` had after its last transfer.
    pub fn get_directory_time(&self, remote_path: &DrivePath, local_path: &Path) -> Result<Option<i64>> {
        self.read_value(self.build_time_key(remote_path, local_path))
    }

    pub fn set_directory_time(&self, remote_path: &DrivePath, local_path: &Path, modified_ns: i64) -> Result<()> {
        self.write_value(self.build_time_key(remote_path, local_path), &modified_ns)
    }

    fn build_time_key(&self, remote_path: &DrivePath, local_path: &Path) -> RecordKey {
        hash_key(&format!("time/{}/{}", self.history_id, remote_path.fold()), local_path)
    }

    /// Returns the hash of the target of the last symbolic link that `get` created at `local_path`, from any drive.
    ///
    /// It has no content hashes of another drive or from before a recovery, since those may describe the only copy.
    pub fn get_fetched_link(&self, local_path: &Path) -> Result<Option<blake3::Hash>> {
        Ok(self.read_value(hash_key("link", local_path))?.map(blake3::Hash::from_bytes))
    }

    pub fn set_fetched_link(&self, local_path: &Path, target_hash: blake3::Hash) -> Result<()> {
        self.write_value(hash_key("link", local_path), target_hash.as_bytes())
    }

    /// Returns what `get` last wrote at `local_path`, from any drive.
    pub fn get_origin(&self, local_path: &Path) -> Result<Option<CopyOrigin>> {
        let stored: Option<(String, CopyOrigin)> = self.read_value(hash_key("origin", local_path))?.flatten();
        Ok(stored.map(
            |(history_id, origin)| if history_id == self.history_id { origin } else { origin.without_content_hashes() },
        ))
    }

    pub fn set_origin(&self, local_path: &Path, origin: Option<&CopyOrigin>) -> Result<()> {
        self.write_value(hash_key("origin", local_path), &origin.map(|origin| (&self.history_id, origin)))
    }

    /// Returns the [`CopyOrigin::source_hash`] of `remote_path`.
    pub fn hash_source(&self, remote_path: &DrivePath) -> [u8; 32] {
        *get_legacy_key(&self.build_key(remote_path, Path::new("")))
    }

    /// Returns whether the file at `local_path` is older than the last `get` of `remote_path` to there. The base of
    /// that path is then another file's.
    pub fn is_older_copy(&self, remote_path: &DrivePath, local_path: &Path, follows_link: bool) -> Result<bool> {
        let origin = self.get_origin(local_path)?.filter(|origin| origin.source_hash == self.hash_source(remote_path));
        match origin.map(|origin| origin.is_newer_than(local_path, follows_link)) {
            Some(Err(error)) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            result => {
                Ok(result.transpose().with_context(|| format!("cannot read {}", local_path.display()))? == Some(true))
            }
        }
    }

    /// Transfers the records of a copy that was renamed from `old_path` to `new_path`.
    pub fn move_records(&self, remote_path: &DrivePath, old_path: &Path, new_path: &Path) -> Result<()> {
        let [old_keys, new_keys] = [old_path, new_path].map(|path| {
            let (record_key, time_key) = (self.build_key(remote_path, path), self.build_time_key(remote_path, path));
            [record_key, time_key, self.build_file_id_key(remote_path, path)]
                .into_iter()
                .chain(["link", "origin", "present", "file_id"].map(|scope| hash_key(scope, path)))
        });
        old_keys.zip(new_keys).try_for_each(|(old_key, new_key)| {
            let Some(value) = self.read_value::<serde_json::Value>(old_key)? else { return Ok(()) };
            self.write_value(new_key, &value).and_then(|()| self.remove_value(old_key))
        })
    }

    fn build_key(&self, remote_path: &DrivePath, local_path: &Path) -> RecordKey {
        hash_key(&format!("{}/{}", self.history_id, remote_path.fold()), local_path)
    }

    fn read_value<T: DeserializeOwned>(&self, key: RecordKey) -> Result<Option<T>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached(
            "SELECT json FROM records_v2 WHERE key = ?1 UNION ALL SELECT json FROM records_v1 WHERE key = ?2",
        )?;
        let json: Option<String> =
            statement.query_row(params![key, get_legacy_key(&key)], |row| row.get(0)).optional()?;
        Ok(json.as_deref().map(serde_json::from_str).transpose()?)
    }

    fn write_value(&self, key: RecordKey, value: &impl Serialize) -> Result<()> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO records_v2 VALUES (?1, ?2)")?;
        let result = statement.execute(params![key, serde_json::to_string(value)?]);
        result.map(drop).with_context(|| self.describe_write_failure())
    }

    fn remove_value(&self, key: RecordKey) -> Result<()> {
        let connection = self.connection.lock();
        let remove_rows = || {
            connection.prepare_cached("DELETE FROM records_v1 WHERE key = ?1")?.execute([get_legacy_key(&key)])?;
            connection.prepare_cached("DELETE FROM records_v2 WHERE key = ?1")?.execute([key])
        };
        remove_rows().map(drop).with_context(|| self.describe_write_failure())
    }

    fn describe_write_failure(&self) -> String {
        format!("cannot write the database {}", self.database_path.display())
    }
}

pub fn get_time_ns() -> i64 {
    jiff::Timestamp::now().as_nanosecond().try_into().unwrap_or(i64::MAX)
}

fn hash_key(scope: &str, local_path: &Path) -> RecordKey {
    build_local_key(&[scope.as_bytes(), b"\0"].concat(), local_path)
}

/// The last `get -r` to one local directory.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TreeOrigin {
    /// Identifies the drive and the path on it.
    pub source_hash: [u8; 32],
    pub directory_created_ns: Option<i64>,
    /// When a `get -r` last fetched a past state or another source, or found an older directory.
    pub restarted_ns: i64,
    pub finished_ns: i64,
}
