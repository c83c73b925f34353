//! Routes the announcements of running uploads to the peers that pinned their paths.
//!
//! A peer registers its pinned paths at each server of its site, and again after that server restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::join_all;
use meshdrive_core::ids::{BootId, PathHash, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{AnnounceHop, AnnounceRequest, MAX_REQUEST_ITEMS, SubscribeRequest};
use crate::transfer::monitor::Tolerance;

/// How often a peer with pins looks for restarted servers. The check itself sends no message.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

type PathSet = BTreeSet<PathHash>;

/// This peer's pinned paths and, on a server, those of its site's peers.
#[derive(Default)]
pub struct Subscriptions {
    /// `None` until the first pin, which starts the task that registers them.
    pinned_paths: Mutex<Option<Arc<PathSet>>>,
    changes: Event,
    subscribers: Mutex<BTreeMap<PeerId, PathSet>>,
}

impl BlockService {
    /// Makes the chunks of long uploads at or below `paths` flow to this peer during the upload. Only the first
    /// 1,024 paths take part.
    pub fn set_pinned_paths(self: &Arc<Self>, paths: Vec<PathHash>) {
        let subscriptions = &self.downloads.subscriptions;
        let mut pinned_paths = subscriptions.pinned_paths.lock();
        if pinned_paths.is_none() {
            if paths.is_empty() {
                return;
            }
            self.environment.spawn(self.clone().maintain_subscriptions());
        }
        *pinned_paths = Some(Arc::new(paths.into_iter().take(MAX_REQUEST_ITEMS).collect()));
        subscriptions.changes.notify(usize::MAX);
    }

    pub(crate) async fn handle_subscribe(self: Arc<Self>, sender: PeerId, request: SubscribeRequest) -> BootId {
        let paths = request.paths.into_iter().take(MAX_REQUEST_ITEMS).collect();
        self.downloads.subscriptions.subscribers.lock().insert(sender, paths);
        self.environment.boot_id
    }

    pub(crate) async fn handle_announce(self: Arc<Self>, _sender: PeerId, mut request: AnnounceRequest) {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let subscriptions = &self.downloads.subscriptions;
        let is_pinned = |paths: &PathSet| request.path_hashes.iter().any(|path| paths.contains(path));
        let (hop, receivers): (_, Vec<PeerId>) = match request.hop {
            AnnounceHop::Relay => {
                let topology = self.get_topology();
                let get_health = |server| self.get_health(server, Tolerance::High);
                let rank_servers = |site| topology.rank_site_servers(Some(site), &request.ids.first(), &get_health);
                let servers = topology.iterate_sites().filter_map(|(site, _)| rank_servers(site).first().copied());
                (AnnounceHop::Site, servers.collect())
            }
            AnnounceHop::Site => {
                let subscribers = subscriptions.subscribers.lock();
                let peers = subscribers.iter().filter(|(_, paths)| is_pinned(paths)).map(|(&peer, _)| peer);
                (AnnounceHop::Subscriber, peers.collect())
            }
            AnnounceHop::Subscriber => {
                if subscriptions.pinned_paths.lock().as_deref().is_some_and(is_pinned) {
                    self.prefetch_chunks(request);
                }
                return;
            }
        };
        self.environment.notify(receivers, &AnnounceRequest { hop, ..request });
    }

    async fn maintain_subscriptions(self: Arc<Self>) {
        let subscriptions = &self.downloads.subscriptions;
        let mut registered = BTreeMap::<PeerId, (BootId, Arc<PathSet>)>::new();
        loop {
            let change = subscriptions.changes.listen();
            let paths = subscriptions.pinned_paths.lock().clone().unwrap_or_default();
            let topology = self.get_topology();
            let mut servers = topology.get_site_servers(topology.local_site).to_vec();
            servers.retain(|server| {
                let boot_id = self.liveness.get_boot_id(*server);
                boot_id.is_some_and(|boot_id| registered.get(server) != Some(&(boot_id, paths.clone())))
            });
            let calls = servers.iter().map(|&server| {
                self.call_peer(server, SubscribeRequest { paths: paths.iter().copied().collect() }, CHECK_INTERVAL)
            });
            for (&server, reply) in servers.iter().zip(join_all(calls).await) {
                match reply {
                    Ok(boot_id) => registered.insert(server, (boot_id, paths.clone())),
                    Err(_) => registered.remove(&server),
                };
            }
            self.environment.run_with_timeout(CHECK_INTERVAL, change).await.ok();
        }
    }
}
