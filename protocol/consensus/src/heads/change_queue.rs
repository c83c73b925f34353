//! A durable queue of the file logs whose heads have changed, from which a server keeps derived data current.
//!
//! A row is written in the batch of its head, so no crash separates the two.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::{LogId, RecordKind};
use serde::{Deserialize, Serialize};

use crate::heads::HeadStore;
use crate::heads::store::{FILE_HEADS, HeadWrite};

/// Has one row while the queue is enabled: its [`InitialScan`].
const QUEUE_STATE: Table = Table(180);
/// Maps a file key, a boot ID and a sequence number to a [`QueuedChange`].
pub const QUEUED_CHANGES: Table = Table(181);
/// The logs that one step of the initial scan queues.
const SCAN_STEP_LENGTH: usize = 1024;

/// How far the logs are queued that had a head when the queue was enabled.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum InitialScan {
    After(Option<FileKey>),
    Complete,
}

/// One or more changes of one log.
#[derive(Default, Serialize, Deserialize)]
pub struct QueuedChange {
    /// Whether what was derived from the log's earlier versions is invalid.
    pub is_reset: bool,
    /// Some of the new versions, in no order.
    pub entries: Vec<Entry>,
}

/// The queued changes of one log.
#[derive(Default)]
pub struct QueuedLog {
    /// Their sum.
    pub change: QueuedChange,
    /// Their keys in [`QUEUED_CHANGES`], which the reader deletes.
    pub row_keys: Vec<Vec<u8>>,
}

pub(super) struct ChangeQueue {
    is_enabled: AtomicBool,
    next_sequence: AtomicU64,
}

impl ChangeQueue {
    pub fn load(database: &dyn Database) -> Self {
        Self { is_enabled: database.get(QUEUE_STATE, &[]).is_some().into(), next_sequence: 0.into() }
    }
}

impl HeadStore {
    /// Returns whether changes are queued.
    pub fn has_change_queue(&self) -> bool {
        self.change_queue.is_enabled.load(Ordering::SeqCst)
    }

    /// Starts to queue changes. [`Self::continue_initial_scan`] adds the logs that exist already.
    pub fn enable_change_queue(&self) {
        self.change_queue.is_enabled.store(true, Ordering::SeqCst);
        // This takes each shard's lock, so the heads that were written without a row are readable afterwards.
        self.get_fingerprint();
        self.environment.database.put_value(QUEUE_STATE, [], &InitialScan::After(None));
    }

    /// Stops queueing changes. The caller deletes the rows.
    pub fn disable_change_queue(&self) {
        self.environment.database.delete_value(QUEUE_STATE, []);
        self.change_queue.is_enabled.store(false, Ordering::SeqCst);
    }

    /// Returns whether every log has been queued since the queue was enabled.
    pub fn is_initial_scan_complete(&self) -> bool {
        self.environment.database.get_value(QUEUE_STATE, &[]) == Some(InitialScan::Complete)
    }

    /// Queues the next logs that had a head when the queue was enabled.
    pub fn continue_initial_scan(&self) {
        let (database, mut batch) = (&self.environment.database, WriteBatch::default());
        let Some(InitialScan::After(after)) = database.get_value(QUEUE_STATE, &[]) else { return };
        let start = after.map(FileKey::to_bytes);
        let start = start.as_ref().map_or(Bound::Unbounded, |key| Bound::Excluded(&key[..]));
        let rows = database.scan(FILE_HEADS, start, Bound::Unbounded, SCAN_STEP_LENGTH);
        let file_keys = Vec::from_iter(rows.iter().map(|(key, _)| decode_file_key(key)));
        file_keys.iter().for_each(|&file_key| self.queue_change(file_key, QueuedChange::default(), &mut batch));
        let last_key = file_keys.get(SCAN_STEP_LENGTH - 1).copied();
        batch.put(QUEUE_STATE, [], &last_key.map_or(InitialScan::Complete, |key| InitialScan::After(Some(key))));
        database.write(batch);
    }

    pub(super) fn queue_write(&self, write: &HeadWrite, batch: &mut WriteBatch) {
        let (LogId::File(file_key), true) = (write.log, self.has_change_queue()) else { return };
        let mut entries = Vec::new();
        if let Some(head) = write.head {
            if let RecordKind::Write { batched } = &head.kind {
                entries.clone_from(batched);
            }
            let previous_version = write.previous_head.map_or(0, |previous| previous.get_version());
            entries.extend(head.entry.clone().filter(|entry| entry.version > previous_version));
        }
        let is_reset = write.old_head.is_some() && (write.previous_head.is_none() || write.head.is_none());
        self.queue_change(file_key, QueuedChange { is_reset, entries }, batch);
    }

    /// Adds `change` of `file_key` to `batch`, if the queue is enabled. A reset replaces the log's earlier changes.
    pub fn queue_change(&self, file_key: FileKey, change: QueuedChange, batch: &mut WriteBatch) {
        if !self.has_change_queue() || file_key.is_internal() {
            return;
        }
        let prefix = file_key.to_bytes();
        if change.is_reset {
            let rows = self.environment.database.iterate_prefix::<QueuedChange>(QUEUED_CHANGES, prefix.into());
            rows.for_each(|(key, _)| batch.delete(QUEUED_CHANGES, key));
        }
        let sequence = self.change_queue.next_sequence.fetch_add(1, Ordering::Relaxed);
        let key = [&prefix[..], &self.environment.boot_id.0.to_be_bytes(), &sequence.to_be_bytes()].concat();
        batch.put(QUEUED_CHANGES, key, &change);
    }

    /// Returns the first `limit` rows that follow the row key `after`, by log.
    pub fn read_change_queue(&self, after: Option<&[u8]>, limit: usize) -> BTreeMap<FileKey, QueuedLog> {
        let mut logs = BTreeMap::<FileKey, QueuedLog>::new();
        for (key, change) in self.environment.database.scan_prefix::<QueuedChange>(QUEUED_CHANGES, &[], after, limit) {
            let log = logs.entry(decode_file_key(&key)).or_default();
            log.change.is_reset |= change.is_reset;
            log.change.entries.extend(change.entries);
            log.row_keys.push(key);
        }
        logs
    }
}

fn decode_file_key(key: &[u8]) -> FileKey {
    FileKey::from_bytes(*key.first_chunk().expect("the key of each row begins with a file key"))
}
