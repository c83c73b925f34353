//! The changes that roster records hold, and their effect on the roster.

pub(crate) mod abridgement;
pub(crate) mod access;
pub(crate) mod epochs;
pub(crate) mod key_grants;
pub(crate) mod recovery;
pub(crate) mod volumes;

use std::collections::BTreeSet;

use bytes::Bytes;
use meshdrive_core::capacities::Capacities;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::epoch::EpochPlan;
use meshdrive_core::ids::{FileKey, Generation, MemberId, PeerId, PublicKey, ShardId, SiteId, Version, VolumeId};
use meshdrive_core::record::{Record, RecordKind};
use meshdrive_core::roster::{AcceptorSet, LinkClass, Peer, PeerKind, Role, Roster, Shard};
use meshdrive_core::volumes::{Scope, Volume};
use serde::{Deserialize, Serialize};

use self::abridgement::decode_abridged_change;
use self::access::{AccessChange, Reassessment};
use self::epochs::apply_epoch_plan;
use self::key_grants::{KeyGrants, SignedKeyGrants, apply_key_grants};
use self::recovery::Recovery;
use self::volumes::VolumeChange;
use crate::error::RosterError;
use crate::keys::{Grant, Rotation};
use crate::removal::Removal;
use crate::spec::SiteSettings;
use crate::ticket::{JoinRequest, TicketTerms};

/// The body of a roster record after the first. The encoding is stored and hashed, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Adds a peer. Its ticket is the authorisation, so any server may write it.
    Enrol(Box<Enrolment>),
    /// Adds to the pending removal, whose servers must first be drained. Admins only.
    BeginRemoval(Removal),
    /// Removes members and peers, and rotates the drive key. Admins only, but a server may finish the pending removal, or
    /// remove members that have an expiry.
    Remove(Removal, Rotation),
    /// Changes a role, with a key rotation if that revokes write permission. Admins only.
    SetRole(MemberId, Role, Option<Rotation>),
    /// Starts or cancels the draining of servers. Admins only.
    SetDraining(Vec<PeerId>, bool),
    /// Names the next generation of shards whose newest generation is complete. Roster acceptors and admins only.
    BeginGenerations(Vec<(ShardId, AcceptorSet)>),
    /// Marks the handover to the newest generation of shards as complete. Roster acceptors and admins only.
    CompleteGenerations(Vec<(ShardId, Generation)>),
    /// Like `BeginRemoval`, but also removes the laptops, locks the members out and rotates the key. Admins only.
    LockOut(Removal, Rotation),
    /// Raises [`Roster::feature_level`]. A peer that does not support the level neither votes for this nor applies it.
    /// Admins only.
    EnableFeatures(u32),
    /// Corrects the link class or the reachability of a site. Servers and admins only.
    ChangeSite(SiteId, SiteSettings),
    /// Gives sites that are declared as fibre the classes that their measurements ask for. Servers only.
    ReclassifySites(Vec<(SiteId, LinkClass)>),
    /// Removes servers that were a quorum of some shards, and rotates the key. Admins only.
    Recover(Box<Recovery>),
    /// Records and ends tickets. Admins only.
    ChangeTickets {
        /// A new ticket.
        issued: Option<TicketTerms>,
        /// The keys of the tickets that end.
        revoked: Vec<PublicKey>,
    },
    /// Changes the drive's settings. Admins only.
    ChangeDrive {
        /// See [`Roster::retention_seconds`].
        retention_seconds: u64,
        /// See [`Roster::repair_delay_seconds`].
        repair_delay_seconds: u64,
    },
    /// Moves a peer. Admins only.
    ChangePeer {
        /// The peer.
        peer: PeerId,
        /// Its home site.
        site: SiteId,
        /// The `host:port` that other peers dial.
        address: String,
    },
    /// Ends the retention period of a superseded version, and of the earlier ones with the same tree. Admins only.
    Purge(FileKey, TreeRoot, Version),
    /// Begins a history epoch in shards that have no ready quorum. Roster acceptors and admins only.
    BeginEpoch(EpochPlan),
    /// Like `BeginGenerations` with the same acceptors, of which the named one does not attest links. Roster acceptors and
    /// admins only.
    SuspendAttesters(Vec<(ShardId, (AcceptorSet, PeerId))>),
    /// Replaces [`Roster::capacities`]. Servers only.
    SetCapacities(Vec<(PeerId, u64)>),
    /// Seals the last checkpoint of each of these scopes, and advances its horizon. Roster acceptors and admins only.
    Checkpoint(BTreeSet<Scope>),
    /// Changes the volume table. Admins only, but a server may undo a deletion.
    ChangeVolume(VolumeChange),
    /// Changes who has access, and then grants volume keys. Any loss raises the key version. Admins only.
    ChangeAccess(AccessChange, Vec<KeyGrants>),
    /// Grants volume keys. The author's signature is the authorisation, so any server may write it.
    ShareKeys(SignedKeyGrants),
}

/// A new peer with its grant of the newest drive key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The peer and its ticket.
    pub request: JoinRequest,
    /// Sealed by the record's writer. A guest's is empty.
    pub grant: Grant,
}

impl RosterChange {
    /// Returns the body of the [`RecordKind::Control`] record that holds this change.
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    /// Returns the change in `record`, or `None` for a noop. A rotation that a later one has replaced may lack its grants.
    pub fn from_record(record: &Record) -> Result<Option<Self>, RosterError> {
        match &record.kind {
            RecordKind::Noop => Ok(None),
            RecordKind::Control(body) => Ok(Some(decode_abridged_change(record)?.map_or_else(|| decode(body), Ok)?)),
            _ => Err(RosterError::Invalid("a roster record must be a control record or a noop".to_owned())),
        }
    }

    /// Returns the key rotation that is part of this change.
    pub fn get_rotation(&self) -> Option<&Rotation> {
        match self {
            Self::Remove(_, rotation) | Self::LockOut(_, rotation) | Self::SetRole(_, _, Some(rotation)) => {
                Some(rotation)
            }
            Self::Recover(recovery) => Some(&recovery.rotation),
            _ => None,
        }
    }

    /// Returns whether this change may raise the key version.
    pub fn may_raise_key_version(&self) -> bool {
        self.get_rotation().is_some()
            || matches!(self, Self::ChangeAccess(..) | Self::SetRole(..) | Self::ChangePeer { .. })
    }

    /// Returns the grants of volume keys that are part of this change.
    pub(crate) fn list_key_grants(&self) -> &[KeyGrants] {
        match self {
            Self::ChangeAccess(_, items) | Self::ShareKeys(SignedKeyGrants { items, .. }) => items,
            _ => &[],
        }
    }

    /// Returns the rotation if it is the end of this change's encoding, and may be abridged.
    pub(crate) fn get_final_rotation(&mut self) -> Option<&mut Rotation> {
        match self {
            Self::Remove(_, rotation) | Self::LockOut(_, rotation) | Self::SetRole(_, _, Some(rotation)) => {
                Some(rotation)
            }
            _ => None,
        }
    }

    /// Applies this validated change to `roster`, whose version is already that of the change's record.
    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        let is_rotation = self.get_rotation().is_some();
        roster.key_version += u32::from(is_rotation);
        self.change_rows(roster);
        let is_affected = |peer: &Peer| match self {
            Self::Enrol(_) => peer.id.0 as usize == roster.peers.len() - 1,
            Self::Remove(removal, _) | Self::LockOut(removal, _) => removal.includes_peer(peer),
            Self::Recover(recovery) => recovery.removal.includes_peer(peer),
            Self::SetRole(member, ..) => peer.member == *member,
            Self::ChangePeer { peer: moved, .. } => peer.id == *moved,
            _ => false,
        };
        if is_rotation || matches!(self, Self::Enrol(_) | Self::SetRole(..) | Self::ChangePeer { .. }) {
            Reassessment::for_peers(roster, is_affected, is_rotation).apply_to(roster);
        }
        apply_key_grants(roster, self.list_key_grants());
    }

    fn change_rows(&self, roster: &mut Roster) {
        let version = roster.version;
        match self {
            Self::Enrol(enrolment) => {
                let terms = &enrolment.request.ticket.terms;
                if roster.access.unattended_tickets.contains(&terms.ticket_key) {
                    roster.access.unattended_laptops.insert(PeerId(roster.peers.len() as u32));
                }
                enrolment.request.peer.add_to(roster, terms.role);
            }
            Self::BeginRemoval(removal) => Self::SetDraining(removal.list_servers(roster), true).change_rows(roster),
            Self::Remove(removal, _) => {
                for member in &removal.members {
                    roster.members[member.0 as usize].roles.push((version, None));
                    roster.locked_out_members.remove(member);
                    roster.access.expiry_times.remove(member);
                }
                for peer in roster.peers.iter_mut().filter(|peer| removal.includes_peer(peer)) {
                    peer.removed_at.get_or_insert(version);
                }
            }
            Self::LockOut(removal, _) => {
                for member in removal.select_lockout(roster).members {
                    roster.members[member.0 as usize].roles.push((version, Some(Role::Reader)));
                    roster.locked_out_members.insert(member);
                }
                for peer in roster.peers.iter_mut().filter(|peer| removal.includes_peer(peer)) {
                    match peer.kind {
                        PeerKind::Laptop => _ = peer.removed_at.get_or_insert(version),
                        PeerKind::Server => peer.is_draining |= peer.removed_at.is_none(),
                    }
                }
            }
            Self::Recover(recovery) => recovery.apply_to(roster),
            Self::BeginEpoch(plan) => apply_epoch_plan(roster, plan),
            Self::Checkpoint(scopes) => {
                scopes.iter().for_each(|&scope| roster.checkpoints.entry(scope).or_default().add_checkpoint(version))
            }
            Self::ChangeVolume(change) => change.apply_to(roster),
            Self::ChangeAccess(change, _) => change.apply_to(roster),
            Self::ChangeTickets { .. } | Self::ShareKeys(_) => {}
            &Self::ChangeDrive { retention_seconds, repair_delay_seconds } => {
                (roster.retention_seconds, roster.repair_delay_seconds) = (retention_seconds, repair_delay_seconds);
            }
            Self::ChangePeer { peer, site, address } => {
                let peer = &mut roster.peers[peer.0 as usize];
                let sites = roster.access.peer_sites.entry(peer.id).or_default();
                if sites.get_value().is_none() {
                    sites.set_value(0, peer.site);
                }
                sites.set_value(version, *site);
                (peer.site, peer.address) = (*site, address.clone());
            }
            &Self::Purge(file_key, root, purged) => {
                let newest = roster.purged_versions.entry((file_key, root)).or_default();
                *newest = purged.max(*newest);
            }
            Self::SetCapacities(capacities) => roster.capacities = Capacities::new(capacities),
            Self::EnableFeatures(level) => roster.feature_level = *level,
            Self::ChangeSite(site, settings) => {
                roster.reclassified_sites.retain(|other| other != site || settings.link.is_none());
                let site = &mut roster.sites[usize::from(site.0)];
                *site = settings.apply_to(site);
            }
            Self::ReclassifySites(classes) => {
                for &(site, link) in classes {
                    roster.sites[usize::from(site.0)].link = link;
                    roster.reclassified_sites.remove(&site);
                    roster.reclassified_sites.extend((link != LinkClass::Fibre).then_some(site));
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
            Self::SuspendAttesters(suspensions) => {
                for (id, (acceptor_set, acceptor)) in suspensions {
                    let shard = get_shard_mut(roster, *id);
                    shard.generations.push(acceptor_set.clone());
                    let generation = shard.get_generation();
                    roster.attesters.suspensions.insert(*id, (generation, *acceptor));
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

pub(crate) fn get_shard_mut(roster: &mut Roster, shard: ShardId) -> &mut Shard {
    if shard == ShardId::ROSTER { &mut roster.roster_shard } else { &mut roster.shards[usize::from(shard.0)] }
}

pub(crate) fn get_volume(roster: &Roster, id: VolumeId) -> Result<&Volume, RosterError> {
    roster.get_volume(id).ok_or_else(|| RosterError::Invalid(format!("volume {id} does not exist")))
}
