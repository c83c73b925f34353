//! The roster changes that create, move and delete volumes.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::access::{AccessLevel, Principal};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, ShardId, SiteId, VolumeId};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_core::volumes::{Home, MAX_HOME_COUNT, MAX_VOLUME_COUNT, Volume};
use serde::{Deserialize, Serialize};

use crate::acceptors::{check_acceptor_set, count_site_hosts};
use crate::change::access::{Reassessment, check_principal, check_sites, get_access_mut};
use crate::change::get_volume;
use crate::error::{RosterError, require};
use crate::names::validate_name;

/// A change of the volume table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredChange", into = "StoredChange")]
pub enum VolumeChange {
    /// Adds a row, and a shard if the volume has a home.
    Create {
        /// See [`Volume::name`].
        name: String,
        /// The hash of `name` in the drive's root directory.
        name_hash: NameHash,
        /// The site of the home, and its first acceptors.
        home: Option<(SiteId, AcceptorSet)>,
        /// The access list of a closed volume. Its first key is missing.
        list: Option<BTreeMap<Principal, AccessLevel>>,
        /// The sites at which `list` covers unattended peers.
        trusted_sites: BTreeSet<SiteId>,
    },
    /// Names another site for a home. Its shard follows by an ordinary handover.
    MoveHome(VolumeId, SiteId),
    /// Hides a volume.
    Delete(VolumeId),
    /// Shows a deleted volume again, because a save has raced its deletion.
    Undelete(VolumeId),
    /// See [`Volume::quota_bytes`].
    SetQuota(VolumeId, Option<u64>),
}

/// The encoding of a [`VolumeChange`]. It is stored and hashed, so no variant gains a field, and new ones go at the end.
#[derive(Serialize, Deserialize)]
enum StoredChange {
    Create(NewRow),
    MoveHome(VolumeId, SiteId),
    Delete(VolumeId),
    Undelete(VolumeId),
    SetQuota(VolumeId, Option<u64>),
    CreateWithAccess(NewRow, Option<BTreeMap<Principal, AccessLevel>>, BTreeSet<SiteId>),
}

type NewRow = (String, NameHash, Option<(SiteId, AcceptorSet)>);

impl From<VolumeChange> for StoredChange {
    fn from(change: VolumeChange) -> Self {
        match change {
            VolumeChange::Create { name, name_hash, home, list: None, trusted_sites } if trusted_sites.is_empty() => {
                Self::Create((name, name_hash, home))
            }
            VolumeChange::Create { name, name_hash, home, list, trusted_sites } => {
                Self::CreateWithAccess((name, name_hash, home), list, trusted_sites)
            }
            VolumeChange::MoveHome(id, site) => Self::MoveHome(id, site),
            VolumeChange::Delete(id) => Self::Delete(id),
            VolumeChange::Undelete(id) => Self::Undelete(id),
            VolumeChange::SetQuota(id, quota_bytes) => Self::SetQuota(id, quota_bytes),
        }
    }
}

impl From<StoredChange> for VolumeChange {
    fn from(change: StoredChange) -> Self {
        match change {
            StoredChange::Create(row) => StoredChange::CreateWithAccess(row, None, BTreeSet::new()).into(),
            StoredChange::CreateWithAccess((name, name_hash, home), list, trusted_sites) => {
                Self::Create { name, name_hash, home, list, trusted_sites }
            }
            StoredChange::MoveHome(id, site) => Self::MoveHome(id, site),
            StoredChange::Delete(id) => Self::Delete(id),
            StoredChange::Undelete(id) => Self::Undelete(id),
            StoredChange::SetQuota(id, quota_bytes) => Self::SetQuota(id, quota_bytes),
        }
    }
}

/// Checks that `site` has enough servers for a home.
pub fn check_home_site(roster: &Roster, site: SiteId) -> Result<(), RosterError> {
    let row = roster.sites.get(usize::from(site.0));
    let name = &row.ok_or_else(|| RosterError::Invalid(format!("site {site} does not exist")))?.name;
    let host_count = count_site_hosts(roster, site);
    require!(
        host_count >= REPLICA_COUNT,
        Invalid,
        "a home needs servers on {REPLICA_COUNT} hosts at its site, and site {name:?} has {host_count} that are not \
         draining. Enrol more always-on machines there: `meshdrive invite MEMBER --kind server`, then `meshdrive join`"
    );
    Ok(())
}

impl VolumeChange {
    pub(crate) fn validate(&self, roster: &Roster) -> Result<(), RosterError> {
        match self {
            Self::Create { name, name_hash, home, list, trusted_sites } => {
                validate_name("the volume's name", name)?;
                let path = DrivePath::ROOT.join(name).map_err(|error| RosterError::Invalid(error.to_string()))?;
                let root = FileKey { directory: DirectoryId::ROOT, name_hash: *name_hash };
                let is_new = roster.find_path_volume(&path).or(roster.find_volume_by_root(root)).is_none();
                require!(is_new, Invalid, "the name {name:?} belongs to a volume");
                let has_room = roster.volumes.list_rows().len() < MAX_VOLUME_COUNT
                    && (home.is_none() || roster.shards.len() - roster.count_hash_shards() < MAX_HOME_COUNT);
                require!(
                    has_room,
                    Invalid,
                    "a drive has at most {MAX_VOLUME_COUNT} volumes and {MAX_HOME_COUNT} homes, deleted ones included"
                );
                list.iter().flat_map(BTreeMap::keys).try_for_each(|&principal| check_principal(roster, principal))?;
                require!(list.is_some() || trusted_sites.is_empty(), Invalid, "trusted sites need an access list");
                check_sites(roster, trusted_sites)?;
                let Some((site, set)) = home else { return Ok(()) };
                check_home_site(roster, *site)?;
                check_acceptor_set(roster, set)
            }
            &Self::MoveHome(id, site) => {
                let Volume { name, home, .. } = get_volume(roster, id)?;
                require!(
                    home.is_some(),
                    Invalid,
                    "volume {name:?} was created without a home, and cannot get one. Create another volume with \
                     --home, and move the files there with `meshdrive mv`"
                );
                check_home_site(roster, site)
            }
            &Self::Delete(id) | &Self::Undelete(id) | &Self::SetQuota(id, _) => get_volume(roster, id).map(drop),
        }
    }

    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        match self {
            Self::Create { name, name_hash, home, list, trusted_sites } => {
                let home = home.as_ref().map(|(site, set)| {
                    // Like the shards of a new drive, it begins with a founder, whose empty disk is no sign of a loss.
                    let founder = set.boot_ids.first().map_or(set.acceptors[0], |&(server, _)| server);
                    let founding_set = AcceptorSet { acceptors: vec![founder], boot_ids: Vec::new() };
                    roster.shards.push(Shard { generations: vec![founding_set, set.clone()], complete_generation: 0 });
                    Home { site: *site, shard: ShardId(roster.shards.len() as u16 - 1) }
                });
                let id = VolumeId(roster.volumes.list_rows().len() as u16);
                roster.volumes.add_row(Volume {
                    id,
                    name: name.clone(),
                    root: FileKey { directory: DirectoryId::ROOT, name_hash: *name_hash },
                    home,
                    created_at: roster.version,
                    is_deleted: false,
                    quota_bytes: None,
                    access: Default::default(),
                });
                if let Some(list) = list {
                    close_volume(roster, id, list, trusted_sites);
                }
            }
            &Self::SetQuota(id, quota_bytes) => roster.volumes.get_row_mut(id).quota_bytes = quota_bytes,
            &Self::MoveHome(id, site) => roster.volumes.get_row_mut(id).home.iter_mut().for_each(|it| it.site = site),
            &Self::Delete(id) => roster.volumes.get_row_mut(id).is_deleted = true,
            &Self::Undelete(id) => roster.volumes.get_row_mut(id).is_deleted = false,
        }
    }
}

/// Gives the new volume `id` its access list.
fn close_volume(
    roster: &mut Roster,
    id: VolumeId,
    list: &BTreeMap<Principal, AccessLevel>,
    trusted_sites: &BTreeSet<SiteId>,
) {
    let (version, key_version) = (roster.version, roster.key_version);
    roster.access.first_list_version.get_or_insert(version);
    let access = get_access_mut(roster, id);
    let entries = access.list.insert(BTreeMap::new());
    list.iter().for_each(|(&principal, &level)| entries.entry(principal).or_default().set_value(version, Some(level)));
    access.trusted_sites.set_value(version, trusted_sites.clone());
    (access.key_versions, access.is_key_missing) = (vec![key_version], true);
    Reassessment::for_volume(roster, id).apply_to(roster);
}
