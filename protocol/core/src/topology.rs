//! Where the peers are: the roster's servers indexed by site, and the round trips to assume between sites.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use crate::ids::{FileKey, ObjectId, PeerId, SiteId, compute_rendezvous_weight};
use crate::roster::{LinkClass, Peer, PeerKind, Roster, Shard, Site};

/// The longest round-trip time inside a site. It is also assumed there until one is measured.
pub const LAN_ROUND_TRIP_TIME: Duration = Duration::from_millis(10);

/// The drive keeps working while this many servers fail together.
const MAX_FAILED_SERVER_COUNT: usize = 2;

/// The laptops that are on the LAN of another site than their home site, each with that site.
///
/// A peer knows only of its own visit and of the visitors to its site.
pub type Visits = Arc<BTreeMap<PeerId, SiteId>>;

/// How likely a server is to answer, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Live, with no unanswered ping.
    Responsive,
    /// Live, but a recent ping is unanswered.
    Suspect,
    /// Not live.
    Down,
    /// Not live for the repair delay.
    Absent,
}

/// One roster version, as seen from one peer.
pub struct Topology {
    /// The roster, in which the site of a visiting laptop is the visited one.
    pub roster: Arc<Roster>,
    /// The roster as it was committed.
    pub committed_roster: Arc<Roster>,
    /// The visits that `roster` includes.
    pub visits: Visits,
    /// This peer.
    pub local_peer: PeerId,
    /// This peer's site. It is `None` until the roster version that adds this peer has arrived.
    pub local_site: Option<SiteId>,
    /// Whether this peer is draining and has handed over its last shard. It then takes no new holds.
    pub is_retired: bool,
    servers_by_site: Vec<Vec<PeerId>>,
    upstream_servers: Vec<PeerId>,
}

impl Topology {
    /// Indexes `roster`, with every peer at its home site.
    pub fn new(roster: Arc<Roster>, local_peer: PeerId) -> Self {
        Self::with_visits(roster, local_peer, Visits::default())
    }

    /// Indexes `committed_roster`. It ignores visits of peers and to sites that the roster lacks.
    pub fn with_visits(committed_roster: Arc<Roster>, local_peer: PeerId, visits: Visits) -> Self {
        let mut roster = committed_roster.clone();
        for (&laptop, &site) in visits.iter() {
            if roster.get_peer(laptop).is_some() && usize::from(site.0) < roster.sites.len() {
                Arc::make_mut(&mut roster).peers[laptop.0 as usize].site = site;
            }
        }
        let mut servers_by_site = vec![Vec::new(); roster.sites.len()];
        for server in roster.iterate_servers() {
            servers_by_site[usize::from(server.site.0)].push(server.id);
        }
        let local_site = roster.get_peer(local_peer).map(|peer| peer.site);
        let slow_site = local_site.filter(|site| !roster.sites[usize::from(site.0)].is_well_connected());
        let upstream_servers =
            slow_site.map(|site| roster.list_site_relay_servers(site, &servers_by_site)).unwrap_or_default();
        let is_served = |shard: &Shard| shard.get_active_sets().iter().any(|set| set.acceptors.contains(&local_peer));
        let is_retired = roster.get_peer(local_peer).is_some_and(|peer| peer.is_draining)
            && !roster.iterate_shards().any(|(_, shard)| is_served(shard));
        Self { roster, committed_roster, visits, local_peer, local_site, is_retired, upstream_servers, servers_by_site }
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
    pub fn get_upstream_servers(&self) -> &[PeerId] {
        &self.upstream_servers
    }

    /// Returns the servers of each site, indexed by [`SiteId`] and in ascending order.
    pub fn get_servers_by_site(&self) -> &[Vec<PeerId>] {
        &self.servers_by_site
    }

    /// Returns the servers of each site that has any.
    pub fn iterate_server_groups(&self) -> impl Iterator<Item = &[PeerId]> {
        self.servers_by_site.iter().map(Vec::as_slice).filter(|servers| !servers.is_empty())
    }

    /// Returns whether the failures that the drive tolerates can leave this peer's site without a server.
    pub fn may_lose_all_local_servers(&self) -> bool {
        self.get_site_servers(self.local_site).len() <= MAX_FAILED_SERVER_COUNT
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
        servers.retain(|&(_, server)| get_health(server) < Health::Down);
        servers.sort_by_cached_key(|&(index, server)| (get_health(server), Reverse(compute_weight(index, server))));
        servers.into_iter().map(|(_, server)| server).collect()
    }

    /// Returns whether `peer` is a server that is not removed.
    pub fn is_server(&self, peer: PeerId) -> bool {
        self.roster.get_peer(peer).is_some_and(|peer| peer.kind == PeerKind::Server && peer.removed_at.is_none())
    }

    /// Returns whether `peer` is a server that is neither removed nor draining.
    pub fn accepts_replicas(&self, peer: PeerId) -> bool {
        self.is_server(peer) && self.roster.get_peer(peer).is_some_and(|peer| !peer.is_draining)
    }

    /// Returns whether `peer` is at this peer's site.
    pub fn is_local(&self, peer: PeerId) -> bool {
        self.roster.get_peer(peer).is_some_and(|peer| Some(peer.site) == self.local_site)
    }

    /// Returns the site of the home that contains `file_key`.
    pub fn get_home_site(&self, file_key: FileKey) -> Option<SiteId> {
        self.roster.get_home_site(self.roster.get_directory_shard(file_key.directory))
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
