//! Detects that the stored base versions were deleted, or replaced by an older copy.
//!
//! Their table counts its syncs, and so does a file outside the state directory. The file is written last.
//! It also has its own creation time, which differs in a copy of the whole data directory.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::webdav::path_table::PathTable;

const ROW_SUFFIX: &[u8] = b"sequence";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct SequenceRow {
    sync_count: u64,
    loss_time_ns: Option<i64>,
}

pub(crate) struct BaseSequence {
    file_path: PathBuf,
    row: Mutex<SequenceRow>,
    /// The count in the file.
    written_count: Mutex<u64>,
}

impl BaseSequence {
    pub(crate) fn open(table: &PathTable, file_path: PathBuf, now_ns: i64) -> Self {
        let mut row: SequenceRow = table.get_row(&DrivePath::ROOT, ROW_SUFFIX).unwrap_or_default();
        let bytes = fs::read(&file_path).unwrap_or_default();
        let read_number = |offset| Some(u64::from_be_bytes(*bytes.get(offset..)?.first_chunk()?));
        let mut written_count = read_number(0).unwrap_or(0);
        let creation_times = read_number(size_of::<u64>()).zip(get_creation_time(&file_path));
        if creation_times.is_some_and(|(recorded_ns, actual_ns)| recorded_ns != actual_ns) {
            // The higher count shows the loss again, until the row that records it is synced.
            written_count = written_count.max(row.sync_count).saturating_add(1);
        }
        if let Err(error) = write_file(&file_path, written_count) {
            tracing::warn!(%error, path = %file_path.display(), "cannot write the count of WebDAV's syncs");
        }
        if written_count > row.sync_count {
            row = SequenceRow { sync_count: written_count, loss_time_ns: Some(now_ns) };
            table.put_row(&DrivePath::ROOT, ROW_SUFFIX, &row);
        }
        Self { file_path, row: Mutex::new(row), written_count: Mutex::new(written_count) }
    }

    /// Returns when rows were last found missing.
    pub(crate) fn get_loss_time(&self) -> Option<i64> {
        self.row.lock().loss_time_ns
    }

    /// Makes the rows of `table` durable, and counts that.
    pub(crate) async fn sync_table(&self, table: &PathTable) -> DriveResult<()> {
        let sync_count = {
            let mut row = self.row.lock();
            row.sync_count = row.sync_count.saturating_add(1);
            table.put_row(&DrivePath::ROOT, ROW_SUFFIX, &*row);
            row.sync_count
        };
        table.sync_rows().await?;
        if let Err(error) = self.write_count(sync_count) {
            tracing::warn!(%error, path = %self.file_path.display(), "cannot write the count of WebDAV's syncs");
        }
        Ok(())
    }

    fn write_count(&self, sync_count: u64) -> io::Result<()> {
        let mut written_count = self.written_count.lock();
        if sync_count > *written_count {
            write_file(&self.file_path, sync_count)?;
            *written_count = sync_count;
        }
        Ok(())
    }
}

/// Returns nanoseconds since 1970, unless the file system does not record them.
fn get_creation_time(path: &Path) -> Option<u64> {
    fs::metadata(path).ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

fn write_file(path: &Path, sync_count: u64) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    let numbers = [sync_count].into_iter().chain(get_creation_time(path));
    file.write_all(&Vec::from_iter(numbers.flat_map(u64::to_be_bytes)))
}
