//! An in-memory database that loses unsynced batches in a crash.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use meshdrive_core::environment::{Database, Row, StorageError, Table, WriteBatch};
use meshdrive_core::ids::PeerId;
use rand::RngExt;

use crate::{Process, World};

/// About the fdatasync latency of an SSD.
const DEFAULT_SYNC_LATENCY: RangeInclusive<Duration> = Duration::from_micros(300)..=Duration::from_micros(700);

/// The rows of one peer's database. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskImage {
    /// The rows of each table.
    pub tables: BTreeMap<Table, BTreeMap<Vec<u8>, Bytes>>,
}

impl DiskImage {
    /// Applies `batch` and returns the batch that reverts it.
    fn apply_batch(&mut self, mut batch: WriteBatch) -> WriteBatch {
        for (table, key, value) in &mut batch.changes {
            let rows = self.tables.entry(*table).or_default();
            *value = match value.take() {
                Some(value) => rows.insert(key.clone(), value),
                None => rows.remove(key),
            };
        }
        batch.changes.reverse();
        batch
    }
}

pub(crate) struct Disk {
    image: DiskImage,
    /// The sequence number and the inverse of each unsynced batch, oldest first.
    undo_log: VecDeque<(u64, WriteBatch)>,
    batch_count: u64,
    sync_latency: RangeInclusive<Duration>,
    is_full: bool,
}

impl Default for Disk {
    fn default() -> Self {
        let (image, undo_log) = Default::default();
        Self { image, undo_log, batch_count: 0, sync_latency: DEFAULT_SYNC_LATENCY, is_full: false }
    }
}

impl Disk {
    pub fn count_unsynced_batches(&self) -> usize {
        self.undo_log.len()
    }

    /// Reverts the newest `lost_batch_count` unsynced batches and makes the others durable.
    pub fn recover(&mut self, lost_batch_count: usize) {
        for (_, inverse) in self.undo_log.drain(..).rev().take(lost_batch_count) {
            self.image.apply_batch(inverse);
        }
    }

    fn complete_sync(&mut self, batch_count: u64) -> Result<(), StorageError> {
        let synced_count = self.undo_log.partition_point(|(sequence, _)| *sequence <= batch_count);
        if self.is_full && synced_count > 0 {
            return Err(StorageError::NoSpace);
        }
        self.undo_log.drain(..synced_count);
        Ok(())
    }
}

impl Process {
    fn update_disk<T>(&self, update: impl FnOnce(&mut Disk) -> T) -> Option<T> {
        let mut state = self.world.lock();
        self.is_alive(&mut state).then(|| update(&mut state.get_machine(self.peer).disk))
    }
}

impl Database for Process {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.world.lock().get_machine(self.peer).disk.image.tables.get(&table)?.get(key).cloned()
    }

    fn scan(&self, table: Table, start: Bound<&[u8]>, end: Bound<&[u8]>, limit: usize) -> Vec<Row> {
        let mut state = self.world.lock();
        let Some(rows) = state.get_machine(self.peer).disk.image.tables.get(&table) else { return Vec::new() };
        // `BTreeMap::range` panics if `end` is before `start`.
        rows.range::<[u8], _>((start, Bound::Unbounded))
            .take_while(|(key, _)| RangeBounds::<[u8]>::contains(&(Bound::Unbounded, end), key.as_slice()))
            .take(limit)
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect()
    }

    fn write(&self, batch: WriteBatch) {
        self.update_disk(|disk| {
            disk.batch_count += 1;
            disk.undo_log.push_back((disk.batch_count, disk.image.apply_batch(batch)));
        });
    }

    fn sync(&self) -> BoxFuture<'static, Result<(), StorageError>> {
        let mut state = self.world.lock();
        let disk = &state.get_machine(self.peer).disk;
        let (batch_count, is_clean, latencies) =
            (disk.batch_count, disk.undo_log.is_empty(), disk.sync_latency.clone());
        let latency = if is_clean { Duration::ZERO } else { state.random.random_range(latencies) };
        drop(state);
        let (process, delay) = (self.clone(), self.world.sleep(latency));
        Box::pin(async move {
            delay.await;
            let result = process.update_disk(|disk| disk.complete_sync(batch_count));
            result.unwrap_or_else(|| Err(StorageError::Io("the simulated peer has stopped".into())))
        })
    }

    fn report_corruption(&self, cause: &str) -> ! {
        panic!("peer {} reports a corrupt database: {cause}", self.peer)
    }
}

impl World {
    /// Copies the database of `peer`, unsynced batches included.
    pub fn snapshot_disk(&self, peer: PeerId) -> DiskImage {
        self.lock().get_machine(peer).disk.image.clone()
    }

    /// Returns whether a value that `peer` would still have after [`World::cut_power`] satisfies `predicate`.
    pub fn has_durable_value(&self, peer: PeerId, predicate: impl Fn(&[u8]) -> bool) -> bool {
        let mut state = self.lock();
        let Disk { image, undo_log, .. } = &mut state.get_machine(peer).disk;
        let redo_log: Vec<_> = undo_log.iter().rev().map(|(_, inverse)| image.apply_batch(inverse.clone())).collect();
        let is_found = image.tables.values().flat_map(BTreeMap::values).any(|value| predicate(value));
        redo_log.into_iter().rev().for_each(|batch| drop(image.apply_batch(batch)));
        is_found
    }

    /// Returns the value that `peer` would have for `key` in `table` after [`World::cut_power`].
    pub fn get_durable_value(&self, peer: PeerId, table: Table, key: &[u8]) -> Option<Bytes> {
        let mut state = self.lock();
        let Disk { image, undo_log, .. } = &state.get_machine(peer).disk;
        let mut reversals = undo_log.iter().flat_map(|(_, inverse)| inverse.changes.iter().rev());
        match reversals.find(|change| change.0 == table && change.1 == key) {
            Some((.., value)) => value.clone(),
            None => image.tables.get(&table)?.get(key).cloned(),
        }
    }

    /// Returns the values in `table` of `peer`, unsynced ones included.
    pub fn list_values(&self, peer: PeerId, table: Table) -> Vec<Bytes> {
        let mut state = self.lock();
        state.get_machine(peer).disk.image.tables.get(&table).into_iter().flat_map(BTreeMap::values).cloned().collect()
    }

    /// Stops `peer` and replaces its database with `image`.
    pub fn restore_disk(&self, peer: PeerId, image: DiskImage) {
        self.stop_peer(peer);
        self.lock().get_machine(peer).disk.image = image;
    }

    /// Stops `peer` and empties its database.
    pub fn wipe_disk(&self, peer: PeerId) {
        self.restore_disk(peer, DiskImage::default());
    }

    /// While `is_full`, each sync of `peer` that has batches to write fails with [`StorageError::NoSpace`].
    pub fn set_disk_full(&self, peer: PeerId, is_full: bool) {
        self.lock().get_machine(peer).disk.is_full = is_full;
    }

    /// Makes each sync of `peer` take a duration drawn from `latency`. The default is 0.3 to 0.7 ms.
    pub fn set_sync_latency(&self, peer: PeerId, latency: RangeInclusive<Duration>) {
        self.lock().get_machine(peer).disk.sync_latency = latency;
    }
}
