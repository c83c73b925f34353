//! The changes that roster records hold, and their effect on the roster.

use std::collections::BTreeSet;

use bytes::Bytes;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::ids::{Generation, MemberId, PeerId, ShardId};
use meshdrive_core::record::{Record, RecordKind};
use meshdrive_core::roster::{AcceptorSet, Peer, Role, Roster, Shard};
use serde::{Deserialize, Serialize};

use crate::error::RosterError;
use crate::keys::{Grant, Rotation};
use crate::rules::{get_current_peer, get_current_role};
use crate::ticket::JoinRequest;

/// The body of a roster record after the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Adds a peer. Its ticket is the authorisation, so any peer may write it.
    Enrol(Box<Enrolment>),
    /// Adds to the pending removal, whose servers must first be drained. Admins only.
    BeginRemoval(Removal),
    /// Removes members and peers, and rotates the drive key. Admins only, but a server may finish the pending removal.
    Remove(Removal, Rotation),
    /// Changes a role, with a key rotation if that revokes write permission. Admins only.
    SetRole(MemberId, Role, Option<Rotation>),
    /// Starts or cancels the draining of servers. Admins only.
    SetDraining(Vec<PeerId>, bool),
    /// Names the next generation of shards whose newest generation is complete. Servers and admins only.
    BeginGenerations(Vec<(ShardId, AcceptorSet)>),
    /// Marks the handover to the newest generation of shards as complete. Servers and admins only.
    CompleteGenerations(Vec<(ShardId, Generation)>),
}

/// A new peer with its grant of the newest drive key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The peer and its ticket.
    pub request: JoinRequest,
    /// Sealed by the record's writer.
    pub grant: Grant,
}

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
}

impl RosterChange {
    /// Returns the body of the [`RecordKind::Control`] record that holds this change.
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    /// Returns the change in `record`, or `None` for a noop.
    pub fn from_record(record: &Record) -> Result<Option<Self>, RosterError> {
        match &record.kind {
            RecordKind::Noop => Ok(None),
            RecordKind::Control(body) => Ok(Some(decode(body)?)),
            _ => Err(RosterError::Invalid("a roster record must be a control record or a noop".to_owned())),
        }
    }

    /// Returns the key rotation that is part of this change.
    pub fn get_rotation(&self) -> Option<&Rotation> {
        match self {
            Self::Remove(_, rotation) | Self::SetRole(_, _, Some(rotation)) => Some(rotation),
            _ => None,
        }
    }

    /// Applies this validated change to `roster`, whose version is already that of the change's record.
    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        let version = roster.version;
        roster.key_version += u32::from(self.get_rotation().is_some());
        match self {
            Self::Enrol(enrolment) => enrolment.request.peer.add_to(roster, enrolment.request.ticket.terms.role),
            Self::BeginRemoval(removal) => Self::SetDraining(removal.list_servers(roster), true).apply_to(roster),
            Self::Remove(removal, _) => {
                for member in &removal.members {
                    roster.members[member.0 as usize].roles.push((version, None));
                }
                for peer in roster.peers.iter_mut().filter(|peer| removal.includes_peer(peer)) {
                    peer.removed_at.get_or_insert(version);
                }
            }
            Self::SetRole(member, role, _) => roster.members[member.0 as usize].roles.push((version, Some(*role))),
            Self::SetDraining(servers, is_draining) => {
                for server in servers {
                    roster.peers[server.0 as usize].is_draining = *is_draining;
                }
            }
            Self::BeginGenerations(generations) => {
                for (shard, acceptor_set) in generations {
                    get_shard_mut(roster, *shard).generations.push(acceptor_set.clone());
                }
            }
            Self::CompleteGenerations(generations) => {
                for (shard, generation) in generations {
                    get_shard_mut(roster, *shard).complete_generation = *generation;
                }
            }
        }
    }
}

fn get_shard_mut(roster: &mut Roster, shard: ShardId) -> &mut Shard {
    if shard == ShardId::ROSTER { &mut roster.roster_shard } else { &mut roster.shards[usize::from(shard.0)] }
}
