//! Chooses the next hop of one request, and further ones when a hop stalls or fails.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Method, Priority, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::Peer;
use tokio::time::Instant;

use crate::Network;
use crate::link::{Link, ROUTE_TIMEOUT};
use crate::payload::Payload;
use crate::topology::{RelayCandidate, RoutingTable};
use crate::wire::{Envelope, Failure};

/// Nobody waits for one bulk message, so it is sent twice only after a stall that no scheduling delay explains.
pub(crate) const BULK_STALL_TOLERANCE: Duration = Duration::from_millis(500);
/// A longer payload costs more to send twice, so it tolerates a longer stall: 21 ms for 1 MiB.
const STALL_TOLERANCE_PER_BYTE: Duration = Duration::from_nanos(20);
/// The least tolerance of content whose duplicate would delay other saves: a fragment of long content, or any
/// content on an uplink with fewer bytes a second than `FAST_UPLINK_RATE`.
const COSTLY_STALL_TOLERANCE: Duration = Duration::from_millis(40);
const FAST_UPLINK_RATE: u64 = 30_000_000;
/// A payload of up to this length does not count as content, whatever its priority.
const MAX_UNSCHEDULED_BYTES: usize = 4 << 10;
/// Added for the link to the destination itself. It usually stalls because the destination is slow, and then no relay
/// helps.
const DIRECT_STALL_TOLERANCE: Duration = Duration::from_millis(100);
/// How long a request waits for a handshake on the LAN before it uses a relay.
const LAN_DIAL_TIMEOUT: Duration = Duration::from_millis(20);
/// The same for a bulk request. It is one of a whole window, whose replies would all load the relay's uplink.
const BULK_LAN_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the copies of one request when links fail repeatedly.
const MAX_ATTEMPT_COUNT: usize = 12;

/// A request or notification that this peer originates or relays.
pub(crate) struct Message {
    pub(crate) envelope: Envelope,
    /// `None` at the origin.
    pub(crate) previous_hop: Option<PeerId>,
    pub(crate) method: Method,
    pub(crate) priority: Priority,
    pub(crate) successor_count: Option<u8>,
    pub(crate) expects_reply: bool,
    pub(crate) payload: Payload,
}

#[derive(Clone)]
pub(crate) struct Route {
    pub(crate) next_hop: PeerId,
    pub(crate) link: Arc<Link>,
    /// How many further relays `next_hop` may use.
    pub(crate) relay_limit: u8,
    /// How long `link` may be stalled before the request also takes another route.
    pub(crate) stall_tolerance: Duration,
}

pub(crate) enum RouteChoice {
    Send(Route),
    /// No route is usable now. One may appear until this time.
    WaitUntil(Instant),
}

pub(crate) struct RouteSearch<'a> {
    network: &'a Arc<Network>,
    message: &'a Message,
    start: Instant,
    tried_links: Vec<Arc<Link>>,
    relay_failure_count: usize,
    last_failure: Option<Failure>,
    has_recorded_failure: bool,
}

impl<'a> RouteSearch<'a> {
    pub(crate) fn new(network: &'a Arc<Network>, message: &'a Message) -> Self {
        Self {
            network,
            message,
            start: Instant::now(),
            tried_links: Vec::new(),
            relay_failure_count: 0,
            last_failure: None,
            has_recorded_failure: false,
        }
    }

    /// Returns the best route that this search has not returned yet.
    pub(crate) fn choose_route(&mut self) -> Result<RouteChoice, Failure> {
        let topology = self.network.get_topology();
        let destination = match topology.roster.get_peer(self.message.envelope.destination) {
            None => return Err(Failure::Route(format!("it is not in roster version {}", topology.roster.version))),
            Some(peer) if peer.removed_at.is_some() => {
                return Err(Failure::from_refusal("it was removed from the drive"));
            }
            Some(peer) => peer,
        };
        if self.tried_links.len() == MAX_ATTEMPT_COUNT {
            return Ok(RouteChoice::WaitUntil(self.start));
        }
        let detour = self.claim_site_tunnel_route(&topology, destination).or_else(|| self.claim_paced_route(&topology));
        if let Some(route) = detour.or_else(|| self.claim_route(destination.id, 0)) {
            return Ok(RouteChoice::Send(route));
        }
        if let Some(deadline) = self.dial_on_demand(&topology, destination.id) {
            return Ok(RouteChoice::WaitUntil(deadline));
        }
        // A relay would double the cost of each request of a starting server, and may be starting too.
        if topology.is_local_server()
            && topology.is_dialable_server(destination)
            && self.network.lock_neighbor(destination.id).is_untried
            && !self.network.shutdown.is_cancelled()
        {
            return Ok(RouteChoice::WaitUntil(Instant::now() + ROUTE_TIMEOUT));
        }
        self.dial_past_remote_gateway(&topology, destination);
        let (relays, network) = (self.list_relays(&topology, destination), self.network);
        // The second pass takes a slow relay if no other is usable.
        let mut ranked_relays = relays.iter().filter(|relay| !network.has_slow_link(relay.server)).chain(&relays);
        if let Some(route) = ranked_relays.find_map(|relay| self.claim_route(relay.server, relay.relay_limit)) {
            return Ok(RouteChoice::Send(route));
        }
        let get_deadline = |peer| self.network.lock_neighbor(peer).get_route_deadline(self.start);
        let mut deadline = get_deadline(destination.id);
        if self.relay_failure_count == 0 {
            deadline = relays.iter().map(|relay| get_deadline(relay.server)).fold(deadline, Instant::max);
        } else if !std::mem::replace(&mut self.has_recorded_failure, true) {
            self.network.lock_neighbor(destination.id).record_failed_search();
        }
        Ok(RouteChoice::WaitUntil(deadline))
    }

    /// Returns the route to the next end of a site tunnel, if the message needs one and this is its first route.
    fn claim_site_tunnel_route(&mut self, topology: &RoutingTable, destination: &Peer) -> Option<Route> {
        let Message { envelope, previous_hop, priority, ref payload, .. } = *self.message;
        let relay_limit = envelope.relay_limit.checked_sub(1).filter(|_| self.tried_links.is_empty())?;
        let local = topology.get_local_peer()?;
        let is_crowded = || topology.is_local_server() && self.network.payload_io.uplink.record_short_request();
        let length = payload.get_length();
        for candidates in topology.site_tunnels.list_waypoints(local, destination, priority, length, is_crowded) {
            // The waypoint is behind the message if this peer or the previous hop is its best reachable candidate.
            let is_passed = |server| server == local.id || server == envelope.origin || Some(server) == previous_hop;
            for &server in candidates.iter().take_while(|&&server| !is_passed(server)) {
                if server == destination.id {
                    return None;
                }
                if !self.network.has_slow_link(server)
                    && let Some(route) = self.claim_route(server, relay_limit)
                {
                    return Some(route);
                }
            }
        }
        None
    }

    /// Returns a laptop's first route for content to another site. It passes a server on the LAN, which paces it with the
    /// site's other traffic, even if the destination is one of the laptop's own gateways.
    fn claim_paced_route(&mut self, topology: &RoutingTable) -> Option<Route> {
        let destination = self.message.envelope.destination;
        if !self.is_content()
            || !self.tried_links.is_empty()
            || topology.is_local_server()
            || topology.is_local(destination)
        {
            return None;
        }
        let relay = topology.list_laptop_relays(destination, &[]).into_iter().find(|relay| {
            let link = self.network.lock_neighbor(relay.server).get_usable_link(Duration::ZERO);
            link.is_some_and(|link| !link.get_path().is_wan()) && !self.network.has_slow_link(relay.server)
        })?;
        self.claim_route(relay.server, relay.relay_limit)
    }

    fn is_content(&self) -> bool {
        self.message.priority != Priority::Control && self.message.payload.get_length() > MAX_UNSCHEDULED_BYTES
    }

    fn get_stall_tolerance(&self, next_hop: PeerId) -> Duration {
        let length_tolerance = STALL_TOLERANCE_PER_BYTE * self.message.payload.get_length() as u32;
        let tolerance = match self.message.priority {
            Priority::Bulk => BULK_STALL_TOLERANCE,
            _ if next_hop == self.message.envelope.destination => length_tolerance + DIRECT_STALL_TOLERANCE,
            _ => length_tolerance,
        };
        let is_slow_uplink =
            || self.network.get_uplink_state().is_some_and(|uplink| uplink.bytes_per_second < FAST_UPLINK_RATE);
        let is_costly = self.is_content() && (self.message.priority == Priority::LongInteractive || is_slow_uplink());
        let tolerance = if is_costly { tolerance.max(COSTLY_STALL_TOLERANCE) } else { tolerance };
        tolerance + self.network.endpoint.ack_margin.get_duplication_delay()
    }

    fn claim_route(&mut self, next_hop: PeerId, relay_limit: u8) -> Option<Route> {
        let stall_tolerance = self.get_stall_tolerance(next_hop);
        let link = self.network.lock_neighbor(next_hop).get_usable_link(stall_tolerance)?;
        if self.tried_links.iter().any(|tried_link| Arc::ptr_eq(tried_link, &link)) {
            return None;
        }
        self.tried_links.push(link.clone());
        Some(Route { next_hop, link, relay_limit, stall_tolerance })
    }

    /// Dials a destination at the origin's own site. Returns a deadline while that dial is worth waiting for.
    fn dial_on_demand(&self, topology: &RoutingTable, destination: PeerId) -> Option<Instant> {
        let is_dialable = self.message.previous_hop.is_none() && topology.is_local(destination);
        if !is_dialable || self.network.lock_neighbor(destination).get_best_link().is_some() {
            return None;
        }
        self.network.start_dial(destination, true);
        let dial_start = self.network.lock_neighbor(destination).get_first_dial_start()?;
        let timeout = if self.message.priority == Priority::Bulk { BULK_LAN_DIAL_TIMEOUT } else { LAN_DIAL_TIMEOUT };
        Some(dial_start + timeout).filter(|deadline| Instant::now() < *deadline)
    }

    /// Dials a server at another site for a laptop that has no gateway on its LAN, because a gateway at a third site
    /// doubles the round trip. This request does not wait for the dial. A slow link keeps its few connections.
    fn dial_past_remote_gateway(&self, topology: &RoutingTable, destination: &Peer) {
        let is_on_lan = |&server: &PeerId| self.network.has_lan_link(server, Duration::ZERO);
        if !topology.is_local_server()
            && topology.is_dialable_server(destination)
            && !topology.is_radio_path(destination.id)
            && !topology.get_site_servers(topology.local_site).iter().any(is_on_lan)
            && self.network.lock_neighbor(destination.id).get_best_link().is_none()
        {
            self.network.start_dial(destination.id, false);
        }
    }

    fn list_relays(&self, topology: &RoutingTable, destination: &Peer) -> Vec<RelayCandidate> {
        let mut relays = if topology.is_local_server() {
            let neighbor = self.network.lock_neighbor(destination.id);
            let (last_relay, seed) = (neighbor.last_relay, neighbor.failed_search_count);
            let is_backing_off = Instant::now() < neighbor.relay_retry_time;
            // A shorter stall or a first dial must not move the traffic of a LAN to the site's link.
            let is_direct_path_down = !neighbor.is_untried && neighbor.get_usable_link(ROUTE_TIMEOUT).is_none();
            drop(neighbor);
            let relay_limit = if is_backing_off { 0 } else { self.message.envelope.relay_limit };
            topology.list_server_relays(destination, relay_limit, last_relay, seed, is_direct_path_down)
        } else {
            topology.list_laptop_relays(destination.id, &self.network.gateways.lock())
        };
        let origin = self.message.envelope.origin;
        let excluded = [topology.local_peer, destination.id, origin, self.message.previous_hop.unwrap_or(origin)];
        relays.retain(|relay| self.relay_failure_count < relay.max_failure_count && !excluded.contains(&relay.server));
        relays
    }

    pub(crate) fn record_failure(&mut self, route: &Route, failure: Failure) {
        match route.link.connection.close_reason() {
            Some(error) => self.last_failure = Some(Failure::from_route_error(error)),
            None => {
                self.relay_failure_count += usize::from(route.next_hop != self.message.envelope.destination);
                self.last_failure = Some(failure);
            }
        }
    }

    /// Returns the most specific known reason why the request was not delivered.
    pub(crate) fn into_failure(self) -> Failure {
        self.last_failure.unwrap_or_else(|| {
            let (topology, destination) = (self.network.get_topology(), self.message.envelope.destination);
            let gateways =
                if topology.is_local_server() { Vec::new() } else { topology.list_laptop_relays(destination, &[]) };
            let mut next_hops = std::iter::once(destination).chain(gateways.iter().map(|gateway| gateway.server));
            let describe_error = |peer| {
                let neighbor = self.network.lock_neighbor(peer);
                let stall = neighbor.get_best_link().map(|_| "packets are not acknowledged");
                Some(format!("no route; connection to peer {peer}: {}", stall.or(neighbor.last_error.as_deref())?))
            };
            Failure::from_route_error(next_hops.find_map(describe_error).as_deref().unwrap_or("no route"))
        })
    }
}
