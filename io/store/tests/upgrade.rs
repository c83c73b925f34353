//! The database of release 0.1.0, in format 2, is upgraded whole, and can be salvaged without an upgrade.
#![cfg(test)]

use std::fs;
use std::ops::Bound;
use std::path::Path;
use std::process::Command;

use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::environment::{Database, Row, Table};
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/format-2/state");
const DATABASE_NAME: &str = "metadata.sqlite";
/// Makes a test act as its own child process, on the directory that the variable names.
const CHILD_VARIABLE: &str = "MESHDRIVE_TEST_DIRECTORY";
const LIMIT_VARIABLE: &str = "MESHDRIVE_TEST_FILE_SIZE_LIMIT";

fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("cp");
    assert!(command.args(["-R", &format!("{FIXTURE_DIRECTORY}/.")]).arg(directory.path()).status().unwrap().success());
    directory
}

fn list_all_rows(directory: &Path) -> Vec<Vec<Row>> {
    let database = SqliteDatabase::open(&directory.join(DATABASE_NAME), 0).unwrap();
    (0..=u8::MAX).map(|table| database.scan(Table(table), Bound::Unbounded, Bound::Unbounded, usize::MAX)).collect()
}

fn read_format(directory: &Path) -> i32 {
    let connection = rusqlite::Connection::open(directory.join(DATABASE_NAME)).unwrap();
    connection.query_one("PRAGMA user_version", (), |row| row.get(0)).unwrap()
}

#[test]
fn crash_at_any_write_of_the_upgrade_loses_no_row() {
    if let Some(directory) = std::env::var_os(CHILD_VARIABLE) {
        // A write beyond the limit ends the process with `SIGXFSZ`.
        let limit = std::env::var(LIMIT_VARIABLE).unwrap().parse().unwrap();
        rlimit::Resource::CORE.set(0, 0).and_then(|()| rlimit::Resource::FSIZE.set(limit, limit)).unwrap();
        return drop(list_all_rows(directory.as_ref()));
    }
    let directory = copy_fixture();
    let log_bytes = directory.path().join("metadata.sqlite-wal").metadata().unwrap().len();
    let expected_rows = list_all_rows(directory.path());
    assert_eq!((read_format(copy_fixture().path()), read_format(directory.path())), (2, 6));
    let mut crash_count = 0;
    for limit in (log_bytes..).step_by(3000).take(20) {
        let directory = copy_fixture();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["crash_at_any_write_of_the_upgrade_loses_no_row", "--exact"]);
        let output = command.env(CHILD_VARIABLE, directory.path()).env(LIMIT_VARIABLE, limit.to_string()).output();
        crash_count += usize::from(output.unwrap().status.code().is_none());
        assert_eq!(list_all_rows(directory.path()), expected_rows, "limit {limit}");
    }
    assert!(crash_count >= 3, "{crash_count}");
}

#[test]
fn salvage_of_format_2_keeps_its_replicas() {
    let list_intact_replicas = |directory: &Path| {
        let database = SqliteDatabase::open(&directory.join(DATABASE_NAME), 0).unwrap();
        let options = PackStoreOptions { cache_quota: u64::MAX, memory_cache_bytes: 0 };
        let store = PackStore::open(&directory.join("chunks"), database, options).unwrap();
        let mut ids = store.list_retained(Retention::Replica, None, usize::MAX);
        ids.retain(|&id| block_on(store.get(id)).is_some());
        ids
    };
    let (expected_ids, directory) = (list_intact_replicas(copy_fixture().path()), copy_fixture());
    let path = directory.path().join(DATABASE_NAME);
    fs::write(&path, [0xff; 100]).unwrap();
    let rebuild_index = |database| PackStore::rebuild_index(&directory.path().join("chunks"), &[], database);
    SqliteDatabase::salvage(&path, &[PackStore::LOCATION_TABLE], rebuild_index).unwrap();
    assert!(!expected_ids.is_empty());
    assert_eq!(list_intact_replicas(directory.path()), expected_ids);
}
