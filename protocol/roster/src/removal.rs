//! The peers and the member that one record removes.

use std::collections::BTreeSet;

use meshdrive_core::ids::{MemberId, PeerId};
use meshdrive_core::roster::{Peer, PeerKind, Roster};
use serde::{Deserialize, Serialize};

use crate::roles::{get_current_peer, get_current_role};

/// Who loses access in one key rotation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// Members, with all their peers.
    pub members: Vec<MemberId>,
    /// Single peers.
    pub peers: Vec<PeerId>,
}

impl Removal {
    /// Returns whether `peer` loses access.
    pub fn includes_peer(&self, peer: &Peer) -> bool {
        self.members.contains(&peer.member) || self.peers.contains(&peer.id)
    }

    /// Returns whether nobody loses access.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.peers.is_empty()
    }

    /// Returns the union with `other`, sorted and without duplicates.
    pub fn merge(&self, other: &Self) -> Self {
        fn compute_union<T: Copy + Ord>(left: &[T], right: &[T]) -> Vec<T> {
            left.iter().chain(right).copied().collect::<BTreeSet<T>>().into_iter().collect()
        }
        Self { members: compute_union(&self.members, &other.members), peers: compute_union(&self.peers, &other.peers) }
    }

    /// Returns whether `part` names only members and peers that this removal names.
    pub fn contains(&self, part: &Self) -> bool {
        part.members.iter().all(|member| self.members.contains(member))
            && part.peers.iter().all(|peer| self.peers.contains(peer))
    }

    /// Drops the members and peers that `roster` does not have or has removed.
    pub fn retain_current(&mut self, roster: &Roster) {
        self.members.retain(|&member| get_current_role(roster, member).is_some());
        self.peers.retain(|&peer| get_current_peer(roster, peer).is_some());
    }

    /// Returns the servers of `roster` that lose access.
    pub fn list_servers(&self, roster: &Roster) -> Vec<PeerId> {
        roster.iterate_servers().filter(|server| self.includes_peer(server)).map(|server| server.id).collect()
    }

    /// Returns the peers of `roster` that keep access.
    pub fn iterate_remaining_peers<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Peer> {
        roster.iterate_peers().filter(|peer| !self.includes_peer(peer))
    }

    /// Returns the peers of `roster` that get the key of this removal's rotation.
    pub fn iterate_grant_recipients<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Peer> {
        let is_excluded = |member| roster.locked_out_members.contains(&member) || roster.is_guest(member);
        self.iterate_remaining_peers(roster).filter(move |peer| !is_excluded(peer.member))
    }

    /// Returns who loses access by a `RosterChange::LockOut`: the laptops, and the members that still have access.
    pub fn select_lockout(&self, roster: &Roster) -> Self {
        let mut lockout = self.clone();
        lockout.members.retain(|member| !roster.locked_out_members.contains(member));
        lockout.peers.retain(|&peer| get_current_peer(roster, peer).is_some_and(|peer| peer.kind == PeerKind::Laptop));
        lockout
    }
}
