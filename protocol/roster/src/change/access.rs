//! The roster changes of access lists, groups, guests and expiries, and their effect on the keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::access::{AccessLevel, EVERYONE, Principal, Recipient, VolumeAccess};
use meshdrive_core::ids::{GroupId, MemberId, PeerId, PublicKey, SiteId, VolumeId};
use meshdrive_core::roster::{Member, Peer, Role, Roster};
use meshdrive_core::volumes::Volume;
use serde::{Deserialize, Serialize};

use crate::change::get_volume;
use crate::error::{RosterError, require};
use crate::names::{find_group, find_member, is_same_name, validate_name};
use crate::roles::get_current_role;

/// Every peer holds every name in memory.
const MAX_GROUP_COUNT: usize = 4096;
/// The same bound, for members that have no peer yet.
const MAX_MEMBER_COUNT: usize = 50_000;

/// A change of who has access. The encoding is stored and hashed, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    /// Sets or removes an entry of an access list.
    SetEntry(VolumeId, Principal, Option<AccessLevel>),
    /// See [`VolumeAccess::is_read_only`].
    SetReadOnly(VolumeId, bool),
    /// See [`VolumeAccess::trusted_sites`].
    SetTrustedSites(VolumeId, BTreeSet<SiteId>),
    /// Retires the newest key of a closed volume.
    RetireKey(VolumeId),
    /// Adds a member to the group with this name, which it creates if necessary, or takes it out.
    SetGroupMember(String, MemberId, bool),
    /// Adds a member that has no peer yet.
    AddMember {
        /// See [`Member::name`].
        name: String,
        /// The first role.
        role: Role,
        /// Whether it is a guest.
        is_guest: bool,
        /// As in [`Self::SetExpiry`].
        expires_at: Option<i64>,
    },
    /// Sets or clears the end of a membership, in seconds since 1970.
    SetExpiry(MemberId, Option<i64>),
    /// Makes the laptops that will join with this ticket unattended.
    MarkUnattended(PublicKey),
}

fn get_closed_volume(roster: &Roster, id: VolumeId) -> Result<&Volume, RosterError> {
    let volume = get_volume(roster, id)?;
    require!(
        volume.is_closed(),
        Invalid,
        "volume {:?} was created without an access list, and cannot get one. Create another volume with --access, and \
         move the files there with `meshdrive mv`",
        volume.name
    );
    Ok(volume)
}

pub(crate) fn check_principal(roster: &Roster, principal: Principal) -> Result<(), RosterError> {
    let exists = match principal {
        Principal::Everyone => true,
        Principal::Group(group) => (group.0 as usize) < roster.access.group_names.len(),
        Principal::Member(member) => get_current_role(roster, member).is_some(),
    };
    require!(exists, Invalid, "{principal:?} is unknown or removed");
    Ok(())
}

pub(crate) fn check_sites(roster: &Roster, sites: &BTreeSet<SiteId>) -> Result<(), RosterError> {
    require!(sites.iter().all(|site| usize::from(site.0) < roster.sites.len()), Invalid, "a site does not exist");
    Ok(())
}

/// Refuses a guest or a member with an expiry, which can neither be an admin nor own a server.
pub(crate) fn check_permanent(roster: &Roster, member: MemberId) -> Result<(), RosterError> {
    require!(
        !roster.is_guest(member) && !roster.access.expiry_times.contains_key(&member),
        Invalid,
        "member {:?} is a guest or has an expiry, and so can neither be an admin nor own a server",
        roster.members[member.0 as usize].name
    );
    Ok(())
}

/// Checks that no access list can mean anyone else by `name`.
fn check_new_principal(roster: &Roster, field: &str, name: &str) -> Result<(), RosterError> {
    validate_name(field, name)?;
    let is_new = !is_same_name(name, EVERYONE) && find_group(roster, name).is_none();
    require!(
        is_new && find_member(roster, name).is_none(),
        Invalid,
        "{field} {name:?} is taken by a member or a group"
    );
    Ok(())
}

pub(crate) fn get_access_mut(roster: &mut Roster, id: VolumeId) -> &mut VolumeAccess {
    Arc::make_mut(&mut roster.volumes.get_row_mut(id).access)
}

impl AccessChange {
    fn validate(&self, roster: &Roster) -> Result<(), RosterError> {
        match self {
            &Self::SetEntry(id, principal, _) => get_closed_volume(roster, id).and(check_principal(roster, principal)),
            &Self::SetReadOnly(id, _) => get_volume(roster, id).map(drop),
            Self::SetTrustedSites(id, sites) => get_closed_volume(roster, *id).and(check_sites(roster, sites)),
            &Self::RetireKey(id) => get_closed_volume(roster, id).map(drop),
            Self::SetGroupMember(group, member, _) => {
                if find_group(roster, group).is_none() {
                    check_new_principal(roster, "the group name", group)?;
                    let has_room = roster.access.group_names.len() < MAX_GROUP_COUNT;
                    require!(has_room, Invalid, "a drive has at most {MAX_GROUP_COUNT} groups");
                }
                check_principal(roster, Principal::Member(*member))
            }
            Self::AddMember { name, role, .. } => {
                require!(*role < Role::Admin, Invalid, "a guest or a member with an expiry cannot be an admin");
                require!(roster.members.len() < MAX_MEMBER_COUNT, Invalid, "the limit is {MAX_MEMBER_COUNT} members");
                check_new_principal(roster, "the member name", name)
            }
            &Self::SetExpiry(member, expires_at) => {
                let is_needed = get_current_role(roster, member) == Some(Role::Admin)
                    || roster.iterate_servers().any(|server| server.member == member);
                require!(expires_at.is_none() || !is_needed, Invalid, "an admin or an owner of a server cannot expire");
                check_principal(roster, Principal::Member(member))
            }
            Self::MarkUnattended(_) => Ok(()),
        }
    }

    /// Applies this validated change to `roster`, whose version is already that of the change's record.
    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        let version = roster.version;
        match self {
            &Self::SetEntry(id, principal, level) => {
                let list = get_access_mut(roster, id).list.get_or_insert_default();
                list.entry(principal).or_default().set_value(version, level);
                Reassessment::for_volume(roster, id).apply_to(roster);
            }
            &Self::SetReadOnly(id, is_read_only) => {
                get_access_mut(roster, id).is_read_only.set_value(version, is_read_only);
                Reassessment::for_volume(roster, id).apply_to(roster);
            }
            Self::SetTrustedSites(id, sites) => {
                get_access_mut(roster, *id).trusted_sites.set_value(version, sites.clone());
                Reassessment::for_volume(roster, *id).apply_to(roster);
            }
            &Self::RetireKey(id) => {
                raise_key_version(roster);
                retire_key(roster, id);
            }
            Self::SetGroupMember(name, member, is_member) => {
                let group = find_group(roster, name).unwrap_or_else(|| {
                    roster.access.group_names.push(name.clone());
                    GroupId(roster.access.group_names.len() as u32 - 1)
                });
                let mut groups = roster.list_groups(*member);
                _ = if *is_member { groups.insert(group) } else { groups.remove(&group) };
                roster.access.member_groups.entry(*member).or_default().set_value(version, groups);
                Reassessment::for_peers(roster, |peer| peer.member == *member, false).apply_to(roster);
            }
            Self::AddMember { name, role, is_guest, expires_at } => {
                let member = MemberId(roster.members.len() as u32);
                roster.members.push(Member { name: name.clone(), roles: vec![(version, Some(*role))] });
                roster.access.guests.extend(is_guest.then_some(member));
                Self::SetExpiry(member, *expires_at).apply_to(roster);
            }
            &Self::SetExpiry(member, Some(time)) => _ = roster.access.expiry_times.insert(member, time),
            Self::SetExpiry(member, None) => _ = roster.access.expiry_times.remove(member),
            &Self::MarkUnattended(ticket_key) => _ = roster.access.unattended_tickets.insert(ticket_key),
        }
    }

    /// Returns whether this change is valid in `roster`, and takes some access away there.
    pub(crate) fn is_revocation(&self, roster: &Roster) -> bool {
        let get_volume = |id: &VolumeId| &roster.volumes.list_rows()[usize::from(id.0)];
        self.validate(roster).is_ok()
            && match self {
                Self::SetEntry(id, principal, level) => *level < get_volume(id).get_entry(*principal),
                Self::SetReadOnly(id, is_read_only) => *is_read_only && !get_volume(id).is_read_only(),
                Self::SetTrustedSites(id, sites) => !get_volume(id).get_trusted_sites().is_subset(sites),
                Self::SetGroupMember(name, member, is_member) => {
                    !is_member && find_group(roster, name).is_some_and(|id| roster.list_groups(*member).contains(&id))
                }
                Self::SetExpiry(member, time) => {
                    time.is_some_and(|time| roster.access.expiry_times.get(member).is_none_or(|&old| time < old))
                }
                Self::RetireKey(_) | Self::AddMember { .. } | Self::MarkUnattended(_) => false,
            }
    }

    /// Returns whether this change sets the same value as `earlier`.
    pub(crate) fn replaces(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::SetEntry(id, principal, _), Self::SetEntry(other_id, other, _)) => {
                (id, principal) == (other_id, other)
            }
            (Self::SetReadOnly(id, _), Self::SetReadOnly(other_id, _))
            | (Self::SetTrustedSites(id, _), Self::SetTrustedSites(other_id, _)) => id == other_id,
            (Self::SetGroupMember(name, member, _), Self::SetGroupMember(other_name, other, _)) => {
                is_same_name(name, other_name) && member == other
            }
            (Self::SetExpiry(member, _), Self::SetExpiry(other, _)) => member == other,
            _ => false,
        }
    }

    /// Returns the roster that a record with this change makes of `roster`, if the change is valid.
    pub fn build_successor(&self, roster: &Roster) -> Result<Roster, RosterError> {
        self.validate(roster)?;
        let mut successor = Roster { version: roster.version + 1, ..roster.clone() };
        self.apply_to(&mut successor);
        Ok(successor)
    }
}

/// Begins a key version with the same drive key. Its fence and its cutover stop the records of earlier rosters.
fn raise_key_version(roster: &mut Roster) {
    roster.key_version += 1;
    roster.access.kept_key_versions.insert(roster.key_version, roster.version);
}

/// Makes the current key version need a new key of the volume `id`. A key that was never drawn serves as that.
fn retire_key(roster: &mut Roster, id: VolumeId) {
    let (key_version, access) = (roster.key_version, get_access_mut(roster, id));
    if !std::mem::replace(&mut access.is_key_missing, true) {
        access.key_versions.push(key_version);
        access.recipients.values_mut().for_each(|is_granted| *is_granted = false);
    }
}

/// The peers and volumes between which the newest record may have changed the access.
pub(crate) struct Reassessment {
    peers: Vec<PeerId>,
    volumes: Vec<VolumeId>,
    /// Whether that record has rotated the drive key.
    is_rotation: bool,
}

impl Reassessment {
    pub fn for_volume(roster: &Roster, id: VolumeId) -> Self {
        Self { peers: roster.iterate_peers().map(|peer| peer.id).collect(), volumes: vec![id], is_rotation: false }
    }

    pub fn for_peers(roster: &Roster, is_affected: impl Fn(&Peer) -> bool, is_rotation: bool) -> Self {
        let volumes = Vec::from_iter(roster.volumes.list_rows().iter().filter(|it| it.is_closed()).map(|it| it.id));
        let peers = roster.peers.iter().take_while(|_| !volumes.is_empty()).filter(|peer| is_affected(peer));
        Self { peers: peers.map(|peer| peer.id).collect(), volumes, is_rotation }
    }

    /// Updates the recipients, retires each key that a former one may have, and raises the key version after any loss.
    pub fn apply_to(&self, roster: &mut Roster) {
        let (version, mut has_loss, mut retired) = (roster.version, false, Vec::new());
        for &id in &self.volumes {
            let volume = roster.volumes.list_rows()[usize::from(id.0)].clone();
            let get_access = |peer, version| roster.get_access_at(peer, Some(id), version);
            has_loss |= volume.created_at < version
                && self.peers.iter().any(|&peer| get_access(peer, version) < get_access(peer, version - 1));
            if !volume.is_closed() {
                continue;
            }
            let (recipients, is_shared) = (&volume.access.recipients, volume.get_entry(Principal::Everyone).is_some());
            let peers = self.peers.iter().map(|peer| &roster.peers[peer.0 as usize]);
            let rows = peers.map(|peer| {
                let has_shared_key = is_shared && !roster.is_guest(peer.member);
                (Recipient::Peer(peer.id), roster.is_key_recipient(peer, &volume), has_shared_key)
            });
            let rows = rows.chain([(Recipient::Everyone, is_shared, false)]);
            let changes =
                Vec::from_iter(rows.filter(|(it, is_recipient, _)| recipients.contains_key(it) != *is_recipient));
            // A former recipient without a grant counts too, since it may have seen one that was not decided.
            if is_shared && self.is_rotation
                || changes.iter().any(|&(_, is_recipient, has_shared_key)| !is_recipient && !has_shared_key)
            {
                retired.push(id);
            }
            drop(volume);
            for (recipient, is_recipient, _) in changes {
                let recipients = &mut get_access_mut(roster, id).recipients;
                _ = if is_recipient { recipients.insert(recipient, false) } else { recipients.remove(&recipient) };
            }
        }
        if !self.is_rotation && (has_loss || !retired.is_empty()) {
            raise_key_version(roster);
        }
        retired.into_iter().for_each(|id| retire_key(roster, id));
    }
}
