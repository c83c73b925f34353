//! The transport's public interface and shared state.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use event_listener::Event;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use meshdrive_core::codec::encode;
use meshdrive_core::environment::{
    Handler, HandlerError, METHODS, Method, MethodDeclaration, Priority, Transport, TransportError, UplinkState,
    wait_until,
};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::Identity;
use meshdrive_core::topology::{Topology, Visits};
use meshdrive_platform::task_gate::{check_disk_backlog, run_gated_task};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock, RwLockUpgradableReadGuard};
use prometheus_client::registry::Registry;
use quinn::Side;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::congestion::CongestionControl;
use crate::dial_window::DialWindow;
use crate::endpoint::Endpoint;
use crate::guest::{GuestHandler, MAX_GUEST_REQUEST_COUNT};
use crate::ip::{canonicalize_address, is_private_ip};
use crate::link::{Link, ROUTE_TIMEOUT};
use crate::metrics::Metrics;
use crate::neighbor::{NOTIFICATION_BUDGET_BYTES, Neighbor};
use crate::outbound::Reply;
use crate::payload::{Payload, PayloadIo, RateLimits};
use crate::relay_tags::check_tag;
use crate::routing::Message;
use crate::topology::{MAX_RELAY_COUNT, RoutingTable};
use crate::wire::{Envelope, Failure, MAX_MESSAGE_BYTES, ReplyHeader, check_length};
use crate::{LocalRequest, Network};

/// A notification counts as at least this long, so that at most 8,192 are queued for one peer.
const MIN_NOTIFICATION_COST: usize = 4 << 10;
/// A notification is dropped after this time. The largest message takes 45 s on a geostationary uplink.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Bulk notifications are speculative. Behind a longer queue to a slow site they would arrive too late to be of use.
const MAX_BULK_NOTIFICATION_BACKLOG: Duration = Duration::from_millis(250);
/// A shorter stall is usually a scheduling delay, and no reason for a caller to prefer another peer.
const MIN_REPORTED_STALL: Duration = Duration::from_millis(40);
/// Bounds the round trip that a relay reports, because callers compute timeouts from it.
const MAX_REPORTED_ROUND_TRIP: Duration = Duration::from_secs(10);

/// The local settings of a [`Network`].
#[derive(Clone, Copy, Debug)]
pub struct NetworkOptions {
    /// The UDP address for all connections, inbound and outbound.
    pub listen: SocketAddr,
    /// Bytes per second to all other peers together, relayed messages included.
    pub upload_limit: Option<u64>,
    /// Bytes per second from all other peers together, relayed messages included.
    pub download_limit: Option<u64>,
    /// Whether the two limits leave out the peers on this peer's LAN.
    pub limits_only_wan: bool,
}

impl Network {
    /// Binds the socket and starts connecting to the peers in `roster`. It must be called inside a Tokio runtime.
    pub fn bind(
        options: NetworkOptions,
        identity: Arc<Identity>,
        peer_id: PeerId,
        roster: Arc<Roster>,
    ) -> io::Result<Arc<Self>> {
        Self::bind_with_congestion_control(options, &identity, peer_id, roster, CongestionControl::default())
    }

    /// Like [`Network::bind`], with a choice of congestion control.
    pub fn bind_with_congestion_control(
        options: NetworkOptions,
        identity: &Identity,
        peer_id: PeerId,
        roster: Arc<Roster>,
        congestion_control: CongestionControl,
    ) -> io::Result<Arc<Self>> {
        let endpoint = Endpoint::bind(options.listen, identity, roster.drive_id, congestion_control)?;
        endpoint.start_listening();
        let metrics = Metrics::default();
        let NetworkOptions { upload_limit, download_limit, limits_only_wan, .. } = options;
        let network = Arc::new_cyclic(|weak_self| Self {
            local_id: peer_id,
            start_time: Instant::now(),
            endpoint,
            key_agreement: identity.derive_key_agreement(),
            address_database: OnceLock::new(),
            dial_window: DialWindow::default(),
            median_delay: Default::default(),
            wan_traffic: Mutex::default(),
            payload_io: PayloadIo::new(RateLimits { upload_limit, download_limit, limits_only_wan }, metrics.clone()),
            metrics,
            link_changes: Event::new(),
            maintained_peers: Mutex::default(),
            gateways: Mutex::default(),
            visit_candidates: Mutex::default(),
            removal_reporter: Mutex::default(),
            guest_handlers: RwLock::default(),
            guest_links: Mutex::default(),
            guest_request_slots: Semaphore::new(MAX_GUEST_REQUEST_COUNT),
            batcher: Mutex::default(),
            handlers: RwLock::default(),
            topology: RwLock::new(Arc::new(RoutingTable::new(Topology::new(roster, peer_id)))),
            topology_changes: Event::new(),
            neighbors: Mutex::default(),
            relayed_round_trips: Mutex::default(),
            runtime: Handle::current(),
            shutdown: CancellationToken::new(),
            weak_self: weak_self.clone(),
        });
        network.spawn_task(network.clone().accept_connections());
        network.spawn_task(network.clone().maintain_connections());
        network.spawn_task(network.clone().send_uplink_reports());
        network.spawn_task(network.clone().probe_site_link());
        network.spawn_task(network.clone().track_visits());
        Ok(network)
    }

    /// Adopts `roster` unless it is older than the current one: connects to new servers and disconnects removed peers.
    pub fn set_roster(&self, roster: Arc<Roster>) {
        self.update_topology(|old| (roster.version >= old.roster.version).then(|| (roster, old.visits.clone())));
    }

    /// Replaces the roster and the visits by the result of `update`, if it has one.
    pub(crate) fn update_topology(&self, update: impl FnOnce(&Topology) -> Option<(Arc<Roster>, Visits)>) {
        let table = self.topology.upgradable_read();
        let Some((roster, visits)) = update(&table) else { return };
        let new_table = Arc::new(RoutingTable::new(Topology::with_visits(roster, self.local_id, visits)));
        *RwLockUpgradableReadGuard::upgrade(table) = new_table;
        self.topology_changes.notify(usize::MAX);
        self.link_changes.notify(usize::MAX);
    }

    /// Installs the handler of `method` for [`crate::call_as_guest`] and for peers whose key is not in the roster.
    pub fn register_guest_handler(&self, method: Method, handler: GuestHandler) {
        self.guest_handlers.write().insert(method, handler);
    }

    /// Adds the transport's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register_all(registry);
    }

    /// Returns the current rate limits.
    pub fn get_rate_limits(&self) -> RateLimits {
        self.payload_io.get_limits()
    }

    /// Replaces the rate limits, also for the transfers in progress.
    pub fn set_rate_limits(&self, limits: RateLimits) {
        self.payload_io.set_limits(limits);
        self.link_changes.notify(usize::MAX);
    }

    /// Returns the address of the socket.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.endpoint.quic.local_addr()
    }

    /// Returns, in ascending order, the peers with a direct connection that is not known to be stalled.
    pub fn list_connected_peers(&self) -> Vec<PeerId> {
        let neighbors = self.neighbors.lock();
        let connected = neighbors.iter().filter(|(_, neighbor)| neighbor.get_usable_link(Duration::ZERO).is_some());
        let mut peers: Vec<_> = connected.map(|(peer, _)| *peer).collect();
        peers.sort_unstable();
        peers
    }

    /// Returns whether a server has acknowledged a packet of the last `duration`, however late it answers requests.
    pub fn has_server_contact(&self, duration: Duration) -> bool {
        let topology = self.get_topology();
        self.list_links().iter().any(|(peer, link)| topology.is_server(*peer) && link.has_recent_ack(duration))
    }

    /// Returns why the last dial of `peer`, or the last connection to it, failed. It is `None` while there is a connection.
    pub fn get_connection_error(&self, peer: PeerId) -> Option<String> {
        let neighbors = self.neighbors.lock();
        neighbors.get(&peer).filter(|neighbor| neighbor.get_best_link().is_none())?.last_error.clone()
    }

    /// Returns the server that most recently closed a connection because this peer was removed, once one has.
    pub async fn wait_for_removal_report(&self) -> PeerId {
        wait_until(&self.link_changes, || *self.removal_reporter.lock()).await
    }

    /// Closes all connections, cancels running handlers and drops the registered ones. Later calls fail.
    pub async fn close(&self) {
        self.endpoint.close().await;
        self.shutdown.cancel();
        // Taken first, because dropping a handler may drop a service that calls back into this network.
        let handlers = std::mem::take(&mut *self.handlers.write());
        let guest_handlers = std::mem::take(&mut *self.guest_handlers.write());
        drop((handlers, guest_handlers));
        self.neighbors.lock().clear();
    }

    /// Runs `task` until it completes or the network closes.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(Box::pin(task)));
    }

    pub(crate) fn get_topology(&self) -> Arc<RoutingTable> {
        self.topology.read().clone()
    }

    /// Evaluates `condition` now and after each roster change, until it returns a value.
    pub(crate) async fn wait_for_topology<T>(&self, condition: impl Fn(&RoutingTable) -> Option<T>) -> T {
        wait_until(&self.topology_changes, || condition(&self.get_topology())).await
    }

    /// Locks the state of `peer`, which must be in the roster. One lock covers all neighbors.
    pub(crate) fn lock_neighbor(&self, peer: PeerId) -> MappedMutexGuard<'_, Neighbor> {
        let preferred_side = if self.local_id < peer { Side::Client } else { Side::Server };
        MutexGuard::map(self.neighbors.lock(), |neighbors| {
            neighbors.entry(peer).or_insert_with(|| Neighbor::new(preferred_side, self.start_time))
        })
    }

    pub(crate) fn list_links(&self) -> Vec<(PeerId, Arc<Link>)> {
        let neighbors = self.neighbors.lock();
        neighbors
            .iter()
            .flat_map(|(&peer, neighbor)| neighbor.links.iter().map(move |link| (peer, link.clone())))
            .collect()
    }

    pub(crate) fn record_relayed_reply(&self, destination: PeerId, relay: PeerId, header: &ReplyHeader) {
        if let Some(peer) = self.get_topology().roster.get_peer(destination) {
            self.relayed_round_trips.lock().insert(peer.site, header.round_trip.min(MAX_REPORTED_ROUND_TRIP));
        }
        let mut neighbor = self.lock_neighbor(destination);
        neighbor.record_working_relay(relay);
        neighbor.observed_address = header.observed_address.map(canonicalize_address);
    }

    /// Refuses `sender` if `method` is one of the transport's own, and is not open to it.
    pub(crate) fn check_own_method(&self, sender: PeerId, method: Method) -> Result<(), Failure> {
        let mut own_methods = METHODS.iter().take_while(|row| row.method <= Method::SEND_BATCH);
        match own_methods.find(|row| row.method == method) {
            Some(&MethodDeclaration { name, senders, .. })
                if !senders.contains(&self.get_topology().roster, sender) =>
            {
                Err(Failure::from_refusal(HandlerError::Forbidden { sender, method_name: name, senders }))
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn run_handler(&self, origin: PeerId, method: Method, payload: Bytes) -> Result<Bytes, Failure> {
        self.check_own_method(origin, method)?;
        match method {
            Method::ANNOUNCE_LINK => return self.handle_measurement(origin, &payload).map(|()| Bytes::new()),
            Method::GET_LINK_RATES => return Ok(encode(&self.get_link_rates()).into()),
            Method::GET_ADDRESSES => return Ok(encode(&self.list_interface_addresses()).into()),
            Method::FIND_SERVERS => return Ok(encode(&self.list_servers_near(origin)).into()),
            Method::DECLARE_VISIT => return self.handle_visit(origin, &payload).map(|()| Bytes::new()),
            _ => {}
        }
        let handler = self.handlers.read().get(&method).cloned();
        let handler = handler.ok_or_else(|| {
            Failure::Refused(format!(
                "it has no handler for method {}; it may be starting, or run an older release",
                method.0
            ))
        })?;
        check_disk_backlog().map_err(Failure::from_refusal)?;
        // A handler may use the disk before it returns its future.
        let length = payload.len();
        let reply = run_gated_task(async { handler(origin, payload).await }).await.map_err(Failure::from_refusal)?;
        let (peer, method, reply_length) = (self.local_id.0, method.0, reply.len());
        tracing::trace!(target: "meshdrive_messages", origin = origin.0, peer, method, length, reply_length, "handled");
        Ok(reply)
    }

    /// Reserves space for a notification in the queue to `peer`, unless the queue is full.
    fn admit_notification(&self, peer: PeerId, priority: Priority, length: usize) -> Option<OwnedSemaphorePermit> {
        let topology = self.get_topology();
        let budget = self.lock_neighbor(topology.roster.get_peer(peer)?.id).notification_budget.clone();
        let (path, queued_bytes) =
            (topology.get_path_profile(peer), NOTIFICATION_BUDGET_BYTES - budget.available_permits());
        let slow_rate =
            self.get_site_link_rate(peer).or(path.has_slow_return_path.then_some(path.nominal_bytes_per_second));
        let backlog =
            slow_rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(queued_bytes as f64 / rate.max(1) as f64));
        if priority == Priority::Bulk && backlog > MAX_BULK_NOTIFICATION_BACKLOG {
            return None;
        }
        budget.try_acquire_many_owned(length.max(MIN_NOTIFICATION_COST).try_into().ok()?).ok()
    }

    fn clone_arc(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("a network exists only inside the Arc that `bind` returns")
    }

    /// Sends a message that originates here. Dropping the future cancels it.
    async fn send_request(self: Arc<Self>, request: LocalRequest) -> Result<Bytes, Failure> {
        let LocalRequest { destination, method, priority, successor_count, expects_reply, payload } = request;
        check_length(payload.len(), MAX_MESSAGE_BYTES)?;
        if destination == self.local_id {
            return self.run_handler(destination, method, payload).await;
        }
        let envelope = Envelope::new(self.local_id, destination, MAX_RELAY_COUNT);
        let payload = Payload::Complete(payload);
        let message =
            Message { envelope, previous_hop: None, method, priority, successor_count, expects_reply, payload };
        let network = &self;
        let read_reply = |mut reply: Reply| async move {
            let Reply { stream: Some(stream), header, request_tag, link, .. } = &mut reply else {
                return Ok(Bytes::new());
            };
            let payload = network.payload_io.read_reply(destination, link, stream, priority, header.length).await?;
            if let Some(request_tag) = request_tag.filter(|_| expects_reply) {
                check_tag(header.tag, network.compute_reply_tag(destination, request_tag, &payload)?)?;
            }
            Ok(payload)
        };
        self.deliver_message(&message, read_reply).await
    }

    /// Like `send_request`, but the request outlives the future: a local one until its handler returns, and a remote
    /// one for long enough to find a route.
    async fn send_detached_request(self: Arc<Self>, request: LocalRequest) -> Result<Bytes, Failure> {
        let (mut sender, receiver) = oneshot::channel();
        let is_remote = request.destination != self.local_id;
        let network = self.clone();
        self.spawn_task(async move {
            tokio::select! {
                biased;
                result = network.send_request(request) => drop(sender.send(result)),
                () = sender.closed().then(|()| sleep(ROUTE_TIMEOUT)), if is_remote => {}
            }
        });
        receiver.await.unwrap_or_else(|_| Err(Failure::from_refusal("the local peer is shutting down")))
    }

    fn call_peer(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        successor_count: Option<u8>,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        let request =
            LocalRequest { destination: peer, method, priority, successor_count, expects_reply: true, payload };
        let convert_failure = move |failure: Failure| TransportError::Unreachable { peer, reason: failure.to_string() };
        self.clone_arc().send_call(request).map_err(convert_failure).boxed()
    }

    /// Sends `request` on a stream of its own, and returns the reply.
    pub(crate) fn send_single_call(
        self: Arc<Self>,
        request: LocalRequest,
    ) -> BoxFuture<'static, Result<Bytes, Failure>> {
        if request.priority == Priority::Control || request.destination == self.local_id {
            self.send_detached_request(request).boxed()
        } else {
            self.send_request(request).boxed()
        }
    }

    /// Delivers `request` in the background, or drops it and calls `on_failure`.
    pub(crate) fn send_notification(
        &self,
        request: LocalRequest,
        on_failure: impl FnOnce(&Self, Failure) + Send + 'static,
    ) {
        let Some(reservation) = self.admit_notification(request.destination, request.priority, request.payload.len())
        else {
            self.metrics.dropped_notifications.inc();
            return on_failure(self, Failure::from_refusal("the queue to it is full"));
        };
        let network = self.clone_arc();
        // A local handler runs to completion.
        let time_limit = if request.destination == self.local_id { Duration::MAX } else { NOTIFICATION_TIMEOUT };
        self.spawn_task(async move {
            let result = timeout(time_limit, network.clone().send_request(request)).await;
            if let Err(failure) = result.map_err(Failure::from_route_error).flatten() {
                network.metrics.dropped_notifications.inc();
                on_failure(&network, failure);
            }
            drop(reservation);
        });
    }
}

impl Transport for Network {
    fn call(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        self.call_peer(peer, method, priority, None, payload)
    }

    fn call_chain(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        successor_count: u8,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        self.call_peer(peer, method, priority, Some(successor_count), payload)
    }

    fn notify(&self, peer: PeerId, method: Method, priority: Priority, payload: Bytes) {
        let request =
            LocalRequest { destination: peer, method, priority, successor_count: None, expects_reply: false, payload };
        if !self.clone_arc().try_batch_notification(&request) {
            self.send_notification(request, |_, _| ());
        }
    }

    fn register_handler(&self, method: Method, handler: Handler) {
        self.handlers.write().insert(method, handler);
    }

    fn get_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        if peer == self.local_id {
            return Some(Duration::ZERO);
        }
        let site = self.get_topology().roster.get_peer(peer)?.site;
        let link = self.lock_neighbor(peer).get_best_link().cloned();
        let round_trip =
            link.map(|link| link.get_round_trip()).or_else(|| self.relayed_round_trips.lock().get(&site).copied())?;
        // Callers derive their resends, pings and hedges from it, all of which would sustain an overload.
        Some(round_trip + self.endpoint.ack_margin.get_overload_delay())
    }

    fn get_min_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        let link = self.neighbors.lock().get(&peer).and_then(Neighbor::get_best_link).cloned();
        link.map(|link| link.connection.min_rtt()).or_else(|| {
            Some(self.get_round_trip_time(peer)?.saturating_sub(self.endpoint.ack_margin.get_overload_delay()))
        })
    }

    fn get_visits(&self) -> Visits {
        self.topology.read().visits.clone()
    }

    fn list_gateway_laptops(&self) -> Vec<PeerId> {
        self.list_responsive_candidates()
    }

    fn list_lan_addresses(&self, server: PeerId) -> Vec<SocketAddr> {
        let mut addresses = match server == self.local_id {
            true => self.list_interface_addresses(),
            false => Vec::from_iter(self.get_link_address(server)),
        };
        addresses.retain(|address| is_private_ip(address.ip()));
        addresses
    }

    fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        self.payload_io.get_reply_idle_time(peer)
    }

    fn get_common_delay(&self) -> Duration {
        self.get_median_delay()
    }

    fn is_unresponsive(&self, peer: PeerId) -> bool {
        let tolerance = MIN_REPORTED_STALL + self.endpoint.ack_margin.get_duplication_delay();
        let is_stalled = self
            .neighbors
            .lock()
            .get(&peer)
            .and_then(Neighbor::get_best_link)
            .is_some_and(|link| link.is_stalled(tolerance));
        is_stalled || self.has_slow_link(peer)
    }

    fn get_site_link_rate(&self, peer: PeerId) -> Option<u64> {
        self.payload_io.uplink.site_rates.get_rate(self.get_topology().roster.get_peer(peer)?.site)
    }

    fn get_site_uplink_rate(&self) -> Option<u64> {
        let topology = self.get_topology();
        Some(self.payload_io.uplink.get_site_rate(topology.roster.get_site(topology.get_local_peer()?).link))
    }

    fn get_uplink_state(&self) -> Option<UplinkState> {
        let topology = self.get_topology();
        Some(self.payload_io.uplink.get_state(topology.roster.get_site(topology.get_local_peer()?).link))
    }
}
