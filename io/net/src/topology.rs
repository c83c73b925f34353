//! Which peers dial and relay for which, as a pure function of the topology.
//!
//! A *relay server* is a server that other sites can dial. A laptop's *gateways* are the servers that it connects to:
//! those of its site, and relay servers as a fallback. Every peer computes the same gateways for a laptop, so no routes
//! are published.

use std::collections::HashMap;
use std::ops::Deref;

use meshdrive_core::ids::{PeerId, PublicKey, SiteId};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind};
use meshdrive_core::topology::Topology;

use crate::congestion::PathProfile;
use crate::ip::has_private_address;
use crate::site_tunnel::SiteTunnels;
use crate::uplink::Bottleneck;

/// The longest route is laptop, gateway, relay server, gateway, laptop.
pub(crate) const MAX_RELAY_COUNT: u8 = 3;
const MAX_HOME_GATEWAY_COUNT: usize = 4;
const MAX_REMOTE_GATEWAY_COUNT: usize = 4;
/// In a drive with at most this many relay servers, nearly every one is an acceptor of each shard.
const MAX_STANDBY_RELAY_SERVER_COUNT: usize = 8;
/// A request goes to no further relay server after this many relays have failed.
const MAX_RELAY_SERVER_FAILURE_COUNT: usize = 3;
/// A gateway searches all routes itself, so a laptop asks only one more after a failure.
const MAX_GATEWAY_FAILURE_COUNT: usize = 2;

/// A server to which a request may be handed for forwarding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RelayCandidate {
    pub(crate) server: PeerId,
    /// How many further relays `server` may use.
    pub(crate) relay_limit: u8,
    /// The candidate is skipped once this many relays have failed the request.
    pub(crate) max_failure_count: usize,
}

/// The drive's [`Topology`], with the indexes that routing needs.
pub(crate) struct RoutingTable {
    topology: Topology,
    pub(crate) site_tunnels: SiteTunnels,
    peer_ids_by_key: HashMap<PublicKey, PeerId>,
    /// The relay servers at well-connected sites, then those at others, and within each the ones with a public address
    /// first. Adjacent entries are at different sites where possible.
    relay_server_tiers: Vec<Vec<PeerId>>,
}

impl Deref for RoutingTable {
    type Target = Topology;

    fn deref(&self) -> &Topology {
        &self.topology
    }
}

impl RoutingTable {
    pub(crate) fn new(topology: Topology) -> Self {
        let roster = &topology.roster;
        let mut relay_servers = Vec::new();
        for (id, site) in topology.iterate_sites().filter(|(_, site)| site.inbound) {
            let servers = topology.get_site_servers(Some(id)).iter().filter_map(|&server| roster.get_peer(server));
            for (index, server) in servers.enumerate() {
                relay_servers.push(((!site.is_well_connected(), has_private_address(server)), index, id, server.id));
            }
        }
        relay_servers.sort_unstable();
        let relay_server_tiers = relay_servers.chunk_by(|left, right| left.0 == right.0);
        Self {
            site_tunnels: SiteTunnels::new(roster, topology.get_servers_by_site()),
            peer_ids_by_key: roster.peers.iter().map(|peer| (peer.public_key, peer.id)).collect(),
            relay_server_tiers: relay_server_tiers
                .map(|tier| tier.iter().map(|&(.., server)| server).collect())
                .collect(),
            topology,
        }
    }

    /// Returns the peer that owns `key`, also if it was removed.
    pub(crate) fn find_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.roster.get_peer(*self.peer_ids_by_key.get(key)?)
    }

    /// Returns `None` while the roster is older than this peer's enrolment, as after the loss of its disk. The peer
    /// then acts as a laptop without a site.
    pub(crate) fn get_local_peer(&self) -> Option<&Peer> {
        self.roster.get_peer(self.local_peer)
    }

    pub(crate) fn is_local_server(&self) -> bool {
        self.get_local_peer().is_some_and(|peer| peer.kind == PeerKind::Server)
    }

    /// Returns the site of `peer` in the roster, also while it visits another.
    pub(crate) fn get_home_site(&self, peer: PeerId) -> Option<SiteId> {
        self.committed_roster.get_peer(peer).map(|peer| peer.site)
    }

    fn is_same_site(&self, left: PeerId, right: PeerId) -> bool {
        self.get_home_site(left).is_some_and(|site| Some(site) == self.get_home_site(right))
    }

    pub(crate) fn is_dialable_server(&self, peer: &Peer) -> bool {
        let is_site_unknown = self.get_local_peer().is_none();
        peer.kind == PeerKind::Server
            && peer.id != self.local_peer
            && (is_site_unknown || self.is_local(peer.id) || self.roster.get_site(peer).inbound)
    }

    /// Returns the servers in cyclic order after the local ID. If all dial in that order, the second half of each
    /// server's list has already dialed it.
    pub(crate) fn list_dialable_servers(&self) -> Vec<PeerId> {
        let servers = self.roster.iterate_servers().filter(|server| self.is_dialable_server(server));
        let mut servers: Vec<_> = servers.map(|server| server.id).collect();
        servers.sort_by_cached_key(|server| server.0.wrapping_sub(self.local_peer.0));
        servers
    }

    /// Returns the local and the remote link on the path to `peer`. A LAN counts as fibre.
    fn get_link_classes(&self, peer: PeerId) -> [LinkClass; 2] {
        match self.get_local_peer().zip(self.roster.get_peer(peer)) {
            Some((local, remote)) if local.site != remote.site => {
                [local, remote].map(|end| self.roster.get_site(end).link)
            }
            _ => [LinkClass::Fibre; 2],
        }
    }

    /// Returns whether the path to `peer` has a link that loses packets at random.
    pub(crate) fn is_radio_path(&self, peer: PeerId) -> bool {
        self.get_link_classes(peer) != [LinkClass::Fibre; 2]
    }

    /// Describes the direction from this peer to `peer`.
    pub(crate) fn get_path_profile(&self, peer: PeerId) -> PathProfile {
        let [local_link, remote_link] = self.get_link_classes(peer);
        PathProfile {
            nominal_bytes_per_second: local_link.get_upload_rate().min(remote_link.get_download_rate()),
            has_slow_return_path: remote_link != LinkClass::Fibre,
            is_same_site: self.is_local(peer),
            has_private_address: false,
            bottleneck: match [local_link, remote_link].map(|link| link == LinkClass::Fibre) {
                [false, true] => Bottleneck::Local,
                [true, true] => Bottleneck::Unknown,
                [_, false] => Bottleneck::Remote,
            },
        }
    }

    fn list_site_gateways(&self, site: Option<SiteId>, peer: PeerId) -> Vec<PeerId> {
        rotate_servers(self.get_site_servers(site), peer.0).take(MAX_HOME_GATEWAY_COUNT).collect()
    }

    pub(crate) fn list_home_gateways(&self, peer: PeerId) -> Vec<PeerId> {
        self.list_site_gateways(self.get_home_site(peer), peer)
    }

    /// Returns this laptop's gateways at the site that it visits, if any.
    pub(crate) fn list_visited_gateways(&self) -> Vec<PeerId> {
        self.list_site_gateways(self.visits.get(&self.local_peer).copied(), self.local_peer)
    }

    pub(crate) fn list_remote_gateways(&self, peer: PeerId) -> Vec<PeerId> {
        self.iterate_remote_relay_servers(peer).take(MAX_REMOTE_GATEWAY_COUNT).collect()
    }

    /// Returns the relay servers that are neither home nor remote gateways of `peer`.
    pub(crate) fn list_other_relay_servers(&self, peer: PeerId) -> Vec<PeerId> {
        self.iterate_remote_relay_servers(peer).skip(MAX_REMOTE_GATEWAY_COUNT).collect()
    }

    /// Returns the relay servers to which this laptop stays connected besides its gateways, so that the loss of its
    /// site's servers costs it no handshake. In a larger drive it dials them on demand.
    pub(crate) fn list_standby_relay_servers(&self) -> Vec<PeerId> {
        let is_needed = self.may_lose_all_local_servers()
            && self.relay_server_tiers.iter().map(Vec::len).sum::<usize>() <= MAX_STANDBY_RELAY_SERVER_COUNT;
        let relay_servers = self.relay_server_tiers.iter().filter(|_| is_needed).flatten().copied();
        relay_servers
            .filter(|&relay_server| !self.is_local(relay_server) && !self.is_radio_path(relay_server))
            .collect()
    }

    fn iterate_remote_relay_servers(&self, peer: PeerId) -> impl Iterator<Item = PeerId> {
        self.iterate_relay_servers(peer.0).filter(move |relay_server| !self.is_same_site(*relay_server, peer))
    }

    fn iterate_relay_servers(&self, seed: u32) -> impl Iterator<Item = PeerId> {
        self.relay_server_tiers.iter().flat_map(move |tier| rotate_servers(tier, seed))
    }

    /// Returns a laptop's relays toward `destination`, best first. Different destinations use different gateways, so
    /// one failed gateway delays only a minority of a quorum's requests.
    pub(crate) fn list_laptop_relays(&self, destination: PeerId, chosen_gateways: &[PeerId]) -> Vec<RelayCandidate> {
        let site_gateways = self.list_site_gateways(self.local_site, self.local_peer);
        let mut gateways: Vec<_> = rotate_servers(&site_gateways, destination.0).collect();
        for gateway in chosen_gateways.iter().copied().chain(self.list_remote_gateways(self.local_peer)) {
            if !gateways.contains(&gateway) {
                gateways.push(gateway);
            }
        }
        build_candidates(gateways, MAX_RELAY_COUNT - 1, MAX_GATEWAY_FAILURE_COUNT).collect()
    }

    /// Returns a server's relays toward `destination` on routes of at most `relay_limit` relays, best first.
    ///
    /// A server of this site is reached through another site only if `is_direct_path_down`.
    pub(crate) fn list_server_relays(
        &self,
        destination: &Peer,
        relay_limit: u8,
        last_relay: Option<PeerId>,
        seed: u32,
        is_direct_path_down: bool,
    ) -> Vec<RelayCandidate> {
        let Some(remaining_limit) = relay_limit.checked_sub(1) else { return Vec::new() };
        let is_laptop = destination.kind == PeerKind::Laptop;
        let is_local = self.is_local(destination.id);
        // A relay server reaches a server directly, and a laptop through a gateway.
        let relay_server_limit = u8::from(is_laptop);
        let mut candidates: Vec<_> = build_candidates(last_relay, remaining_limit.min(relay_server_limit), 1).collect();
        if is_laptop || is_local {
            candidates.extend(build_candidates(self.list_home_gateways(destination.id), 0, usize::MAX));
        }
        if (!is_local || is_direct_path_down && !is_laptop) && remaining_limit >= relay_server_limit {
            let mut relay_servers: Vec<_> =
                self.iterate_relay_servers(seed ^ self.local_peer.0.rotate_left(16) ^ destination.id.0).collect();
            // A partition between two sites also separates the relay servers at those sites.
            relay_servers.sort_by_cached_key(|relay_server| {
                self.is_local(*relay_server) || self.is_same_site(*relay_server, destination.id)
            });
            candidates.extend(build_candidates(relay_servers, relay_server_limit, MAX_RELAY_SERVER_FAILURE_COUNT));
        }
        if is_laptop {
            candidates.extend(build_candidates(self.list_remote_gateways(destination.id), 0, usize::MAX));
        }
        candidates
    }
}

/// Iterates over all `servers`, starting at an index that is a multiplicative hash of `seed`.
fn rotate_servers(servers: &[PeerId], seed: u32) -> impl Iterator<Item = PeerId> {
    const GOLDEN_RATIO: u32 = 0x9e37_79b9;
    let start = (u64::from(seed.wrapping_mul(GOLDEN_RATIO)) * servers.len() as u64) >> u32::BITS;
    let (head, tail) = servers.split_at(start as usize);
    tail.iter().chain(head).copied()
}

fn build_candidates(
    servers: impl IntoIterator<Item = PeerId>,
    relay_limit: u8,
    max_failure_count: usize,
) -> impl Iterator<Item = RelayCandidate> {
    servers.into_iter().map(move |server| RelayCandidate { server, relay_limit, max_failure_count })
}
