//! The SQLite database behaves like the simulated one, and reports damage.
#![cfg(test)]

use std::ops::Bound;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use futures::executor::block_on;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Simulation;
use meshdrive_store::{OpenError, SqliteDatabase};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const TABLE: Table = Table(7);
/// Makes a test act as its own child process, on the database that the variable names.
const CHILD_VARIABLE: &str = "MESHDRIVE_TEST_DATABASE";

fn open_database(path: &Path) -> Arc<dyn Database> {
    SqliteDatabase::open(path, 8 << 10).unwrap()
}

fn run_child(test_name: &str, path: &Path) -> std::process::Output {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([test_name, "--exact", "--nocapture"]).env(CHILD_VARIABLE, path).output().unwrap()
}

fn generate_key(random: &mut SmallRng) -> Vec<u8> {
    (0..random.random_range(0..5)).map(|_| [0, 1, 255][random.random_range(0..3)]).collect()
}

fn generate_bound(random: &mut SmallRng) -> Bound<Vec<u8>> {
    [Bound::Included, Bound::Excluded, |_| Bound::Unbounded][random.random_range(0..3)](generate_key(random))
}

#[test]
fn random_operations_match_the_simulated_database() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state/database");
    let (mut random, simulation) = (SmallRng::seed_from_u64(0), Simulation::new(0));
    let (mut actual, expected) = (open_database(&path), simulation.start_peer(PeerId(0)).database);
    for step in 1..=10_000 {
        let (table, key) = (Table([0, 1, 255][random.random_range(0..3)]), generate_key(&mut random));
        assert_eq!(actual.get(table, &key), expected.get(table, &key), "step {step}");
        let value = random.random_bool(0.6).then(|| vec![step as u8; random.random_range(0..300)].into());
        let batch = WriteBatch { changes: vec![(table, key, value)] };
        actual.write(batch.clone());
        expected.write(batch);

        let (start, end) = (generate_bound(&mut random), generate_bound(&mut random));
        let (start, end) = (start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice));
        let limit = [0, 1, 2, 10, usize::MAX][random.random_range(0..5)];
        assert_eq!(actual.scan(table, start, end, limit), expected.scan(table, start, end, limit), "step {step}");
        if step % 2_000 == 0 {
            drop(actual);
            actual = open_database(&path);
        } else if step % 100 == 0 {
            drop(actual.sync());
        }
    }
}

#[test]
fn concurrent_readers_see_whole_batches_in_order() {
    const BATCH_COUNT: u32 = 300;
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(&directory.path().join("database"));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut newest_value = 0;
            while newest_value < BATCH_COUNT {
                let rows = database.scan_prefix::<u32>(TABLE, &[], None, usize::MAX);
                assert!(rows.iter().all(|(_, value)| *value == rows[0].1 && *value >= newest_value));
                newest_value = database.get_value(TABLE, &[0]).unwrap_or(0);
                assert!(rows.iter().all(|(_, value)| *value <= newest_value));
            }
        });
        for value in 1..=BATCH_COUNT {
            let mut batch = WriteBatch::default();
            (0..50).for_each(|key| batch.put(TABLE, [key], &value));
            database.write(batch);
            block_on(database.sync()).unwrap();
        }
    });
}

#[test]
fn synced_write_survives_an_exit_without_close() {
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let database = open_database(path.as_ref());
        database.put_value(TABLE, "key", &1);
        block_on(database.sync()).unwrap();
        std::process::exit(9);
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    assert_eq!(run_child("synced_write_survives_an_exit_without_close", &path).status.code(), Some(9));
    assert_eq!(open_database(&path).get_value(TABLE, b"key"), Some(1));
}

/// Whether the writer commits or skips its commit for a sync of the redo log, every batch leaves the memory.
#[test]
fn unsynced_write_of_a_busy_database_survives_an_exit_once_it_is_in_a_log() {
    const MARKER: &str = "unsynced marker";
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let (path, database) = (Path::new(&path), SqliteDatabase::open(path.as_ref(), 16 << 20).unwrap());
        let database: Arc<dyn Database> = database;
        database.put_value(TABLE, "counter", &0);
        block_on(database.sync()).unwrap();
        let write_until_logged = |marker: &str| {
            database.put_value(TABLE, marker, &1);
            let has_marker = |suffix| {
                let bytes = std::fs::read(format!("{}{suffix}", path.display())).unwrap();
                bytes.windows(marker.len()).any(|window| window == marker.as_bytes())
            };
            while !["-redo0", "-redo1", "-wal"].into_iter().any(has_marker) {
                database.put_value(TABLE, "counter", &1);
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
        };
        write_until_logged(MARKER);
        // The write that has the first marker is complete once a later one has begun.
        write_until_logged("later marker");
        std::process::exit(9);
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    let output = run_child("unsynced_write_of_a_busy_database_survives_an_exit_once_it_is_in_a_log", &path);
    assert_eq!(output.status.code(), Some(9));
    assert_eq!(open_database(&path).get_value(TABLE, MARKER.as_bytes()), Some(1));
}

#[test]
fn changed_value_stops_the_process_and_marks_the_database() {
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        open_database(path.as_ref()).get(TABLE, b"key");
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    open_database(&path).put_value(TABLE, "key", "marker");
    let mut bytes = std::fs::read(&path).unwrap();
    let index = bytes.windows(6).position(|window| window == b"marker").unwrap();
    bytes[index] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let output = run_child("changed_value_stops_the_process_and_marks_the_database", &path);
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(74));
    assert!(message.contains("is corrupt"), "{message}");
    assert!(matches!(SqliteDatabase::open(&path, 0), Err(OpenError::Corrupt { .. })));
}

#[test]
fn damaged_file_and_newer_format_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    drop(open_database(&path));
    rusqlite::Connection::open(&path).unwrap().execute_batch("PRAGMA user_version = 8").unwrap();
    assert!(matches!(SqliteDatabase::open(&path, 0), Err(OpenError::UnsupportedFormat { found: 8, .. })));
    std::fs::write(&path, [7; 8192]).unwrap();
    assert!(matches!(SqliteDatabase::open(&path, 0), Err(OpenError::Corrupt { .. })));
    assert_eq!(std::fs::read(&path).unwrap(), [7; 8192]);
}

#[test]
fn reads_continue_without_a_free_file_descriptor() {
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let database = open_database(path.as_ref());
        rlimit::Resource::NOFILE.set(64, 64).unwrap();
        let _files: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
        (0..=u8::MAX).for_each(|key| database.put_value(TABLE, [key], &key));
        block_on(database.sync()).unwrap();
        let count_rows = || database.scan_prefix::<u8>(TABLE, &[], None, usize::MAX).len();
        return std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| (0..200).for_each(|_| assert_eq!(count_rows(), 256)));
            }
        });
    }
    let directory = tempfile::tempdir().unwrap();
    let output = run_child("reads_continue_without_a_free_file_descriptor", &directory.path().join("database"));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn log_shrinks_after_a_long_read_of_another_program() {
    const MAX_LOG_BYTES: u64 = 32 << 20;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    let database = open_database(&path);
    let get_log_length = || directory.path().join("database-wal").metadata().unwrap().len();
    let write_until = |is_done: &dyn Fn() -> bool| {
        (0..6000_u32).any(|number| {
            database.put_value(TABLE, "key", &bytes::Bytes::from(number.to_be_bytes().repeat(1 << 19)));
            std::thread::sleep(std::time::Duration::from_millis(10));
            is_done()
        })
    };
    let backup = rusqlite::Connection::open(&path).unwrap();
    backup.execute_batch("BEGIN; SELECT * FROM entries").unwrap();
    assert!(write_until(&|| get_log_length() > MAX_LOG_BYTES));
    drop(backup);
    assert!(write_until(&|| get_log_length() <= MAX_LOG_BYTES));
}

#[test]
fn failed_checkpoint_stops_the_process() {
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        // The log stays below this limit, so only a checkpoint's write to the database file can exceed it.
        rlimit::Resource::FSIZE.set(24 << 20, 24 << 20).unwrap();
        signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).unwrap();
        let database = open_database(path.as_ref());
        let reader = rusqlite::Connection::open(&path).unwrap();
        let count_rows = || reader.query_one("SELECT count(*) FROM entries", [], |row| row.get::<_, u8>(0)).unwrap();
        let initial_row_count = count_rows();
        for key in 0..40 {
            database.put_value(TABLE, [key], &bytes::Bytes::from(vec![key; 1 << 20]));
            block_on(database.sync()).unwrap();
            // A sync waits only for the redo log, and a checkpoint follows a commit in SQLite.
            while count_rows() <= initial_row_count + key {
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
        }
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = run_child("failed_checkpoint_stops_the_process", &directory.path().join("database"));
    assert_eq!(output.status.code(), Some(74), "{output:?}");
}

#[test]
fn exits_during_commits_leave_a_prefix_with_every_synced_batch() {
    const SYNCED_BATCHES_PER_RUN: usize = 500;
    let count_batches = |database: &Arc<dyn Database>| database.get_value(Table(0), b"count").unwrap_or(0_usize);
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let database = open_database(path.as_ref());
        let first_number = count_batches(&database);
        let mut random = SmallRng::seed_from_u64(first_number as u64);
        let sync_probability = random.random_range(0.0..0.1);
        for index in 0..SYNCED_BATCHES_PER_RUN + random.random_range(0..100) {
            let (number, mut batch) = (first_number + index, WriteBatch::default());
            batch.put(TABLE, number.to_be_bytes(), &(number, " ".repeat(4000)));
            batch.put(Table(0), "count", &(number + 1));
            database.write(batch);
            if index + 1 == SYNCED_BATCHES_PER_RUN || random.random_bool(sync_probability) {
                block_on(database.sync()).unwrap();
            }
        }
        std::process::exit(9);
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    for _ in 0..10 {
        let output = run_child("exits_during_commits_leave_a_prefix_with_every_synced_batch", &path);
        assert_eq!(output.status.code(), Some(9), "{output:?}");
    }
    let database = open_database(&path);
    let numbers = database.iterate_prefix::<(usize, String)>(TABLE, Vec::new()).map(|(_, (number, _))| number);
    assert!(numbers.eq(0..count_batches(&database)));
    assert!(count_batches(&database) >= 10 * SYNCED_BATCHES_PER_RUN);
}
