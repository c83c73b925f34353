//! Chooses the next hop of one request, and further ones when a hop stalls or fails.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::Peer;
use tokio::time::Instant;

use crate::link::{Link, ROUTE_TIMEOUT};
use crate::network::Network;
use crate::outbound::Message;
use crate::topology::{RelayCandidate, Topology};
use crate::wire::Failure;

/// Nobody waits for one bulk message, so it is sent twice only after a stall that no scheduling delay explains.
pub(crate) const BULK_STALL_TOLERANCE: Duration = Duration::from_millis(500);
/// A longer payload costs more to send twice, so it tolerates a longer stall: 21 ms for 1 MiB.
const STALL_TOLERANCE_PER_BYTE: Duration = Duration::from_nanos(20);
/// Added for the link to the destination itself. It usually stalls because the destination is slow, and then no relay
/// helps.
const DIRECT_STALL_TOLERANCE: Duration = Duration::from_millis(100);
/// How long a request waits for a handshake on the LAN before it uses a relay.
const LAN_DIAL_TIMEOUT: Duration = Duration::from_millis(20);
/// The same for a bulk request. It is one of a whole window, whose replies would all load the relay's uplink.
const BULK_LAN_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the copies of one request when links fail repeatedly.
const MAX_ATTEMPT_COUNT: usize = 12;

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
        if let Some(route) =
            self.claim_trunk_route(&topology, destination).or_else(|| self.claim_route(destination.id, 0))
        {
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
        let relays = self.list_relays(&topology, destination);
        if let Some(route) = relays.iter().find_map(|relay| self.claim_route(relay.server, relay.relay_limit)) {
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

    /// Returns the route to the next end of a trunk, if the message needs one and this is its first route.
    fn claim_trunk_route(&mut self, topology: &Topology, destination: &Peer) -> Option<Route> {
        let Message { envelope, previous_hop, priority, ref payload, .. } = *self.message;
        let relay_limit = envelope.relay_limit.checked_sub(1).filter(|_| self.tried_links.is_empty())?;
        let local = topology.get_local_peer()?;
        for candidates in topology.trunks.list_waypoints(local, destination, priority, payload.get_length()) {
            // The waypoint is behind the message if this peer or the previous hop is its best reachable candidate.
            let is_passed = |server| server == local.id || server == envelope.origin || Some(server) == previous_hop;
            for &server in candidates.iter().take_while(|&&server| !is_passed(server)) {
                if server == destination.id {
                    return None;
                }
                if let Some(route) = self.claim_route(server, relay_limit) {
                    return Some(route);
                }
            }
        }
        None
    }

    fn get_stall_tolerance(&self, next_hop: PeerId) -> Duration {
        let length_tolerance = STALL_TOLERANCE_PER_BYTE * self.message.payload.get_length() as u32;
        let tolerance = match self.message.priority {
            Priority::Bulk => BULK_STALL_TOLERANCE,
            _ if next_hop == self.message.envelope.destination => length_tolerance + DIRECT_STALL_TOLERANCE,
            _ => length_tolerance,
        };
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
    fn dial_on_demand(&self, topology: &Topology, destination: PeerId) -> Option<Instant> {
        let is_dialable = self.message.previous_hop.is_none() && topology.is_at_local_site(destination);
        if !is_dialable || self.network.lock_neighbor(destination).get_best_link().is_some() {
            return None;
        }
        self.network.start_dial(destination, true);
        let dial_start = self.network.lock_neighbor(destination).get_first_dial_start()?;
        let timeout = if self.message.priority == Priority::Bulk { BULK_LAN_DIAL_TIMEOUT } else { LAN_DIAL_TIMEOUT };
        Some(dial_start + timeout).filter(|deadline| Instant::now() < *deadline)
    }

    fn list_relays(&self, topology: &Topology, destination: &Peer) -> Vec<RelayCandidate> {
        let mut relays = if topology.is_local_server() {
            let neighbor = self.network.lock_neighbor(destination.id);
            let (last_relay, seed) = (neighbor.last_relay, neighbor.failed_search_count);
            let is_backing_off = Instant::now() < neighbor.relay_retry_time;
            drop(neighbor);
            let relay_limit = if is_backing_off { 0 } else { self.message.envelope.relay_limit };
            topology.list_server_relays(destination, relay_limit, last_relay, seed)
        } else {
            topology.list_laptop_relays(destination.id)
        };
        let origin = self.message.envelope.origin;
        let excluded = [topology.local_id, destination.id, origin, self.message.previous_hop.unwrap_or(origin)];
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
                if topology.is_local_server() { Vec::new() } else { topology.list_laptop_relays(destination) };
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
