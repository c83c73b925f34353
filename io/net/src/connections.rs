//! The life cycle of connections: dialing, accepting, keep-alives and closing.

use std::collections::HashSet;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::PeerId;
use quinn::{ConnectionError, Side};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Network;
use crate::addresses::{race_dials, resolve_address};
use crate::dial_window::MAX_DIAL_TIMEOUT;
use crate::guest::{GUEST_CONNECTION_TIMEOUT, is_guest_call};
use crate::link::{Link, LinkProtocol};
use crate::topology::RoutingTable;
use crate::tunnel::DialTarget;
use crate::wire::CloseCode;

/// Two periods fit in the 30 s after which some carrier NATs forget a flow.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(10);
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Above this many handshakes a dialer must first prove its address. That discards stale and spoofed dials cheaply.
const MAX_UNVALIDATED_HANDSHAKE_COUNT: usize = 128;
/// After a stall this long a new connection is dialed, because QUIC's retransmissions back off exponentially.
const REDIAL_STALL_TIME: Duration = Duration::from_secs(1);
/// A laptop adds remote gateways until this many respond, so two failures leave it a warm connection.
const MIN_GATEWAY_COUNT: usize = 3;
/// How often missing connections are reviewed, and how long a laptop waits for a gateway before it adds another.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(500);
const MEMBER_SERVER_NAME: &str = "peer";

impl Network {
    pub(crate) async fn accept_connections(self: Arc<Self>) {
        let handshake_slots = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        while let Some(incoming) = self.endpoint.quic.accept().await {
            let handshake_count = MAX_HANDSHAKE_COUNT - handshake_slots.available_permits();
            if handshake_count >= MAX_UNVALIDATED_HANDSHAKE_COUNT && incoming.may_retry() {
                _ = incoming.retry();
                continue;
            }
            // Dropping `incoming` refuses it.
            let Ok(slot) = handshake_slots.clone().try_acquire_owned() else { continue };
            let network = self.clone();
            self.spawn_task(async move {
                let address = incoming.remote_address();
                network
                    .complete_handshake(address, network.endpoint.accept_connection(incoming, LinkProtocol::Udp))
                    .await;
                drop(slot);
            });
        }
    }

    /// Serves the inbound connection from `address`, if `handshake` succeeds in time.
    pub(crate) async fn complete_handshake(
        self: &Arc<Self>,
        address: SocketAddr,
        handshake: impl Future<Output = io::Result<Link>>,
    ) {
        match timeout(MAX_DIAL_TIMEOUT, handshake).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(link) => self.start_link(link),
            Err(error) => tracing::debug!(%address, %error, "an inbound handshake failed"),
        }
    }

    /// Keeps a server connected to every server that it can dial, and a laptop to its gateways of any kind and its
    /// standby relay servers.
    pub(crate) async fn maintain_connections(self: Arc<Self>) {
        loop {
            let link_change = self.link_changes.listen();
            let topology = self.get_topology();
            let peers = if topology.is_local_server() {
                topology.list_dialable_servers()
            } else {
                let gateways = self.choose_gateways(&topology);
                self.gateways.lock().clone_from(&gateways);
                let laptops = self.list_responsive_candidates().into_iter().filter(|&id| id != self.local_id);
                gateways.into_iter().chain(topology.list_standby_relay_servers()).chain(laptops).collect()
            };
            *self.maintained_peers.lock() = HashSet::from_iter(peers.iter().copied());
            let mut is_complete = true;
            // A handshake and its search for the path MTU would wait in the same queue, and lengthen it.
            let stall_tolerance = REDIAL_STALL_TIME
                + self.endpoint.ack_margin.get_duplication_delay().max(self.get_congestion_allowance());
            for peer in peers.into_iter().filter(|peer| !self.has_usable_link(*peer, stall_tolerance)) {
                self.start_dial(peer, false);
                is_complete = false;
            }
            if is_complete && !self.has_stalled_link() {
                link_change.await;
            } else {
                _ = timeout(EVALUATION_INTERVAL, link_change).await;
            }
        }
    }

    fn choose_gateways(&self, topology: &RoutingTable) -> Vec<PeerId> {
        let is_responsive = |gateway: &PeerId| self.has_usable_link(*gateway, EVALUATION_INTERVAL);
        let is_starting = self.start_time.elapsed() < EVALUATION_INTERVAL;
        let mut gateways = topology.list_home_gateways(self.local_id);
        let is_short = |gateways: &[PeerId]| {
            gateways.iter().filter(|gateway| is_starting || is_responsive(gateway)).count() < MIN_GATEWAY_COUNT
        };
        for remote_gateway in topology.list_remote_gateways(self.local_id) {
            if is_short(&gateways) {
                gateways.push(remote_gateway);
            }
        }
        // A relay server may be down, or behind a NAT that nobody declared. So the other relay servers are tried in
        // turn.
        let other_relay_servers = topology.list_other_relay_servers(self.local_id);
        for &relay_server in other_relay_servers.iter().filter(|relay_server| is_responsive(relay_server)) {
            if is_short(&gateways) {
                gateways.push(relay_server);
            }
        }
        if is_short(&gateways) {
            let first_index = self.start_time.elapsed().as_secs() as usize * MIN_GATEWAY_COUNT;
            let relay_servers = other_relay_servers.iter().cycle().skip(first_index % other_relay_servers.len().max(1));
            gateways.extend(
                relay_servers
                    .take(other_relay_servers.len().min(MIN_GATEWAY_COUNT))
                    .filter(|relay_server| !is_responsive(relay_server)),
            );
        }
        gateways.extend(topology.list_visited_gateways());
        if gateways.is_empty() || !(is_starting || gateways.iter().any(is_responsive)) {
            // The roster may be so old that all its gateways are gone. Any other server can supply a newer one.
            let servers = topology.list_dialable_servers();
            let index = self.start_time.elapsed().as_secs() as usize % servers.len().max(1);
            gateways.extend(servers.iter().copied().find(is_responsive).or(servers.get(index).copied()));
        }
        gateways
    }

    pub(crate) fn has_usable_link(&self, peer: PeerId, stall_tolerance: Duration) -> bool {
        self.lock_neighbor(peer).get_usable_link(stall_tolerance).is_some()
    }

    fn has_stalled_link(&self) -> bool {
        self.maintained_peers.lock().iter().any(|peer| !self.has_usable_link(*peer, Duration::ZERO))
    }

    /// Dials `peer` once in the background, after its backoff, unless a dial is in progress.
    pub(crate) fn start_dial(self: &Arc<Self>, peer: PeerId, is_on_demand: bool) {
        let Some(dial_time) = self.lock_neighbor(peer).begin_dial(is_on_demand) else { return };
        let network = self.clone();
        self.spawn_task(async move {
            let is_connected = || network.has_usable_link(peer, Duration::ZERO).then_some(());
            let may_tunnel = || network.get_topology().is_server(peer) && !network.has_udp_route();
            let admission = async {
                if Instant::now() < dial_time {
                    sleep_until(dial_time).await;
                }
                if is_on_demand { None } else { Some(network.dial_window.acquire_slot().await) }
            };
            tokio::select! {
                biased;
                () = wait_until(&network.link_changes, is_connected) => {}
                // A dial that has begun is completed, since the remote peer may already be using the connection.
                slot = admission => tokio::select! {
                    () = network.dial_peer(peer, may_tunnel) => {}
                    () = network.expire_dial_slot(peer, slot).then(|()| pending()) => {}
                },
            }
            network.lock_neighbor(peer).finish_dial();
            network.link_changes.notify(usize::MAX);
        });
    }

    /// Frees `slot` at its timeout, and lets the requests that wait for the dial use relays.
    async fn expire_dial_slot(&self, peer: PeerId, slot: Option<SemaphorePermit<'_>>) {
        self.dial_window.wait_for_slot_timeout().await;
        drop(slot);
        if std::mem::take(&mut self.lock_neighbor(peer).is_untried) {
            self.link_changes.notify(usize::MAX);
        }
    }

    pub(crate) async fn dial_peer(self: &Arc<Self>, id: PeerId, may_tunnel: impl Fn() -> bool + Copy) {
        let Some(peer) = self.get_topology().roster.get_peer(id).cloned() else { return };
        self.metrics.dials.inc();
        let is_nearby = self.get_topology().is_local(id) || self.visit_candidates.lock().contains(&id);
        let known_addresses = self.list_known_addresses(&peer, is_nearby || self.gateways.lock().contains(&id));
        let queries = stream::iter(is_nearby.then_some(id)).then(|id| self.query_addresses(id).map(Ok));
        let dial_address = |address| {
            let target = DialTarget {
                advertised_address: &peer.address,
                address,
                public_key: peer.public_key,
                server_name: MEMBER_SERVER_NAME,
            };
            self.endpoint.dial_with_fallback(target, may_tunnel)
        };
        match race_dials(
            stream::select(resolve_address(&peer.address), queries),
            &known_addresses,
            self.dial_window.wait_for_dial_timeout(),
            dial_address,
        )
        .await
        {
            Ok(link) => self.start_link(link),
            Err(error) => {
                tracing::debug!(peer = peer.name, address = peer.address, %error, "a dial failed");
                self.lock_neighbor(id).record_dial_error(format!("cannot dial {}: {error}", peer.address));
            }
        }
    }

    /// Serves a new connection until it ends. It is a route from the moment that the roster lists its key.
    fn start_link(self: &Arc<Self>, link: Link) {
        let (network, link) = (self.clone(), Arc::new(link));
        let is_guest_call = is_guest_call(&link);
        let mut peer = if is_guest_call { None } else { self.register_link(&self.get_topology(), &link) };
        self.spawn_task(async move {
            let supervision = async {
                if peer.is_none() {
                    peer = network.wait_for_enrolment(&link, is_guest_call).await;
                }
                link.close(match peer {
                    Some(peer) => network.monitor_link(peer, &link).await,
                    None => CloseCode::GuestLimit,
                });
                link.connection.closed().await
            };
            let error = tokio::select! {
                error = supervision => error,
                error = network.serve_streams(&link, is_guest_call) => error,
            };
            if let Some(peer) = peer {
                network.unregister_link(peer, &link, &error);
            }
        });
    }

    fn register_link(&self, topology: &RoutingTable, link: &Arc<Link>) -> Option<PeerId> {
        let peer = topology.find_peer(&link.remote_key)?;
        link.apply_member_limits(topology.get_path_profile(peer.id), &self.payload_io.uplink);
        self.store_last_address(peer, link);
        self.lock_neighbor(peer.id).add_link(link.clone());
        self.dial_window.round_trips.record_sample(link.connection.rtt());
        self.metrics.connections.inc();
        self.link_changes.notify(usize::MAX);
        Some(peer.id)
    }

    fn unregister_link(&self, peer: PeerId, link: &Arc<Link>, error: &ConnectionError) {
        tracing::debug!(%peer, %error, "a connection ended");
        self.count_traffic(peer, link);
        self.lock_neighbor(peer).remove_link(link, error);
        if self.lock_neighbor(peer).get_best_link().is_none() {
            self.set_visit(peer, None);
        }
        if CloseCode::Removed.is_cause_of(error)
            && self.get_topology().roster.iterate_servers().any(|server| server.id == peer)
        {
            *self.removal_reporter.lock() = Some(peer);
        }
        self.metrics.connections.dec();
        self.link_changes.notify(usize::MAX);
    }

    /// Registers a guest's link once the roster lists its key. Returns `None` after the time limit for guests.
    async fn wait_for_enrolment(&self, link: &Arc<Link>, is_guest_call: bool) -> Option<PeerId> {
        let _slot = self.admit_guest(link);
        let enrolment =
            self.wait_for_topology(|topology| if is_guest_call { None } else { self.register_link(topology, link) });
        timeout(GUEST_CONNECTION_TIMEOUT, enrolment).await.ok()
    }

    /// Probes `link` on request and keeps it alive. Returns when it should be closed.
    async fn monitor_link(self: &Arc<Self>, peer: PeerId, link: &Arc<Link>) -> CloseCode {
        let is_dialed_tunnel = link.link_protocol == LinkProtocol::Tls && link.connection.side() == Side::Client;
        let probing = async {
            loop {
                link.probe_requested.notified().await;
                self.lock_neighbor(peer).probe_spare_links(link);
                link.probe_until_acknowledged(&self.link_changes).await;
            }
        };
        tokio::select! {
            _ = self.wait_for_topology(|topology| topology.roster.get_peer(peer)?.removed_at) => CloseCode::Removed,
            () = self.keep_link_alive(peer, link) => CloseCode::Redundant,
            () = link.wait_for_black_hole() => CloseCode::BlackHole,
            code = probing => code,
            code = self.retry_udp(peer), if is_dialed_tunnel => code,
            code = self.follow_measurements(peer, link) => code,
            code = link.send_tail_probes(), if self.get_topology().is_radio_path(peer) => code,
        }
    }

    /// Returns when another link has replaced `link`. A link that neither end maintains ends by QUIC's idle timeout.
    async fn keep_link_alive(&self, peer: PeerId, link: &Arc<Link>) {
        let count_received_messages = || {
            let frames = link.connection.stats().frame_rx;
            frames.stream + frames.datagram
        };
        loop {
            let received_count = count_received_messages();
            sleep(KEEP_ALIVE_PERIOD).await;
            let is_best = self.lock_neighbor(peer).get_best_link().is_some_and(|best| Arc::ptr_eq(best, link));
            if !is_best && !link.is_in_use() {
                return;
            }
            let is_needed = link.is_in_use() || self.maintained_peers.lock().contains(&peer);
            if is_needed && count_received_messages() == received_count {
                link.probe_requested.notify_one();
            }
        }
    }
}
