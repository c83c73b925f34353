//! Damage to any file of the database gives right answers or a report of corruption, and a salvage keeps the rest.
#![cfg(test)]

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::environment::{Database, Row, Table, WriteBatch};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{OpenError, PackStore, PackStoreOptions, SqliteDatabase, set_corruption_handler};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const TABLE: Table = Table(7);
const OTHER_TABLE: Table = Table(8);
const KEY_COUNT: u16 = 600;
const PAGE_BYTES: usize = 4096;

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn open_database(directory: &Path) -> Result<Arc<SqliteDatabase>, OpenError> {
    SqliteDatabase::open(&directory.join("database"), 0)
}

fn read_files(directory: &Path) -> Files {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    paths.map(|path| (path.file_name().unwrap().into(), fs::read(path).unwrap())).collect()
}

fn write_files(files: &Files) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, content)| fs::write(directory.path().join(name), content).unwrap());
    directory
}

fn list_rows(database: &dyn Database, table: Table) -> Vec<Row> {
    database.scan(table, Bound::Unbounded, Bound::Unbounded, usize::MAX)
}

fn write_random_batches(database: &dyn Database, random: &mut SmallRng, batch_count: usize) {
    for _ in 0..batch_count {
        let key = random.random_range(0..KEY_COUNT).to_be_bytes().to_vec();
        let length = if random.random_bool(0.01) { 9000 } else { random.random_range(0..60) };
        let value = random.random_bool(0.8).then(|| vec![random.random(); length].into());
        database.write(WriteBatch { changes: vec![(TABLE, key, value)] });
    }
    block_on(database.sync()).unwrap();
}

/// Returns the files of a crashed process, with rows in the database file and in each log, and those rows.
fn create_crashed_database(random: &mut SmallRng) -> (Files, Vec<Row>) {
    let directory = tempfile::tempdir().unwrap();
    write_random_batches(&*open_database(directory.path()).unwrap(), random, 1500);
    let database = open_database(directory.path()).unwrap();
    write_random_batches(&*database, random, 20);
    let watermark_path = directory.path().join("database-synced");
    let watermarks = fs::read(&watermark_path).unwrap();
    while fs::read(&watermark_path).unwrap() == watermarks {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    write_random_batches(&*database, random, 20);
    (read_files(directory.path()), list_rows(&*database, TABLE))
}

/// Runs `test_name` in a child process for each of `directories`, and returns how many reported corruption.
fn count_reports(test_name: &str, directories: impl Iterator<Item = tempfile::TempDir>) -> usize {
    let is_reported = |directory: &tempfile::TempDir| {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command.args([test_name, "--exact"]).env(CHILD_VARIABLE, directory.path()).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | CORRUPTION_EXIT_CODE)), "{output:?}");
        !output.status.success()
    };
    directories.filter(is_reported).count()
}

const CHILD_VARIABLE: &str = "MESHDRIVE_TEST_DIRECTORY";
const CORRUPTION_EXIT_CODE: i32 = 9;

/// Compares every read with the rows in the file `expected`, after some writes if the file `write-first` exists.
fn check_reads(directory: &Path) {
    set_corruption_handler(|| std::process::exit(CORRUPTION_EXIT_CODE));
    let mut expected: BTreeMap<Vec<u8>, Bytes> =
        meshdrive_core::codec::decode(&fs::read(directory.join("expected")).unwrap()).unwrap();
    let mut database = match open_database(directory) {
        Err(OpenError::Corrupt { .. }) => std::process::exit(CORRUPTION_EXIT_CODE),
        result => result.unwrap(),
    };
    if directory.join("write-first").exists() {
        for number in (0..KEY_COUNT).step_by(3) {
            let (key, value) = (number.to_be_bytes().to_vec(), (number % 2 == 0).then(|| Bytes::from("new")));
            expected.remove(&key);
            expected.extend(value.clone().map(|value| (key.clone(), value)));
            database.write(WriteBatch { changes: vec![(TABLE, key, value)] });
        }
        drop(database);
        database = open_database(directory).unwrap_or_else(|_| std::process::exit(CORRUPTION_EXIT_CODE));
    }
    for key in (0..KEY_COUNT).map(|number| number.to_be_bytes().to_vec()) {
        assert_eq!(database.get(TABLE, &key).as_ref(), expected.get(&key), "{key:?}");
    }
    assert_eq!(list_rows(&*database, TABLE), Vec::from_iter(expected));
}

#[test]
fn flipped_bit_in_any_file_never_gives_a_wrong_answer() {
    const FLIP_COUNT: usize = 400;
    if let Some(directory) = std::env::var_os(CHILD_VARIABLE) {
        return check_reads(directory.as_ref());
    }
    let mut random = SmallRng::seed_from_u64(0);
    let (files, rows) = create_crashed_database(&mut random);
    let flip_count = std::env::var("MESHDRIVE_FLIP_COUNT").map_or(FLIP_COUNT, |count| count.parse().unwrap());
    let names: Vec<_> = files.iter().filter(|(_, content)| !content.is_empty()).map(|(name, _)| name).collect();
    let create_damaged_copy = |index: usize| {
        let mut files = files.clone();
        let name = if index % 4 < 3 { Path::new("database") } else { names[random.random_range(0..names.len())] };
        let content = files.get_mut(name).unwrap();
        let mut offset = random.random_range(0..content.len());
        // The headers of the pages decide which rows are found.
        if index.is_multiple_of(4) {
            offset =
                offset / PAGE_BYTES * PAGE_BYTES + random.random_range(0..if offset < PAGE_BYTES { 112 } else { 24 });
        }
        content[offset] ^= 1 << random.random_range(0..8);
        files.insert("expected".into(), meshdrive_core::codec::encode(&rows));
        files.extend(random.random_bool(0.5).then(|| ("write-first".into(), Vec::new())));
        write_files(&files)
    };
    let test_name = "flipped_bit_in_any_file_never_gives_a_wrong_answer";
    let report_count = count_reports(test_name, (0..flip_count).map(create_damaged_copy));
    println!("{report_count} of {flip_count} flips were reported");
    assert!((flip_count / 10..flip_count).contains(&report_count), "{report_count}");
}

#[test]
fn salvage_keeps_the_rows_of_its_tables_without_the_headers() {
    let (mut files, rows) = create_crashed_database(&mut SmallRng::seed_from_u64(1));
    for name in ["database", "database-wal"] {
        files.get_mut(Path::new(name)).unwrap()[..24].fill(0xff);
    }
    for (table, expected) in [(TABLE, rows), (OTHER_TABLE, Vec::new())] {
        let directory = write_files(&files);
        assert!(matches!(open_database(directory.path()), Err(OpenError::Corrupt { .. })));
        SqliteDatabase::salvage(&directory.path().join("database"), &[table], |_| Ok(())).unwrap();
        assert_eq!(list_rows(&*open_database(directory.path()).unwrap(), TABLE), expected);
        assert_eq!(fs::read(directory.path().join("damaged/database")).unwrap(), files[Path::new("database")]);
    }
}

#[test]
fn crash_at_any_step_of_a_replacement_is_completed_by_the_next_start() {
    let (files, _) = create_crashed_database(&mut SmallRng::seed_from_u64(2));
    let directory = tempfile::tempdir().unwrap();
    (open_database(directory.path()).unwrap() as Arc<dyn Database>).put_value(TABLE, "key", &1_u8);
    let replacement = fs::read(directory.path().join("database")).unwrap();
    for moved_count in 0..=files.len() {
        let mut files: Files = files.clone().into_iter().skip(moved_count).collect();
        files.insert("database-replacement".into(), replacement.clone());
        let directory = write_files(&files);
        assert_eq!(list_rows(&*open_database(directory.path()).unwrap(), TABLE), [(b"key".to_vec(), vec![1].into())]);
    }
}

#[test]
fn table_with_a_backup_survives_the_loss_of_the_database_file() {
    let directory = tempfile::tempdir().unwrap();
    let (database, path) = (open_database(directory.path()).unwrap(), directory.path().join("database"));
    write_random_batches(&*database, &mut SmallRng::seed_from_u64(3), 10);
    database.back_up_table(TABLE).unwrap();
    let rows = list_rows(&*database, TABLE);
    drop(database);
    fs::remove_file(&path).unwrap();
    assert!(matches!(open_database(directory.path()), Err(OpenError::Corrupt { .. })));
    SqliteDatabase::salvage(&path, &[TABLE], |_| Ok(())).unwrap();
    assert_eq!(list_rows(&*open_database(directory.path()).unwrap(), TABLE), rows);
}

#[test]
fn salvage_keeps_the_retained_objects() {
    let directory = tempfile::tempdir().unwrap();
    let pack_directory = directory.path().join("packs");
    let options = PackStoreOptions { cache_quota: 0, memory_cache_bytes: 0 };
    let open_store = || PackStore::open(&pack_directory, open_database(directory.path()).unwrap(), options).unwrap();
    let store = open_store();
    let mut ids = Vec::new();
    for (byte, retention) in (0..20).zip([Retention::Pin, Retention::Replica].into_iter().cycle()) {
        let object = Bytes::from(vec![byte; 1000]);
        let id = ObjectId::compute(&object);
        let _protection = store.protect(&[id]);
        block_on(store.put(id, object)).unwrap();
        block_on(store.retain(retention, &[id])).unwrap();
        ids.push((retention, id));
    }
    drop(store);
    let rebuild_index = |database| PackStore::rebuild_index(&pack_directory, &[], database);
    SqliteDatabase::salvage(&directory.path().join("database"), &[PackStore::LOCATION_TABLE], rebuild_index).unwrap();
    let store = open_store();
    assert!(ids.iter().all(|&(retention, id)| store.is_retained(retention, id) && block_on(store.get(id)).is_some()));
    assert_eq!((store.get_usage().retained_bytes, store.list_retained(Retention::Pin, None, 20).len()), (20_000, 10));
}
