//! Which peers dial and relay for which, as a pure function of the roster.
//!
//! A *hub* is a server that other sites can dial. A laptop's *gateways* are the servers that it connects to: those of
//! its site, and hubs as a fallback. Every peer computes the same gateways for a laptop, so no routes are published.

use std::collections::HashMap;
use std::sync::Arc;

use meshdrive_core::ids::{PeerId, PublicKey};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Roster};

use crate::congestion::PathProfile;
use crate::trunk::Trunks;

/// The longest route is laptop, gateway, hub, gateway, laptop.
pub(crate) const MAX_RELAY_COUNT: u8 = 3;
const MAX_HOME_GATEWAY_COUNT: usize = 4;
const MAX_REMOTE_GATEWAY_COUNT: usize = 4;
/// A request goes to no further hub after this many relays have failed.
const MAX_HUB_FAILURE_COUNT: usize = 3;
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

pub(crate) struct Topology {
    pub(crate) roster: Arc<Roster>,
    pub(crate) local_id: PeerId,
    pub(crate) trunks: Trunks,
    peer_ids_by_key: HashMap<PublicKey, PeerId>,
    servers_by_site: Vec<Vec<PeerId>>,
    /// The hubs at well-connected sites, then the others. Adjacent entries are at different sites where possible.
    hub_tiers: [Vec<PeerId>; 2],
}

impl Topology {
    pub(crate) fn new(roster: Arc<Roster>, local_id: PeerId) -> Self {
        let mut servers_by_site = vec![Vec::new(); roster.sites.len()];
        let mut hub_tiers = [Vec::new(), Vec::new()];
        for server in roster.iterate_servers() {
            let (site, site_servers) = (roster.get_site(server), &mut servers_by_site[usize::from(server.site.0)]);
            if site.inbound {
                hub_tiers[usize::from(!site.is_well_connected())].push((site_servers.len(), server.site, server.id));
            }
            site_servers.push(server.id);
        }
        let hub_tiers = hub_tiers.map(|mut tier| {
            tier.sort_unstable();
            tier.into_iter().map(|(_, _, id)| id).collect()
        });
        let peer_ids_by_key = roster.peers.iter().map(|peer| (peer.public_key, peer.id)).collect();
        Self {
            trunks: Trunks::new(&roster, &servers_by_site),
            roster,
            local_id,
            peer_ids_by_key,
            servers_by_site,
            hub_tiers,
        }
    }

    /// Returns the peer that owns `key`, also if it was removed.
    pub(crate) fn find_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.roster.get_peer(*self.peer_ids_by_key.get(key)?)
    }

    /// Returns `None` while the roster is older than this peer's enrolment, as after the loss of its disk. The peer
    /// then acts as a laptop without a site.
    pub(crate) fn get_local_peer(&self) -> Option<&Peer> {
        self.roster.get_peer(self.local_id)
    }

    pub(crate) fn is_local_server(&self) -> bool {
        self.get_local_peer().is_some_and(|peer| peer.kind == PeerKind::Server)
    }

    fn is_same_site(&self, left: PeerId, right: PeerId) -> bool {
        self.roster.get_peer(left).zip(self.roster.get_peer(right)).is_some_and(|(left, right)| left.site == right.site)
    }

    pub(crate) fn is_at_local_site(&self, peer: PeerId) -> bool {
        self.is_same_site(self.local_id, peer)
    }

    pub(crate) fn is_dialable_server(&self, peer: &Peer) -> bool {
        let is_site_unknown = self.get_local_peer().is_none();
        peer.kind == PeerKind::Server
            && peer.id != self.local_id
            && (is_site_unknown || self.is_at_local_site(peer.id) || self.roster.get_site(peer).inbound)
    }

    /// Returns the servers in cyclic order after the local ID. If all dial in that order, the second half of each
    /// server's list has already dialed it.
    pub(crate) fn list_dialable_servers(&self) -> Vec<PeerId> {
        let servers = self.roster.iterate_servers().filter(|server| self.is_dialable_server(server));
        let mut servers: Vec<_> = servers.map(|server| server.id).collect();
        servers.sort_by_key(|server| server.0.wrapping_sub(self.local_id.0));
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
        }
    }

    pub(crate) fn list_home_gateways(&self, peer: PeerId) -> Vec<PeerId> {
        let Some(site) = self.roster.get_peer(peer).map(|peer| peer.site) else { return Vec::new() };
        rotate_servers(&self.servers_by_site[usize::from(site.0)], peer.0).take(MAX_HOME_GATEWAY_COUNT).collect()
    }

    pub(crate) fn list_remote_gateways(&self, peer: PeerId) -> Vec<PeerId> {
        self.iterate_hubs(peer.0).filter(|hub| !self.is_same_site(*hub, peer)).take(MAX_REMOTE_GATEWAY_COUNT).collect()
    }

    fn iterate_hubs(&self, seed: u32) -> impl Iterator<Item = PeerId> {
        self.hub_tiers.iter().flat_map(move |tier| rotate_servers(tier, seed))
    }

    /// Returns a laptop's relays toward `destination`, best first. Different destinations use different gateways, so
    /// one failed gateway delays only a minority of a quorum's requests.
    pub(crate) fn list_laptop_relays(&self, destination: PeerId) -> Vec<RelayCandidate> {
        let home_gateways = self.list_home_gateways(self.local_id);
        let gateways = rotate_servers(&home_gateways, destination.0).chain(self.list_remote_gateways(self.local_id));
        build_candidates(gateways, MAX_RELAY_COUNT - 1, MAX_GATEWAY_FAILURE_COUNT).collect()
    }

    /// Returns a server's relays toward `destination` on routes of at most `relay_limit` relays, best first.
    pub(crate) fn list_server_relays(
        &self,
        destination: &Peer,
        relay_limit: u8,
        last_relay: Option<PeerId>,
        seed: u32,
    ) -> Vec<RelayCandidate> {
        let Some(remaining_limit) = relay_limit.checked_sub(1) else { return Vec::new() };
        let is_laptop = destination.kind == PeerKind::Laptop;
        let is_local = self.is_at_local_site(destination.id);
        // A hub reaches a server directly, and a laptop through a gateway.
        let hub_limit = u8::from(is_laptop);
        let mut candidates: Vec<_> = build_candidates(last_relay, remaining_limit.min(hub_limit), 1).collect();
        if is_laptop || is_local {
            candidates.extend(build_candidates(self.list_home_gateways(destination.id), 0, usize::MAX));
        }
        if !is_local && remaining_limit >= hub_limit {
            let mut hubs: Vec<_> =
                self.iterate_hubs(seed ^ self.local_id.0.rotate_left(16) ^ destination.id.0).collect();
            // A partition between two sites also separates the hubs at those sites.
            hubs.sort_by_key(|hub| self.is_at_local_site(*hub) || self.is_same_site(*hub, destination.id));
            candidates.extend(build_candidates(hubs, hub_limit, MAX_HUB_FAILURE_COUNT));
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
