//! The SQL schema and statements, and the verification of each read.
//!
//! SQLite's pages have no checksums, and a row's own cannot show that it is missing or outdated. So a second index
//! repeats each key and checksum in other pages, and every read must get the same answer from both.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::environment::{Row, StorageError};
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{ErrorCode, ffi};

use super::overlay::{KeyRange, Overlay, get_successor};
use crate::OpenError;

/// Formats 4 to 6 have one schema. Each has rows that a release with an earlier format would misread.
const FORMAT_VERSION: i32 = 6;
/// Format 2 lacks the second index, and a checksum of the progress.
const UPGRADE_FROM_FORMAT_2: &str =
    "CREATE INDEX checksums ON entries (key, checksum); ALTER TABLE progress ADD COLUMN checksum INTEGER;";
/// "mshd": tells this program's databases from others.
const APPLICATION_ID: i32 = 0x6d73_6864;
/// A large transaction grows the write-ahead log; the next checkpoint shrinks it to this size.
const LOG_SIZE_LIMIT_BYTES: usize = 32 << 20;
/// The longest wait for a lock. Only another program, such as a backup tool, holds one for long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait of a checkpoint for the reads in progress. Syncs wait for the checkpoint.
const CHECKPOINT_LOCK_TIMEOUT: Duration = Duration::from_millis(20);

fn convert_error(path: &Path, error: rusqlite::Error) -> OpenError {
    let path = PathBuf::from(path);
    match error.sqlite_error().map(|error| (error.code, error.extended_code.get())) {
        Some((ErrorCode::DiskFull, _) | (_, ffi::SQLITE_IOERR_SHMSIZE)) => {
            OpenError::Storage { path, cause: StorageError::NoSpace }
        }
        // An error that is not SQLite's own is a missing row, or one of the wrong type.
        None
        | Some((ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown, _))
        | Some((ErrorCode::ConstraintViolation | ErrorCode::TooBig, _))
        | Some((_, ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_SHORT_READ)) => {
            OpenError::Corrupt { path, cause: error.to_string() }
        }
        // The header can say so too.
        Some((_, ffi::SQLITE_READONLY)) if meshdrive_platform::is_writable(&path) => {
            OpenError::Corrupt { path, cause: error.to_string() }
        }
        Some(_) => OpenError::Storage { path, cause: StorageError::Io(error.to_string()) },
    }
}

/// Covers the key too, so that a damaged index cannot return another key's value.
pub(super) fn compute_checksum(key: &[u8], value: &[u8]) -> i32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().cast_signed()
}

/// Covers the format too, which tells a damaged version number from a newer one.
fn compute_progress_checksum(format_version: i32, batch_count: i64) -> i32 {
    compute_checksum(&format_version.to_be_bytes(), &batch_count.to_be_bytes())
}

fn build_corruption_error(cause: &str) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(cause.into()))
}

/// Returns the first `limit` rows of `range`, if both indexes agree on them. The caller holds a transaction.
fn select_rows(sqlite: &rusqlite::Connection, range: &KeyRange, limit: usize) -> rusqlite::Result<Vec<Row>> {
    let mut row_statement = sqlite.prepare_cached(
        "SELECT key, value, checksum FROM entries INDEXED BY sqlite_autoindex_entries_1
         WHERE key >= ? AND key < ? ORDER BY key",
    )?;
    let mut checksum_statement = sqlite.prepare_cached(
        "SELECT key, checksum FROM entries INDEXED BY checksums WHERE key >= ? AND key < ? ORDER BY key",
    )?;
    let mut stored_rows = row_statement.query((&range.start, &range.end))?;
    let mut checksums = checksum_statement.query((&range.start, &range.end))?;
    let mut rows = Vec::new();
    while rows.len() < limit {
        let (row, expected) = match (stored_rows.next()?, checksums.next()?) {
            (Some(row), Some(expected)) => (row, expected),
            (None, None) => break,
            _ => return Err(build_corruption_error("a row is missing from one of the two indexes")),
        };
        let (key, value, checksum): (Vec<u8>, Vec<u8>, i32) = row.try_into()?;
        if checksum != compute_checksum(&key, &value) {
            return Err(build_corruption_error("a row does not match its checksum"));
        }
        if expected.get_ref(0)? != ValueRef::Blob(&key) || expected.get::<_, i32>(1)? != checksum {
            return Err(build_corruption_error("the two indexes list different rows"));
        }
        rows.push((key, value.into()));
    }
    Ok(rows)
}

/// Like [`select_rows`], for one key. As a single statement it needs no transaction.
fn select_value(sqlite: &rusqlite::Connection, key: &[u8]) -> rusqlite::Result<Option<Bytes>> {
    let mut statement = sqlite.prepare_cached(
        "SELECT value, checksum, (SELECT checksum FROM entries INDEXED BY checksums WHERE key = ?1)
         FROM (SELECT 1) LEFT JOIN entries INDEXED BY sqlite_autoindex_entries_1 ON key = ?1",
    )?;
    match statement.query_row([key], |row| <(Option<Vec<u8>>, Option<i32>, Option<i32>)>::try_from(row))? {
        (None, None, None) => Ok(None),
        (Some(value), Some(checksum), Some(expected)) if [checksum, expected] == [compute_checksum(key, &value); 2] => {
            Ok(Some(value.into()))
        }
        (Some(_), Some(_), Some(_)) => Err(build_corruption_error("a row does not match its checksum")),
        _ => Err(build_corruption_error("a row is missing from one of the two indexes")),
    }
}

fn build_point_range(key: &[u8]) -> KeyRange {
    key.to_vec()..get_successor(key)
}

fn write_progress(sqlite: &rusqlite::Connection, batch_count: i64) -> rusqlite::Result<()> {
    let mut statement = sqlite.prepare_cached("UPDATE progress SET batch_count = ?, checksum = ?")?;
    statement.execute((batch_count, compute_progress_checksum(FORMAT_VERSION, batch_count))).map(drop)
}

/// Runs `statements` and raises the format, in one transaction. A sort may exceed the memory, so it uses files.
fn upgrade_format(sqlite: &rusqlite::Connection, statements: &str) -> rusqlite::Result<()> {
    sqlite.execute_batch(&format!(
        "PRAGMA temp_store = FILE; BEGIN; PRAGMA user_version = {FORMAT_VERSION}; {statements}"
    ))?;
    write_progress(sqlite, sqlite.query_one("SELECT batch_count FROM progress", (), |row| row.get(0))?)?;
    sqlite.execute_batch("COMMIT; PRAGMA temp_store = MEMORY;")
}

pub(super) struct Connection {
    sqlite: rusqlite::Connection,
    path: PathBuf,
}

impl Connection {
    pub fn open(path: &Path, page_cache_bytes: usize) -> Result<Self, OpenError> {
        // With `synchronous = NORMAL` a commit does not sync. The writer syncs the log itself when a caller waits.
        // It also runs the checkpoints, because SQLite ignores the errors of automatic ones.
        // `secure_delete = FAST` erases a replaced row within its page, which costs no further write.
        let settings = format!(
            "PRAGMA cache_size = -{}; PRAGMA synchronous = NORMAL; PRAGMA checkpoint_fullfsync = ON;
             PRAGMA cell_size_check = ON; PRAGMA temp_store = MEMORY; PRAGMA wal_autocheckpoint = 0;
             PRAGMA journal_size_limit = {LOG_SIZE_LIMIT_BYTES}; PRAGMA secure_delete = FAST;",
            page_cache_bytes / 1024
        );
        let sqlite = rusqlite::Connection::open(path).map_err(|error| convert_error(path, error))?;
        let connection = Self { sqlite, path: path.into() };
        connection.set_checkpoint_on_close(false)?;
        connection.run_sql(|sqlite| sqlite.execute_batch(&settings))?;
        Ok(connection)
    }

    /// It is off at first, because it would delete a damaged log, whose later frames can be salvaged.
    pub fn set_checkpoint_on_close(&self, is_enabled: bool) -> Result<(), OpenError> {
        self.run_sql(|sqlite| sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, !is_enabled)).map(drop)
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
             PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = 2;
             CREATE TABLE entries (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL, checksum INTEGER NOT NULL);
             CREATE TABLE progress (batch_count INTEGER NOT NULL); INSERT INTO progress VALUES (0); COMMIT;"
        );
        let path = self.path.clone();
        let upgrade = |statements: &str| {
            self.run_sql(|sqlite| {
                sqlite.execute_batch(statements).and_then(|()| upgrade_format(sqlite, UPGRADE_FROM_FORMAT_2))
            })
        };
        match header {
            (0, 0, 0) => upgrade(&schema),
            (APPLICATION_ID, 2, _) => upgrade(""),
            (APPLICATION_ID, found @ 4..FORMAT_VERSION, _) => {
                self.read_progress(found).and_then(|_| self.run_sql(|sqlite| upgrade_format(sqlite, "")))
            }
            (APPLICATION_ID, FORMAT_VERSION, _) => Ok(()),
            (APPLICATION_ID, found, _)
                if (found ^ FORMAT_VERSION).count_ones() == 1 && self.read_batch_count().is_ok() =>
            {
                Err(OpenError::Corrupt { path, cause: format!("its content has format {FORMAT_VERSION}, not {found}") })
            }
            (APPLICATION_ID, found, _) => Err(OpenError::UnsupportedFormat { path, found, supported: FORMAT_VERSION }),
            _ => Err(OpenError::Corrupt { path, cause: "its application ID is not meshdrive's".into() }),
        }
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, OpenError> {
        self.run_sql(|sqlite| select_value(sqlite, key))
    }

    pub fn read_rows(&self, range: &KeyRange, limit: usize) -> Result<Vec<Row>, OpenError> {
        self.run_sql(|sqlite| {
            sqlite.prepare_cached("BEGIN")?.execute(())?;
            let rows = select_rows(sqlite, range, limit);
            let result = sqlite.prepare_cached("COMMIT")?.execute(());
            rows.and_then(|rows| result.map(|_| rows))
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
        self.read_progress(FORMAT_VERSION)
    }

    /// Returns the batch count, if its checksum is that of `format_version`.
    fn read_progress(&self, format_version: i32) -> Result<u64, OpenError> {
        let parse_progress = |row: &rusqlite::Row<'_>| match <(i64, i32)>::try_from(row)? {
            (count, checksum) if checksum == compute_progress_checksum(format_version, count) => {
                Ok(count.cast_unsigned())
            }
            _ => Err(build_corruption_error("the batch count does not match its checksum")),
        };
        self.run_sql(|sqlite| sqlite.query_one("SELECT batch_count, checksum FROM progress", (), parse_progress))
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
                    // Through a damaged index, a deletion would remove another row from both indexes, without a trace.
                    None if select_rows(sqlite, &build_point_range(key), 2)?.is_empty() => 0,
                    None => delete.execute([key])?,
                };
            }
            write_progress(sqlite, batch_count.cast_signed())?;
            transaction.commit()
        })
    }
}
