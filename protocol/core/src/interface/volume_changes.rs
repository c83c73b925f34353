//! The admin's view of volumes, and the requests that change them.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::access::AccessLevel;

/// One entry of an access list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessEntry {
    /// The name of a member or of a group, or `everyone`.
    pub principal: String,
    /// What it may do.
    pub level: AccessLevel,
}

/// A volume to create.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    /// The name of its directory in the drive's root. No file or directory may have had it.
    pub name: String,
    /// The site that has its quorum and its first replicas. It needs servers on 3 hosts.
    pub home: Option<String>,
    /// Its access list. With one, also an empty one, it has keys of its own.
    pub access: Option<Vec<AccessEntry>>,
    /// The sites at which the entries of members and groups also cover servers and unattended laptops.
    #[serde(default)]
    pub trusted_sites: Vec<String>,
}

/// A change of a volume. Each field that is present takes effect by itself, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeSettings {
    /// The next site of its home.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
    /// Replaces the sites at which its access list also covers servers and unattended laptops.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trusted_sites: Option<Vec<String>>,
    /// The most bytes that its newest versions may have. Null removes the quota.
    #[serde(default, deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub quota_bytes: Option<Option<u64>>,
    /// Whether nobody may write in it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_only: Option<bool>,
}

/// Tells a null from an absent field.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<u64>>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// One volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeInfo {
    /// The name of its directory in the drive's root.
    pub name: String,
    /// The site of its home.
    pub home: Option<String>,
    /// The servers that decide the saves in its home.
    pub servers: Vec<String>,
    /// How many of their hosts may fail while the site is cut off, and its laptops still save.
    pub tolerated_failure_count: Option<usize>,
    /// False while its home changes servers, or depends on one at another site.
    pub settled: bool,
    /// The most bytes that its newest versions may have.
    pub quota_bytes: Option<u64>,
    /// The bytes of its newest versions, each rounded up to 4 KiB. Null if no server has reported them.
    pub used_bytes: Option<u64>,
    /// Whether nobody may write in it.
    pub read_only: bool,
    /// Its access list, or null if it is open to all members but guests.
    pub access: Option<Vec<AccessEntry>>,
    /// The sites at which that list also covers servers and unattended laptops.
    pub trusted_sites: Vec<String>,
}

/// Members that one entry of an access list can name together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupInfo {
    /// The group's name.
    pub name: String,
    /// The names of its members.
    pub members: Vec<String>,
}
