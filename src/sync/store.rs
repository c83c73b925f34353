//! The durable state of one synchronized directory.
//!
//! A power loss may undo the newest commits. Older records are safe: they can cause a needless conflict copy, but no
//! overwrite. So the files are synced before their records are written, and the records need no sync.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshdrive_client::{open_local_database, run_transaction};
use meshdrive_core::interface::Etag;
use meshdrive_platform::{create_private_directory, try_lock_file};
use parking_lot::ReentrantMutex;
use rusqlite::{Connection, OptionalExtension, params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::roots::Roots;
use crate::locations::get_user_directory;
use crate::sync::model::keys::Key;
use crate::sync::model::{
    ContentHash, Identity, Node, RecentChanges, Record, RemoteEntry, ReplacedVersion, Tree, Update,
};

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, record TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS intents (
        key TEXT NOT NULL, base_etag TEXT NOT NULL, kind INTEGER NOT NULL, content TEXT NOT NULL,
        PRIMARY KEY (key, base_etag, kind, content)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS exclusions (id INTEGER PRIMARY KEY, identities TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS removed_files (key TEXT PRIMARY KEY, versions TEXT NOT NULL, time INTEGER NOT NULL);
    DELETE FROM removed_files WHERE time < unixepoch('now', '-30 days');
    CREATE TABLE IF NOT EXISTS removed_records (key TEXT PRIMARY KEY, record TEXT NOT NULL, time INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS removed_identities ON removed_records (record -> '$.stamp.identity');
    DELETE FROM removed_records WHERE time < unixepoch('now', '-30 days');
    CREATE TABLE IF NOT EXISTS revoked_locks (id INTEGER PRIMARY KEY, times TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS root_state (id INTEGER PRIMARY KEY, state TEXT NOT NULL)";
/// Above the number of statements in this file.
const STATEMENT_CACHE_CAPACITY: usize = 32;
pub const PROCESS_LOCK_NAME: &str = "process.lock";
const SYNC_ID_LENGTH: usize = 24;
const ANSWER_FILE_NAME: &str = "answer";
const TEMPORARY_DIRECTORY_NAME: &str = "temporary";

/// The user's answer to a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Confirm,
    Restore,
}

/// What an action is about to do with a content. See [`crate::sync::model::PartContents`].
#[derive(Clone, Copy)]
pub enum IntentKind {
    Sent = 0,
    Replaceable = 1,
    /// The content is a [`LocalMove`].
    LocalMove = 2,
}

/// A colleague's rename that is about to be repeated here.
#[derive(Serialize, Deserialize)]
pub struct LocalMove {
    pub from: Key,
    pub to: Key,
    pub new_path: OsString,
    /// The base version under the new name.
    pub base: RemoteEntry,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RootState {
    /// The local directory that the records describe.
    pub identity: Option<Identity>,
    /// The files of a mass change that waits for an answer.
    pub pausing_keys: HashSet<Key>,
    /// As of the end of the last process.
    #[serde(default)]
    pub recent_changes: RecentChanges,
}

pub struct Store {
    directory: PathBuf,
    connection: ReentrantMutex<Connection>,
    _lock_file: File,
}

/// Returns a value that identifies the pair of directories.
pub fn compute_sync_id(history_id: &str, roots: &Roots) -> String {
    let remote_path = roots.remote.fold();
    let fields = [history_id.as_bytes(), remote_path.as_bytes(), roots.local.as_os_str().as_encoded_bytes()];
    format!("{:.SYNC_ID_LENGTH$}", blake3::hash(&fields.join(&0)).to_hex())
}

/// Returns the directory of the records for `roots`. It stays the same from its first use by this release.
///
/// Earlier releases began new records after each recovery, since their etags could not show what it had undone.
pub fn select_state_directory(drive_id: &str, history_id: &str, roots: &Roots) -> Result<PathBuf> {
    let directory = get_user_directory()?.join("sync");
    let selection_path = directory.join(format!("{}.selected", compute_sync_id(drive_id, roots)));
    let is_valid = |id: &String| id.len() == SYNC_ID_LENGTH && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    if let Some(sync_id) = fs::read_to_string(&selection_path).ok().filter(is_valid) {
        return Ok(directory.join(sync_id));
    }
    let sync_id = compute_sync_id(history_id, roots);
    // Without the file, the next recovery only begins new records.
    fs::create_dir_all(&directory).and_then(|()| fs::write(&selection_path, &sync_id)).ok();
    Ok(directory.join(sync_id))
}

/// Passes `answer` to the process that has the store in `directory` open.
pub fn send_answer(directory: &Path, answer: Answer) -> Result<()> {
    Ok(fs::write(directory.join(ANSWER_FILE_NAME), serde_json::to_vec(&answer)?)?)
}

fn get_base_etag(node: &Node) -> String {
    node.record.as_ref().map_or(Etag::NONE, |record| record.remote.etag).to_string()
}

impl Store {
    /// Returns `None` if another process has the store open.
    pub fn open(directory: &Path) -> Result<Option<Self>> {
        let describe_failure = || format!("cannot open the synchronization state in {}", directory.display());
        create_private_directory(directory).with_context(describe_failure)?;
        let lock_file = File::create(directory.join(PROCESS_LOCK_NAME)).with_context(describe_failure)?;
        match try_lock_file(&lock_file) {
            Err(TryLockError::WouldBlock) => return Ok(None),
            result => result.with_context(describe_failure)?,
        }
        let connection = open_local_database(&directory.join("state.sqlite"), SCHEMA).with_context(describe_failure)?;
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        let store = Self { directory: directory.to_owned(), connection: connection.into(), _lock_file: lock_file };
        // An answer to an earlier process does not apply to what this one finds.
        store.take_answer();
        fs::remove_dir_all(directory.join(TEMPORARY_DIRECTORY_NAME)).ok();
        Ok(Some(store))
    }

    /// Commits the intents that `function` adds together.
    pub fn run_transaction(&self, function: impl FnOnce() -> Result<()>) -> Result<()> {
        run_transaction(&self.connection.lock(), function)?
    }

    pub fn create_temporary_directory(&self) -> Result<TempDir> {
        let parent = self.directory.join(TEMPORARY_DIRECTORY_NAME);
        fs::create_dir_all(&parent)?;
        Ok(TempDir::new_in(parent)?)
    }

    /// Returns the versions that were at `key` before they were deleted or renamed.
    pub fn load_removed_versions(&self, key: &str) -> Result<Vec<ReplacedVersion>> {
        self.load_value("SELECT versions FROM removed_files WHERE key = ?", [key])
    }

    pub fn save_removed_versions(&self, files: &[(&Key, Vec<ReplacedVersion>)]) -> Result<()> {
        self.save_rows("REPLACE INTO removed_files VALUES (?, ?, unixepoch())", files)
    }

    /// Runs `statement` with each key of `rows` and its value as JSON, in one transaction.
    fn save_rows(&self, statement: &str, rows: &[(&Key, impl Serialize)]) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let connection = self.connection.lock();
        let transaction = connection.unchecked_transaction()?;
        for (key, value) in rows {
            transaction.prepare_cached(statement)?.execute(params![key, serde_json::to_string(value)?])?;
        }
        Ok(transaction.commit()?)
    }

    pub fn take_removed_versions(&self, key: &str) -> Result<Vec<ReplacedVersion>> {
        self.load_value("DELETE FROM removed_files WHERE key = ? RETURNING versions", [key])
    }

    /// Returns the record of a file that the user was about to delete or rename away from `key`.
    pub fn load_removed_record(&self, key: &str) -> Result<Option<Record>> {
        self.load_value("SELECT record FROM removed_records WHERE key = ?", [key])
    }

    /// Returns each such record of the local file with `identity`, with its key.
    pub fn find_removed_records(&self, identity: Identity) -> Result<Vec<(Key, Record)>> {
        let query = "SELECT key, record FROM removed_records WHERE record -> '$.stamp.identity' = ?";
        self.query_records(query, [serde_json::to_string(&identity)?])
    }

    pub fn save_removed_records(&self, records: &[(&Key, &Record)]) -> Result<()> {
        self.save_rows("REPLACE INTO removed_records VALUES (?, ?, unixepoch())", records)
    }

    pub fn clear_removed_record(&self, key: &str) -> Result<()> {
        self.connection.lock().prepare_cached("DELETE FROM removed_records WHERE key = ?")?.execute([key])?;
        Ok(())
    }

    pub fn take_answer(&self) -> Option<Answer> {
        let path = self.directory.join(ANSWER_FILE_NAME);
        let answer = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
        fs::remove_file(path).ok().map(|()| answer)
    }

    /// Returns the JSON value that `query` selects, or the default if there is no row.
    fn load_value<T: Default + DeserializeOwned>(&self, query: &str, values: impl rusqlite::Params) -> Result<T> {
        let text = self.connection.lock().prepare_cached(query)?.query_row(values, |row| row.get::<_, String>(0));
        Ok(text.optional()?.map(|text| serde_json::from_str(&text)).transpose()?.unwrap_or_default())
    }

    fn save_value(&self, statement: &str, value: &impl Serialize) -> Result<()> {
        self.connection.lock().execute(statement, [serde_json::to_string(value)?])?;
        Ok(())
    }

    pub fn load_exclusions(&self) -> Result<BTreeMap<Key, Vec<Identity>>> {
        self.load_value("SELECT identities FROM exclusions", [])
    }

    pub fn save_exclusions(&self, identities: &BTreeMap<Key, Vec<Identity>>) -> Result<()> {
        self.save_value("REPLACE INTO exclusions VALUES (0, ?)", identities)
    }

    pub fn load_revoked_locks(&self) -> Result<BTreeMap<Key, i64>> {
        self.load_value("SELECT times FROM revoked_locks", [])
    }

    pub fn save_revoked_locks(&self, modification_times: &BTreeMap<Key, i64>) -> Result<()> {
        self.save_value("REPLACE INTO revoked_locks VALUES (0, ?)", modification_times)
    }

    pub fn load_root_state(&self) -> Result<RootState> {
        self.load_value("SELECT state FROM root_state", [])
    }

    pub fn save_root_state(&self, state: &RootState) -> Result<()> {
        self.save_value("REPLACE INTO root_state VALUES (0, ?)", state)
    }

    pub fn load_records(&self) -> Result<Vec<(Key, Record)>> {
        self.query_records("SELECT key, record FROM records", [])
    }

    fn query_records(&self, query: &str, values: impl rusqlite::Params) -> Result<Vec<(Key, Record)>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare_cached(query)?;
        statement
            .query_and_then(values, |row| Ok((row.get(0)?, serde_json::from_str(row.get_ref(1)?.as_str()?)?)))?
            .collect()
    }

    /// Writes the records of `tree` that have changed, and removes the intents that they outdate.
    pub fn save_records(&self, tree: &mut Tree) -> Result<()> {
        let keys = tree.take_changed_record_keys();
        if keys.is_empty() {
            return Ok(());
        }
        let connection = self.connection.lock();
        let transaction = connection.unchecked_transaction()?;
        for key in &keys {
            let node = tree.get_node(key);
            match node.record.as_ref().map(serde_json::to_string).transpose()? {
                Some(record) => {
                    transaction.prepare_cached("REPLACE INTO records VALUES (?, ?)")?.execute([key, &record])?
                }
                None => transaction.prepare_cached("DELETE FROM records WHERE key = ?")?.execute([key])?,
            };
            // A record is the result of a pull, or has the contents of an unfinished one.
            let statement = "DELETE FROM intents WHERE key = ?1 AND (base_etag != ?2 OR ?2 != '' AND kind = ?3)";
            let values = params![key, get_base_etag(node), IntentKind::Replaceable as u8];
            transaction.prepare_cached(statement)?.execute(values)?;
        }
        transaction.commit().context("cannot write the synchronization state")
    }

    /// Adds an intent for the file `key`, on the base version of `node`. Returns whether it is new.
    pub fn add_intent(&self, key: &str, node: &Node, kind: IntentKind, content: impl Serialize) -> Result<bool> {
        self.change_intent("INSERT OR IGNORE INTO intents VALUES (?, ?, ?, ?)", key, node, kind, content)
    }

    pub fn remove_intent(
        &self,
        key: &str,
        node: &Node,
        kind: IntentKind,
        content: Option<ContentHash>,
    ) -> Result<bool> {
        let statement = "DELETE FROM intents WHERE (key, base_etag, kind, content) = (?, ?, ?, ?)";
        self.change_intent(statement, key, node, kind, content)
    }

    fn change_intent(
        &self,
        statement: &str,
        key: &str,
        node: &Node,
        kind: IntentKind,
        content: impl Serialize,
    ) -> Result<bool> {
        let values = params![key, get_base_etag(node), kind as u8, serde_json::to_string(&content)?];
        Ok(self.connection.lock().prepare_cached(statement)?.execute(values)? > 0)
    }

    /// Moves the intents of the saves below the directory `from` to `to`, so that their versions are recognized there.
    pub fn move_sent_intents(&self, from: &str, to: &str) -> Result<()> {
        // `0` is the character after `/`.
        let statement = "UPDATE OR REPLACE intents SET key = ?2 || substr(key, length(?1) + 1)
            WHERE key >= ?1 || '/' AND key < ?1 || '0' AND kind = ?3";
        self.connection.lock().prepare_cached(statement)?.execute(params![from, to, IntentKind::Sent as u8])?;
        Ok(())
    }

    /// Copies the intents of the pulls of `key` that did not finish into its record, so that they move with it.
    pub fn record_unfinished_pull(&self, tree: &mut Tree, key: &str) -> Result<()> {
        let node = tree.get_node(key);
        let mut contents = self.list_intents(key, node, IntentKind::Replaceable)?;
        if let Some(mut record) = node.record.clone().filter(|_| !contents.is_empty()) {
            contents.retain(|content| !record.replaceable_contents.contains(content));
            record.replaceable_contents.extend(contents);
            tree.apply_update(Update::Record(key.to_owned(), Some(record)));
        }
        Ok(())
    }

    pub fn list_unfinished_pull_keys(&self) -> Result<Vec<Key>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare("SELECT DISTINCT key FROM intents WHERE kind = ?")?;
        statement.query_and_then([IntentKind::Replaceable as u8], |row| Ok(row.get(0)?))?.collect()
    }

    pub fn list_local_moves(&self) -> Result<Vec<LocalMove>> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare("SELECT content FROM intents WHERE kind = ?")?;
        let values = [IntentKind::LocalMove as u8];
        statement.query_and_then(values, |row| Ok(serde_json::from_str(row.get_ref(0)?.as_str()?)?))?.collect()
    }

    pub fn list_intents(&self, key: &str, node: &Node, kind: IntentKind) -> Result<Vec<Option<ContentHash>>> {
        let connection = self.connection.lock();
        let mut statement =
            connection.prepare_cached("SELECT content FROM intents WHERE (key, base_etag, kind) = (?, ?, ?)")?;
        let values = params![key, get_base_etag(node), kind as u8];
        statement.query_and_then(values, |row| Ok(serde_json::from_str(row.get_ref(0)?.as_str()?)?))?.collect()
    }
}
