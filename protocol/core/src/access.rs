//! Who may read and write each volume, in each version of the roster. docs/design/access.md has the rules.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, KeyVersion, MemberId, PeerId, PublicKey, RosterVersion, SiteId};

/// The name of [`Principal::Everyone`].
pub const EVERYONE: &str = "everyone";

/// What an entry of an access list permits. Each level includes the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AccessLevel {
    /// Lists, reads, searches and watches.
    Read,
    /// Also saves.
    Write,
}

/// Whom an entry of an access list covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Principal {
    /// All peers but those of guests, servers included.
    Everyone,
    /// The members of a group.
    Group(GroupId),
    /// One member.
    Member(MemberId),
}

/// Whom a grant of a volume key is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recipient {
    /// Whoever has the drive key.
    Everyone,
    /// One peer.
    Peer(PeerId),
}

/// Each value with the roster version that assigned it, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History<T>(Vec<(RosterVersion, T)>);

impl<T> Default for History<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> History<T> {
    /// Returns the value in roster `version`, or `None` before the first assignment.
    pub fn get_value_at(&self, version: RosterVersion) -> Option<&T> {
        self.0.iter().rfind(|(since, _)| *since <= version).map(|(_, value)| value)
    }

    /// Returns the newest value.
    pub fn get_value(&self) -> Option<&T> {
        self.0.last().map(|(_, value)| value)
    }

    /// Returns all values, oldest first.
    pub fn iterate_values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, value)| value)
    }

    /// Assigns `value` from `version` on, which no earlier assignment may follow.
    pub fn set_value(&mut self, version: RosterVersion, value: T) {
        self.0.push((version, value));
    }
}

/// The access rules and the state of the keys of one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VolumeAccess {
    /// The level of each principal that was ever listed. Whether there is a list is fixed at the creation.
    pub list: Option<BTreeMap<Principal, History<Option<AccessLevel>>>>,
    /// Whether nobody may write.
    pub is_read_only: History<bool>,
    /// The sites at which the entries of members and groups also cover unattended peers.
    pub trusted_sites: History<BTreeSet<SiteId>>,
    /// The first key version of each volume key, in ascending order. It is empty without a list.
    pub key_versions: Vec<KeyVersion>,
    /// Whether the newest of those keys is yet to be drawn.
    pub is_key_missing: bool,
    /// Who may have the newest key, and whether it has a grant of that.
    pub recipients: BTreeMap<Recipient, bool>,
}

impl VolumeAccess {
    /// Returns the first key version of the volume key that `key_version` uses.
    pub fn find_first_key_version(&self, key_version: KeyVersion) -> Option<KeyVersion> {
        self.key_versions.iter().copied().rfind(|&first| first <= key_version)
    }

    /// Returns the recipients that lack a grant of the newest key.
    pub fn iterate_waiting_recipients(&self) -> impl Iterator<Item = Recipient> {
        self.recipients.iter().filter(|(_, is_granted)| !**is_granted).map(|(&recipient, _)| recipient)
    }
}

/// The groups, guests and unattended peers of a drive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessTable {
    /// Indexed by [`GroupId`].
    pub group_names: Vec<String>,
    /// The groups of each member that was ever in one.
    pub member_groups: BTreeMap<MemberId, History<BTreeSet<GroupId>>>,
    /// The members that get no drive key. That is fixed when they are added.
    pub guests: BTreeSet<MemberId>,
    /// When each membership with an expiry ends, in seconds since 1970.
    pub expiry_times: BTreeMap<MemberId, i64>,
    /// The tickets whose laptops are unattended.
    pub unattended_tickets: BTreeSet<PublicKey>,
    /// The laptops that have joined with those.
    pub unattended_laptops: BTreeSet<PeerId>,
    /// The sites of each peer that has moved.
    pub peer_sites: BTreeMap<PeerId, History<SiteId>>,
    /// The version of the first roster with an access list.
    pub first_list_version: Option<RosterVersion>,
    /// Each key version that has kept the drive key of its predecessor, with the roster version that began it.
    pub kept_key_versions: BTreeMap<KeyVersion, RosterVersion>,
}
