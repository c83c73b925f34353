//! Fetches a file's newest content beside its record, for a laptop that has no server on its LAN.
//!
//! Nobody pushes small saves to such a laptop, and a fetch after the lookup would take a second WAN round trip. So it
//! asks an acceptor for whatever was saved under the file key recently. A wrong answer only fills the cache.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hashlink::LruCache;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Method, MonotonicTime, Priority, Request};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::topology::{Health, LAN_ROUND_TRIP_TIME};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::transfer::BlockService;
use crate::transfer::metrics::sum_lengths;
use crate::transfer::monitor::Tolerance;
use crate::transfer::tree_walk::TreeWalk;

/// An older save is not sent, so a sweep over the metadata of many files transfers no content.
const MAX_SAVE_AGE: Duration = Duration::from_secs(60);
const MAX_SAVE_COUNT: usize = 1024;
const MAX_PREFETCH_COUNT: usize = 64;
/// The most that a lookup transfers for a client that may not read the file: 20 ms at 100 Mbit/s.
const MAX_PREFETCH_BYTES: usize = (256 + 8) << 10;
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for the objects of the receiver's newest tree of `file_key` that are not below `known_root`.
#[derive(Serialize, Deserialize)]
pub struct RecentTreeRequest {
    file_key: FileKey,
    known_root: Option<TreeRoot>,
}

impl Request for RecentTreeRequest {
    const METHOD: Method = Method::FETCH_RECENT_TREE;
    type Reply = Option<(TreeRoot, Vec<Bytes>)>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

pub struct RecentTrees {
    /// On a server, the last short tree of each file for which it has signed a receipt, and when.
    saves: Mutex<LruCache<FileKey, (TreeRoot, MonotonicTime)>>,
    /// On a server, the last tree of each file whose push it has started.
    pub(super) pushed_roots: Mutex<LruCache<FileKey, TreeRoot>>,
    /// On a laptop, each future completes when its prefetch has ended or is late.
    prefetches: Mutex<LruCache<FileKey, Shared<BoxFuture<'static, ()>>>>,
}

impl Default for RecentTrees {
    fn default() -> Self {
        Self {
            saves: LruCache::new(MAX_SAVE_COUNT).into(),
            pushed_roots: LruCache::new(MAX_SAVE_COUNT).into(),
            prefetches: LruCache::new(MAX_PREFETCH_COUNT).into(),
        }
    }
}

impl RecentTrees {
    pub fn record_save(&self, file_key: FileKey, root: TreeRoot, now: MonotonicTime) {
        if root.height <= 1 {
            self.saves.lock().insert(file_key, (root, now));
        }
    }

    /// Waits for a running prefetch of `file_key`, so that a read does not request the same objects again.
    pub async fn wait_for_prefetch(&self, file_key: FileKey) {
        let Some(prefetch) = self.prefetches.lock().peek(&file_key).cloned() else { return };
        prefetch.await;
    }
}

impl BlockService {
    pub(crate) async fn handle_recent_tree(
        self: Arc<Self>,
        sender: PeerId,
        RecentTreeRequest { file_key, known_root }: RecentTreeRequest,
    ) -> Option<(TreeRoot, Vec<Bytes>)> {
        let (root, save_time) = *self.recent_trees.saves.lock().peek(&file_key)?;
        if self.environment.get_time() > save_time + MAX_SAVE_AGE || self.get_uplink_state().is_busy {
            return None;
        }
        let objects = TreeWalk::new(root, known_root).list_objects(&*self.store).await.ok()?;
        let ids = Vec::from_iter(objects.iter().map(|object| object.id));
        let objects = self.read_objects(&ids, MAX_PREFETCH_BYTES).await;
        (objects.len() == ids.len() && sum_lengths(&objects) <= MAX_PREFETCH_BYTES).then(|| {
            self.record_sent(sender, &objects);
            (root, objects)
        })
    }

    pub(crate) fn start_tree_prefetch(self: Arc<Self>, file_key: FileKey) -> Option<()> {
        // The content would enter the site a second time.
        self.find_gateway_laptop(file_key).is_none().then_some(())?;
        let (roster, environment) = (self.get_topology().roster.clone(), self.environment.clone());
        let acceptors = &roster.get_shard(roster.get_directory_shard(file_key.directory))?.get_acceptor_set().acceptors;
        let is_responsive = |&server: &PeerId| self.get_health(server, Tolerance::Low) == Health::Responsive;
        // The server on the LAN, if there is one, has not answered the lookup.
        let servers = acceptors.iter().copied().filter(|&server| !self.get_topology().is_local(server));
        let (round_trip_time, server) =
            servers.filter(is_responsive).map(|server| (self.get_round_trip_time(server), server)).min()?;
        (round_trip_time > LAN_ROUND_TRIP_TIME).then_some(())?;
        let known_root = self.downloads.recent_roots.lock().get(&file_key).copied();
        let request =
            RecentTreeRequest { file_key, known_root: known_root.filter(|root| self.store.contains(root.id)) };
        let (end_sender, end_receiver) = futures::channel::oneshot::channel::<()>();
        let end = futures::future::select(end_receiver, environment.sleep(round_trip_time * 3 / 2));
        self.recent_trees.prefetches.lock().insert(file_key, end.map(drop).boxed().shared());
        environment.spawn(async move {
            if let Ok(Some((root, mut objects))) = self.call_peer(server, request, PREFETCH_TIMEOUT).await {
                // The root is stored last, because its arrival wakes the readers.
                objects.reverse();
                if self.receive_objects(server, objects, None).await.is_ok() {
                    self.downloads.recent_roots.lock().insert(file_key, root);
                }
            }
            drop(end_sender);
        });
        Some(())
    }
}
