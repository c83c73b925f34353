//! What a roster allows each member and peer in a volume.

use std::collections::{BTreeMap, BTreeSet};

use crate::access::{AccessLevel, EVERYONE, History, Principal};
use crate::ids::{DirectoryId, FileKey, GroupId, KeyVersion, MemberId, PeerId, RosterVersion, SiteId, VolumeId};
use crate::roster::{Peer, PeerKind, Role, Roster};
use crate::volumes::Volume;

impl Volume {
    /// Returns whether this volume has an access list, and therefore keys of its own.
    pub fn is_closed(&self) -> bool {
        self.access.list.is_some()
    }

    /// Returns whether nobody may write.
    pub fn is_read_only(&self) -> bool {
        self.access.is_read_only.get_value() == Some(&true)
    }

    /// Returns the level of the entry for `principal`.
    pub fn get_entry(&self, principal: Principal) -> Option<AccessLevel> {
        *self.access.list.as_ref()?.get(&principal)?.get_value()?
    }

    /// Returns the entries of the access list, also those of removed members.
    pub fn list_entries(&self) -> Vec<(Principal, AccessLevel)> {
        let principals = self.access.list.iter().flat_map(BTreeMap::keys);
        principals.filter_map(|&principal| Some((principal, self.get_entry(principal)?))).collect()
    }

    /// See [`VolumeAccess::trusted_sites`].
    pub fn get_trusted_sites(&self) -> BTreeSet<SiteId> {
        self.access.trusted_sites.get_value().cloned().unwrap_or_default()
    }
}

impl Roster {
    /// Returns what `peer` may do in roster `version`, in `volume` or else outside all volumes.
    pub fn get_access_at(&self, peer: PeerId, volume: Option<VolumeId>, version: RosterVersion) -> Option<AccessLevel> {
        let role = self.get_role_at(peer, version)?;
        let (peer, volume) = (self.get_peer(peer)?, volume.and_then(|id| self.get_volume(id)));
        let level = match volume.filter(|volume| volume.is_closed()) {
            Some(volume) => {
                let shared_level = get_entry_at(volume, Principal::Everyone, version);
                self.get_listed_level(peer, volume, version).max(shared_level.filter(|_| !self.is_guest(peer.member)))
            }
            None => (!self.is_guest(peer.member)).then_some(AccessLevel::Write),
        }?;
        let is_read_only = volume.is_some_and(|volume| volume.access.is_read_only.get_value_at(version) == Some(&true));
        Some(if is_read_only || role < Role::Writer { AccessLevel::Read } else { level })
    }

    /// Returns whether `peer` may now read the entries of `directory`.
    pub fn may_read(&self, peer: PeerId, directory: DirectoryId) -> bool {
        self.get_access_at(peer, directory.get_volume_id(), self.version).is_some()
    }

    /// Returns whether the interfaces of `peer` show the name and the settings of `volume`.
    pub fn may_see_volume(&self, peer: PeerId, volume: VolumeId) -> bool {
        self.get_role_at(peer, self.version) == Some(Role::Admin)
            || self.may_read(peer, DirectoryId::for_volume_root(volume))
    }

    /// Returns whether `peer` may now write the entries of `directory`.
    pub fn may_write(&self, peer: PeerId, directory: DirectoryId) -> bool {
        self.get_access_at(peer, directory.get_volume_id(), self.version) == Some(AccessLevel::Write)
    }

    /// Returns whether an access list, or being a guest, keeps `peer` from the entries of `directory`.
    pub fn is_hidden(&self, peer: PeerId, directory: DirectoryId) -> bool {
        let is_guest = self.get_peer(peer).is_some_and(|peer| self.is_guest(peer.member));
        (is_guest || self.find_closed_volume(directory).is_some()) && !self.may_read(peer, directory)
    }

    /// Returns the directory whose readers may see the log `file_key`. For a volume's root entry that is the volume's.
    pub fn get_governing_directory(&self, file_key: FileKey) -> DirectoryId {
        let volume = self.find_volume_by_root(file_key).filter(|volume| !volume.is_deleted);
        volume.map_or(file_key.directory, |volume| DirectoryId::for_volume_root(volume.id))
    }

    /// Returns whether the entries of `first` and `second` have the same keys.
    pub fn have_same_keys(&self, first: DirectoryId, second: DirectoryId) -> bool {
        let [first, second] = [first, second].map(|it| self.find_closed_volume(it).map(|volume| volume.id));
        first == second
    }

    /// Returns the highest of the entries for the member of `peer` and for its groups, if those cover `peer`.
    fn get_listed_level(&self, peer: &Peer, volume: &Volume, version: RosterVersion) -> Option<AccessLevel> {
        if self.is_unattended(peer) {
            let site = self.access.peer_sites.get(&peer.id).and_then(|sites| sites.get_value_at(version));
            volume.access.trusted_sites.get_value_at(version)?.get(site.unwrap_or(&peer.site))?;
        }
        let groups = self.access.member_groups.get(&peer.member).and_then(|groups| groups.get_value_at(version));
        let groups = groups.into_iter().flatten().map(|&group| Principal::Group(group));
        groups.chain([Principal::Member(peer.member)]).filter_map(|it| get_entry_at(volume, it, version)).max()
    }

    /// Returns whether `peer` gets grants of its own of the keys of the closed `volume`.
    pub fn is_key_recipient(&self, peer: &Peer, volume: &Volume) -> bool {
        let role = self.get_role_at(peer.id, self.version).filter(|_| !self.locked_out_members.contains(&peer.member));
        role.is_some_and(|role| role == Role::Admin || self.get_listed_level(peer, volume, self.version).is_some())
    }

    /// Returns whether `peer` may draw and grant the keys of the closed `volume`.
    pub fn may_share_keys(&self, peer: PeerId, volume: &Volume) -> bool {
        // The first key hashes the names, and no later one can replace it.
        let has_first_key = volume.access.key_versions.len() > 1 || !volume.access.is_key_missing;
        self.get_role_at(peer, self.version) == Some(Role::Admin)
            || has_first_key && self.may_write(peer, DirectoryId::for_volume_root(volume.id))
    }

    /// Returns the volumes whose newest key some recipient lacks, and `peer` may grant.
    pub fn iterate_volumes_to_share(&self, peer: PeerId) -> impl Iterator<Item = &Volume> {
        let volumes = self.iterate_volumes().filter(move |it| it.is_closed() && self.may_share_keys(peer, it));
        volumes.filter(|volume| volume.access.iterate_waiting_recipients().next().is_some())
    }

    /// Returns whether nobody guards `peer`, so that it may be stolen while it runs.
    pub fn is_unattended(&self, peer: &Peer) -> bool {
        peer.kind == PeerKind::Server || self.access.unattended_laptops.contains(&peer.id)
    }

    /// Returns whether `member` is a guest.
    pub fn is_guest(&self, member: MemberId) -> bool {
        self.access.guests.contains(&member)
    }

    /// Returns the member of `peer` if that is a guest.
    pub fn find_guest(&self, peer: PeerId) -> Option<MemberId> {
        self.get_peer(peer).map(|peer| peer.member).filter(|&member| self.is_guest(member))
    }

    /// Returns the current members that the interfaces of `peer` show. A guest gets only those with whom it shares a volume.
    pub fn list_visible_members(&self, peer: PeerId) -> BTreeSet<MemberId> {
        let guest = self.find_guest(peer);
        let volumes = self.iterate_volumes().filter(|volume| guest.is_some() && self.may_see_volume(peer, volume.id));
        let principals = BTreeSet::from_iter(volumes.flat_map(Volume::list_entries).map(|(principal, _)| principal));
        let is_listed = |member| {
            let everyone = (!self.is_guest(member)).then_some(Principal::Everyone);
            let groups = self.list_groups(member).into_iter().map(Principal::Group);
            groups.chain(everyone).chain([Principal::Member(member)]).any(|principal| principals.contains(&principal))
        };
        let members = (0..).map(MemberId).zip(&self.members).filter(|(_, row)| row.get_role_at(self.version).is_some());
        members.map(|(id, _)| id).filter(|&id| guest.is_none_or(|guest| guest == id || is_listed(id))).collect()
    }

    /// Returns the groups that `member` is in.
    pub fn list_groups(&self, member: MemberId) -> BTreeSet<GroupId> {
        self.access.member_groups.get(&member).and_then(History::get_value).cloned().unwrap_or_default()
    }

    /// Returns the name of `principal`, which must exist.
    pub fn get_principal_name(&self, principal: Principal) -> &str {
        match principal {
            Principal::Everyone => EVERYONE,
            Principal::Group(group) => &self.access.group_names[group.0 as usize],
            Principal::Member(member) => &self.members[member.0 as usize].name,
        }
    }

    /// Returns the closed volume that contains `directory`, or whose root directory it is.
    pub fn find_closed_volume(&self, directory: DirectoryId) -> Option<&Volume> {
        self.get_directory_volume(directory).filter(|volume| volume.is_closed())
    }

    /// Returns why `peer` may not write, or may not even read, in `volume` or else outside all volumes.
    pub fn explain_refusal(&self, peer: PeerId, volume: Option<VolumeId>) -> String {
        let (access, row) = (self.get_access_at(peer, volume, self.version), self.get_peer(peer));
        match (volume.and_then(|id| self.get_volume(id)), access) {
            (None, _) => "a guest has only the volumes that list it".to_owned(),
            (Some(volume), Some(_)) if volume.is_read_only() => format!("volume {:?} is read-only", volume.name),
            (Some(volume), Some(_)) => format!("this peer may only read volume {:?}", volume.name),
            (Some(volume), None) if row.is_some_and(|peer| self.is_unattended(peer)) => format!(
                "this peer has no access to volume {:?}; an unattended one needs both an entry and a trusted site",
                volume.name
            ),
            (Some(volume), None) => {
                format!(
                    "this peer has no access to volume {:?}; ask an admin for `meshdrive volume grant`",
                    volume.name
                )
            }
        }
    }

    /// Returns whether a version in `directory` under `key_version` may share objects with one under `base_key_version`.
    ///
    /// It may only under the same key. Otherwise someone who has lost access could recognize and decrypt them.
    pub fn may_reuse_objects(
        &self,
        directory: DirectoryId,
        base_key_version: KeyVersion,
        key_version: KeyVersion,
    ) -> bool {
        base_key_version >= self.get_first_key_version(directory, key_version)
    }

    /// Returns the first key version that has the same key as `key_version` for the entries of `directory`.
    pub fn get_first_key_version(&self, directory: DirectoryId, key_version: KeyVersion) -> KeyVersion {
        let first = match self.find_closed_volume(directory) {
            Some(volume) => volume.access.find_first_key_version(key_version),
            None => (1..=key_version).rfind(|version| !self.access.kept_key_versions.contains_key(version)),
        };
        // This roster cannot tell the key of a later version.
        first.filter(|_| key_version <= self.key_version).unwrap_or(key_version)
    }
}

fn get_entry_at(volume: &Volume, principal: Principal, version: RosterVersion) -> Option<AccessLevel> {
    *volume.access.list.as_ref()?.get(&principal)?.get_value_at(version)?
}
