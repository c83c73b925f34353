//! Requests one batch of objects from its sources in turn, hedging when one is silent.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{pending, select};
use meshdrive_core::environment::StorageError;
use meshdrive_core::hedging::{Attempt, run_hedged};
use meshdrive_core::ids::{ObjectId, PeerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Fetcher, SizedObject};
use crate::transfer::messages::{FetchMode, FetchRequest, Subtree, Ticket};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::tracker::{Pattern, Scope};

/// How often a request to a laptop checks that the laptop is still the gateway.
const GATEWAY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The longest time that a request for objects stays open, at either end.
pub const MAX_FETCH_TIME: Duration = Duration::from_secs(120);
/// Sources asked at once for one batch: one more than the 2 that may fail together.
const MAX_CONCURRENT_SOURCES: usize = 3;
/// The most requests of one priority that a source may hold until its own fetches end. A connection admits 1,024, and
/// the rest must stay free for those fetches, or two peers that wait for each other would deadlock.
const MAX_DEFERRED_REQUEST_COUNT: usize = 768;

/// Where a batch can come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// An earlier downloader, and this peer's own ticket.
    Neighbor(PeerId, Ticket),
    /// A server of this site, which fetches from other sites.
    Gateway(PeerId),
    /// A well-connected server, which fetches for this slow site.
    Upstream(PeerId),
    /// A peer that should have stored the objects.
    Holder(PeerId),
    /// This peer acts as the gateway itself.
    OtherSites,
}

impl Source {
    fn get_peer(self) -> Option<PeerId> {
        match self {
            Self::Neighbor(peer, _) | Self::Gateway(peer) | Self::Upstream(peer) | Self::Holder(peer) => Some(peer),
            Self::OtherSites => None,
        }
    }
}

impl Fetcher {
    /// Asks `sources` in order until all of `ids` are stored or every source has answered or failed.
    pub(super) async fn request_batch(&self, sources: Vec<Source>, ids: Vec<ObjectId>) -> Result<(), StorageError> {
        let mut sources = sources.into_iter().peekable();
        let start_attempt = |running_count: usize| {
            let (source, next_source) = (sources.next()?, sources.peek().copied());
            let may_hedge = next_source.is_some_and(|next| !self.is_last_resort(next));
            let is_eager = may_hedge && self.tolerance == Tolerance::Low && running_count + 1 < MAX_CONCURRENT_SOURCES;
            let request = self.request_from(source, ids.clone());
            let result = request.map(|result| result.map(|is_complete| is_complete.then_some(())).transpose());
            let hedge = self.wait_for_hedge(next_source.and(Some(source)), is_eager);
            Some(Attempt { result, hedge, hedges_on_failure: may_hedge })
        };
        run_hedged(start_attempt).await.unwrap_or(Ok(()))
    }

    /// Returns whether `source` is asked only after all earlier ones have failed or stalled.
    ///
    /// If a mere delay sent every laptop of a large site to the holders, or every site to a slow uplink, the load would
    /// prolong that delay without end.
    fn is_last_resort(&self, source: Source) -> bool {
        let topology = self.block_service.get_topology();
        match source {
            Source::OtherSites if topology.is_server(topology.local_peer) => false,
            Source::OtherSites => {
                !(topology.may_lose_all_local_servers()
                    && self.is_small_read
                    && topology.is_well_connected(topology.local_peer))
            }
            Source::Holder(peer) => !topology.is_local(peer) && !topology.is_well_connected(peer),
            Source::Neighbor(..) | Source::Gateway(_) | Source::Upstream(_) => false,
        }
    }

    /// Completes when the source after `source` should be asked as well, and never if `source` is `None`. An eager
    /// hedge does not wait for a gateway that is suspect already.
    async fn wait_for_hedge(&self, source: Option<Source>, is_eager: bool) {
        let Some(peer) = source.and_then(Source::get_peer) else { return pending().await };
        // A source that answers pings can still be stuck. Once the download has stalled, several further sources must
        // fit in what is left of the timeout.
        let stall = pin!(self.wait_until_stalled(self.timeout / 2, self.timeout / 20));
        let is_suspect =
            || self.block_service.is_suspect(peer, Tolerance::Low) || self.block_service.liveness.is_suspect(peer);
        let is_gateway = matches!(source, Some(Source::Gateway(_)));
        if is_gateway && !self.block_service.get_topology().is_server(peer) {
            // Only its connection tells a sleeping laptop from a busy one, and a hedge would fetch a second copy.
            let replacement = pin!(async {
                while self.block_service.find_gateway_laptop(self.origin.file_key) == Some(peer) {
                    self.block_service.environment.sleep(GATEWAY_CHECK_INTERVAL).await;
                }
            });
            select(stall, replacement).await;
        } else if !is_eager {
            stall.await;
        } else if !(is_gateway && is_suspect()) {
            select(stall, pin!(self.block_service.wait_until_unresponsive(peer, Tolerance::Low))).await;
        }
    }

    /// Asks `source` for as long as it delivers, since a reply has a size limit. Returns whether all `ids` are stored.
    async fn request_from(&self, source: Source, mut ids: Vec<ObjectId>) -> Result<bool, StorageError> {
        let mut previous_count = usize::MAX;
        loop {
            ids.retain(|&id| !self.block_service.store.contains(id));
            if ids.is_empty() || ids.len() == previous_count {
                return Ok(ids.is_empty());
            }
            previous_count = ids.len();
            let Self { scope, pattern, .. } = *self;
            match source {
                Source::Neighbor(peer, ticket) => {
                    self.send_request(peer, &ids, FetchMode::Neighbor { scope, pattern, ticket }).await?;
                }
                Source::Gateway(peer) => self.send_request(peer, &ids, self.build_proxy_mode(Scope::Wan)).await?,
                Source::Upstream(peer) => {
                    // Only as a gateway does the upstream server fetch a small file's objects together with its root
                    // page.
                    let scope = if pattern == Pattern::Forest { Scope::Lan } else { Scope::Wan };
                    self.send_request(peer, &ids, self.build_proxy_mode(scope)).await?;
                }
                Source::Holder(peer) => self.send_request(peer, &ids, FetchMode::Stored).await?,
                Source::OtherSites => Self { scope: Scope::Wan, ..self.clone() }.attempt_batch(&ids).await?,
            }
        }
    }

    fn build_proxy_mode(&self, scope: Scope) -> FetchMode {
        let Self { pattern, is_small_read, is_page, is_whole_read, timeout, .. } = *self;
        FetchMode::Proxy {
            origin: Origin::clone(&self.origin),
            scope,
            pattern,
            is_small_read,
            is_page,
            is_whole_read,
            timeout,
        }
    }

    /// Tries once to fetch the batch `ids`.
    pub(crate) async fn attempt_batch(&self, ids: &[ObjectId]) -> Result<(), StorageError> {
        let opens_striped_file =
            self.origin.root.is_some_and(|root| ids == [root.id]) && self.origin.placement.is_striped();
        self.block_service.register_subscription(self.origin.file_key.directory, opens_striped_file);
        let objects: Vec<SizedObject> = ids.iter().map(|&id| SizedObject { id, size: 0 }).collect();
        self.attempt_fetch(&objects).await
    }

    /// A request for the root page of a small file also asks for the rest, so that a cold read takes one round trip.
    fn select_subtree(&self, ids: &[ObjectId]) -> Option<Subtree> {
        let is_small_page = self.scope == Scope::Wan && self.is_small_read && self.is_page;
        let root = self.origin.root.filter(|root| is_small_page && ids == [root.id])?;
        let known_root = self.block_service.downloads.recent_roots.lock().get(&self.origin.file_key).copied();
        let known_root = known_root.filter(|known| self.block_service.store.contains(known.id));
        Some(Subtree { root, known_root, is_whole_read: self.is_whole_read })
    }

    /// Returns [`FetchMode::Stored`] instead of `mode` if `peer` may already be holding [`MAX_DEFERRED_REQUEST_COUNT`]
    /// requests. A laptop's requests to a gateway server are exempt, since that server never waits for them.
    fn admit_request(&self, peer: PeerId, mode: FetchMode) -> (FetchMode, Option<OwnedSemaphorePermit>) {
        let topology = self.block_service.get_topology();
        let is_from_laptop_to_server = !topology.is_server(topology.local_peer) && topology.is_server(peer);
        match mode {
            FetchMode::Stored => (mode, None),
            FetchMode::Proxy { .. } if is_from_laptop_to_server => (mode, None),
            FetchMode::Proxy { .. } | FetchMode::Neighbor { .. } => {
                let mut limits = self.block_service.downloads.deferred_request_limits.lock();
                let create_limit = || Arc::new(Semaphore::new(MAX_DEFERRED_REQUEST_COUNT));
                let permit =
                    limits.entry((peer, self.priority)).or_insert_with(create_limit).clone().try_acquire_owned();
                permit.map_or((FetchMode::Stored, None), |permit| (mode, Some(permit)))
            }
        }
    }

    async fn send_request(&self, peer: PeerId, ids: &[ObjectId], mode: FetchMode) -> Result<(), StorageError> {
        let (mode, _permit) = self.admit_request(peer, mode);
        let subtree = self.select_subtree(ids);
        // A slow neighbor is bypassed, since the gateway may be much faster.
        let is_neighbor = matches!(mode, FetchMode::Neighbor { .. });
        let _registration = (!is_neighbor).then(|| self.block_service.open_requests.register_request(peer, ids));
        let request = FetchRequest { ids: ids.to_vec(), priority: self.priority, mode, subtree };
        match self.block_service.call_while_responsive(peer, request, MAX_FETCH_TIME).await {
            Ok(objects) if objects.is_empty() => tracing::trace!(%peer, "the source has none of the objects"),
            Ok(mut objects) => {
                if let Some(root) = self.origin.root.filter(|root| self.is_small_read && ids == [root.id]) {
                    self.block_service.downloads.recent_roots.lock().insert(self.origin.file_key, root);
                    // The root is stored last, because its arrival ends this fetch and wakes the readers.
                    objects.reverse();
                }
                self.block_service.receive_objects(peer, objects, Some(&self.protection)).await?;
                if ids.iter().any(|&id| self.block_service.store.contains(id)) {
                    self.record_progress();
                }
            }
            Err(error) => tracing::debug!(%peer, %error, "cannot fetch objects"),
        }
        Ok(())
    }
}
