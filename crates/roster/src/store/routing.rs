//! Chooses the peers with which roster records are exchanged.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::ids::{PeerId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::{Peer, PeerKind, Roster};

/// The number of servers that send a new record to every site. Periodic checks cover the failure of all of them.
const RELAY_COUNT: usize = 2;

/// Returns the best-connected servers, preferring `own_id`, which is known to be live. `salt` breaks ties.
pub fn select_relays(roster: &Roster, own_id: PeerId, salt: u64) -> Vec<PeerId> {
    let mut servers: Vec<&Peer> = roster.iterate_servers().collect();
    servers.sort_by_cached_key(|server| {
        (
            !roster.get_site(server).is_well_connected(),
            server.id != own_id,
            compute_rendezvous_weight(&salt, &server.id),
        )
    });
    servers.iter().take(RELAY_COUNT).map(|server| server.id).collect()
}

/// Returns one server of each site, chosen by `salt`.
pub fn select_site_servers(roster: &Roster, salt: u64) -> Vec<PeerId> {
    let mut sites: BTreeMap<SiteId, Vec<PeerId>> = BTreeMap::new();
    for server in roster.iterate_servers() {
        sites.entry(server.site).or_default().push(server.id);
    }
    sites.values().filter_map(|servers| select_one(servers, salt)).collect()
}

/// Returns the peers that `own_id` tells about a new version. A server tells its site, and the roster's acceptors
/// also tell the sites that have no server.
pub fn list_dependents(roster: &Roster, own_id: PeerId) -> Vec<PeerId> {
    let Some(own_peer) = roster.get_peer(own_id).filter(|peer| peer.kind == PeerKind::Server) else {
        return Vec::new();
    };
    let server_sites: BTreeSet<SiteId> = roster.iterate_servers().map(|server| server.site).collect();
    let is_acceptor = roster.roster_shard.get_acceptor_set().acceptors.contains(&own_id);
    let is_dependent = |peer: &&Peer| peer.site == own_peer.site || (is_acceptor && !server_sites.contains(&peer.site));
    roster.iterate_peers().filter(is_dependent).map(|peer| peer.id).filter(|&peer| peer != own_id).collect()
}

/// Returns another server, chosen by `salt`: one at `preferred_site` if there is any.
pub fn select_partner(roster: &Roster, own_id: PeerId, preferred_site: Option<SiteId>, salt: u64) -> Option<PeerId> {
    let others = roster.iterate_servers().filter(|server| server.id != own_id);
    let (preferred, remaining): (Vec<&Peer>, Vec<&Peer>) =
        others.partition(|server| Some(server.site) == preferred_site);
    select_one(&preferred, salt).or(select_one(&remaining, salt)).map(|server| server.id)
}

fn select_one<T: Copy>(values: &[T], salt: u64) -> Option<T> {
    salt.checked_rem(values.len() as u64).map(|index| values[index as usize])
}
