//! A site subscribes to the directories that its peers read, for the saves of which it cannot receive all.
//!
//! A slow site does so for small saves. It registers at the servers of one well-connected site, which receive every push and
//! pass the matching ones on. A well-connected site does so for streamed saves, at every server that may become a holder.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, PeerId, SiteId};
use meshdrive_core::token_bucket::TokenBucket;
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::SubscriptionRequest;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::broadcast::{PushEdge, select_push_priority};
use crate::transfer::policy::sources::Origin;

/// How long after a read a site keeps receiving the directory's saves.
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(600);
/// A directory that is still being read is registered again this often, which also repairs a lost registration.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// The share of a typical downlink that pushes may take.
const PUSH_SHARE: f64 = 0.25;
/// Directories remembered at either end.
const MAX_DIRECTORIES: usize = 16_384;

/// The directories that this server has registered, and those that other sites have registered here.
pub struct PushSubscriptions {
    renewal_times: Mutex<LruCache<DirectoryId, MonotonicTime>>,
    expiry_times: Mutex<LruCache<DirectoryId, BTreeMap<SiteId, MonotonicTime>>>,
    budgets: Mutex<HashMap<SiteId, TokenBucket>>,
}

impl Default for PushSubscriptions {
    fn default() -> Self {
        Self {
            renewal_times: Mutex::new(LruCache::new(MAX_DIRECTORIES)),
            expiry_times: Mutex::new(LruCache::new(MAX_DIRECTORIES)),
            budgets: Mutex::default(),
        }
    }
}

impl BlockService {
    /// Records that a peer of this site reads in `directory`. Only a server acts on it, and at a well-connected site only
    /// if the read `opens_striped_file`.
    pub(crate) fn register_subscription(&self, directory: DirectoryId, opens_striped_file: bool) {
        let (topology, now) = (self.get_topology(), self.environment.get_time());
        let is_well_connected = topology.is_well_connected(topology.local_peer);
        if (is_well_connected && !opens_striped_file) || !topology.is_server(topology.local_peer) {
            return;
        }
        let mut renewal_times = self.push_subscriptions.renewal_times.lock();
        if renewal_times.get(&directory).is_none_or(|&renew_at| renew_at <= now) {
            renewal_times.insert(directory, now + RENEWAL_INTERVAL);
            if is_well_connected {
                let servers = topology.iterate_servers().map(|server| server.id);
                let seeds = servers.filter(|&server| !topology.is_local(server) && topology.is_well_connected(server));
                return self.environment.notify(seeds, &SubscriptionRequest { directory });
            }
            let upstream_server = topology.get_upstream_servers().iter().find(|&&server| self.liveness.is_live(server));
            let upstream_server =
                upstream_server.and_then(|&server| topology.roster.get_peer(server)).map(|server| server.site);
            self.environment
                .notify(topology.get_site_servers(upstream_server).iter().copied(), &SubscriptionRequest { directory });
        }
    }

    pub(crate) async fn handle_subscription(self: Arc<Self>, sender: PeerId, request: SubscriptionRequest) {
        if let Some(sender) = self.get_topology().roster.get_peer(sender) {
            let expires_at = self.environment.get_time() + SUBSCRIPTION_LIFETIME;
            let mut expiry_times = self.push_subscriptions.expiry_times.lock();
            expiry_times.entry(request.directory).or_insert_with(BTreeMap::new).insert(sender.site, expires_at);
        }
    }

    /// Returns the sites that have a subscription to `directory`: the well-connected ones, or else the slow ones.
    pub(super) fn list_subscribed_sites(&self, directory: DirectoryId, is_well_connected: bool) -> Vec<SiteId> {
        let Some(expiry_times) = self.push_subscriptions.expiry_times.lock().get(&directory).cloned() else {
            return Vec::new();
        };
        let (topology, now) = (self.get_topology(), self.environment.get_time());
        let sites = topology.iterate_sites().filter(|(_, site)| site.is_well_connected() == is_well_connected);
        sites.map(|(id, _)| id).filter(|id| expiry_times.get(id).is_some_and(|&time| time > now)).collect()
    }

    /// Returns an edge to each subscribed slow site whose budget admits `length` bytes, if this server is its own site's
    /// gateway for the file, which is a voter if the site has one. The substitute gateway passes nothing on.
    pub(super) fn plan_slow_site_pushes(&self, origin: &Origin, length: usize) -> Vec<PushEdge> {
        let mut sites = self.list_subscribed_sites(origin.file_key.directory, false);
        // Single chunks of a running upload are of no use to them.
        if sites.is_empty() || origin.root.is_none() {
            return Vec::new();
        }
        let (topology, now) = (self.get_topology(), self.environment.get_time());
        let get_health = |server| self.get_health(server, Tolerance::High);
        let rank_servers = |site| topology.rank_site_servers(site, &origin.file_key, &get_health).into_iter();
        let shard = topology.roster.get_shard(topology.roster.get_directory_shard(origin.file_key.directory));
        let is_voter = |server| {
            origin.placement.iterate_peers().any(|holder| holder == server)
                && shard.is_some_and(|shard| shard.get_acceptor_set().acceptors.contains(&server))
        };
        let own_gateway =
            rank_servers(topology.local_site).min_by_key(|&server| (get_health(server), !is_voter(server)));
        if own_gateway != Some(topology.local_peer) {
            return Vec::new();
        }
        for holder in origin.placement.iterate_peers().filter_map(|holder| topology.roster.get_peer(holder)) {
            sites.retain(|&site| site != holder.site);
        }
        let server_count = topology.get_site_servers(topology.local_site).len();
        let plan_edge = |site| {
            let receiver = rank_servers(Some(site)).next()?;
            let cost = (length * server_count) as f64
                / (PUSH_SHARE * topology.get_link_class(receiver).get_download_rate() as f64);
            let is_admitted = self
                .push_subscriptions
                .budgets
                .lock()
                .entry(site)
                .or_default()
                .try_acquire(Duration::from_secs_f64(cost), now);
            is_admitted.then(|| PushEdge {
                sender: topology.local_peer,
                receiver,
                priority: select_push_priority(length),
            })
        };
        sites.into_iter().filter_map(plan_edge).collect()
    }
}
