//! A durable queue of the file logs whose heads have changed, from which a server keeps derived data current.
//!
//! A row is written in the batch of its head, so no crash separates the two.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Database, Table, WriteBatch, get_prefix_end};
use meshdrive_core::ids::{DirectoryId, FileKey, VolumeId};
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_core::volumes::Scope;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::heads::HeadStore;
use crate::heads::store::{FILE_HEADS, HeadWrite};

/// Has one row while the queue is enabled: its [`InitialScan`].
const QUEUE_STATE: Table = Table(180);
/// Has one row if the queue is enabled with [`QueuedLogs::Volumes`].
const QUEUED_VOLUMES: Table = Table(221);
/// Maps a file key, a boot ID and a sequence number to a [`QueuedChange`].
pub const QUEUED_CHANGES: Table = Table(181);
/// The logs that one step of the initial scan queues.
const SCAN_STEP_LENGTH: usize = 1024;

/// The logs whose changes are queued.
#[derive(Clone, PartialEq, Eq)]
pub enum QueuedLogs {
    /// Those of the whole drive.
    All,
    /// Those below the root entries of these volumes.
    Volumes(BTreeSet<VolumeId>),
}

impl QueuedLogs {
    /// Returns whether they include the logs of `directory`.
    pub fn contains(&self, directory: DirectoryId) -> bool {
        match self {
            Self::All => true,
            Self::Volumes(volumes) => directory.get_volume_id().is_some_and(|id| volumes.contains(&id)),
        }
    }
}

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

pub(in crate::heads) struct ChangeQueue {
    logs: RwLock<Option<QueuedLogs>>,
    next_sequence: AtomicU64,
}

impl ChangeQueue {
    pub fn load(database: &(dyn Database + 'static)) -> Self {
        let logs = database.get_value(QUEUED_VOLUMES, &[]).map_or(QueuedLogs::All, QueuedLogs::Volumes);
        Self { logs: database.get(QUEUE_STATE, &[]).map(|_| logs).into(), next_sequence: 0.into() }
    }
}

impl HeadStore {
    /// Returns `None` unless changes are queued.
    pub fn get_queued_logs(&self) -> Option<QueuedLogs> {
        self.change_queue.logs.read().clone()
    }

    fn is_queued(&self, file_key: FileKey) -> bool {
        !file_key.is_internal()
            && self.change_queue.logs.read().as_ref().is_some_and(|it| it.contains(file_key.directory))
    }

    /// Starts to queue the changes of `logs`. [`Self::continue_initial_scan`] adds those that exist already.
    pub fn enable_change_queue(&self, logs: QueuedLogs) {
        match &logs {
            QueuedLogs::All => self.environment.database.delete_value(QUEUED_VOLUMES, []),
            QueuedLogs::Volumes(volumes) => self.environment.database.put_value(QUEUED_VOLUMES, [], volumes),
        }
        *self.change_queue.logs.write() = Some(logs);
        // This takes each shard's lock, so the heads that were written without a row are readable afterwards.
        self.get_fingerprint();
        self.environment.database.put_value(QUEUE_STATE, [], &InitialScan::After(None));
    }

    /// Stops queueing changes. The caller deletes the rows.
    pub fn disable_change_queue(&self) {
        self.environment.database.delete_value(QUEUE_STATE, []);
        *self.change_queue.logs.write() = None;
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
        let rows = match self.get_queued_logs() {
            Some(QueuedLogs::Volumes(volumes)) => {
                let prefixes = BTreeSet::from_iter(volumes.into_iter().map(VolumeId::get_key_prefix));
                let after = after.map(FileKey::to_bytes);
                let scan_volume = |prefix: &[u8; 8]| {
                    let start = if after.is_some_and(|key| key[..] >= prefix[..]) {
                        start
                    } else {
                        Bound::Included(&prefix[..])
                    };
                    database.scan(
                        FILE_HEADS,
                        start,
                        get_prefix_end(prefix).as_ref().map(Vec::as_slice),
                        SCAN_STEP_LENGTH,
                    )
                };
                let remaining = prefixes.iter().filter(|prefix| after.is_none_or(|key| key[..8] <= prefix[..]));
                remaining.flat_map(scan_volume).take(SCAN_STEP_LENGTH).collect()
            }
            _ => database.scan(FILE_HEADS, start, Bound::Unbounded, SCAN_STEP_LENGTH),
        };
        let file_keys = Vec::from_iter(rows.iter().map(|(key, _)| decode_file_key(key)));
        file_keys.iter().for_each(|&file_key| self.queue_change(file_key, QueuedChange::default(), &mut batch));
        let last_key = file_keys.get(SCAN_STEP_LENGTH - 1).copied();
        batch.put(QUEUE_STATE, [], &last_key.map_or(InitialScan::Complete, |key| InitialScan::After(Some(key))));
        database.write(batch);
    }

    pub(in crate::heads) fn queue_write(&self, write: &HeadWrite, batch: &mut WriteBatch) {
        let LogId::File(file_key) = write.log else { return };
        if !self.is_queued(file_key) {
            return;
        }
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
        if !self.is_queued(file_key) {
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

    /// Returns the first `limit` rows of `scope` that follow the row key `after`, by log.
    pub fn read_change_queue(&self, scope: Scope, after: Option<&[u8]>, limit: usize) -> BTreeMap<FileKey, QueuedLog> {
        let mut logs = BTreeMap::<FileKey, QueuedLog>::new();
        let scope = (&*self.roster.get_roster(), scope);
        for (key, change) in self.environment.database.scan_scope::<QueuedChange>(QUEUED_CHANGES, scope, after, limit) {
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
