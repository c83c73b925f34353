//! The SQL schema and statements, and the checksum of each row.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::environment::{Row, StorageError};
use rusqlite::types::{FromSqlError, Type};
use rusqlite::{ErrorCode, OptionalExtension, ffi};

use super::overlay::{KeyRange, Overlay};
use crate::OpenError;

const FORMAT_VERSION: i32 = 2;
/// Format 2 has a redo log, which an older release would ignore, and records how many batches SQLite has of it.
const UPGRADE_TO_FORMAT_2: &str = "BEGIN; PRAGMA user_version = 2;
    CREATE TABLE progress (batch_count INTEGER NOT NULL); INSERT INTO progress VALUES (0); COMMIT;";
/// "mshd": tells this program's databases from others.
const APPLICATION_ID: i32 = 0x6d73_6864;
/// A large transaction grows the write-ahead log; the next checkpoint shrinks it to this size.
const LOG_SIZE_LIMIT_BYTES: usize = 32 << 20;
/// The longest wait for a lock. Only another program, such as a backup tool, holds one for long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait of a checkpoint for the reads in progress. Syncs wait for the checkpoint.
const CHECKPOINT_LOCK_TIMEOUT: Duration = Duration::from_millis(20);
/// `EX_IOERR` of sysexits.h.
const FAILURE_EXIT_CODE: i32 = 74;

/// Ends the process. A peer that cannot trust its metadata must neither vote nor answer, and a restart is always safe.
pub(super) fn stop_peer(error: &OpenError) -> ! {
    eprintln!("meshdrive: {error}");
    std::process::exit(FAILURE_EXIT_CODE)
}

/// Stops the peer after any failed write but one to a full disk, which can be retried.
pub(super) fn stop_unless_disk_is_full(error: &OpenError) -> StorageError {
    match error {
        OpenError::Storage { cause: StorageError::NoSpace, .. } => StorageError::NoSpace,
        _ => stop_peer(error),
    }
}

fn convert_error(path: &Path, error: rusqlite::Error) -> OpenError {
    let path = path.into();
    match error.sqlite_error().map(|error| (error.code, error.extended_code.get())) {
        Some((ErrorCode::DiskFull, _) | (_, ffi::SQLITE_IOERR_SHMSIZE)) => {
            OpenError::Storage { path, cause: StorageError::NoSpace }
        }
        // An error that is not SQLite's own is a row of the wrong type or checksum.
        None | Some((ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown, _)) => {
            OpenError::Corrupt { path, cause: error.to_string() }
        }
        Some(_) => OpenError::Storage { path, cause: StorageError::Io(error.to_string()) },
    }
}

/// Covers the key too, so that a damaged index cannot return another key's value.
fn compute_checksum(key: &[u8], value: &[u8]) -> i32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().cast_signed()
}

fn parse_row(row: &rusqlite::Row<'_>) -> rusqlite::Result<Row> {
    let (key, value, checksum): (Vec<u8>, Vec<u8>, i32) = row.try_into()?;
    if checksum != compute_checksum(&key, &value) {
        let cause = FromSqlError::Other("the row does not match its checksum".into());
        return Err(rusqlite::Error::FromSqlConversionFailure(1, Type::Blob, cause.into()));
    }
    Ok((key, value.into()))
}

pub(super) struct Connection {
    sqlite: rusqlite::Connection,
    path: PathBuf,
}

impl Connection {
    pub fn open(path: &Path, page_cache_bytes: usize) -> Result<Self, OpenError> {
        // With `synchronous = NORMAL` a commit does not sync. The writer syncs the log itself when a caller waits.
        // It also runs the checkpoints, because SQLite ignores the errors of automatic ones.
        let settings = format!(
            "PRAGMA cache_size = -{}; PRAGMA synchronous = NORMAL; PRAGMA checkpoint_fullfsync = ON;
             PRAGMA cell_size_check = ON; PRAGMA temp_store = MEMORY; PRAGMA wal_autocheckpoint = 0;
             PRAGMA journal_size_limit = {LOG_SIZE_LIMIT_BYTES};",
            page_cache_bytes / 1024
        );
        let sqlite =
            rusqlite::Connection::open(path).and_then(|sqlite| sqlite.execute_batch(&settings).map(|()| sqlite));
        Ok(Self { sqlite: sqlite.map_err(|error| convert_error(path, error))?, path: path.into() })
    }

    fn run_sql<T>(&self, run: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<T>) -> Result<T, OpenError> {
        run(&self.sqlite).map_err(|error| convert_error(&self.path, error))
    }

    /// Creates the schema in an empty database, or checks and upgrades the format of an existing one.
    pub fn initialize_schema(&self) -> Result<(), OpenError> {
        let query = "SELECT * FROM pragma_application_id, pragma_user_version, (SELECT count(*) FROM sqlite_schema)";
        let header = self.run_sql(|sqlite| sqlite.query_one(query, (), |row| <(i32, i32, i32)>::try_from(row)))?;
        // Not WITHOUT ROWID: there a row above about 1 KB, such as a certified record, takes a whole overflow page.
        let schema = format!(
            "PRAGMA journal_mode = WAL; BEGIN;
             PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = 1;
             CREATE TABLE entries (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL, checksum INTEGER NOT NULL); COMMIT;
             {UPGRADE_TO_FORMAT_2}"
        );
        let path = self.path.clone();
        match header {
            (0, 0, 0) => self.run_sql(|sqlite| sqlite.execute_batch(&schema)),
            (APPLICATION_ID, 1, _) => self.run_sql(|sqlite| sqlite.execute_batch(UPGRADE_TO_FORMAT_2)),
            (APPLICATION_ID, FORMAT_VERSION, _) => Ok(()),
            (APPLICATION_ID, found, _) => Err(OpenError::UnsupportedFormat { path, found, supported: FORMAT_VERSION }),
            _ => Err(OpenError::Corrupt { path, cause: "its application ID is not meshdrive's".into() }),
        }
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, OpenError> {
        let query = "SELECT key, value, checksum FROM entries WHERE key = ?";
        let row = self.run_sql(|sqlite| sqlite.prepare_cached(query)?.query_row([key], parse_row).optional())?;
        Ok(row.map(|(_, value)| value))
    }

    pub fn read_rows(&self, range: &KeyRange, limit: usize) -> Result<Vec<Row>, OpenError> {
        let query = "SELECT key, value, checksum FROM entries WHERE key >= ? AND key < ? ORDER BY key";
        self.run_sql(|sqlite| {
            sqlite.prepare_cached(query)?.query_map((&range.start, &range.end), parse_row)?.take(limit).collect()
        })
    }

    /// Returns the number of pages in the write-ahead log.
    pub fn count_log_frames(&self) -> Result<i64, OpenError> {
        self.run_sql(|sqlite| sqlite.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?.query_one((), |row| row.get(1)))
    }

    /// Copies the log into the database file and syncs that, so that the next commit starts the log again.
    ///
    /// Returns `false` if a long read or a full disk prevents it.
    pub fn checkpoint_log(&self) -> Result<bool, OpenError> {
        let is_blocked = self.run_sql(|sqlite| {
            sqlite.busy_timeout(CHECKPOINT_LOCK_TIMEOUT)?;
            let is_blocked = sqlite.query_one("PRAGMA wal_checkpoint(RESTART)", (), |row| row.get::<_, bool>(0));
            sqlite.busy_timeout(LOCK_TIMEOUT).and(is_blocked)
        });
        match is_blocked {
            Err(OpenError::Storage { cause: StorageError::NoSpace, .. }) => Ok(false),
            _ => is_blocked.map(|is_blocked| !is_blocked),
        }
    }

    /// Returns the number of batches that have ever been committed.
    pub fn read_batch_count(&self) -> Result<u64, OpenError> {
        let query = "SELECT batch_count FROM progress";
        self.run_sql(|sqlite| sqlite.query_one(query, (), |row| row.get(0))).map(i64::cast_unsigned)
    }

    /// Applies all of `changes`, which end with batch number `batch_count`, or none.
    pub fn commit_changes(&self, changes: &Overlay, batch_count: u64) -> Result<(), OpenError> {
        self.run_sql(|sqlite| {
            let transaction = sqlite.unchecked_transaction()?;
            let mut delete = sqlite.prepare_cached("DELETE FROM entries WHERE key = ?")?;
            let mut upsert = sqlite.prepare_cached(
                "INSERT INTO entries VALUES (?1, ?2, ?3) ON CONFLICT (key) DO UPDATE SET value = ?2, checksum = ?3",
            )?;
            for (key, value) in &changes.rows {
                match value {
                    Some(value) => upsert.execute((key, &value[..], compute_checksum(key, value)))?,
                    None => delete.execute([key])?,
                };
            }
            sqlite.prepare_cached("UPDATE progress SET batch_count = ?")?.execute([batch_count.cast_signed()])?;
            transaction.commit()
        })
    }
}
