//! Chooses the acceptors of a shard.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{PeerId, ShardId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::{AcceptorSet, Peer, PeerKind, Roster, Shard};

use crate::error::{RosterError, require};
use crate::roles::get_current_peer;

/// The number of acceptors of a shard, if the drive has that many servers.
pub const ACCEPTOR_COUNT: usize = 5;
/// The most acceptors that a shard can lose and keep its quorum.
const TOLERATED_FAILURE_COUNT: usize = ACCEPTOR_COUNT / 2;

pub(crate) fn are_distinct<T: Ord>(values: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    values.into_iter().all(|value| seen.insert(value))
}

pub(crate) fn check_acceptor_set(roster: &Roster, set: &AcceptorSet) -> Result<(), RosterError> {
    let acceptors = &set.acceptors;
    let is_candidate = |&peer: &PeerId| {
        get_current_peer(roster, peer).is_some_and(|peer| peer.kind == PeerKind::Server && !peer.is_draining)
    };
    require!((1..=ACCEPTOR_COUNT).contains(&acceptors.len()), Invalid, "a shard has 1 to {ACCEPTOR_COUNT} acceptors");
    require!(
        are_distinct(acceptors) && acceptors.iter().all(is_candidate),
        Invalid,
        "acceptors must be distinct servers that are not draining"
    );
    check_boot_ids(set)
}

pub(crate) fn check_boot_ids(AcceptorSet { acceptors, boot_ids }: &AcceptorSet) -> Result<(), RosterError> {
    let named_peers = boot_ids.iter().map(|(peer, _)| peer);
    let are_acceptors = named_peers.clone().all(|peer| acceptors.contains(peer));
    require!(are_acceptors && are_distinct(named_peers), Invalid, "boot_ids must name distinct acceptors");
    Ok(())
}

/// Returns the preferred acceptors of `shard` among the eligible servers that are not draining, in ascending order.
///
/// In order of importance, it avoids servers away from the shard's home, shared hosts, a quorum that depends on one site,
/// slow sites and shared sites. Rendezvous hashing breaks ties, so the load is even, every server computes the same result, and a
/// new server takes over only its own share.
pub fn select_acceptors(roster: &Roster, shard: ShardId, is_eligible: impl Fn(PeerId) -> bool) -> Vec<PeerId> {
    select_servers(roster, shard, roster.get_home_site(shard), is_eligible)
}

/// Returns what [`select_acceptors`] will prefer once `shard` is that of a home at `site`.
pub fn select_home_acceptors(roster: &Roster, shard: ShardId, site: SiteId) -> Vec<PeerId> {
    select_servers(roster, shard, Some(site), |_| true)
}

/// Returns how many acceptors `shard` should have.
pub fn get_acceptor_count(roster: &Roster, shard: ShardId) -> usize {
    get_set_size(roster, roster.get_home_site(shard))
}

/// A cold start waits for every acceptor, so a home has remote ones only while its site has too few servers.
fn get_set_size(roster: &Roster, home_site: Option<SiteId>) -> usize {
    home_site.map_or(ACCEPTOR_COUNT, |site| count_site_hosts(roster, site).clamp(REPLICA_COUNT, ACCEPTOR_COUNT))
}

/// Counts the hosts of the servers at `site` that may become acceptors.
pub(crate) fn count_site_hosts(roster: &Roster, site: SiteId) -> usize {
    BTreeSet::from_iter(iterate_candidates(roster).filter(|server| server.site == site).map(|server| &server.host))
        .len()
}

fn select_servers(
    roster: &Roster,
    shard: ShardId,
    home_site: Option<SiteId>,
    is_eligible: impl Fn(PeerId) -> bool,
) -> Vec<PeerId> {
    let mut candidates: Vec<(&Peer, u64)> = iterate_candidates(roster)
        .filter(|server| is_eligible(server.id))
        .map(|server| (server, compute_rendezvous_weight(&shard, &server.id)))
        .collect();
    let mut selected: Vec<&Peer> = Vec::new();
    let set_size = get_set_size(roster, home_site);
    while selected.len() < set_size {
        let best_index = (0..candidates.len()).min_by_key(|&index| {
            let (server, weight) = candidates[index];
            let site = roster.get_site(server);
            let host_count = selected.iter().filter(|other| other.host == server.host).count();
            let site_count = selected.iter().filter(|other| other.site == server.site).count();
            let link_cost = (site.link, !site.inbound);
            let is_remote = home_site.is_some_and(|site| site != server.site);
            (is_remote, host_count, site_count / TOLERATED_FAILURE_COUNT, link_cost, site_count, Reverse(weight))
        });
        let Some(index) = best_index else { break };
        selected.push(candidates.swap_remove(index).0);
    }
    let mut acceptors: Vec<PeerId> = selected.iter().map(|server| server.id).collect();
    acceptors.sort();
    acceptors
}

/// Returns the servers that may become acceptors.
pub(crate) fn iterate_candidates(roster: &Roster) -> impl Iterator<Item = &Peer> {
    roster.iterate_servers().filter(|server| !server.is_draining)
}

/// Returns the shards that still need `server`: it is an acceptor, or was one before an incomplete handover.
pub fn list_served_shards(roster: &Roster, server: PeerId) -> Vec<ShardId> {
    let served_shards = roster
        .iterate_shards()
        .filter(|(_, shard)| shard.get_active_sets().iter().any(|set| set.acceptors.contains(&server)));
    served_shards.map(|(id, _)| id).collect()
}

/// Returns whether each active set of `shard` has the [`REPLICA_COUNT`] acceptors that a save needs.
///
/// Only acceptors store a shard's history, so two crashes could destroy that of a smaller set.
pub fn has_enough_acceptors(shard: &Shard) -> bool {
    shard.get_active_sets().iter().all(|set| set.acceptors.len() >= REPLICA_COUNT)
}
