//! Keeps a save in a home from resting on a site that the home has left, whose servers may be turned off at any time.

use std::collections::BTreeSet;

use meshdrive_core::content::{REPLICA_COUNT, StripeSet};
use meshdrive_core::ids::{FileKey, Generation, SiteId};
use meshdrive_core::roster::{AcceptorSet, Peer, Roster};

use super::placement::Placement;

/// The hosts that each stripe needs at other sites. A save from a former site may keep one of its copies there.
const STAYING_HOST_COUNT: usize = REPLICA_COUNT - 1;

/// The sites that have had acceptors of a home, and have none in its newest generation.
#[derive(Default)]
pub struct FormerSites {
    sites: BTreeSet<SiteId>,
    required_host_count: usize,
}

impl FormerSites {
    /// Has no site unless `file_key` is in a home.
    pub fn new(roster: &Roster, file_key: FileKey) -> Self {
        let id = roster.get_directory_shard(file_key.directory);
        let Some((home_site, shard)) = roster.get_home_site(id).zip(roster.get_shard(id)) else {
            return Self::default();
        };
        let list_servers =
            |set: &AcceptorSet| Vec::from_iter(set.acceptors.iter().filter_map(|&id| roster.get_peer(id)));
        let sets = (0..)
            .zip(&shard.generations)
            .filter(|&(number, _): &(Generation, _)| !shard.is_founding_generation(number));
        let mut sites = BTreeSet::from_iter(sets.flat_map(|(_, set)| list_servers(set)).map(|server| server.site));
        let acceptors = list_servers(shard.get_acceptor_set());
        sites.retain(|&site| site != home_site && acceptors.iter().all(|acceptor| acceptor.site != site));
        // A commit needs 3 of these hosts anyway, of which one may be the writer's.
        let hosts = BTreeSet::from_iter(acceptors.iter().filter(|it| !it.is_draining).map(|it| &it.host));
        Self { sites, required_host_count: hosts.len().saturating_sub(1).min(STAYING_HOST_COUNT) }
    }

    /// Returns how many more hosts outside these sites a stripe with `holders` needs.
    pub fn count_missing_hosts(&self, holders: &[&Peer]) -> usize {
        if self.sites.is_empty() {
            return 0;
        }
        let staying_holders = holders.iter().filter(|holder| !self.sites.contains(&holder.site));
        self.required_host_count.saturating_sub(BTreeSet::from_iter(staying_holders.map(|holder| &holder.host)).len())
    }

    /// Returns whether each stripe of `placement` has enough hosts outside these sites.
    pub fn allow_placement(&self, roster: &Roster, placement: &Placement) -> bool {
        let has_enough_hosts = |stripe| {
            let holders = placement.iterate_stripe_holders(stripe).filter_map(|holder| roster.get_peer(holder));
            self.count_missing_hosts(&Vec::from_iter(holders)) == 0
        };
        self.sites.is_empty() || (0..StripeSet::STRIPE_COUNT).all(has_enough_hosts)
    }
}
