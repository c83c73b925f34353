//! Replaces a corrupt database by one with the intact rows of a few tables.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meshdrive_core::codec::decode;
use meshdrive_core::environment::{Database, Row, Table, WriteBatch};
use meshdrive_platform::sync_directory;

use super::checked_file::{encode_checked, read_checked};
use super::failure::CORRUPTION_SUFFIX;
use super::overlay::split_stored_key;
use super::page_scan::PageScan;
use super::redo_log::{self, read_intact_batches};
use super::watermarks::{WATERMARK_SUFFIX, Watermarks};
use super::{SqliteDatabase, StoredBatch, append_suffix};
use crate::OpenError;
use crate::directory::create_durable_directory;

/// Beside the database. It holds the files of the last corrupt one.
const DAMAGED_DIRECTORY: &str = "damaged";
/// A complete replacement. Once it exists, the corrupt files may be moved.
const REPLACEMENT_SUFFIX: &str = "-replacement";
const SALVAGE_CACHE_BYTES: usize = 16 << 20;

fn get_backup_path(path: &Path, table: Table) -> PathBuf {
    append_suffix(path, &format!("-table{}", table.0))
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl SqliteDatabase {
    /// Durably copies the small `table` to a file of its own, from which [`SqliteDatabase::salvage`] restores all its
    /// rows whatever happens to the database. It blocks.
    pub fn back_up_table(&self, table: Table) -> Result<(), OpenError> {
        let (_guard, path) = (self.backup_lock.lock(), get_backup_path(&self.shared.path, table));
        let rows = self.scan(table, Bound::Unbounded, Bound::Unbounded, usize::MAX);
        let write_backup = || {
            let temporary_path = append_suffix(&path, ".new");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&encode_checked(&rows))?;
            file.sync_all()?;
            fs::rename(temporary_path, &path)?;
            sync_directory(&path.with_file_name("."))
        };
        let is_current = if path.exists() { read_checked(&path).as_ref() == Some(&rows) } else { rows.is_empty() };
        if is_current { Ok(()) } else { write_backup().map_err(|error| OpenError::from_io(&path, error)) }
    }

    /// Replaces the corrupt database at `path` by one with the intact rows of `tables`, which `complete` then edits.
    /// Any of those rows may be missing or old. The corrupt files move to the directory `damaged` beside `path`.
    ///
    /// After a crash, either the database is still corrupt or [`SqliteDatabase::open`] finishes the replacement.
    pub fn salvage(
        path: &Path,
        tables: &[Table],
        complete: impl FnOnce(Arc<dyn Database>) -> Result<(), OpenError>,
    ) -> Result<(), OpenError> {
        let convert_error = |error| OpenError::from_io(path, error);
        let path = &resolve_link(path);
        let (damaged_directory, work_directory) =
            (path.with_file_name(DAMAGED_DIRECTORY), append_suffix(path, "-salvage"));
        for directory in [damaged_directory, work_directory.clone()] {
            ignore_missing_file(fs::remove_dir_all(directory)).map_err(convert_error)?;
        }
        let work_path = work_directory.join("database");
        let database = Self::open(&work_path, SALVAGE_CACHE_BYTES)?;
        copy_rows(path, tables, &*database);
        complete(database.clone())?;
        futures::executor::block_on(database.sync())
            .map_err(|cause| OpenError::Storage { path: path.clone(), cause })?;
        let batch_count = database.shared.state.lock().batch_count;
        // Closing moves everything into the database file, unless the disk is full.
        drop(database);
        if Watermarks::read(&work_path).committed_count < batch_count || append_suffix(&work_path, "-wal").exists() {
            return Err(convert_error(io::ErrorKind::StorageFull.into()));
        }
        fs::rename(work_path, append_suffix(path, REPLACEMENT_SUFFIX)).map_err(convert_error)?;
        fs::remove_dir_all(work_directory).and_then(|()| finish_replacement(path)).map_err(convert_error)
    }
}

/// SQLite follows symbolic links, and keeps its logs beside their target. So do the other files of the database.
pub(super) fn resolve_link(path: &Path) -> PathBuf {
    fs::read_link(path).map_or_else(|_| path.into(), |target| path.with_file_name(target))
}

fn copy_rows(path: &Path, tables: &[Table], destination: &dyn Database) {
    let mut scanned_tables = Vec::new();
    for &table in tables {
        match read_checked::<Vec<Row>>(&get_backup_path(path, table)) {
            Some(rows) => {
                let changes = rows.into_iter().map(|(key, value)| (table, key, Some(value))).collect();
                destination.write(WriteBatch { changes });
            }
            None => scanned_tables.push(table),
        }
    }
    let scan = PageScan::open(path);
    let logged_batches = read_intact_batches(path, Watermarks::read(path).committed_count);
    let logged_changes = logged_batches.iter().flat_map(|batch| decode::<StoredBatch>(batch).unwrap_or_default());
    for (key, value) in scan.iterate_rows().map(|(key, value)| (key.into(), Some(value))).chain(logged_changes) {
        if let Some((table, key)) = split_stored_key(&key).filter(|(table, _)| scanned_tables.contains(table)) {
            destination.write(WriteBatch { changes: vec![(table, key.to_vec(), value)] });
        }
    }
}

/// If the database at `path` has a replacement, moves its files aside and the replacement in.
pub(super) fn finish_replacement(path: &Path) -> io::Result<()> {
    let replacement_path = append_suffix(path, REPLACEMENT_SUFFIX);
    if !replacement_path.try_exists()? {
        return Ok(());
    }
    let damaged_directory = path.with_file_name(DAMAGED_DIRECTORY);
    create_durable_directory(&damaged_directory)?;
    let damaged_path = damaged_directory.join(path.file_name().unwrap_or_default());
    for suffix in ["", "-wal", "-shm", WATERMARK_SUFFIX, CORRUPTION_SUFFIX].into_iter().chain(redo_log::FILE_SUFFIXES) {
        ignore_missing_file(fs::rename(append_suffix(path, suffix), append_suffix(&damaged_path, suffix)))?;
    }
    // The replacement must never meet the old logs.
    sync_directory(&path.with_file_name("."))?;
    fs::rename(replacement_path, path)?;
    sync_directory(&path.with_file_name("."))
}
