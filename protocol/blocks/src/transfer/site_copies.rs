//! Finds content in the pins and caches of this site's peers, for when no holder is reachable.
//!
//! Such a copy may be evicted at any time. It serves reads, and never counts as a replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{FindCopiesRequest, MAX_REQUEST_ITEMS};

const MAX_CACHED_TREES: usize = 16_384;
/// How long the result of a search answers for its tree.
const RESULT_LIFETIME: Duration = Duration::from_secs(5);
/// The longest wait for the site's servers, and then for its laptops, some of which are usually off.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers both of those waits.
pub(crate) const SITE_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
struct SearchResult {
    copies: BTreeMap<PeerId, StripeSet>,
    expiry_time: MonotonicTime,
}

/// The last search for each tree.
pub struct SiteCopies(Mutex<LruCache<TreeRoot, SearchResult>>);

impl Default for SiteCopies {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_TREES)))
    }
}

fn add_stripes(stripes: StripeSet, other: &StripeSet) -> StripeSet {
    StripeSet(stripes.0 | other.0)
}

impl BlockService {
    pub(crate) async fn handle_find_copies(
        self: Arc<Self>,
        sender: PeerId,
        FindCopiesRequest { mut roots, is_site_search }: FindCopiesRequest,
    ) -> Vec<StripeSet> {
        let (topology, mut stripes) = (self.get_topology(), Vec::new());
        roots.truncate(if topology.is_local(sender) { MAX_REQUEST_ITEMS } else { 0 });
        for &root in &roots {
            stripes.push(self.find_local_stripes(root).await);
        }
        if is_site_search && topology.is_server(topology.local_peer) {
            let mut trees = Vec::from_iter(roots.into_iter().zip(stripes));
            self.add_site_stripes(&mut trees, SITE_SEARCH_TIMEOUT).await;
            stripes = trees.into_iter().map(|(_, stripes)| stripes).collect();
        }
        stripes
    }

    /// Adds to each of `trees` the stripes that other peers of this site store, until it has all.
    pub(crate) async fn add_site_stripes(&self, trees: &mut [(TreeRoot, StripeSet)], timeout: Duration) {
        let (now, mut missing) = (self.environment.get_time(), BTreeMap::new());
        let deadline = now.saturating_add(timeout);
        for (root, stripes) in trees.iter().filter(|(_, stripes)| *stripes != StripeSet::ALL && !timeout.is_zero()) {
            if self.site_copies.0.lock().get(root).is_none_or(|result| result.expiry_time <= now) {
                missing.insert(*root, (*stripes, BTreeMap::new()));
            }
        }
        for (peers, is_site_search) in if missing.is_empty() { Vec::new() } else { self.list_site_peers() } {
            let max_timeout = if is_site_search { SITE_SEARCH_TIMEOUT } else { SEARCH_TIMEOUT };
            let timeout = self.environment.get_remaining_time(deadline).min(max_timeout);
            let search = self.request_copies(peers, is_site_search, &mut missing);
            _ = self.environment.run_with_timeout(timeout, search).await;
        }
        // A search that the caller's timeout has cut short answers for no other call.
        let is_finished = self.environment.get_time() < deadline;
        let expiry_time = if is_finished { self.environment.get_time() + RESULT_LIFETIME } else { now };
        let mut results = self.site_copies.0.lock();
        for (root, stripes) in trees {
            if let Some((_, copies)) = missing.remove(root) {
                results.insert(*root, SearchResult { copies, expiry_time });
            }
            let result = results.peek(root).filter(|result| result.expiry_time >= now);
            *stripes = result.iter().flat_map(|result| result.copies.values()).fold(*stripes, add_stripes);
        }
    }

    /// Returns the groups of peers that a search asks in turn, and whether each peer searches the site itself.
    ///
    /// A laptop leaves the search to its servers, since it fetches through them.
    fn list_site_peers(&self) -> Vec<(Vec<PeerId>, bool)> {
        let topology = self.get_topology();
        let is_other = |peer: &PeerId| *peer != topology.local_peer;
        let servers = topology.get_site_servers(topology.local_site).iter().copied();
        let servers = Vec::from_iter(servers.filter(|server| is_other(server) && self.liveness.is_live(*server)));
        if topology.is_server(topology.local_peer) {
            let peers = topology.roster.iterate_peers().map(|peer| peer.id);
            let laptops = peers.filter(|&peer| topology.is_local(peer) && !topology.is_server(peer));
            return vec![(servers, false), (laptops.collect(), false)];
        }
        let laptops = self.environment.transport.list_gateway_laptops().into_iter().filter(is_other);
        vec![(servers, true), (laptops.collect(), false)]
    }

    /// Asks all `peers` for those of `trees` that lack a stripe, and returns as soon as none does.
    async fn request_copies(
        &self,
        peers: Vec<PeerId>,
        is_site_search: bool,
        trees: &mut BTreeMap<TreeRoot, (StripeSet, BTreeMap<PeerId, StripeSet>)>,
    ) {
        let is_incomplete = |(stripes, _): &(StripeSet, _)| *stripes != StripeSet::ALL;
        let roots = Vec::from_iter(trees.iter().filter(|(_, tree)| is_incomplete(tree)).map(|(&root, _)| root));
        let mut replies = FuturesUnordered::new();
        for (peer, roots) in
            peers.into_iter().flat_map(|peer| roots.chunks(MAX_REQUEST_ITEMS).map(move |it| (peer, it)))
        {
            let request = FindCopiesRequest { roots: roots.to_vec(), is_site_search };
            replies.push(async move { (peer, roots, self.call_peer(peer, request, SITE_SEARCH_TIMEOUT).await) });
        }
        while trees.values().any(is_incomplete)
            && let Some((peer, roots, reply)) = replies.next().await
        {
            for (root, stripes) in roots.iter().zip(reply.unwrap_or_default()).filter(|(_, stripes)| stripes.0 != 0) {
                if let Some((known_stripes, copies)) = trees.get_mut(root) {
                    *known_stripes = add_stripes(*known_stripes, &stripes);
                    copies.insert(peer, stripes);
                }
            }
        }
    }

    /// Returns the peers of this site that had `id` of the tree `root` at the last search.
    pub(crate) fn list_site_copies(&self, root: TreeRoot, id: ObjectId, is_page: bool) -> Vec<PeerId> {
        let has_object = |(_, stripes): &(&PeerId, &StripeSet)| is_page || stripes.contains(StripeSet::get_stripe(id));
        let results = self.site_copies.0.lock();
        results.peek(&root).iter().flat_map(|result| &result.copies).filter(has_object).map(|(&peer, _)| peer).collect()
    }
}
