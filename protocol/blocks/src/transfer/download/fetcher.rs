//! Fetches a group of objects: shares running transfers, asks the tracker, and batches requests by source.

pub(crate) mod requests;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select, try_join_all};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::chunk_store::Protection;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{MonotonicTime, Priority, StorageError};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, compute_rendezvous_weight};
use parking_lot::Mutex;

use self::requests::Source;
use super::in_flight::{Claim, Route};
use crate::transfer::BlockService;
use crate::transfer::messages::{LocateRequest, Ticket};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::sources::{Origin, SourceSelector};
use crate::transfer::policy::tracker::{MAX_ANCESTORS, Pattern, Scope};
use crate::transfer::site_copies::SITE_SEARCH_TIMEOUT;

/// The pauses after every source has failed.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
/// A stalled fetch checks its progress this often. The first answer arrives before a hedge, at half the timeout.
const PROGRESS_CHECKS_PER_TIMEOUT: u32 = 3;
/// An attempt with a shorter timeout still waits this long, so that a gateway caches the objects for the reader's retry.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// An object and its approximate length, which decides how many share a request.
#[derive(Clone, Copy)]
pub struct SizedObject {
    pub id: ObjectId,
    pub size: u32,
}

/// The parameters of a fetch. Clones share their protection and their time of last progress.
#[derive(Clone)]
pub struct Fetcher {
    pub block_service: Arc<BlockService>,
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
    /// Whether the reader needs most of the tree.
    pub is_whole_read: bool,
    /// Whether the objects are fetched for another peer. In [`Scope::Lan`], this server is a slow site's upstream
    /// server.
    pub is_proxy: bool,
    /// Whether a server completes its copy of a tree.
    pub is_for_holder: bool,
    /// The longest wait without progress.
    pub timeout: Duration,
    /// Callers add the objects to it before they fetch them.
    pub protection: Arc<Protection>,
    pub last_progress_at: Arc<Mutex<MonotonicTime>>,
}

impl Fetcher {
    /// Creates a fetcher for a short transfer of chunks.
    pub fn new(
        block_service: &Arc<BlockService>,
        origin: Origin,
        scope: Scope,
        priority: Priority,
        timeout: Duration,
    ) -> Self {
        Self {
            block_service: block_service.clone(),
            is_small_read: !origin.placement.is_striped(),
            origin: Arc::new(origin),
            scope,
            pattern: Pattern::Tree,
            priority,
            tolerance: if priority == Priority::Bulk { Tolerance::High } else { Tolerance::Low },
            is_page: false,
            is_whole_read: false,
            is_proxy: false,
            is_for_holder: false,
            timeout,
            protection: Arc::new(block_service.store.protect(&[])),
            last_progress_at: Arc::new(Mutex::new(block_service.environment.get_time())),
        }
    }

    /// Creates a fetcher that asks the other holders directly.
    pub fn for_holder(block_service: &Arc<BlockService>, origin: Origin, timeout: Duration) -> Self {
        let fetcher = Self::new(block_service, origin, Scope::Wan, Priority::Interactive, timeout);
        Self { is_small_read: false, is_for_holder: true, ..fetcher }
    }

    /// Stores all of `objects`, retrying until nothing has arrived for the timeout.
    pub async fn fetch_group(&self, mut objects: Vec<SizedObject>) -> Result<(), ContentError> {
        let attempts = async {
            let mut backoff = RETRY_BACKOFF;
            loop {
                self.attempt_fetch(&objects).await.map_err(ContentError::Storage)?;
                objects.retain(|object| !self.block_service.store.contains(object.id));
                if objects.is_empty() {
                    self.record_progress();
                    return Ok(());
                }
                self.block_service.environment.sleep(backoff.take_delay()).await;
            }
        };
        match select(pin!(attempts), pin!(self.wait_until_stalled(self.timeout, self.timeout))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => {
                self.origin.root.inspect(|&root| self.block_service.void_statements(self.origin.file_key, root));
                Err(ContentError::Unavailable(format!("no holder has delivered any content for {:?}", self.timeout)))
            }
        }
    }

    /// Tries each source of `objects` once. Some may still be missing afterwards.
    ///
    /// Other fetches wait for its claim, so it ends when it has stalled for the timeout, even if a request is still open.
    pub fn attempt_fetch<'a>(&'a self, objects: &'a [SizedObject]) -> BoxFuture<'a, Result<(), StorageError>> {
        let route = Route(self.scope, self.pattern);
        let claim = self.block_service.claim_missing(route, objects.iter().map(|object| object.id));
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
            match select(pin!(fetch), pin!(self.watch_progress(objects))).await {
                Either::Left((result, _)) => result,
                Either::Right(_) => Ok(()),
            }
        }
        .boxed()
    }

    /// Postpones the timeout.
    pub fn record_progress(&self) {
        *self.last_progress_at.lock() = self.block_service.environment.get_time();
    }

    /// Completes when nothing has arrived for `period`, but `min_delay` after this call at the earliest.
    pub async fn wait_until_stalled(&self, period: Duration, min_delay: Duration) {
        let mut remaining = min_delay;
        while !remaining.is_zero() {
            self.block_service.environment.sleep(remaining).await;
            remaining = self.block_service.environment.get_remaining_time(*self.last_progress_at.lock() + period);
        }
    }

    /// Postpones the timeout and the hedges for as long as some of `objects` are on their way, however slowly.
    /// Returns when none has been for the timeout.
    async fn watch_progress(&self, objects: &[SizedObject]) {
        let (environment, period) = (&self.block_service.environment, self.timeout / PROGRESS_CHECKS_PER_TIMEOUT);
        let (start_time, timeout) = (environment.get_time(), self.timeout.max(MIN_ATTEMPT_TIMEOUT));
        loop {
            self.wait_until_stalled(period, period.max(RETRY_BACKOFF.compute_delay(0))).await;
            let missing = objects.iter().map(|object| object.id).filter(|&id| !self.block_service.store.contains(id));
            if self.block_service.is_receiving(missing.collect(), period).await {
                self.record_progress();
            } else if environment.get_time().saturating_sub(start_time.max(*self.last_progress_at.lock())) > timeout {
                return;
            }
        }
    }

    async fn fetch_claimed(&self, claim: &Claim<'_>, mut objects: Vec<SizedObject>) -> Result<(), StorageError> {
        self.block_service.recent_trees.wait_for_prefetch(self.origin.file_key).await;
        let (ticket, ancestors) = self.locate_neighbors(&objects).await.unwrap_or((Ticket::Untracked, Vec::new()));
        claim.set_ticket(ticket);
        self.request_objects(&objects, ticket, &ancestors).await?;
        objects.retain(|object| !self.block_service.store.contains(object.id));
        if let Some(root) = self.origin.root
            && !objects.is_empty()
            && self.is_searcher()
        {
            let stripes = objects.iter().fold(0, |stripes, object| stripes | 1 << StripeSet::get_stripe(object.id));
            self.block_service.search_holders(self.origin.file_key, root, StripeSet(stripes)).await;
            let held = self.block_service.list_confirmed_holders(self.origin.file_key, root).into_iter();
            let held = held.filter(|holder| self.block_service.liveness.is_live(holder.peer));
            let known = held.fold(!stripes, |known, holder| known | holder.stripes.0);
            if known != StripeSet::ALL.0 && self.request_from_other_trees(root, &objects).await? {
                return Ok(());
            }
            self.block_service.add_site_stripes(&mut [(root, StripeSet(known))], SITE_SEARCH_TIMEOUT).await;
            self.request_objects(&objects, ticket, &[]).await?;
        }
        Ok(())
    }

    /// Fetches `objects` from servers that retain them for another tree than `root`. Returns whether all are stored.
    async fn request_from_other_trees(&self, root: TreeRoot, objects: &[SizedObject]) -> Result<bool, StorageError> {
        let ids = Vec::from_iter(objects.iter().map(|object| object.id));
        let sources = self.block_service.find_object_sources(root, &ids).await.into_iter();
        try_join_all(sources.map(|(server, ids)| self.request_batch(vec![Source::Holder(server)], ids))).await?;
        Ok(ids.iter().all(|&id| self.block_service.store.contains(id)))
    }

    /// Returns whether this fetch searches all servers when its sources fail. A laptop leaves that to its gateways.
    fn is_searcher(&self) -> bool {
        let topology = self.block_service.get_topology();
        let mut gateways = topology.get_site_servers(topology.local_site).iter();
        self.scope == Scope::Wan
            && (topology.is_server(topology.local_peer)
                || !gateways.any(|&server| self.block_service.liveness.is_live(server)))
    }

    /// Registers at the tracker, unless the extra round trip would delay a short read.
    async fn locate_neighbors(&self, objects: &[SizedObject]) -> Option<(Ticket, Vec<Vec<PeerId>>)> {
        let topology = self.block_service.get_topology();
        let is_tracked = match self.scope {
            // As their gateway, an upstream server already sends the objects to the roots of each tree.
            Scope::Lan if self.is_proxy => self.select_sources(&self.origin, |selector| {
                objects.iter().all(|object| !selector.list_gateways(object.id).is_empty())
            }),
            Scope::Lan => self.priority == Priority::Bulk || self.origin.placement.is_striped(),
            Scope::Wan => self.pattern == Pattern::Forest && topology.is_well_connected(topology.local_peer),
        };
        if !is_tracked || objects.is_empty() {
            return None;
        }
        let first_holder = self.origin.placement.iterate_peers().next();
        let is_beside_upload = self.origin.root.is_none()
            && (self.scope == Scope::Wan || first_holder.is_some_and(|peer| topology.is_local(peer)));
        for tracker in self.select_sources(&self.origin, |selector| selector.list_trackers(self.scope, self.pattern)) {
            let ids = objects.iter().map(|object| object.id).collect();
            let Self { scope, pattern, is_proxy, .. } = *self;
            let (file_key, load) = (self.origin.file_key, self.block_service.downloads.reply_limiter.get_bulk_load());
            let request = LocateRequest { file_key, scope, pattern, is_proxy, is_beside_upload, load, ids };
            let reply = pin!(self.block_service.call_peer(tracker, request, self.timeout / 2));
            let failure = pin!(self.block_service.wait_until_unresponsive(tracker, self.tolerance));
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
            for holder in self.block_service.list_confirmed_holders(origin.file_key, root) {
                origin.placement.add_stripes(holder.peer, holder.stripes);
            }
        }
        self.select_sources(&origin, |selector| {
            let mut batches: Vec<Batch> = Vec::new();
            for (index, object) in objects.iter().enumerate() {
                let neighbors = ancestors.get(index).map_or(&[][..], Vec::as_slice);
                let sources = self.list_sources(selector, object.id, ticket, neighbors);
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
        neighbors: &[PeerId],
    ) -> Vec<Source> {
        let neighbors = neighbors.iter().copied().take(MAX_ANCESTORS);
        let responsive = neighbors.filter(|&peer| !self.block_service.is_suspect(peer, self.tolerance));
        let mut sources: Vec<Source> = responsive.map(|peer| Source::Neighbor(peer, ticket)).collect();
        match self.scope {
            Scope::Lan => {
                let mut gateways = selector.list_gateways(id);
                if gateways.is_empty() && selector.topology.is_server(selector.topology.local_peer) {
                    // This peer is the gateway, so its neighbors get the object from it.
                    sources.clear();
                }
                if gateways.is_empty() {
                    gateways.extend(self.block_service.find_gateway_laptop(self.origin.file_key));
                }
                sources.extend(gateways.into_iter().map(Source::Gateway));
                sources.push(Source::OtherSites);
            }
            Scope::Wan => {
                // The index and the small changes of a large file are pushed to the same servers as a small file.
                if self.is_small_read || self.priority == Priority::Interactive && !self.is_for_holder {
                    sources.extend(selector.find_substitute().map(Source::Holder));
                }
                let holders = selector.list_holders(id, self.is_page, self.pattern);
                let copies = self.origin.root.map(|root| self.block_service.list_site_copies(root, id, self.is_page));
                let is_responsive = |peer: &PeerId| !self.block_service.is_suspect(*peer, self.tolerance);
                sources.extend(copies.into_iter().flatten().filter(is_responsive).map(Source::Holder));
                if (self.pattern == Pattern::Forest || self.is_small_read)
                    && !holders.first().is_some_and(|&peer| selector.topology.is_local(peer))
                {
                    sources.extend(selector.find_upstream_server().map(Source::Upstream));
                }
                sources.extend(holders.into_iter().map(Source::Holder));
            }
        }
        sources
    }

    /// Returns the peer through which `id` enters this site, unless that is this one, and the holder that supplies it.
    pub(super) fn find_first_sources(&self, id: ObjectId) -> [Option<PeerId>; 2] {
        self.select_sources(&self.origin, |selector| {
            let gateway = selector.list_gateways(id).first().copied();
            let gateway = gateway.or_else(|| self.block_service.find_gateway_laptop(self.origin.file_key));
            [gateway, selector.list_holders(id, false, self.pattern).first().copied()]
        })
    }

    fn select_sources<T>(&self, origin: &Origin, select: impl FnOnce(&SourceSelector) -> T) -> T {
        let get_health = |server| self.block_service.get_health(server, self.tolerance);
        let get_link_rate = |server| self.block_service.environment.transport.get_site_link_rate(server);
        select(&SourceSelector {
            topology: &self.block_service.get_topology(),
            origin,
            get_health: &get_health,
            get_link_rate: &get_link_rate,
        })
    }
}

impl BlockService {
    /// Returns the laptop through which the content of `file_key` enters a site without a server, unless that is
    /// this peer.
    pub(crate) fn find_gateway_laptop(&self, file_key: FileKey) -> Option<PeerId> {
        let laptops = self.environment.transport.list_gateway_laptops().into_iter();
        let gateway = laptops.max_by_key(|laptop| compute_rendezvous_weight(&file_key, laptop));
        gateway.filter(|&laptop| laptop != self.environment.peer_id)
    }
}

struct Batch {
    sources: Vec<Source>,
    ids: Vec<ObjectId>,
    length: u32,
}
