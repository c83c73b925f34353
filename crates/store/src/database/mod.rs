//! [`Database`] on SQLite. Writes go to an in-memory overlay, which one thread commits.

mod connection;
mod overlay;
mod readers;
mod writer;

use std::fs::File;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use meshdrive_core::environment::{Database, Row, StorageError, Table, WriteBatch};
use parking_lot::{Condvar, Mutex, RwLock};

use self::connection::{Connection, stop_peer};
use self::overlay::{Overlay, TABLE_PREFIX_BYTES, build_key_range, build_stored_key, count_row_bytes, get_successor};
use self::readers::ReaderPool;
use self::writer::{FLUSH_BYTES, SyncSender, Writer};
use crate::OpenError;
use crate::byte_cache::ByteCache;
use crate::directory::{create_durable_directory, sync_directory};

/// Above this overlay size `write` waits for the disk or, if the disk is full, stops the peer.
const MAX_OVERLAY_BYTES: usize = 64 << 20;

struct State {
    pending: Overlay,
    /// Older than `pending`. SQLite has all of it or none.
    committing: Arc<Overlay>,
    /// Recently used values of SQLite; `None` for a missing key.
    row_cache: ByteCache<Vec<u8>, Option<Bytes>>,
    commit_count: u64,
    batch_count: u64,
    synced_batch_count: u64,
    sync_senders: Vec<SyncSender>,
    is_disk_full: bool,
    is_closing: bool,
}

struct Shared {
    state: Mutex<State>,
    work_added: Condvar,
    commit_finished: Condvar,
    /// While a scan holds it, no change leaves the overlay, so the overlay covers whatever the scan's SQLite snapshot
    /// lacks.
    scan_lock: RwLock<()>,
}

/// The metadata of one peer. Dropping it syncs what was written.
pub struct SqliteDatabase {
    shared: Arc<Shared>,
    path: PathBuf,
    readers: ReaderPool,
    writer_thread: Option<JoinHandle<()>>,
}

impl SqliteDatabase {
    /// Opens or creates the database file `path`. Its row and page caches share `cache_bytes` of memory.
    pub fn open(path: &Path, cache_bytes: usize) -> Result<Arc<Self>, OpenError> {
        let convert_error = |error| OpenError::from_io(path, error);
        let directory = path.with_file_name(".");
        create_durable_directory(directory.components().as_path()).map_err(convert_error)?;
        let connection = Connection::open(&std::path::absolute(path).map_err(convert_error)?, cache_bytes / 2)?;
        connection.initialize_schema()?;
        // After a failed sync the page cache may hold log frames that the disk lacks, and a power loss would then cut
        // off every later frame. A checkpoint writes them again.
        connection.checkpoint_log()?;
        // SQLite follows symbolic links, and keeps the log beside their target.
        let path = path.canonicalize().map_err(convert_error)?;
        let mut log_path = path.clone().into_os_string();
        log_path.push("-wal");
        let log_file = File::options().write(true).open(log_path).map_err(convert_error)?;
        sync_directory(&path.with_file_name(".")).map_err(convert_error)?;
        let readers = ReaderPool::open(&path)?;

        let state = Mutex::new(State {
            pending: Overlay::default(),
            committing: Arc::default(),
            row_cache: ByteCache::new(cache_bytes / 2),
            commit_count: 0,
            // A killed process leaves commits that are readable but not durable, so the first sync is never skipped.
            batch_count: 1,
            synced_batch_count: 0,
            sync_senders: Vec::new(),
            is_disk_full: false,
            is_closing: false,
        });
        let (work_added, commit_finished, scan_lock) = Default::default();
        let shared = Arc::new(Shared { state, work_added, commit_finished, scan_lock });
        let writer =
            Writer { shared: shared.clone(), connection, log_file, path: path.clone(), blocked_frame_count: 0 };
        let thread =
            std::thread::Builder::new().name("database".into()).spawn(|| writer.run()).map_err(convert_error)?;
        Ok(Arc::new(Self { shared, path, readers, writer_thread: Some(thread) }))
    }
}

impl Database for SqliteDatabase {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let key = build_stored_key(table, key);
        let mut state = self.shared.state.lock();
        let changed_value = state.pending.rows.get(&key).or_else(|| state.committing.rows.get(&key)).cloned();
        if let Some(value) = changed_value.or_else(|| state.row_cache.get(&key)) {
            return value;
        }
        let commit_count = state.commit_count;
        drop(state);

        // A commit in progress does not contain `key`, so this reads a value that was current during this call.
        let value = self.readers.run_query(|reader| reader.read_value(&key));
        let mut state = self.shared.state.lock();
        if state.commit_count == commit_count {
            let row_bytes = count_row_bytes(&key, &value);
            state.row_cache.insert(key, value.clone(), row_bytes);
        }
        value
    }

    fn scan(&self, table: Table, start: Bound<&[u8]>, end: Bound<&[u8]>, limit: usize) -> Vec<Row> {
        let range = build_key_range(table, start, end);
        if range.is_empty() || limit == 0 {
            return Vec::new();
        }
        let _scan_guard = self.shared.scan_lock.read();
        let mut stored_limit = limit;
        loop {
            let stored_rows = self.readers.run_query(|reader| reader.read_rows(&range, stored_limit));
            let early_end = stored_rows.get(stored_limit - 1).map(|(last_key, _)| get_successor(last_key));
            let read_range = range.start.clone()..early_end.as_ref().unwrap_or(&range.end).clone();
            let state = self.shared.state.lock();
            let rows = state.committing.merge_rows(read_range.clone(), stored_rows.into_iter());
            let rows = state.pending.merge_rows(read_range, rows).take(limit);
            let rows: Vec<Row> = rows.map(|(key, value)| (key[TABLE_PREFIX_BYTES..].to_vec(), value)).collect();
            if rows.len() == limit || early_end.is_none() {
                return rows;
            }
            // Deletions in the overlay hid some of the stored rows.
            stored_limit = stored_limit.saturating_mul(2);
        }
    }

    fn write(&self, batch: WriteBatch) {
        if batch.changes.is_empty() {
            return;
        }
        let mut state = self.shared.state.lock();
        while state.pending.memory_bytes > MAX_OVERLAY_BYTES {
            if state.is_disk_full {
                stop_peer(&OpenError::Storage { path: self.path.clone(), cause: StorageError::NoSpace });
            }
            self.shared.commit_finished.wait(&mut state);
        }
        let was_idle = state.pending.rows.is_empty();
        state.batch_count += 1;
        for (table, key, value) in batch.changes {
            state.pending.insert(build_stored_key(table, &key), value);
        }
        if was_idle || state.pending.memory_bytes >= FLUSH_BYTES {
            self.shared.work_added.notify_one();
        }
    }

    fn sync(&self) -> BoxFuture<'static, Result<(), StorageError>> {
        let mut state = self.shared.state.lock();
        if state.synced_batch_count == state.batch_count {
            return futures::future::ok(()).boxed();
        }
        let (sender, receiver) = oneshot::channel();
        state.sync_senders.push(sender);
        self.shared.work_added.notify_one();
        receiver.map(|result| result.unwrap_or_else(|_| Err(StorageError::Io("the database is closed".into())))).boxed()
    }

    fn report_corruption(&self, cause: &str) -> ! {
        stop_peer(&OpenError::Corrupt { path: self.path.clone(), cause: cause.into() })
    }
}

impl Drop for SqliteDatabase {
    fn drop(&mut self) {
        self.readers.close_readers();
        self.shared.state.lock().is_closing = true;
        self.shared.work_added.notify_one();
        if self.writer_thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!(path = ?self.path, "the database thread panicked");
        }
    }
}
