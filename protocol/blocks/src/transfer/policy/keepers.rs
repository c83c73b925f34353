//! Which holders of a tree keep their copies when it has more than enough.
//!
//! This is only a preference, on which holders and readers agree if they know the same holders. `repair/surplus.rs` makes a
//! release safe whatever it says.

use std::collections::BTreeSet;

use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, PeerId, SiteId};
use meshdrive_core::roster::{Peer, Roster};

use super::placement::{Placement, rank_off_site_server};
use super::weights::{PlacementKey, compute_score};

/// The acceptors that a fast commit names.
const VOTER_COUNT: usize = 5;

/// Counts the hosts of `servers` and those at `home_site` up to [`REPLICA_COUNT`], and their sites up to `max_site_count`.
fn count_failure_domains(
    roster: &Roster,
    servers: impl Iterator<Item = PeerId>,
    max_site_count: usize,
    home_site: Option<SiteId>,
) -> [usize; 3] {
    let servers = Vec::from_iter(servers.filter_map(|server| roster.get_peer(server)));
    let (hosts, sites): (BTreeSet<_>, BTreeSet<_>) = servers.iter().map(|server| (&server.host, server.site)).unzip();
    let home_hosts = BTreeSet::from_iter(servers.iter().filter(|it| Some(it.site) == home_site).map(|it| &it.host));
    [hosts.len().min(REPLICA_COUNT), home_hosts.len().min(REPLICA_COUNT), sites.len().min(max_site_count)]
}

impl Placement {
    /// Returns the holders that keep `root`: as few as leave each stripe on 3 hosts at 2 sites, and on 3 at its home.
    ///
    /// Earlier assignments are preferred, since a record names them, and the others may be unknown to those. The voters of a
    /// fast commit are chosen in proportion to their capacities, at 3 well-connected sites if possible.
    pub fn select_keepers(&self, roster: &Roster, file_key: FileKey, root: TreeRoot) -> Self {
        let (mut keepers, mut voters) = (self.clone(), Vec::new());
        let (key, home_site) = (
            PlacementKey::from_tree(file_key, root),
            roster.get_home_site(roster.get_directory_shard(file_key.directory)),
        );
        let rank_server = |server: &Peer| {
            (roster.get_site(server).link, compute_score(&key, &server.id, roster.capacities.get_bytes(server.id)))
        };
        if let Some(site) = home_site {
            let rank_holder = |server: &Peer| match server.site == site {
                true => Ok(rank_server(server)),
                false => Err(rank_off_site_server(roster, file_key, server)),
            };
            keepers.assignments.sort_by_cached_key(|holder| roster.get_peer(holder.peer).map(rank_holder));
        } else if let Some(assignments) = keepers.assignments.get_mut(..VOTER_COUNT).filter(|_| !self.is_striped()) {
            assignments.sort_by_cached_key(|voter| roster.get_peer(voter.peer).map(rank_server));
            voters.extend(assignments.iter().map(|voter| voter.peer));
        }
        for server in Vec::from_iter(keepers.iterate_peers().rev()) {
            if keepers.is_surplus(roster, server, if voters.contains(&server) { REPLICA_COUNT } else { 2 }, home_site) {
                keepers.remove_peer(server);
            }
        }
        keepers
    }

    /// Returns whether [`count_failure_domains`] is the same for each stripe without `server`.
    fn is_surplus(&self, roster: &Roster, server: PeerId, max_site_count: usize, home_site: Option<SiteId>) -> bool {
        let keeps_stripe = |stripe| {
            let others = self.iterate_stripe_holders(stripe).filter(|&other| other != server);
            count_failure_domains(roster, self.iterate_stripe_holders(stripe), max_site_count, home_site)
                == count_failure_domains(roster, others, max_site_count, home_site)
        };
        let stripe_count = if self.is_striped() { StripeSet::STRIPE_COUNT } else { 1 };
        self.assignments.len() > REPLICA_COUNT && (0..stripe_count).all(keeps_stripe)
    }
}
