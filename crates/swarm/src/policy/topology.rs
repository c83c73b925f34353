//! The roster's servers, indexed by site.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{ObjectId, PeerId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Roster, Site};
use serde::Serialize;

/// Assumed round-trip time inside a site, with room for a handshake.
const LAN_ROUND_TRIP_TIME: Duration = Duration::from_millis(10);

/// How likely a server is to answer, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Live, with no unanswered ping.
    Responsive,
    /// Live, but a recent ping is unanswered.
    Suspect,
    /// Not live.
    Down,
}

/// One roster version, as seen from one peer.
pub struct Topology {
    /// The roster.
    pub roster: Arc<Roster>,
    /// This peer.
    pub local_peer: PeerId,
    /// This peer's site. It is `None` until the roster version that adds this peer has arrived.
    pub local_site: Option<SiteId>,
    servers_by_site: Vec<Vec<PeerId>>,
    suppliers: Vec<PeerId>,
}

impl Topology {
    /// Indexes `roster`.
    pub fn new(roster: Arc<Roster>, local_peer: PeerId) -> Self {
        let mut servers_by_site = vec![Vec::new(); roster.sites.len()];
        for server in roster.iterate_servers() {
            servers_by_site[usize::from(server.site.0)].push(server.id);
        }
        let local_site = roster.get_peer(local_peer).map(|peer| peer.site);
        let slow_site = local_site.filter(|site| !roster.sites[usize::from(site.0)].is_well_connected());
        let suppliers = slow_site.map(|site| roster.list_site_hubs(site, &servers_by_site)).unwrap_or_default();
        Self { roster, local_peer, local_site, suppliers, servers_by_site }
    }

    /// Returns every site.
    pub fn iterate_sites(&self) -> impl Iterator<Item = (SiteId, &Site)> {
        self.roster.sites.iter().enumerate().map(|(index, site)| (SiteId(index as u16), site))
    }

    /// Returns the servers that are not removed, without visiting the laptops.
    pub fn iterate_servers(&self) -> impl Iterator<Item = &Peer> {
        self.servers_by_site.iter().flatten().filter_map(|&server| self.roster.get_peer(server))
    }

    /// Returns the well-connected servers that supply this peer's site, best first, or none if it is well connected.
    pub fn get_suppliers(&self) -> &[PeerId] {
        &self.suppliers
    }

    /// Returns the servers of `site`.
    pub fn get_site_servers(&self, site: Option<SiteId>) -> &[PeerId] {
        site.and_then(|site| self.servers_by_site.get(usize::from(site.0))).map_or(&[], Vec::as_slice)
    }

    /// Returns the servers of `site` that are not down: the responsive ones first, each group in rendezvous order.
    pub fn rank_site_servers(
        &self,
        site: Option<SiteId>,
        key: &impl Serialize,
        get_health: &dyn Fn(PeerId) -> Health,
    ) -> Vec<PeerId> {
        self.sort_site_servers(site, get_health, |_, server| compute_rendezvous_weight(key, &server))
    }

    /// Like [`Self::rank_site_servers`] for the chunk `id`, but a server's weight depends on its index in the site.
    ///
    /// So chunks that share a gateway at one site do so at the next, and arrive there spaced by the previous uplink.
    /// With independent choices they would collide and queue again at each site of a chain.
    pub fn rank_gateways(
        &self,
        site: Option<SiteId>,
        id: ObjectId,
        get_health: &dyn Fn(PeerId) -> Health,
    ) -> Vec<PeerId> {
        self.sort_site_servers(site, get_health, |index, _| compute_rendezvous_weight(&id, &index))
    }

    fn sort_site_servers(
        &self,
        site: Option<SiteId>,
        get_health: &dyn Fn(PeerId) -> Health,
        compute_weight: impl Fn(usize, PeerId) -> u64,
    ) -> Vec<PeerId> {
        let mut servers: Vec<_> = self.get_site_servers(site).iter().copied().enumerate().collect();
        servers.retain(|&(_, server)| get_health(server) != Health::Down);
        servers.sort_by_cached_key(|&(index, server)| (get_health(server), Reverse(compute_weight(index, server))));
        servers.into_iter().map(|(_, server)| server).collect()
    }

    /// Returns whether `peer` is a server that is not removed.
    pub fn is_server(&self, peer: PeerId) -> bool {
        self.roster.get_peer(peer).is_some_and(|peer| peer.kind == PeerKind::Server && peer.removed_at.is_none())
    }

    /// Returns whether `peer` is at this peer's site.
    pub fn is_local(&self, peer: PeerId) -> bool {
        self.roster.get_peer(peer).is_some_and(|peer| Some(peer.site) == self.local_site)
    }

    /// Returns whether `peer` is at a well-connected site.
    pub fn is_well_connected(&self, peer: PeerId) -> bool {
        self.find_site(peer).is_some_and(Site::is_well_connected)
    }

    /// Returns the link class of the site of `peer`.
    pub fn get_link_class(&self, peer: PeerId) -> LinkClass {
        self.find_site(peer).map(|site| site.link).unwrap_or_default()
    }

    /// Returns the round-trip time to assume for `peer` until one is measured.
    pub fn estimate_round_trip_time(&self, peer: PeerId) -> Duration {
        if self.is_local(peer) {
            LAN_ROUND_TRIP_TIME
        } else {
            self.estimate_backbone_round_trip_time(self.local_peer) + self.estimate_backbone_round_trip_time(peer)
        }
    }

    /// Returns the typical round-trip time between the site of `peer` and the backbone.
    pub fn estimate_backbone_round_trip_time(&self, peer: PeerId) -> Duration {
        Duration::from_millis(match self.get_link_class(peer) {
            LinkClass::Fibre => 30,
            LinkClass::Starlink => 45,
            LinkClass::Lte => 70,
            LinkClass::Geo => 650,
        })
    }

    fn find_site(&self, peer: PeerId) -> Option<&Site> {
        self.roster.get_peer(peer).map(|peer| self.roster.get_site(peer))
    }
}
