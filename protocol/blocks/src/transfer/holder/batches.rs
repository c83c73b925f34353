//! Stores the small objects of a busy writer's saves in batches, each with one sync of the pack and one of the index.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use hashlink::LruCache;
use meshdrive_core::batch_window::BatchWindow;
use meshdrive_core::chunk_store::{ChunkStore, Protection, Retention};
use meshdrive_core::environment::{Database, MonotonicTime, StorageError};
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;

/// A writer is busy while this server syncs this many of its trees at once, and for [`BUSY_PERIOD`] afterwards.
const BUSY_TREE_COUNT: usize = 8;
const BUSY_PERIOD: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_millis(20);
const MAX_WRITER_COUNT: usize = 256;

#[derive(Default)]
struct WriterLoad {
    /// Each of the writer's trees that is being synced holds a clone.
    tree_counter: Arc<()>,
    busy_end: MonotonicTime,
}

pub struct ReplicaBatches {
    writers: Mutex<LruCache<PeerId, WriterLoad>>,
    /// Its output is the missing objects of all items.
    window: BatchWindow<Vec<ObjectId>, Vec<ObjectId>>,
}

impl Default for ReplicaBatches {
    fn default() -> Self {
        Self { writers: Mutex::new(LruCache::new(MAX_WRITER_COUNT)), window: BatchWindow::default() }
    }
}

impl ReplicaBatches {
    /// Counts one tree of `writer` until the first result is dropped. The second is whether `writer` is busy.
    fn count_tree(&self, writer: PeerId, now: MonotonicTime) -> (Arc<()>, bool) {
        let mut writers = self.writers.lock();
        let load = writers.entry(writer).or_insert_with(WriterLoad::default);
        if Arc::strong_count(&load.tree_counter) >= BUSY_TREE_COUNT {
            load.busy_end = now + BUSY_PERIOD;
        }
        (load.tree_counter.clone(), now < load.busy_end)
    }
}

async fn sync_replicas(
    store: &dyn ChunkStore,
    database: &dyn Database,
    ids: &[ObjectId],
) -> Result<Vec<ObjectId>, StorageError> {
    Ok(try_join(store.retain(Retention::Replica, ids), database.sync()).await?.0)
}

impl BlockService {
    /// Like [`Self::receive_objects`], for objects that are about to be retained. Only that writes the small ones.
    pub(super) async fn receive_replicas(
        &self,
        sender: PeerId,
        objects: Vec<Bytes>,
        protection: &Protection,
    ) -> Result<Vec<ObjectId>, StorageError> {
        let [object] = &objects[..] else { return self.receive_objects(sender, objects, Some(protection)).await };
        let Some(id) = self.store.stage_object(object, protection) else {
            return self.receive_objects(sender, objects, Some(protection)).await;
        };
        self.received_bytes.record_objects(self.get_topology().is_local(sender), &objects);
        self.downloads.in_flight.complete_object(id);
        Ok(vec![id])
    }

    /// Syncs `ids` as replicas, and all earlier database writes. Returns whether none of them is missing or corrupt.
    pub(super) async fn retain_replicas(&self, writer: Option<PeerId>, ids: &[ObjectId]) -> Result<bool, StorageError> {
        let (environment, batches) = (&self.environment, &self.holder.batches);
        let is_staged = matches!(*ids, [id] if self.store.is_staged(id));
        let load = writer.filter(|_| is_staged).map(|writer| batches.count_tree(writer, environment.get_time()));
        if load.as_ref().is_none_or(|(_, is_busy)| !is_busy) {
            return Ok(sync_replicas(&*self.store, &*environment.database, ids).await?.is_empty());
        }
        let (store, database) = (self.store.clone(), environment.database.clone());
        let sync_batch =
            move |items: Vec<Vec<_>>| async move { sync_replicas(&*store, &*database, &items.concat()).await };
        let missing_ids = batches.window.join_batch(environment, ids.to_vec(), MAX_DELAY, sync_batch).await?;
        Ok(!ids.iter().any(|id| missing_ids.contains(id)))
    }
}
