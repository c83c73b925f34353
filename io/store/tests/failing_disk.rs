//! The database on a disk that has lost unsynced pages, or that does not keep up.
#![cfg(test)]

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::environment::{Database, Table};
use meshdrive_store::SqliteDatabase;
use rusqlite::Connection;

const TABLE: Table = Table(7);

fn count_committed_rows(connection: &Connection) -> u32 {
    connection.query_one("SELECT count(*) FROM entries", (), |row| row.get(0)).unwrap()
}

/// After a failed sync, the frames of SQLite's log may be readable from the page cache although the disk lacks them.
#[test]
fn opening_rewrites_the_log_frames_that_a_failed_sync_may_have_lost() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let open_database = |name| -> Arc<dyn Database> { SqliteDatabase::open(&get_path(name), 0).unwrap() };
    let read_without_log = |copy_name| {
        fs::copy(get_path("restarted"), get_path(copy_name)).unwrap();
        count_committed_rows(&Connection::open(get_path(copy_name)).unwrap())
    };
    let database = open_database("original");
    database.put_value(TABLE, "key", &1);
    let observer = Connection::open(get_path("original")).unwrap();
    while count_committed_rows(&observer) == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    // The files of a process that ended without closing its database.
    fs::copy(get_path("original"), get_path("restarted")).unwrap();
    fs::copy(get_path("original-wal"), get_path("restarted-wal")).unwrap();
    assert_eq!(read_without_log("before"), 0);
    let _restarted = open_database("restarted");
    assert_eq!(read_without_log("after"), 1);
}

#[test]
fn writes_wait_for_a_slow_commit_instead_of_growing_the_overlay() {
    const VALUE_BYTES: usize = 8 << 20;
    /// The commit in progress and the pending changes may each exceed 64 MiB by one value.
    const MAX_BUFFERED_COUNT: u32 = 18;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    let database: Arc<dyn Database> = SqliteDatabase::open(&path, 0).unwrap();
    // The write lock blocks a commit as a slow disk does.
    let blocker = Connection::open(&path).unwrap();
    blocker.execute_batch("BEGIN IMMEDIATE").unwrap();
    let (sender, completion) = mpsc::channel();
    let writer = std::thread::spawn(move || {
        let value = Bytes::from(vec![1; VALUE_BYTES]);
        (0..=MAX_BUFFERED_COUNT).for_each(|key| database.put_value(TABLE, key.to_be_bytes(), &value));
        sender.send(()).unwrap();
    });
    assert_eq!(completion.recv_timeout(Duration::from_secs(2)), Err(mpsc::RecvTimeoutError::Timeout));
    blocker.execute_batch("ROLLBACK").unwrap();
    writer.join().unwrap();
    assert_eq!(count_committed_rows(&blocker), MAX_BUFFERED_COUNT + 1);
}
