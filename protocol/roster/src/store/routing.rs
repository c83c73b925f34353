//! Chooses the peers with which roster records are exchanged.

use meshdrive_core::ids::{PeerId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::Peer;
use meshdrive_core::topology::Topology;

/// The number of servers that send a new record to every site. Periodic checks cover the failure of all of them.
const RELAY_COUNT: usize = 2;

/// Returns the best-connected servers, preferring this peer, which is known to be live. `salt` breaks ties.
pub fn select_relays(topology: &Topology, salt: u64) -> Vec<PeerId> {
    let mut servers: Vec<PeerId> = topology.iterate_servers().map(|server| server.id).collect();
    servers.sort_by_cached_key(|&server| {
        (!topology.is_well_connected(server), server != topology.local_peer, compute_rendezvous_weight(&salt, &server))
    });
    servers.into_iter().take(RELAY_COUNT).collect()
}

/// Returns one server of each site, chosen by `salt`.
pub fn select_site_servers(topology: &Topology, salt: u64) -> Vec<PeerId> {
    topology.iterate_server_groups().filter_map(|servers| select_one(servers, salt)).collect()
}

/// Returns the peers that this peer tells about a new version. A server tells its site, and the roster's acceptors
/// also tell the sites that have no server.
pub fn list_dependents(topology: &Topology) -> Vec<PeerId> {
    let Topology { roster, local_peer, .. } = topology;
    if !topology.is_server(*local_peer) {
        return Vec::new();
    }
    let is_acceptor = roster.roster_shard.get_acceptor_set().acceptors.contains(local_peer);
    let is_dependent = |peer: &&Peer| {
        topology.is_local(peer.id) || (is_acceptor && topology.get_site_servers(Some(peer.site)).is_empty())
    };
    roster.iterate_peers().filter(is_dependent).map(|peer| peer.id).filter(|peer| peer != local_peer).collect()
}

/// Returns another server, chosen by `salt`: one at `preferred_site` if there is any.
///
/// Otherwise a well-connected peer prefers a well-connected server, since the others' links may be metered.
pub fn select_partner(topology: &Topology, preferred_site: Option<SiteId>, salt: u64) -> Option<PeerId> {
    let others = topology.roster.iterate_servers().filter(|server| server.id != topology.local_peer);
    let (preferred, remaining): (Vec<&Peer>, Vec<&Peer>) =
        others.partition(|server| Some(server.site) == preferred_site);
    let are_well_connected =
        |server: &&Peer| [topology.local_peer, server.id].iter().all(|&it| topology.is_well_connected(it));
    let well_connected = Vec::from_iter(remaining.iter().copied().filter(are_well_connected));
    [preferred, well_connected, remaining].iter().find_map(|servers| select_one(servers, salt)).map(|server| server.id)
}

fn select_one<T: Copy>(values: &[T], salt: u64) -> Option<T> {
    salt.checked_rem(values.len() as u64).map(|index| values[index as usize])
}
