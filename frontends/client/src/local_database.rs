//! Opens the SQLite databases in which a front end keeps its own state.

use std::io;
use std::path::Path;
use std::time::Duration;

use meshdrive_platform::{create_private_directory, open_directory_lock};
use rusqlite::Connection;
use rusqlite::config::DbConfig;

/// How long to wait for another process that is writing to the database.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);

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

fn connect(path: &Path, schema: &str) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    // A checkpoint at exit would add two fsyncs to every command.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")?;
    connection.execute_batch(schema)?;
    Ok(connection)
}
