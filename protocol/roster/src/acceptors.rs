//! Chooses the acceptors of a shard.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{PeerId, ShardId, compute_rendezvous_weight};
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
/// In order of importance, it avoids shared hosts, a quorum that depends on one site, slow sites and
/// shared sites. Rendezvous hashing breaks ties, so the load is even, every server computes the same result, and a
/// new server takes over only its own share.
pub fn select_acceptors(roster: &Roster, shard: ShardId, is_eligible: impl Fn(PeerId) -> bool) -> Vec<PeerId> {
    let mut candidates: Vec<(&Peer, u64)> = iterate_candidates(roster)
        .filter(|server| is_eligible(server.id))
        .map(|server| (server, compute_rendezvous_weight(&shard, &server.id)))
        .collect();
    let mut selected: Vec<&Peer> = Vec::new();
    while selected.len() < ACCEPTOR_COUNT {
        let best_index = (0..candidates.len()).min_by_key(|&index| {
            let (server, weight) = candidates[index];
            let site = roster.get_site(server);
            let host_count = selected.iter().filter(|other| other.host == server.host).count();
            let site_count = selected.iter().filter(|other| other.site == server.site).count();
            let link_cost = (site.link, !site.inbound);
            (host_count, site_count / TOLERATED_FAILURE_COUNT, link_cost, site_count, Reverse(weight))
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
