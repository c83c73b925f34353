//! The servers of one roster version, in the orders in which this peer uses them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::ids::{PeerId, RosterVersion, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::{LinkClass, Peer, Roster};

/// Assumed round trip within a site, until the transport has measured one.
const LAN_ROUND_TRIP: Duration = Duration::from_millis(2);

/// Returns the assumed round trip between a site and the backbone.
fn get_backbone_round_trip(link: LinkClass) -> Duration {
    Duration::from_millis(match link {
        LinkClass::Fibre => 30,
        LinkClass::Starlink => 45,
        LinkClass::Lte => 70,
        LinkClass::Geo => 650,
    })
}

pub(crate) struct Topology {
    pub roster_version: RosterVersion,
    pub is_home_well_connected: bool,
    /// The other servers of this peer's site. This and the next list are in a different order on each peer.
    pub home_servers: Vec<PeerId>,
    /// The servers of other sites, best connected first.
    pub remote_servers: Vec<PeerId>,
    pub well_connected_servers: BTreeSet<PeerId>,
    pub servers_by_site: BTreeMap<SiteId, Vec<PeerId>>,
    /// All servers in an order that every peer shares: best connected first, and neighbours at different sites.
    pub monitor_ranking: Vec<PeerId>,
    /// The round trip to each server that the link classes suggest.
    pub assumed_round_trips: BTreeMap<PeerId, Duration>,
}

impl Topology {
    pub fn new(roster: &Roster, own_id: PeerId) -> Self {
        let own_peer = roster.get_peer(own_id);
        let home_site = own_peer.map(|peer| roster.get_site(peer));
        let is_at_home = |server: &Peer| own_peer.is_some_and(|peer| peer.site == server.site);
        let is_well_connected = |server: &Peer| roster.get_site(server).is_well_connected();
        let get_link_rank = |server: &Peer| (!is_well_connected(server), roster.get_site(server).link);
        let home_round_trip = get_backbone_round_trip(home_site.map(|site| site.link).unwrap_or_default());
        let assume_round_trip = |server: &Peer| match is_at_home(server) {
            true => LAN_ROUND_TRIP,
            false => home_round_trip + get_backbone_round_trip(roster.get_site(server).link),
        };

        let mut servers: Vec<&Peer> = roster.iterate_servers().collect();
        let mut servers_by_site = BTreeMap::<SiteId, Vec<PeerId>>::new();
        let mut monitor_ranks = BTreeSet::new();
        for server in &servers {
            let site_servers = servers_by_site.entry(server.site).or_default();
            monitor_ranks.insert((get_link_rank(server), site_servers.len(), server.id));
            site_servers.push(server.id);
        }
        servers.sort_by_cached_key(|server| (get_link_rank(server), compute_rendezvous_weight(&own_id, &server.id)));
        let other_servers = || servers.iter().filter(|server| server.id != own_id);
        Self {
            roster_version: roster.version,
            is_home_well_connected: home_site.is_some_and(|site| site.is_well_connected()),
            home_servers: other_servers().filter(|server| is_at_home(server)).map(|server| server.id).collect(),
            remote_servers: other_servers().filter(|server| !is_at_home(server)).map(|server| server.id).collect(),
            well_connected_servers: servers
                .iter()
                .filter(|server| is_well_connected(server))
                .map(|server| server.id)
                .collect(),
            servers_by_site,
            monitor_ranking: monitor_ranks.into_iter().map(|(_, _, server)| server).collect(),
            assumed_round_trips: servers.iter().map(|server| (server.id, assume_round_trip(server))).collect(),
        }
    }

    pub fn is_server(&self, peer: PeerId) -> bool {
        self.assumed_round_trips.contains_key(&peer)
    }

    /// Returns every other server, nearest first.
    pub fn iterate_other_servers(&self) -> impl Iterator<Item = PeerId> {
        self.home_servers.iter().chain(&self.remote_servers).copied()
    }
}
