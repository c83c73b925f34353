//! Fetches a group of objects: shares running transfers, asks the tracker, and batches requests by source.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select, try_join_all};
use meshdrive_content::ContentError;
use meshdrive_core::content::StripeSet;
use meshdrive_core::environment::{MonotonicTime, Priority, StorageError};
use meshdrive_core::ids::{ObjectId, PeerId};
use meshdrive_store::Protection;
use parking_lot::Mutex;

use super::in_flight::{Claim, Route};
use super::requests::Source;
use crate::messages::{LocateRequest, Ticket};
use crate::monitor::Tolerance;
use crate::policy::sources::{Origin, SourceSelector};
use crate::policy::tracker::{MAX_ANCESTORS, Pattern, Scope};
use crate::service::Swarm;

/// The first pause after every source has failed. It doubles with each further failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The longest such pause.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A stalled fetch checks its progress this often. The first answer arrives before a hedge, at half the timeout.
const PROGRESS_CHECKS_PER_TIMEOUT: u32 = 3;

/// An object and its approximate length, which decides how many share a request.
#[derive(Clone, Copy)]
pub struct SizedObject {
    pub id: ObjectId,
    pub size: u32,
}

/// The parameters of a fetch. Clones share their protection and their time of last progress.
#[derive(Clone)]
pub struct Fetcher {
    pub swarm: Arc<Swarm>,
    pub origin: Arc<Origin>,
    pub scope: Scope,
    pub pattern: Pattern,
    pub priority: Priority,
    /// How quickly a silent source is bypassed.
    pub tolerance: Tolerance,
    /// Whether the objects are index pages, which every holder has.
    pub is_page: bool,
    /// Whether a reader waits for unstriped content, which may have been pushed and may fit in one reply.
    pub is_small_read: bool,
    /// Whether the objects are fetched for another peer. In [`Scope::Lan`], this server is a slow site's supplier.
    pub is_proxy: bool,
    /// The longest wait without progress.
    pub timeout: Duration,
    /// Callers add the objects to it before they fetch them.
    pub protection: Arc<Protection>,
    pub last_progress_at: Arc<Mutex<MonotonicTime>>,
    /// The overloads of this peer's uplink that precede the fetch, and so do not delay it.
    pub initial_overload_count: u32,
}

impl Fetcher {
    /// Creates a fetcher for a short transfer of chunks.
    pub fn new(swarm: &Arc<Swarm>, origin: Origin, scope: Scope, priority: Priority, timeout: Duration) -> Self {
        Self {
            swarm: swarm.clone(),
            is_small_read: !origin.placement.is_striped(),
            origin: Arc::new(origin),
            scope,
            pattern: Pattern::Tree,
            priority,
            tolerance: if priority == Priority::Bulk { Tolerance::High } else { Tolerance::Low },
            is_page: false,
            is_proxy: false,
            timeout,
            protection: Arc::new(swarm.store.protect([])),
            last_progress_at: Arc::new(Mutex::new(swarm.environment.get_time())),
            initial_overload_count: swarm.downloads.uplink.get_overload_count(),
        }
    }

    /// Creates a fetcher that asks the other holders directly.
    pub fn for_holder(swarm: &Arc<Swarm>, origin: Origin, timeout: Duration) -> Self {
        Self { is_small_read: false, ..Self::new(swarm, origin, Scope::Wan, Priority::Interactive, timeout) }
    }

    /// Stores all of `objects`, retrying until nothing has arrived for the timeout.
    pub async fn fetch_group(&self, mut objects: Vec<SizedObject>) -> Result<(), ContentError> {
        if self.pattern == Pattern::Chain {
            let uplink = &self.swarm.downloads.uplink;
            uplink.wait_for_successors(&self.swarm.environment, self.initial_overload_count).await;
        }
        let attempts = async {
            let mut delay = MIN_RETRY_DELAY;
            loop {
                self.attempt_fetch(&objects).await.map_err(ContentError::Storage)?;
                objects.retain(|object| !self.swarm.store.contains(object.id));
                if objects.is_empty() {
                    self.record_progress();
                    return Ok(());
                }
                self.swarm.environment.sleep(delay).await;
                delay = (delay * 2).min(MAX_RETRY_DELAY);
            }
        };
        match select(pin!(attempts), pin!(self.wait_until_stalled(self.timeout, self.timeout))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => {
                Err(ContentError::Unavailable(format!("no holder has delivered any content for {:?}", self.timeout)))
            }
        }
    }

    /// Tries each source of `objects` once. Some may still be missing afterwards.
    pub fn attempt_fetch<'a>(&'a self, objects: &'a [SizedObject]) -> BoxFuture<'a, Result<(), StorageError>> {
        let route = Route::Fetch(self.scope, self.pattern);
        let claim = self.swarm.claim_missing(route, objects.iter().map(|object| object.id));
        let fetch = async move {
            let owned = objects.iter().copied().filter(|object| claim.is_owner(object.id)).collect();
            // The objects may arrive by another route first, such as a push.
            if let Either::Right((result, _)) =
                select(pin!(claim.wait_for_owned()), pin!(self.fetch_claimed(&claim, owned))).await
            {
                result?;
            }
            claim.wait_for_joined().await;
            Ok(())
        };
        async move {
            let Either::Left((result, _)) = select(pin!(fetch), pin!(self.watch_progress(objects))).await;
            result
        }
        .boxed()
    }

    /// Postpones the timeout.
    pub fn record_progress(&self) {
        *self.last_progress_at.lock() = self.swarm.environment.get_time();
    }

    /// Completes when nothing has arrived for `period`, but `min_delay` after this call at the earliest.
    pub async fn wait_until_stalled(&self, period: Duration, min_delay: Duration) {
        let mut remaining = min_delay;
        while !remaining.is_zero() {
            self.swarm.environment.sleep(remaining).await;
            remaining = self.swarm.environment.get_remaining_time(*self.last_progress_at.lock() + period);
        }
    }

    /// Postpones the timeout and the hedges for as long as some of `objects` are on their way, however slowly.
    async fn watch_progress(&self, objects: &[SizedObject]) -> ! {
        let period = self.timeout / PROGRESS_CHECKS_PER_TIMEOUT;
        loop {
            self.wait_until_stalled(period, period.max(MIN_RETRY_DELAY)).await;
            let missing = objects.iter().map(|object| object.id).filter(|&id| !self.swarm.store.contains(id));
            if self.swarm.is_receiving(missing.collect(), period).await {
                self.record_progress();
            }
        }
    }

    async fn fetch_claimed(&self, claim: &Claim<'_>, mut objects: Vec<SizedObject>) -> Result<(), StorageError> {
        let (ticket, ancestors) = self.locate_neighbours(&objects).await.unwrap_or((Ticket::Untracked, Vec::new()));
        claim.set_ticket(ticket);
        self.request_objects(&objects, ticket, &ancestors).await?;
        objects.retain(|object| !self.swarm.store.contains(object.id));
        if let Some(root) = self.origin.root
            && !objects.is_empty()
            && self.is_searcher()
        {
            let stripes = objects.iter().fold(0, |stripes, object| stripes | 1 << StripeSet::get_stripe(object.id));
            self.swarm.search_holders(self.origin.file_key, root, StripeSet(stripes)).await;
            self.request_objects(&objects, ticket, &[]).await?;
        }
        Ok(())
    }

    /// Returns whether this fetch searches all servers when its sources fail. A laptop leaves that to its gateways.
    fn is_searcher(&self) -> bool {
        let topology = self.swarm.get_topology();
        let mut gateways = topology.get_site_servers(topology.local_site).iter();
        self.scope == Scope::Wan
            && (topology.is_server(topology.local_peer) || !gateways.any(|&server| self.swarm.liveness.is_live(server)))
    }

    /// Registers at the tracker, unless the extra round trip would delay a short read.
    async fn locate_neighbours(&self, objects: &[SizedObject]) -> Option<(Ticket, Vec<Vec<PeerId>>)> {
        let topology = self.swarm.get_topology();
        let is_tracked = match self.scope {
            // As their gateway, a supplier already sends the objects to the start of each chain.
            Scope::Lan if self.is_proxy => self.select_sources(&self.origin, |selector| {
                objects.iter().all(|object| !selector.list_gateways(object.id).is_empty())
            }),
            Scope::Lan => self.priority == Priority::Bulk || self.origin.placement.is_striped(),
            Scope::Wan => self.pattern == Pattern::Chain && topology.is_well_connected(topology.local_peer),
        };
        if !is_tracked {
            return None;
        }
        let first_holder = self.origin.placement.iterate_peers().next();
        let is_local_upload = self.origin.root.is_none() && first_holder.is_some_and(|peer| topology.is_local(peer));
        for tracker in self.select_sources(&self.origin, |selector| selector.list_trackers(self.scope)) {
            let ids = objects.iter().map(|object| object.id).collect();
            let Self { scope, pattern, is_proxy, .. } = *self;
            let request =
                LocateRequest { file_key: self.origin.file_key, scope, pattern, is_proxy, is_local_upload, ids };
            let reply = pin!(self.swarm.call_peer(tracker, request, self.timeout / 2));
            let failure = pin!(self.swarm.wait_until_unresponsive(tracker, self.tolerance));
            if let Either::Left((Ok(reply), _)) = select(reply, failure).await {
                return Some((Ticket::Tracked { tracker, sequence_number: reply.sequence_number }, reply.ancestors));
            }
        }
        None
    }

    async fn request_objects(
        &self,
        objects: &[SizedObject],
        ticket: Ticket,
        ancestors: &[Vec<PeerId>],
    ) -> Result<(), StorageError> {
        let batches = self.build_batches(objects, ticket, ancestors);
        try_join_all(batches.into_iter().map(|batch| self.request_batch(batch.sources, batch.ids))).await?;
        Ok(())
    }

    /// Groups the objects that have the same sources into requests of at most one chunk's length.
    fn build_batches(&self, objects: &[SizedObject], ticket: Ticket, ancestors: &[Vec<PeerId>]) -> Vec<Batch> {
        let mut origin = Origin::clone(&self.origin);
        if let (Scope::Wan, Some(root)) = (self.scope, origin.root) {
            for holder in self.swarm.list_confirmed_holders(origin.file_key, root) {
                origin.placement.add_stripes(holder.peer, holder.stripes);
            }
        }
        self.select_sources(&origin, |selector| {
            let mut batches: Vec<Batch> = Vec::new();
            for (index, object) in objects.iter().enumerate() {
                let neighbours = ancestors.get(index).map_or(&[][..], Vec::as_slice);
                let sources = self.list_sources(selector, object.id, ticket, neighbours);
                let max_length = selector.topology.roster.chunk_size.saturating_sub(object.size);
                match batches.iter_mut().rfind(|batch| batch.sources == sources) {
                    Some(batch) if batch.length <= max_length => {
                        batch.ids.push(object.id);
                        batch.length += object.size;
                    }
                    _ => batches.push(Batch { sources, ids: vec![object.id], length: object.size }),
                }
            }
            batches
        })
    }

    fn list_sources(
        &self,
        selector: &SourceSelector,
        id: ObjectId,
        ticket: Ticket,
        neighbours: &[PeerId],
    ) -> Vec<Source> {
        let neighbours = neighbours.iter().copied().take(MAX_ANCESTORS);
        let responsive = neighbours.filter(|&peer| !self.swarm.is_suspect(peer, self.tolerance));
        let mut sources: Vec<Source> = responsive.map(|peer| Source::Neighbour(peer, ticket)).collect();
        match self.scope {
            Scope::Lan => {
                let gateways = selector.list_gateways(id);
                if gateways.is_empty() && selector.topology.is_server(selector.topology.local_peer) {
                    // This peer is the gateway, so its neighbours get the object from it.
                    sources.clear();
                }
                sources.extend(gateways.into_iter().map(Source::Gateway));
                sources.push(Source::OtherSites);
            }
            Scope::Wan => {
                if self.is_small_read {
                    sources.extend(selector.find_substitute().map(Source::Holder));
                }
                let holders = selector.list_holders(id, self.is_page, self.pattern);
                if (self.pattern == Pattern::Chain || self.is_small_read)
                    && !holders.first().is_some_and(|&peer| selector.topology.is_local(peer))
                {
                    sources.extend(selector.find_supplier().map(Source::Supplier));
                }
                sources.extend(holders.into_iter().map(Source::Holder));
            }
        }
        sources
    }

    fn select_sources<T>(&self, origin: &Origin, select: impl FnOnce(&SourceSelector) -> T) -> T {
        let get_health = |server| self.swarm.get_health(server, self.tolerance);
        select(&SourceSelector { topology: &self.swarm.get_topology(), origin, get_health: &get_health })
    }
}

struct Batch {
    sources: Vec<Source>,
    ids: Vec<ObjectId>,
    length: u32,
}
