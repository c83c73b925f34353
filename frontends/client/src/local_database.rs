//! Opens the SQLite databases in which a front end keeps its own state.

use std::io;
use std::path::Path;
use std::time::Duration;

use meshdrive_platform::{create_private_directory, open_directory_lock};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, Transaction, TransactionBehavior};

use crate::sqlite_files::Sidecar;

/// How long to wait for another process that is writing to the database.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// Each process reads the whole write-ahead log when it opens the database.
const MAX_LOG_BYTES: u64 = 512 << 10;

/// Opens or creates the database at `path`, in a private directory, and runs the SQL statements in `schema`.
///
/// Several processes may share it. A power loss can undo its newest commits.
pub fn open_local_database(path: &Path, schema: &str) -> io::Result<Connection> {
    let directory = path.parent().ok_or_else(|| io::Error::other("the path has no parent directory"))?;
    create_private_directory(directory)?;
    // SQLite does not apply the busy timeout when two processes switch a new database to WAL at once.
    let directory_lock = open_directory_lock(directory)?;
    directory_lock.lock()?;
    connect(path, schema).map_err(io::Error::other)
}

/// Runs `function` in one write transaction of `connection`, which is committed unless `function` fails.
pub fn run_transaction<T, E>(
    connection: &Connection,
    function: impl FnOnce() -> Result<T, E>,
) -> rusqlite::Result<Result<T, E>> {
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    let result = function();
    if result.is_ok() {
        transaction.commit()?;
    }
    Ok(result)
}

fn connect(path: &Path, schema: &str) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    // A checkpoint at exit would add two fsyncs to every command.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")?;
    connection.execute_batch(schema)?;
    // SQLite restarts the log only after a checkpoint, and forgets that when the last process exits.
    let mut log_path = path.as_os_str().to_owned();
    log_path.push(Sidecar::Log.get_suffix());
    if std::fs::metadata(log_path).is_ok_and(|metadata| metadata.len() > MAX_LOG_BYTES) {
        // While another process is in a transaction, this has no effect, and the next call repeats it.
        connection.busy_timeout(Duration::ZERO)?;
        connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
    }
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_stays_bounded_if_each_connection_commits_once() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.sqlite");
        for count in 1..=1500 {
            let connection = open_local_database(&path, "CREATE TABLE IF NOT EXISTS rows (value)").unwrap();
            assert_eq!(
                connection.query_row("INSERT INTO rows VALUES (0) RETURNING rowid", [], |row| row.get(0)),
                Ok(count)
            );
            drop(connection);
            assert!(path.with_extension("sqlite-wal").metadata().unwrap().len() < 2 * MAX_LOG_BYTES, "{count} commits");
        }
    }
}
