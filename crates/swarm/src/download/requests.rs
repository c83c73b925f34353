//! Requests one batch of objects from its sources in turn, hedging when one is silent.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::{ObjectId, PeerId};

use super::fetcher::{Fetcher, SizedObject};
use crate::messages::{FetchMode, FetchRequest, Subtree, Ticket};
use crate::monitor::Tolerance;
use crate::policy::sources::Origin;
use crate::policy::tracker::{Pattern, Scope};

/// The longest time that a request for objects stays open, at either end.
pub const MAX_FETCH_TIME: Duration = Duration::from_secs(120);
/// Sources asked at once for one batch: one more than the 2 that may fail together.
const MAX_CONCURRENT_SOURCES: usize = 3;

/// Where a batch can come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// An earlier downloader, and this peer's own ticket.
    Neighbour(PeerId, Ticket),
    /// A server of this site, which fetches from other sites.
    Gateway(PeerId),
    /// A well-connected server, which fetches for this slow site.
    Supplier(PeerId),
    /// A peer that should have stored the objects.
    Holder(PeerId),
    /// This peer acts as the gateway itself.
    OtherSites,
}

impl Source {
    fn get_peer(self) -> Option<PeerId> {
        match self {
            Self::Neighbour(peer, _) | Self::Gateway(peer) | Self::Supplier(peer) | Self::Holder(peer) => Some(peer),
            Self::OtherSites => None,
        }
    }
}

impl Fetcher {
    /// Asks `sources` in order until all of `ids` are stored or every source has answered or failed.
    pub(super) async fn request_batch(&self, sources: Vec<Source>, ids: Vec<ObjectId>) -> Result<(), StorageError> {
        let mut requests = FuturesUnordered::new();
        let ids = &ids;
        for (index, &source) in sources.iter().enumerate() {
            requests.push(async move { (index, self.request_from(source, ids.clone()).await) });
            let next_source = sources.get(index + 1).copied();
            let may_hedge = next_source.is_some_and(|next| !self.is_last_resort(next));
            let is_eager = may_hedge && self.tolerance == Tolerance::Low && requests.len() < MAX_CONCURRENT_SOURCES;
            let mut hedge = pin!(self.wait_for_hedge(next_source.and(Some(source)), is_eager));
            while let Either::Left((Some((finished_index, result)), _)) = select(requests.next(), &mut hedge).await {
                if result? {
                    return Ok(());
                }
                if finished_index == index && may_hedge {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether `source` is asked only after all earlier ones have failed or stalled.
    ///
    /// If a mere delay sent every laptop of a large site to the holders, or every site to a slow uplink, the load would
    /// prolong that delay without end.
    fn is_last_resort(&self, source: Source) -> bool {
        let topology = self.swarm.get_topology();
        match source {
            Source::OtherSites if topology.is_server(topology.local_peer) => false,
            Source::OtherSites => {
                let may_lose_all_gateways =
                    topology.get_site_servers(topology.local_site).len() < MAX_CONCURRENT_SOURCES;
                !(may_lose_all_gateways && self.is_small_read && topology.is_well_connected(topology.local_peer))
            }
            Source::Holder(peer) => !topology.is_local(peer) && !topology.is_well_connected(peer),
            Source::Neighbour(..) | Source::Gateway(_) | Source::Supplier(_) => false,
        }
    }

    /// Completes when the source after `source` should be asked as well, and never if `source` is `None`.
    async fn wait_for_hedge(&self, source: Option<Source>, is_eager: bool) {
        let Some(peer) = source.and_then(Source::get_peer) else { return pending().await };
        // A source that answers pings can still be stuck. Once the download has stalled, several further sources must
        // fit in what is left of the timeout.
        let stall = pin!(self.wait_until_stalled(self.timeout / 2, self.timeout / 20));
        if is_eager {
            select(stall, pin!(self.swarm.wait_until_unresponsive(peer, Tolerance::Low))).await;
        } else {
            stall.await;
        }
    }

    /// Asks `source` for as long as it delivers, since a reply has a size limit. Returns whether all `ids` are stored.
    async fn request_from(&self, source: Source, mut ids: Vec<ObjectId>) -> Result<bool, StorageError> {
        let mut previous_count = usize::MAX;
        loop {
            ids.retain(|&id| !self.swarm.store.contains(id));
            if ids.is_empty() || ids.len() == previous_count {
                return Ok(ids.is_empty());
            }
            previous_count = ids.len();
            let Self { scope, pattern, .. } = *self;
            match source {
                Source::Neighbour(peer, ticket) => {
                    self.send_request(peer, &ids, FetchMode::Neighbour { scope, pattern, ticket }).await?;
                }
                Source::Gateway(peer) => self.send_request(peer, &ids, self.build_proxy_mode(Scope::Wan)).await?,
                Source::Supplier(peer) => {
                    // Only as a gateway does the supplier fetch a small file's objects together with its root page.
                    let scope = if pattern == Pattern::Chain { Scope::Lan } else { Scope::Wan };
                    self.send_request(peer, &ids, self.build_proxy_mode(scope)).await?;
                }
                Source::Holder(peer) => self.send_request(peer, &ids, FetchMode::Stored).await?,
                Source::OtherSites => Self { scope: Scope::Wan, ..self.clone() }.attempt_batch(&ids).await?,
            }
        }
    }

    fn build_proxy_mode(&self, scope: Scope) -> FetchMode {
        let Self { pattern, is_page, timeout, .. } = *self;
        FetchMode::Proxy { origin: Origin::clone(&self.origin), scope, pattern, is_page, timeout }
    }

    /// Tries once to fetch the batch `ids`.
    pub(super) async fn attempt_batch(&self, ids: &[ObjectId]) -> Result<(), StorageError> {
        self.swarm.register_interest(self.origin.file_key.directory);
        let objects: Vec<SizedObject> = ids.iter().map(|&id| SizedObject { id, size: 0 }).collect();
        self.attempt_fetch(&objects).await
    }

    /// A request for the root page of a small file also asks for the rest, so that a cold read takes one round trip.
    fn select_subtree(&self, ids: &[ObjectId]) -> Option<Subtree> {
        let is_small_page = self.scope == Scope::Wan && self.is_small_read && self.is_page;
        let root = self.origin.root.filter(|root| is_small_page && ids == [root.id])?;
        let known_root = self.swarm.downloads.recent_roots.lock().get(&self.origin.file_key).copied();
        Some(Subtree { root, known_root: known_root.filter(|known| self.swarm.store.contains(known.id)) })
    }

    async fn send_request(&self, peer: PeerId, ids: &[ObjectId], mode: FetchMode) -> Result<(), StorageError> {
        let subtree = self.select_subtree(ids);
        // A slow neighbour is bypassed, since the gateway may be much faster.
        let is_neighbour = matches!(mode, FetchMode::Neighbour { .. });
        let _registration = (!is_neighbour).then(|| self.swarm.open_requests.register_request(peer, ids));
        let request = FetchRequest { ids: ids.to_vec(), priority: self.priority, mode, subtree };
        match self.swarm.call_while_responsive(peer, request, MAX_FETCH_TIME).await {
            Ok(objects) if objects.is_empty() => tracing::trace!(%peer, "the source has none of the objects"),
            Ok(mut objects) => {
                if let Some(Subtree { root, .. }) = subtree {
                    self.swarm.downloads.recent_roots.lock().insert(self.origin.file_key, root);
                    // The root is stored last, because its arrival ends this fetch and wakes the readers.
                    objects.reverse();
                }
                self.swarm.receive_objects(peer, objects, Some(&self.protection)).await?;
                if ids.iter().any(|&id| self.swarm.store.contains(id)) {
                    self.record_progress();
                }
            }
            Err(error) => tracing::debug!(%peer, %error, "cannot fetch objects"),
        }
        Ok(())
    }
}
