//! The free space, speed and errors of the file system that holds the packs.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshdrive_core::chunk_store::{DiskHealth, SLOW_SYNC_LATENCY};
use parking_lot::Mutex;

use super::pack_directory::{PackDirectory, PackId};

/// The reserve is this fraction of the file system, and at most [`MAX_RESERVE_BYTES`].
const RESERVE_DIVISOR: u64 = 5;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// The ballast file is a quarter of the reserve, and at most this. It holds several of SQLite's checkpoints.
const MAX_BALLAST_BYTES: u64 = 16 << 20;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
const BALLAST_FILE: &str = "chunks-ballast";
const PROBE_FILE: &str = "chunks-probe";
/// A disk is as slow as the fastest of this many consecutive syncs, so that one long sync means nothing.
const SYNC_SAMPLE_COUNT: usize = 3;
/// How long a sync time and an I/O error stay in [`DiskHealth`].
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn compute_reserve(total_bytes: u64) -> u64 {
    (total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

/// One measurement of the file system.
#[derive(Clone, Copy)]
pub(super) struct Space {
    pub free_bytes: u64,
    /// No replica or pin may use this much. Cache entries may use half of it, so that a full server still reads.
    pub reserve_bytes: u64,
}

impl Space {
    pub fn admits_cache_entry(self, length: u64) -> bool {
        self.free_bytes >= self.reserve_bytes / 2 + length
    }

    pub fn needs_eviction(self) -> bool {
        self.free_bytes < self.reserve_bytes / 4 * 3
    }

    /// Returns the bytes that can be retained if `evictable_bytes` are freed.
    pub fn get_available_bytes(self, evictable_bytes: u64) -> u64 {
        // Reads in progress may protect the evictable objects, so a part of the reserve must really be free.
        if self.free_bytes < self.reserve_bytes / 4 {
            return 0;
        }
        self.free_bytes.saturating_add(evictable_bytes).saturating_sub(self.reserve_bytes)
    }
}

#[derive(Default)]
struct History {
    /// Newest first.
    sync_latencies: VecDeque<Duration>,
    last_sync_time: Option<Instant>,
    /// Has only the byte counts.
    last_space: DiskHealth,
    last_error_time: Option<Instant>,
    last_log_time: Option<Instant>,
}

impl History {
    fn get_health(&self) -> DiskHealth {
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| time.elapsed() < SAMPLE_LIFETIME);
        let has_samples = self.sync_latencies.len() == SYNC_SAMPLE_COUNT && is_recent(self.last_sync_time);
        DiskHealth {
            sync_latency: self.sync_latencies.iter().min().copied().filter(|_| has_samples).unwrap_or_default(),
            has_io_errors: is_recent(self.last_error_time),
            ..self.last_space
        }
    }
}

pub(super) struct Disk {
    directory: Arc<dyn PackDirectory>,
    history: Mutex<History>,
}

impl Disk {
    pub fn new(directory: Arc<dyn PackDirectory>) -> Self {
        Self { directory, history: Mutex::default() }
    }

    /// A file system that reports no size counts as unlimited. Its writes still fail when it is full.
    pub fn measure_space(&self) -> Space {
        let Some((total_bytes, free_bytes)) = self.directory.measure_space() else {
            return Space { free_bytes: u64::MAX, reserve_bytes: 0 };
        };
        Space { free_bytes, reserve_bytes: compute_reserve(total_bytes) }
    }

    pub fn measure_health(&self, retained_bytes: u64, evictable_bytes: u64) -> DiskHealth {
        let (space, mut history) = (self.measure_space(), self.history.lock());
        // Eviction keeps room for a chunk, unless the cache is protected.
        let evictable_bytes = if space.admits_cache_entry(MAX_CHUNK_BYTES) { evictable_bytes } else { 0 };
        let (reserve_bytes, available_bytes) = (space.reserve_bytes, space.get_available_bytes(evictable_bytes));
        history.last_space = DiskHealth { reserve_bytes, retained_bytes, available_bytes, ..DiskHealth::default() };
        history.get_health()
    }

    /// Returns the health with the space of the last [`Disk::measure_health`].
    pub fn get_last_health(&self) -> DiskHealth {
        self.history.lock().get_health()
    }

    pub fn record_sync(&self, latency: Duration) {
        let mut history = self.history.lock();
        history.sync_latencies.push_front(latency);
        history.sync_latencies.truncate(SYNC_SAMPLE_COUNT);
        history.last_sync_time = Some(Instant::now());
    }

    /// Logs that `operation` failed, on the disk of `pack`, at most once in [`MIN_LOG_INTERVAL`].
    pub fn record_error(&self, operation: &str, pack: Option<PackId>, error: &io::Error) {
        let mut history = self.history.lock();
        if !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            history.last_error_time = Some(Instant::now());
        }
        if history.last_log_time.is_none_or(|time| time.elapsed() >= MIN_LOG_INTERVAL) {
            history.last_log_time = Some(Instant::now());
            drop(history);
            let directory = pack.map_or(self.directory.get_path(), |pack| self.directory.get_pack_path(pack));
            tracing::error!(?directory, %error, "cannot {operation}");
        }
    }

    /// Times one small sync if the last was slow. Saves avoid a slow disk, so they would never show its recovery.
    pub fn probe_if_slow(&self) -> io::Result<()> {
        if self.history.lock().sync_latencies.front().is_some_and(|&latency| latency >= SLOW_SYNC_LATENCY) {
            let path = self.directory.get_path().with_file_name(PROBE_FILE);
            let mut file = File::create(&path)?;
            fs::remove_file(path)?;
            file.write_all(&[0])?;
            let start_time = Instant::now();
            file.sync_data()?;
            self.record_sync(start_time.elapsed());
        }
        Ok(())
    }

    /// Allocates a file once at most 5 reserves are free, and deletes it when another program has used up the reserve.
    pub fn adjust_ballast(&self) -> io::Result<()> {
        let (space, path) = (self.measure_space(), self.directory.get_path().with_file_name(BALLAST_FILE));
        let length = (space.reserve_bytes / 4).min(MAX_BALLAST_BYTES);
        if !path.try_exists()? {
            if (space.reserve_bytes..space.reserve_bytes * RESERVE_DIVISOR).contains(&space.free_bytes) {
                // A file system that cannot allocate without writing gets an empty file, and no second attempt.
                let _ = fs4::FileExt::allocate(&File::create(path)?, length);
            }
        } else if space.free_bytes < length / 2 {
            fs::remove_file(path)?;
        }
        Ok(())
    }
}
