//! The servers of one topology, in the orders in which this peer uses them.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use meshdrive_core::ids::{PeerId, compute_rendezvous_weight};
use meshdrive_core::topology::Topology;

/// Up to this many servers, messages that only shorten a failure's delay cost little, and each record has them all.
const MAX_SMALL_FLEET_SERVERS: usize = 32;

pub(crate) struct ServerOrder {
    pub topology: Arc<Topology>,
    pub is_home_well_connected: bool,
    /// The other servers of this peer's site. This and the next list are in a different order on each peer.
    pub home_servers: Vec<PeerId>,
    /// The servers of other sites, best connected first.
    pub remote_servers: Vec<PeerId>,
    pub well_connected_servers: BTreeSet<PeerId>,
    /// All servers in an order that every peer shares: best connected first, and neighbors at different sites.
    pub monitor_ranking: Vec<PeerId>,
}

impl Deref for ServerOrder {
    type Target = Topology;

    fn deref(&self) -> &Topology {
        &self.topology
    }
}

impl ServerOrder {
    pub fn new(topology: Arc<Topology>) -> Self {
        let own_id = topology.local_peer;
        let get_link_rank = |server| (!topology.is_well_connected(server), topology.get_link_class(server));
        let indexed_servers = topology.get_servers_by_site().iter().flat_map(|servers| servers.iter().enumerate());
        let monitor_ranks: BTreeSet<_> =
            indexed_servers.map(|(index, &server)| (get_link_rank(server), index, server)).collect();
        let monitor_ranking: Vec<_> = monitor_ranks.into_iter().map(|(_, _, server)| server).collect();
        let mut servers = monitor_ranking.clone();
        servers.sort_by_cached_key(|&server| (get_link_rank(server), compute_rendezvous_weight(&own_id, &server)));
        let other_servers = servers.iter().copied().filter(|&server| server != own_id);
        let (home_servers, remote_servers) = other_servers.partition(|&server| topology.is_local(server));
        Self {
            is_home_well_connected: topology.is_well_connected(own_id),
            home_servers,
            remote_servers,
            well_connected_servers: servers.into_iter().filter(|&server| topology.is_well_connected(server)).collect(),
            monitor_ranking,
            topology,
        }
    }

    /// Returns whether the drive has so many servers that each should get a record only once.
    pub fn is_large_fleet(&self) -> bool {
        self.monitor_ranking.len() > MAX_SMALL_FLEET_SERVERS
    }

    /// Returns every other server, nearest first.
    pub fn iterate_other_servers(&self) -> impl Iterator<Item = PeerId> {
        self.home_servers.iter().chain(&self.remote_servers).copied()
    }
}
