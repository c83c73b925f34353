//! Finds the site whose LAN a laptop is on. While that is not its home site, the laptop counts as a peer of that site.
//!
//! Addresses only suggest candidates. The proof is an authenticated connection with the round trip of a LAN.
//!
//! A laptop of a slow site that is on no site's LAN counts as a peer of a relay server's site, so that its transfers
//! spare that link.

mod gateway_laptops;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use meshdrive_core::backoff::Backoff;
use meshdrive_core::codec::{decode_reply, decode_request, encode};
use meshdrive_core::environment::{Method, Priority, Transport, wait_until};
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::roster::{LinkClass, Peer};
use meshdrive_core::topology::LAN_ROUND_TRIP_TIME;
use tokio::time::{Instant, sleep, timeout};

use crate::Network;
use crate::ip::is_private_ip;
use crate::link::ROUTE_TIMEOUT;
use crate::wire::Failure;

/// How often a laptop checks whether its addresses or its connections on the LAN have changed.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It checks more often at first, so that a read just after its start finds the visited site.
const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), CHECK_INTERVAL);
/// The times between searches while nothing changes.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(120));
const MAX_CANDIDATE_COUNT: usize = 16;
/// The prefix lengths, for IPv4 and IPv6, that the hosts of one LAN usually share: on the LAN, and seen from outside.
const SUBNET_PREFIX_LENGTHS: (u32, u32) = (24, 64);
const PUBLIC_PREFIX_LENGTHS: (u32, u32) = (32, 64);

fn share_prefix(left: SocketAddr, right: SocketAddr, (ipv4_length, ipv6_length): (u32, u32)) -> bool {
    match (left.ip(), right.ip()) {
        (ip, _) if ip.is_loopback() => false,
        (IpAddr::V4(left), IpAddr::V4(right)) => (left.to_bits() ^ right.to_bits()).leading_zeros() >= ipv4_length,
        (IpAddr::V6(left), IpAddr::V6(right)) => (left.to_bits() ^ right.to_bits()).leading_zeros() >= ipv6_length,
        _ => false,
    }
}

impl Network {
    /// Keeps this laptop's visit up to date, and looks for the other laptops of a site without a server.
    pub(crate) async fn track_visits(self: Arc<Self>) {
        if self.get_local_address().is_ok_and(|address| address.ip().is_loopback()) {
            return;
        }
        let (mut last_state, mut search_time, mut backoff) = (None, Instant::now(), SEARCH_BACKOFF);
        let mut check_backoff = CHECK_BACKOFF;
        while !self.get_topology().is_local_server() {
            sleep(check_backoff.take_delay()).await;
            let (addresses, topology) = (self.list_interface_addresses(), self.get_topology());
            let home_site = topology.get_home_site(self.local_id);
            let mut lan_servers = [topology.local_site, home_site].map(|site| topology.get_site_servers(site)).concat();
            lan_servers.retain(|&server| self.has_lan_link(server, CHECK_INTERVAL));
            let has_gateway =
                self.gateways.lock().clone().iter().any(|&server| self.has_usable_link(server, CHECK_INTERVAL));
            // After a move to a nearby site, a server may answer as quickly as before, but at its public address.
            let lan_links =
                Vec::from_iter(lan_servers.into_iter().map(|server| (server, self.get_link_address(server))));
            let state = Some((addresses.clone(), lan_links, has_gateway));
            if state != last_state {
                (last_state, backoff) = (state, SEARCH_BACKOFF);
            } else if Instant::now() < search_time {
                continue;
            }
            self.dial_gateway_candidates();
            let site = match self.find_lan_site(&addresses).await {
                None => self.find_substitute_site().await,
                site => site,
            };
            self.declare_visit(site.filter(|&site| Some(site) != home_site));
            search_time = Instant::now() + backoff.take_delay();
        }
    }

    pub(crate) fn has_lan_link(&self, server: PeerId, stall_tolerance: Duration) -> bool {
        let link = self.lock_neighbor(server).get_usable_link(stall_tolerance);
        link.is_some_and(|link| link.connection.min_rtt() <= LAN_ROUND_TRIP_TIME)
    }

    /// Returns the site of a server on the LAN of `addresses`: the home site if possible.
    async fn find_lan_site(self: &Arc<Self>, addresses: &[SocketAddr]) -> Option<SiteId> {
        let topology = self.get_topology();
        let home_site = topology.get_home_site(self.local_id)?;
        let is_in_subnet = |remote| addresses.iter().any(|&local| share_prefix(local, remote, SUBNET_PREFIX_LENGTHS));
        // A private address at the current site may be in another subnet, which no gateway confirms during an outage.
        let is_on_lan = |server, reported_servers: &[PeerId]| {
            let is_near =
                |remote: SocketAddr| is_in_subnet(remote) || topology.is_local(server) && is_private_ip(remote.ip());
            self.has_lan_link(server, CHECK_INTERVAL)
                && (reported_servers.contains(&server) || self.get_link_address(server).is_some_and(is_near))
        };
        let find_site = |reported_servers: &[PeerId]| {
            let lan_servers = topology.iterate_servers().filter(|server| is_on_lan(server.id, reported_servers));
            lan_servers.map(|server| server.site).min_by_key(|&site| (site != home_site, site))
        };
        if find_site(&[]) == Some(home_site) {
            return Some(home_site);
        }
        let reported_servers = self.find_servers_at_public_address().await;
        let has_address_in_subnet =
            |server: &&Peer| self.list_known_addresses(server, true).into_iter().any(is_in_subnet);
        let mut candidates: Vec<_> =
            topology.iterate_servers().filter(has_address_in_subnet).map(|server| server.id).collect();
        // Many sites use the same private subnet, so the servers that a gateway has named come first.
        candidates.retain(|server| !reported_servers.contains(server));
        candidates.splice(..0, reported_servers.iter().copied().filter(|&server| topology.is_server(server)));
        candidates.truncate(MAX_CANDIDATE_COUNT);
        self.visit_candidates.lock().clone_from(&candidates);
        let site = find_site(&reported_servers);
        if site.is_some() || candidates.is_empty() {
            return site;
        }
        candidates.iter().for_each(|&server| self.start_dial(server, false));
        timeout(ROUTE_TIMEOUT, wait_until(&self.link_changes, || find_site(&reported_servers))).await.ok()
    }

    /// Returns the site of a well-connected gateway, if this laptop's home site is slow and the laptop is not there.
    ///
    /// A home server that is down, or a LAN that isolates its hosts, must not look like that. So a home server has to
    /// answer, and the gateways must see it at another public address.
    async fn find_substitute_site(&self) -> Option<SiteId> {
        let topology = self.get_topology();
        let home_site = topology.committed_roster.get_site(topology.committed_roster.get_peer(self.local_id)?);
        let home_servers = topology.list_home_gateways(self.local_id);
        let is_at_home = || {
            home_servers.iter().any(|&server| {
                self.has_usable_link(server, CHECK_INTERVAL)
                    && self.get_link_address(server).is_some_and(|address| is_private_ip(address.ip()))
            })
        };
        (home_site.link != LinkClass::Fibre && !is_at_home()).then_some(())?;
        join_all(home_servers.iter().map(|&server| self.ask_for_servers(server))).await.into_iter().flatten().next()?;
        let mut relay_servers = self.gateways.lock().clone();
        relay_servers.retain(|&relay_server| {
            topology.is_well_connected(relay_server) && self.has_usable_link(relay_server, Duration::ZERO)
        });
        let relay_server = topology.roster.get_peer(*relay_servers.first()?)?;
        let is_beside_home =
            self.ask_for_servers(relay_server.id).await?.iter().any(|server| home_servers.contains(server));
        (!is_beside_home && !is_at_home()).then_some(relay_server.site)
    }

    /// Returns the servers that `server` sees at this laptop's public address, or `None` if it does not answer.
    async fn ask_for_servers(&self, server: PeerId) -> Option<Vec<PeerId>> {
        let reply = self.call(server, Method::FIND_SERVERS, Priority::Control, Bytes::new());
        let mut servers: Vec<PeerId> = decode_reply(&timeout(ROUTE_TIMEOUT, reply).await.ok()?.ok()?).ok()?;
        servers.truncate(MAX_CANDIDATE_COUNT);
        Some(servers)
    }

    /// Asks the connected gateways which servers they see at this laptop's public address.
    async fn find_servers_at_public_address(&self) -> Vec<PeerId> {
        let mut gateways = self.gateways.lock().clone();
        gateways.retain(|&gateway| self.has_usable_link(gateway, Duration::ZERO));
        let replies = join_all(gateways.into_iter().map(|gateway| self.ask_for_servers(gateway))).await;
        BTreeSet::from_iter(replies.into_iter().flatten().flatten()).into_iter().collect()
    }

    /// Tells the servers of the visited site and of the previous one. Each search repeats it.
    fn declare_visit(self: &Arc<Self>, site: Option<SiteId>) {
        let topology = self.get_topology();
        let previous_site = topology.visits.get(&self.local_id).copied().filter(|&previous| Some(previous) != site);
        self.set_visit(self.local_id, site);
        for &server in topology.get_site_servers(site).iter().chain(topology.get_site_servers(previous_site)) {
            self.notify(server, Method::DECLARE_VISIT, Priority::Control, encode(&site).into());
        }
    }

    pub(crate) fn set_visit(&self, laptop: PeerId, site: Option<SiteId>) {
        self.update_topology(|topology| {
            (topology.visits.get(&laptop).copied() != site).then(|| {
                let mut visits = (*topology.visits).clone();
                visits.remove(&laptop);
                visits.extend(site.map(|site| (laptop, site)));
                (topology.committed_roster.clone(), Arc::new(visits))
            })
        });
    }

    /// A visit needs a direct connection, and ends with the last one.
    pub(crate) fn handle_visit(&self, laptop: PeerId, payload: &[u8]) -> Result<(), Failure> {
        let (site, topology) =
            (decode_request::<Option<SiteId>>(payload).map_err(Failure::from_refusal)?, self.get_topology());
        if topology.is_local_server() && !topology.is_server(laptop) {
            let is_connected = self.get_link_address(laptop).is_some();
            self.set_visit(laptop, site.filter(|&site| is_connected && Some(site) == topology.local_site));
        }
        Ok(())
    }

    /// Returns the servers that this peer sees at the public address of `peer`.
    pub(crate) fn list_servers_near(&self, peer: PeerId) -> Vec<PeerId> {
        let Some(address) = self.get_link_address(peer) else { return Vec::new() };
        let is_near = |server: &PeerId| {
            self.get_link_address(*server).is_some_and(|other| share_prefix(address, other, PUBLIC_PREFIX_LENGTHS))
        };
        let topology = self.get_topology();
        topology.iterate_servers().map(|server| server.id).filter(is_near).take(MAX_CANDIDATE_COUNT).collect()
    }
}
