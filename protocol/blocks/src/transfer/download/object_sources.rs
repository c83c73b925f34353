//! Finds the servers that retain objects under another tree or file than the one that is fetched.
//!
//! A new version reuses objects of its base, and names the holders that the base's record names. Those may have released
//! their shares. The servers that have the objects then know only the base, so no search for the new tree finds them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Method, MonotonicTime, Priority, Request};
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::transfer::BlockService;
use crate::transfer::messages::MAX_REQUEST_ITEMS;

const MAX_CACHED_TREES: usize = 1024;
/// After a search of all servers that found no new source, the next one for the same tree waits this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for one server's answer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks which of the objects the receiver retains as replicas.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindObjectsRequest(Vec<ObjectId>);

impl Request for FindObjectsRequest {
    const METHOD: Method = Method::FIND_OBJECTS;
    type Reply = Vec<bool>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

#[derive(Default)]
struct TreeSources {
    servers: BTreeSet<PeerId>,
    /// All batches of a download fail together, and one search serves them.
    next_search_time: MonotonicTime,
}

/// The servers that have had some objects of each tree.
pub struct ObjectSources(Mutex<LruCache<TreeRoot, TreeSources>>);

impl Default for ObjectSources {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_TREES)))
    }
}

impl BlockService {
    pub(crate) async fn handle_find_objects(self: Arc<Self>, _: PeerId, request: FindObjectsRequest) -> Vec<bool> {
        request.0.into_iter().take(MAX_REQUEST_ITEMS).map(|id| self.store.is_retained(Retention::Replica, id)).collect()
    }

    /// Returns servers that retain objects among `ids`, which belong to `root`. No object is assigned to two of them.
    pub(crate) async fn find_object_sources(
        &self,
        root: TreeRoot,
        ids: &[ObjectId],
    ) -> BTreeMap<PeerId, Vec<ObjectId>> {
        let (trees, ids) = (&self.downloads.object_sources.0, &ids[..ids.len().min(MAX_REQUEST_ITEMS)]);
        let known_servers = trees.lock().get(&root).map(|tree| tree.servers.clone()).unwrap_or_default();
        let (mut missing_ids, mut sources) = (BTreeSet::from_iter(ids.iter().copied()), BTreeMap::new());
        self.assign_objects(known_servers.iter().copied(), &mut missing_ids, &mut sources).await;
        {
            let (mut trees, now) = (trees.lock(), self.environment.get_time());
            let tree = trees.entry(root).or_insert_with(TreeSources::default);
            if missing_ids.is_empty() || tree.next_search_time > now {
                return sources;
            }
            tree.next_search_time = now + SEARCH_INTERVAL;
        }
        let topology = self.get_topology();
        let servers = topology.iterate_servers().map(|server| server.id).filter(|id| !known_servers.contains(id));
        self.assign_objects(servers, &mut missing_ids, &mut sources).await;
        if sources.keys().any(|server| !known_servers.contains(server)) {
            let mut trees = trees.lock();
            let tree = trees.entry(root).or_insert_with(TreeSources::default);
            tree.servers.extend(sources.keys());
            tree.next_search_time = self.environment.get_time();
        }
        sources
    }

    /// Asks the live ones of `servers`, and moves each of `missing_ids` to the first one in `sources` that retains it.
    async fn assign_objects(
        &self,
        servers: impl Iterator<Item = PeerId>,
        missing_ids: &mut BTreeSet<ObjectId>,
        sources: &mut BTreeMap<PeerId, Vec<ObjectId>>,
    ) {
        let ids = Vec::from_iter(missing_ids.iter().copied());
        let ask_server = async |server| {
            (server, self.call_while_responsive(server, FindObjectsRequest(ids.clone()), REPLY_TIMEOUT).await)
        };
        let servers = servers.filter(|&server| server != self.environment.peer_id && self.liveness.is_live(server));
        let mut replies = FuturesUnordered::from_iter(servers.map(ask_server));
        while !missing_ids.is_empty()
            && let Some((server, reply)) = replies.next().await
        {
            for (&id, is_retained) in ids.iter().zip(reply.unwrap_or_default()) {
                if is_retained && missing_ids.remove(&id) {
                    sources.entry(server).or_default().push(id);
                }
            }
        }
    }
}
