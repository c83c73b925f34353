//! Stores the [`Bases`] of the mounting user and of each process, by file ID. The database holds no names.
//!
//! The user's rows outlive a reboot, as a local copy of a file does. A process's rows are deleted after it has exited.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use hashlink::LruCache;
use meshdrive_client::{Bases, FileBases, open_local_database};
use meshdrive_core::codec::{decode, encode, hash_value, truncate_hash};
use meshdrive_core::interface::Status;
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};
use serde::{Deserialize, Serialize};

use crate::processes::{ProcessKey, ProcessTable};

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS bases_v1 (
        process_id INTEGER NOT NULL,
        start_time INTEGER NOT NULL,
        file_id TEXT NOT NULL,
        bases BLOB NOT NULL,
        PRIMARY KEY (process_id, start_time, file_id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS boot_v1 (boot_id TEXT PRIMARY KEY);";
/// Stands for the user in the columns of a process.
const USER_KEY: ProcessKey = ProcessKey { process_id: -1, start_time: 0 };
/// The processes that have exited are deleted each time this many new ones have appeared.
const PRUNING_INTERVAL: usize = 64;
/// The bound on the rows that wait in memory while the disk is full.
const MAX_UNWRITTEN_ROWS: usize = 65_536;

type RowKey = (ProcessKey, String);

pub struct BaseStore {
    state: Mutex<StoreState>,
    /// False if one process runs all programs, so that it shows nothing beyond the user's bases.
    pub keeps_process_bases: bool,
}

struct StoreState {
    connection: Connection,
    process_table: Arc<dyn ProcessTable>,
    unwritten_rows: LruCache<RowKey, Bases>,
    /// The processes that have rows.
    processes: HashSet<ProcessKey>,
    process_count_after_pruning: usize,
}

/// A reader in the file `opened-v1-*`, which earlier releases kept for each mount point.
#[derive(Serialize, Deserialize)]
enum OpenerV1 {
    Process(ProcessKey),
    Session(ProcessKey),
    AnyProcess,
}

/// The boot ID, and each reader's file IDs and etags.
type OpenedVersionsV1 = (String, Vec<(OpenerV1, Vec<(String, String)>)>);

impl BaseStore {
    /// Opens the database in `directory` that all mounts of the drive and member in `status` share.
    pub fn open(
        directory: &Path,
        status: &Status,
        mount_point: &Path,
        processes: Arc<dyn ProcessTable>,
    ) -> Result<Self> {
        let hash_name = |domain, name: &[u8]| u64::from_be_bytes(truncate_hash(hash_value(domain, name)));
        let member_hash = hash_name("mounting member", &encode(&(&status.drive_id, &status.member)));
        let path = directory.join(format!("bases-{member_hash:016x}.sqlite"));
        let mount_hash = hash_name("mount point", mount_point.as_os_str().as_encoded_bytes());
        let boot_id = procfs::sys::kernel::random::boot_id().unwrap_or_default();
        Self::open_database(&path, &directory.join(format!("opened-v1-{mount_hash:016x}")), &boot_id, processes)
            .with_context(|| format!("cannot open the base version database {}", path.display()))
    }

    pub(crate) fn open_database(
        path: &Path,
        version_1_path: &Path,
        boot_id: &str,
        process_table: Arc<dyn ProcessTable>,
    ) -> Result<Self> {
        let connection = open_local_database(path, SCHEMA)?;
        // Process IDs and start times are unique only within one boot.
        if !connection.prepare("SELECT 1 FROM boot_v1 WHERE boot_id = ?1")?.exists([boot_id])? {
            connection.execute_batch("DELETE FROM bases_v1 WHERE process_id >= 0; DELETE FROM boot_v1")?;
            connection.execute("INSERT OR IGNORE INTO boot_v1 VALUES (?1)", [boot_id])?;
        }
        let processes = connection
            .prepare("SELECT DISTINCT process_id, start_time FROM bases_v1 WHERE process_id >= 0")?
            .query_map([], |row| {
                Ok(ProcessKey { process_id: row.get(0)?, start_time: row.get::<_, i64>(1)?.cast_unsigned() })
            })?
            .collect::<Result<_, _>>()?;
        let unwritten_rows = LruCache::new(MAX_UNWRITTEN_ROWS);
        let mut state =
            StoreState { connection, process_table, unwritten_rows, processes, process_count_after_pruning: 0 };
        state.import_version_1(version_1_path, boot_id)?;
        Ok(Self { state: Mutex::new(state), keeps_process_bases: true })
    }

    pub fn get_bases(&self, process: ProcessKey, file_id: &str) -> FileBases {
        self.state.lock().read_bases(process, file_id)
    }

    pub fn get_user_bases(&self, file_id: &str) -> Bases {
        self.state.lock().read_row(&(USER_KEY, file_id.to_owned()))
    }

    /// Returns the highest version of the file that the user has read or saved through any peer, or 0.
    pub fn get_min_version(&self, file_id: &str) -> u64 {
        self.get_user_bases(file_id).get_min_version()
    }

    /// Applies `update`. A failure of the disk must not fail a read or a completed save, so it is only logged.
    pub fn update_bases(&self, process: ProcessKey, file_id: &str, update: impl FnOnce(&mut FileBases)) {
        let mut state = self.state.lock();
        let old_bases = state.read_bases(process, file_id);
        let mut bases = old_bases.clone();
        update(&mut bases);
        for (reader, old, new) in [(USER_KEY, old_bases.user, bases.user), (process, old_bases.program, bases.program)]
        {
            if new != old && (self.keeps_process_bases || reader == USER_KEY) {
                state.unwritten_rows.insert((reader, file_id.to_owned()), new);
            }
        }
        if let Err(error) = state.write_rows().and_then(|()| state.prune_processes()) {
            tracing::warn!(%error, "cannot store the base versions, so they last only until the mount stops");
        }
    }

    /// Lowers [`Self::get_min_version`] to `newest_version`.
    pub fn remove_undone_versions(&self, file_id: &str, newest_version: u64) {
        self.update_user_bases(file_id, |bases| bases.user.remove_undone_versions(newest_version));
    }

    /// Applies `update` to what concerns no process.
    pub fn update_user_bases(&self, file_id: &str, update: impl FnOnce(&mut FileBases)) {
        self.update_bases(USER_KEY, file_id, update);
    }
}

impl StoreState {
    fn read_bases(&self, process: ProcessKey, file_id: &str) -> FileBases {
        let [user, program] = [USER_KEY, process].map(|reader| self.read_row(&(reader, file_id.to_owned())));
        FileBases { user, program }
    }

    fn read_row(&self, key @ (reader, file_id): &RowKey) -> Bases {
        let query_row = || -> Result<Bases> {
            let sql = "SELECT bases FROM bases_v1 WHERE process_id = ?1 AND start_time = ?2 AND file_id = ?3";
            let parameters = params![reader.process_id, reader.start_time.cast_signed(), file_id];
            let bytes = self.connection.prepare_cached(sql)?.query_row(parameters, |row| row.get::<_, Vec<u8>>(0));
            Ok(bytes.optional()?.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default())
        };
        self.unwritten_rows.peek(key).cloned().unwrap_or_else(|| {
            query_row().inspect_err(|error| tracing::warn!(%error, "cannot read a base version")).unwrap_or_default()
        })
    }

    fn write_rows(&mut self) -> rusqlite::Result<()> {
        if self.unwritten_rows.is_empty() {
            return Ok(());
        }
        let transaction = self.connection.transaction()?;
        for ((reader, file_id), bases) in self.unwritten_rows.iter() {
            let parameters = params![reader.process_id, reader.start_time.cast_signed(), file_id, &encode(bases)[..]];
            transaction
                .prepare_cached("INSERT OR REPLACE INTO bases_v1 VALUES (?1, ?2, ?3, ?4)")?
                .execute(parameters)?;
        }
        transaction.commit()?;
        let readers = self.unwritten_rows.drain().map(|((reader, _), _)| reader);
        self.processes.extend(readers.filter(|reader| *reader != USER_KEY));
        Ok(())
    }

    fn prune_processes(&mut self) -> rusqlite::Result<()> {
        if self.processes.len() < self.process_count_after_pruning + PRUNING_INTERVAL {
            return Ok(());
        }
        let transaction = self.connection.transaction()?;
        for process in self.processes.extract_if(|process| !self.process_table.is_running(*process)) {
            let sql = "DELETE FROM bases_v1 WHERE process_id = ?1 AND start_time = ?2";
            transaction.prepare_cached(sql)?.execute(params![process.process_id, process.start_time.cast_signed()])?;
        }
        self.process_count_after_pruning = self.processes.len();
        transaction.commit()
    }

    /// Turns each entry of the file at `path` into a read, and then deletes the file.
    fn import_version_1(&mut self, path: &Path, boot_id: &str) -> Result<()> {
        let Ok(bytes) = std::fs::read(path) else { return Ok(()) };
        // The file was never synced, so a power loss may have truncated it.
        let (stored_boot_id, openers) = decode::<OpenedVersionsV1>(&bytes).unwrap_or_default();
        for (opener, etags) in openers {
            let reader = match opener {
                OpenerV1::Process(process) if stored_boot_id == boot_id => process,
                OpenerV1::Process(_) => continue,
                OpenerV1::Session(_) | OpenerV1::AnyProcess => USER_KEY,
            };
            for (file_id, etag) in etags {
                let key = (reader, file_id);
                let mut bases = self.read_row(&key);
                bases.record_read(&etag);
                self.unwritten_rows.insert(key, bases);
            }
            self.write_rows()?;
        }
        self.connection.execute_batch("PRAGMA wal_checkpoint")?;
        Ok(std::fs::remove_file(path)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::processes::proc_files::ProcFiles;

    const EDITOR: ProcessKey = ProcessKey { process_id: 5, start_time: 9 };
    /// In boot `b`, the process [`EDITOR`] opened etag `1` of file `f`, its session `2`, and any process `3`.
    const VERSION_1_FILE: &[u8] = b"\x01b\x03\x00\x0a\x09\x01\x01f\x011\x01\x08\x09\x01\x01f\x012\x02\x01\x01f\x013";

    fn list_read_etags(bases: &Bases) -> Vec<&'static str> {
        ["1", "2", "3"].into_iter().filter(|etag| bases.has_read_version(etag)).collect()
    }

    #[test]
    fn version_1_file_is_imported_and_only_the_users_rows_outlive_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let [path, version_1_path] = ["bases.sqlite", "opened-v1"].map(|name| directory.path().join(name));
        std::fs::write(&version_1_path, VERSION_1_FILE).unwrap();
        for (boot_id, expected_process_etags) in [("b", &["1"][..]), ("b", &["1"]), ("c", &[])] {
            let bases = BaseStore::open_database(&path, &version_1_path, boot_id, Arc::new(ProcFiles))
                .unwrap()
                .get_bases(EDITOR, "f");
            assert_eq!(list_read_etags(&bases.user), ["2", "3"]);
            assert_eq!(list_read_etags(&bases.program), expected_process_etags);
            assert!(!version_1_path.exists());
        }
    }

    #[test]
    fn failed_write_is_kept_in_memory_and_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let [path, version_1_path] = ["bases.sqlite", "opened-v1"].map(|name| directory.path().join(name));
        let store = BaseStore::open_database(&path, &version_1_path, "b", Arc::new(ProcFiles)).unwrap();
        for (is_read_only, file_id) in [(true, "f"), (false, "g")] {
            store.state.lock().connection.pragma_update(None, "query_only", is_read_only).unwrap();
            store.update_bases(EDITOR, file_id, |bases| bases.record_read("1"));
            assert_eq!(list_read_etags(&store.get_bases(EDITOR, file_id).program), ["1"]);
        }
        let reopened = BaseStore::open_database(&path, &version_1_path, "b", Arc::new(ProcFiles)).unwrap();
        assert_eq!(list_read_etags(&reopened.get_bases(EDITOR, "f").user), ["1"]);
    }
}
