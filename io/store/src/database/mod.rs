//! [`Database`] on SQLite. Writes go to an in-memory overlay, which one thread commits. Another serves syncs
//! from a redo log.

mod checked_file;
mod connection;
mod empty_prefixes;
mod failure;
mod overlay;
mod page_scan;
mod readers;
mod redo_log;
mod salvage;
mod syncer;
mod watermarks;
mod writer;

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use meshdrive_core::codec::{DecodeError, decode, encode};
use meshdrive_core::environment::{Database, Row, StorageError, Table, WriteBatch, get_prefix_end};
use meshdrive_platform::sync_directory;
use parking_lot::{Condvar, Mutex, RwLock};

use self::connection::Connection;
use self::empty_prefixes::{EmptyPrefixes, Prefix};
pub use self::failure::set_corruption_handler;
use self::failure::{CORRUPTION_SUFFIX, stop_peer};
use self::overlay::{Overlay, TABLE_PREFIX_BYTES, build_key_range, build_stored_key, count_row_bytes, get_successor};
use self::readers::ReaderPool;
use self::redo_log::RedoLog;
use self::salvage::{finish_replacement, resolve_link};
use self::syncer::{SyncSender, Syncer};
use self::watermarks::{WatermarkFile, Watermarks};
use self::writer::Writer;
use crate::OpenError;
use crate::blocking::{register_lock_waits, run_disk_call, run_long_wait};
use crate::byte_cache::ByteCache;
use crate::directory::create_durable_directory;

/// Above this overlay size `write` waits for the disk or, if the disk is full, stops the peer.
const MAX_OVERLAY_BYTES: usize = 64 << 20;
/// The least overlay size that starts a commit before its delay has passed.
const MIN_COMMIT_BYTES: usize = 256 << 10;

/// The stored keys of one batch, each with its new value or `None` for a deletion.
type StoredBatch = Vec<(Bytes, Option<Bytes>)>;

/// Batches are numbered from 1, across restarts.
struct State {
    pending: Overlay,
    /// Older than `pending`. SQLite has all of it or none.
    committing: Arc<Overlay>,
    /// The current values of recently read keys; `None` for a missing key.
    row_cache: ByteCache<Vec<u8>, Option<Bytes>>,
    empty_prefixes: EmptyPrefixes,
    /// The encodings of the newest batches, which are neither in the redo log nor in SQLite.
    unlogged_batches: VecDeque<Bytes>,
    unlogged_bytes: usize,
    /// The length of the batches since the last commit began, which the redo log may have to hold.
    uncommitted_bytes: usize,
    commit_count: u64,
    batch_count: u64,
    /// The batches that the last sync covered.
    synced_batch_count: u64,
    /// The batches that are durable in SQLite, without the redo log.
    durable_batch_count: u64,
    sync_senders: Vec<SyncSender>,
    accepts_syncs: bool,
    is_commit_requested: bool,
    is_disk_full: bool,
    is_closing: bool,
}

impl State {
    /// Returns the state of a database with `committed_count` durable batches in SQLite, and then `logged_batches`.
    fn recover(committed_count: u64, logged_batches: &[Bytes], row_cache_bytes: usize) -> Result<Self, DecodeError> {
        let mut pending = Overlay::default();
        for batch in logged_batches {
            decode::<StoredBatch>(batch)?.into_iter().for_each(|(key, value)| pending.insert(key.into(), value));
        }
        let batch_count = committed_count + logged_batches.len() as u64;
        Ok(Self {
            pending,
            committing: Arc::default(),
            row_cache: ByteCache::new(row_cache_bytes),
            empty_prefixes: EmptyPrefixes::default(),
            unlogged_batches: VecDeque::new(),
            unlogged_bytes: 0,
            uncommitted_bytes: 0,
            commit_count: 0,
            batch_count,
            synced_batch_count: batch_count,
            durable_batch_count: committed_count,
            sync_senders: Vec::new(),
            accepts_syncs: true,
            is_commit_requested: false,
            is_disk_full: false,
            is_closing: false,
        })
    }

    fn find_change(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.pending.rows.get(key).or_else(|| self.committing.rows.get(key)).cloned()
    }

    /// Records that the first `batch_count` batches are in the redo log or in SQLite.
    fn discard_unlogged_batches(&mut self, batch_count: u64) {
        let newer_count = (self.batch_count - batch_count) as usize;
        let batches = self.unlogged_batches.drain(..self.unlogged_batches.len().saturating_sub(newer_count));
        self.unlogged_bytes -= batches.map(|batch| batch.len()).sum::<usize>();
    }
}

struct Shared {
    state: Mutex<State>,
    work_added: Condvar,
    sync_requested: Condvar,
    commit_finished: Condvar,
    /// While a scan holds it, no change leaves the overlay, so the overlay covers whatever the scan's SQLite snapshot
    /// lacks.
    scan_lock: RwLock<()>,
    path: PathBuf,
    /// SQLite's write-ahead log. SQLite locks other files, so closing this descriptor releases no POSIX lock.
    write_ahead_log: Mutex<File>,
    watermark_file: WatermarkFile,
    /// An overlay of this size is committed without delay.
    commit_bytes: usize,
}

impl Shared {
    /// Makes SQLite's commits durable, which include the first `batch_count` batches.
    fn sync_commits(&self, batch_count: u64) {
        // The kernel reports a failure to only one sync and may discard the dirty pages, so no other may follow it.
        let file = self.write_ahead_log.lock();
        file.sync_data().unwrap_or_else(|error| stop_peer(&OpenError::from_io(&self.path, error)));
        self.watermark_file.raise_watermarks(batch_count, batch_count);
        let mut state = self.state.lock();
        state.durable_batch_count = state.durable_batch_count.max(batch_count);
    }
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// The metadata of one peer. Dropping it syncs what was written.
pub struct SqliteDatabase {
    shared: Arc<Shared>,
    readers: ReaderPool,
    backup_lock: Mutex<()>,
    syncer_thread: Option<JoinHandle<()>>,
    writer_thread: Option<JoinHandle<()>>,
}

impl SqliteDatabase {
    /// Opens or creates the database file `path`. Its row cache and its writer's page cache share `cache_bytes` of
    /// memory, and each reading thread may use an eighth as much.
    pub fn open(path: &Path, cache_bytes: usize) -> Result<Arc<Self>, OpenError> {
        register_lock_waits();
        let convert_error = |error| OpenError::from_io(path, error);
        let directory = path.with_file_name(".");
        create_durable_directory(directory.components().as_path()).map_err(convert_error)?;
        let path = resolve_link(&std::path::absolute(path).map_err(convert_error)?);
        let build_corruption_error = |cause| OpenError::Corrupt { path: path.clone(), cause };
        finish_replacement(&path).map_err(convert_error)?;
        if let Ok(cause) = std::fs::read(append_suffix(&path, CORRUPTION_SUFFIX)) {
            return Err(build_corruption_error(String::from_utf8_lossy(&cause).into()));
        }
        let watermarks = Watermarks::read(&path);
        let check_count = |log_name, count, expected_count| match count < expected_count {
            true => Err(build_corruption_error(format!(
                "its {log_name} ends at batch {count}, but {expected_count} were synced"
            ))),
            false => Ok(()),
        };
        let connection = Connection::open(&path, cache_bytes / 2)?;
        connection.initialize_schema()?;
        let committed_count = connection.read_batch_count()?;
        check_count("write-ahead log", committed_count, watermarks.committed_count)?;
        // After a failed sync the page cache may hold log frames that the disk lacks, and a power loss would then cut
        // off every later frame. A checkpoint writes them again.
        connection.checkpoint_log()?;
        let write_ahead_log = File::options().write(true).open(append_suffix(&path, "-wal")).map_err(convert_error)?;
        // A killed process leaves commits that are readable but not durable, and the checkpoint may have been blocked.
        write_ahead_log.sync_data().map_err(convert_error)?;
        let (redo_log, logged_batches) = RedoLog::open(&path, committed_count).map_err(convert_error)?;
        let synced_count = committed_count + logged_batches.len() as u64;
        check_count("redo log", synced_count, watermarks.synced_count)?;
        let watermark_file = WatermarkFile::open(&path).map_err(convert_error)?;
        watermark_file.raise_watermarks(committed_count, synced_count);
        sync_directory(&path.with_file_name(".")).map_err(convert_error)?;
        let state = State::recover(committed_count, &logged_batches, cache_bytes / 2)
            .map_err(|error| build_corruption_error(error.to_string()))?;
        connection.set_checkpoint_on_close(true)?;

        let readers = ReaderPool::open(&path, cache_bytes / 8)?;
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            work_added: Condvar::new(),
            sync_requested: Condvar::new(),
            commit_finished: Condvar::new(),
            scan_lock: RwLock::default(),
            path,
            write_ahead_log: Mutex::new(write_ahead_log),
            watermark_file,
            commit_bytes: (cache_bytes / 2).clamp(MIN_COMMIT_BYTES, MAX_OVERLAY_BYTES),
        });
        let writer = Writer { shared: shared.clone(), connection, blocked_frame_count: 0 };
        let syncer = Syncer { shared: shared.clone(), redo_log };
        let mut database =
            Self { shared, readers, backup_lock: Mutex::default(), syncer_thread: None, writer_thread: None };
        let build_thread = |name: &str| std::thread::Builder::new().name(name.into());
        database.writer_thread = Some(build_thread("database").spawn(|| writer.run()).map_err(convert_error)?);
        database.syncer_thread = Some(build_thread("redo-log").spawn(|| syncer.run()).map_err(convert_error)?);
        Ok(Arc::new(database))
    }

    /// Commits the overlay to SQLite, and blocks until that has succeeded or failed.
    ///
    /// A commit after a checkpoint restarts the write-ahead log, which the next start would otherwise read again.
    pub fn commit_overlay(&self) {
        let mut state = self.shared.state.lock();
        state.is_commit_requested = true;
        self.shared.work_added.notify_one();
        self.shared.commit_finished.wait_while(&mut state, |state| state.is_commit_requested);
    }

    /// Marks `prefix` as empty if it is, and if no commit has finished since there were `commit_count`.
    fn query_prefix(&self, prefix: Prefix, commit_count: u64) {
        let Bound::Excluded(end) = get_prefix_end(&prefix) else { return };
        let is_empty = self.readers.run_query(|reader| reader.read_rows(&(prefix.to_vec()..end), 1)).is_empty();
        let mut state = self.shared.state.lock();
        if is_empty && state.commit_count == commit_count {
            state.empty_prefixes.mark_empty(prefix);
        }
    }

    /// Reads up to `limit` rows of any table from `cursor` on, which stops the peer if one is damaged. Returns the next
    /// cursor, unless they were the last. The first cursor is empty.
    pub fn verify_rows(&self, cursor: Vec<u8>, limit: usize) -> Option<Vec<u8>> {
        let rows = self.readers.run_query(|reader| reader.read_rows(&(cursor..vec![u8::MAX]), limit));
        rows.last().map(|(key, _)| get_successor(key))
    }
}

impl Database for SqliteDatabase {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let key = build_stored_key(table, key);
        let mut state = self.shared.state.lock();
        if let Some(value) = state.row_cache.get(&key).or_else(|| state.find_change(&key)) {
            return value;
        }
        if state.empty_prefixes.covers_key(&key) {
            return None;
        }
        let (commit_count, batch_count) = (state.commit_count, state.batch_count);
        drop(state);

        // A commit in progress does not contain `key`, so this reads a value that was current during this call.
        let value = self.readers.run_query(|reader| reader.read_value(&key));
        let mut state = self.shared.state.lock();
        let is_current = state.batch_count == batch_count
            || (state.commit_count == commit_count && state.find_change(&key).is_none());
        let prefix = value.is_none().then(|| state.empty_prefixes.record_miss(&key)).flatten();
        if is_current {
            let row_bytes = count_row_bytes(&key, &value);
            state.row_cache.insert(key, value.clone(), row_bytes);
        }
        drop(state);
        prefix.inspect(|&prefix| self.query_prefix(prefix, commit_count));
        value
    }

    fn scan(&self, table: Table, start: Bound<&[u8]>, end: Bound<&[u8]>, limit: usize) -> Vec<Row> {
        let range = build_key_range(table, start, end);
        if range.is_empty() || limit == 0 {
            return Vec::new();
        }
        let scan_lock = &self.shared.scan_lock;
        let _scan_guard = scan_lock.try_read().unwrap_or_else(|| run_disk_call(|| scan_lock.read()));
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
        let convert_change = |(table, key, value): (_, Vec<u8>, _)| (build_stored_key(table, &key).into(), value);
        let batch: StoredBatch = batch.changes.into_iter().map(convert_change).collect();
        let encoded_batch = Bytes::from(encode(&batch));
        let mut state = self.shared.state.lock();
        while state.pending.memory_bytes.max(state.unlogged_bytes) > MAX_OVERLAY_BYTES {
            if state.is_disk_full {
                stop_peer(&OpenError::Storage { path: self.shared.path.clone(), cause: StorageError::NoSpace });
            }
            run_long_wait(|| self.shared.commit_finished.wait(&mut state));
        }
        let was_idle = state.pending.rows.is_empty();
        state.batch_count += 1;
        state.unlogged_bytes += encoded_batch.len();
        state.uncommitted_bytes += encoded_batch.len();
        state.unlogged_batches.push_back(encoded_batch);
        for (key, value) in batch {
            state.row_cache.update(&key[..], &value, count_row_bytes(&key, &value));
            state.pending.insert(key.into(), value);
        }
        if was_idle || state.pending.memory_bytes >= self.shared.commit_bytes {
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
        self.shared.sync_requested.notify_one();
        receiver.map(|result| result.unwrap_or_else(|_| Err(StorageError::Io("the database is closed".into())))).boxed()
    }

    fn report_corruption(&self, cause: &str) -> ! {
        stop_peer(&OpenError::Corrupt { path: self.shared.path.clone(), cause: cause.into() })
    }
}

impl Drop for SqliteDatabase {
    fn drop(&mut self) {
        self.readers.close_readers();
        let join_thread = |thread: Option<JoinHandle<()>>| {
            if thread.is_some_and(|thread| thread.join().is_err()) {
                tracing::error!(path = ?self.shared.path, "a database thread panicked");
            }
        };
        // The syncer ends first, because on a full disk it waits for the writer.
        self.shared.state.lock().accepts_syncs = false;
        self.shared.sync_requested.notify_one();
        join_thread(self.syncer_thread.take());
        self.shared.state.lock().is_closing = true;
        self.shared.work_added.notify_one();
        join_thread(self.writer_thread.take());
    }
}
