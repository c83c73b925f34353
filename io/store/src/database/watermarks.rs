//! How many batches the two logs are known to have made durable.
//!
//! Each log takes a damaged frame for the end of an interrupted write, and silently drops the frames after it. These
//! counts tell the two cases apart. They are written after each sync and need none themselves, being lower bounds.

use std::fs::File;
use std::io;
use std::path::Path;

use meshdrive_platform::FileExt;
use parking_lot::Mutex;

use super::append_suffix;
use super::checked_file::{encode_checked, read_checked};

pub(super) const WATERMARK_SUFFIX: &str = "-synced";

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Watermarks {
    /// The batches that were durable in SQLite.
    pub committed_count: u64,
    /// The batches that were durable in SQLite or in the redo log.
    pub synced_count: u64,
}

impl Watermarks {
    /// Returns zeros if the database at `path` has no intact watermark file.
    pub fn read(path: &Path) -> Self {
        let counts: [[u8; 8]; 2] = read_checked(&append_suffix(path, WATERMARK_SUFFIX)).unwrap_or_default();
        let [committed_count, synced_count] = counts.map(u64::from_be_bytes);
        Self { committed_count, synced_count }
    }
}

pub(super) struct WatermarkFile {
    file: File,
    watermarks: Mutex<Watermarks>,
}

impl WatermarkFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().write(true).create(true).truncate(false).open(append_suffix(path, WATERMARK_SUFFIX))?;
        Ok(Self { file, watermarks: Mutex::default() })
    }

    pub fn raise_watermarks(&self, committed_count: u64, synced_count: u64) {
        let mut watermarks = self.watermarks.lock();
        watermarks.committed_count = watermarks.committed_count.max(committed_count);
        watermarks.synced_count = watermarks.synced_count.max(synced_count);
        let counts = [watermarks.committed_count, watermarks.synced_count].map(u64::to_be_bytes);
        if let Err(error) = self.file.write_all_at(&encode_checked(&counts), 0) {
            tracing::debug!(%error, "cannot write the watermarks, whose earlier values remain valid");
        }
    }
}
