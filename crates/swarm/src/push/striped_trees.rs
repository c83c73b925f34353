//! Pushes the chunks of a running upload to pinned peers along binary trees, a different one for each chunk.
//!
//! The last holder starts a tree over the well-connected sites, and each site's gateway one over its subscribers. A
//! message names the receivers below it, so peers need not agree on membership. The order rotates with each chunk, so
//! every peer is a leaf for half of the chunks and sends the others twice. What is lost is fetched after the commit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use hashlink::LruCache;
use meshdrive_core::ids::{ObjectId, PathHash, PeerId, SiteId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::messages::{PinQueryRequest, PushedChunk, TreePushRequest, UploadId};
use crate::monitor::Tolerance;
use crate::policy::tracker::Scope;
use crate::service::Swarm;

/// Chunks that wait for this peer's uplink. More are dropped.
const MAX_QUEUED_CHUNKS: usize = 128;
/// Uploads whose pinning sites are remembered.
const MAX_UPLOADS: usize = 64;
const PUSH_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

type PinningSites = Shared<BoxFuture<'static, Vec<SiteId>>>;

/// The state of the pushes that pass through this peer.
pub struct StripedTrees {
    pinning_sites: Mutex<LruCache<UploadId, PinningSites>>,
    queue_permits: Arc<Semaphore>,
}

impl Default for StripedTrees {
    fn default() -> Self {
        let queue_permits = Arc::new(Semaphore::new(MAX_QUEUED_CHUNKS));
        Self { pinning_sites: Mutex::new(LruCache::new(MAX_UPLOADS)), queue_permits }
    }
}

impl Swarm {
    /// Starts the trees of `chunk` that begin at this holder.
    pub(crate) async fn push_from_holder(self: Arc<Self>, chunk: PushedChunk, object: Bytes) {
        let topology = self.get_topology();
        if chunk.holders.iter().find(|&&holder| topology.is_local(holder)) == Some(&topology.local_peer) {
            self.push_to_subscribers(&chunk, &object);
        }
        if chunk.holders.last() != Some(&topology.local_peer) {
            return;
        }
        let query_sites = || self.clone().query_pinning_sites(chunk.path_hashes.clone()).boxed().shared();
        let sites = self.striped_trees.pinning_sites.lock().entry(chunk.upload_id).or_insert_with(query_sites).clone();
        let mut sites = sites.await;
        let holders = || chunk.holders.iter().filter_map(|&holder| topology.roster.get_peer(holder));
        sites.retain(|&site| holders().all(|holder| holder.site != site));
        let (id, get_health) = (ObjectId::compute(&object), |server| self.get_health(server, Tolerance::High));
        let find_gateway = |site| topology.rank_gateways(Some(site), id, &get_health).first().copied();
        let gateways = rotate_receivers(sites.into_iter().filter_map(find_gateway).collect(), chunk.index);
        self.spawn_subtree(Scope::Wan, &gateways, &chunk, &object);
    }

    pub(crate) async fn handle_tree_push(self: Arc<Self>, sender: PeerId, request: TreePushRequest) {
        let TreePushRequest { scope, receivers, chunk, object } = request;
        self.spawn_subtrees(scope, &receivers, &chunk, &object);
        if scope == Scope::Wan {
            self.push_to_subscribers(&chunk, &object);
        }
        let protection = self.protect_upload(chunk.upload_id);
        if let Err(error) = self.receive_objects(sender, vec![object], protection.as_deref()).await {
            tracing::debug!(%sender, %error, "cannot cache a pushed chunk");
        }
    }

    pub(crate) async fn handle_pin_query(self: Arc<Self>, _sender: PeerId, request: PinQueryRequest) -> bool {
        !self.list_subscribers(&request.path_hashes).is_empty()
    }

    async fn query_pinning_sites(self: Arc<Self>, path_hashes: Vec<PathHash>) -> Vec<SiteId> {
        let (topology, get_health) = (self.get_topology(), |server| self.get_health(server, Tolerance::High));
        let mut queries = Vec::new();
        for (site, _) in topology.iterate_sites().filter(|(_, site)| site.is_well_connected()) {
            if let Some(&server) = topology.rank_site_servers(Some(site), &path_hashes, &get_health).first() {
                let request = PinQueryRequest { path_hashes: path_hashes.clone() };
                let reply = self.call_peer(server, request, QUERY_TIMEOUT);
                queries.push(async move { reply.await.unwrap_or(true).then_some(site) });
            }
        }
        join_all(queries).await.into_iter().flatten().collect()
    }

    fn push_to_subscribers(self: &Arc<Self>, chunk: &PushedChunk, object: &Bytes) {
        let mut subscribers = self.list_subscribers(&chunk.path_hashes);
        subscribers.retain(|&peer| peer != self.environment.peer_id);
        // Subscribers use neither list.
        let chunk = PushedChunk { path_hashes: Vec::new(), holders: Vec::new(), ..*chunk };
        self.spawn_subtrees(Scope::Lan, &rotate_receivers(subscribers, chunk.index), &chunk, object);
    }

    fn spawn_subtrees(self: &Arc<Self>, scope: Scope, receivers: &[PeerId], chunk: &PushedChunk, object: &Bytes) {
        let (left, right) = receivers.split_at(receivers.len().div_ceil(2));
        self.spawn_subtree(scope, left, chunk, object);
        self.spawn_subtree(scope, right, chunk, object);
    }

    /// Sends `object` to the first of `receivers` that answers, which passes it on to those after it.
    fn spawn_subtree(self: &Arc<Self>, scope: Scope, receivers: &[PeerId], chunk: &PushedChunk, object: &Bytes) {
        let permit = self.striped_trees.queue_permits.clone().try_acquire_owned();
        let (Ok(permit), [_, ..]) = (permit, receivers) else { return };
        let (swarm, receivers, chunk, object) = (self.clone(), receivers.to_vec(), chunk.clone(), object.clone());
        self.environment.spawn(async move {
            for (index, &peer) in receivers.iter().enumerate() {
                if swarm.is_suspect(peer, Tolerance::High) {
                    continue;
                }
                swarm.record_sent(peer, std::slice::from_ref(&object));
                let receivers = receivers[index + 1..].to_vec();
                let request = TreePushRequest { scope, receivers, chunk: chunk.clone(), object: object.clone() };
                if swarm.call_while_responsive(peer, request, PUSH_TIMEOUT).await.is_ok() {
                    break;
                }
            }
            drop(permit);
        });
    }
}

fn rotate_receivers(mut receivers: Vec<PeerId>, chunk_index: u32) -> Vec<PeerId> {
    let offset = (chunk_index as usize).checked_rem(receivers.len()).unwrap_or(0);
    receivers.rotate_left(offset);
    receivers
}
