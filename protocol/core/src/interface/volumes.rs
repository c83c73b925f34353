//! Volumes: top-level directories that no move or file set crosses.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::path::DrivePath;

/// One peer's view of one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeStatus {
    /// The volume's directory, which is in the root directory.
    pub path: DrivePath,
    /// The site of its home, or null if it has none.
    pub site: Option<String>,
    /// Whether this peer can save in it now. For a volume with a home, that is independent of `ready`.
    pub available: bool,
    /// Whether calls in it fail at once, since this peer reaches other servers but not its own. A catch-up does not set it.
    #[serde(default)]
    pub cut_off: bool,
    /// Whether this peer may only read in it.
    #[serde(default)]
    pub read_only: bool,
    /// The most bytes that its newest versions may have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota_bytes: Option<u64>,
    /// The bytes that they had some seconds ago. Absent without a quota.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub used_bytes: Option<u64>,
    /// The newest version of the drive key that its home is known to use. A removal takes effect there with that key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_version: Option<u32>,
    /// How many of its home's server hosts may fail while the site is cut off, and its laptops still save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tolerated_failure_count: Option<usize>,
    /// The bytes of newest versions that exist only at the home's site. Absent while the home is unreachable, and
    /// while its servers are counting and have found none yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub single_site_bytes: Option<u64>,
    /// The age of the oldest save among those, or 0. Absent if `single_site_bytes` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_single_site_seconds: Option<u64>,
    /// Whether those two figures may be too low, because the home's servers are counting, as after one has started or stopped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub single_site_is_lower_bound: bool,
    /// A lower bound of the versions that lack copies at the home's site, as after its move. It is 0 only if there are none,
    /// and absent until the servers have counted them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incomplete_version_count: Option<u64>,
}

/// Returns the one of `volumes` whose directory is `path`, or is above it.
pub fn find_volume<'a>(volumes: &'a [VolumeStatus], path: &DrivePath) -> Option<&'a VolumeStatus> {
    volumes.iter().find(|volume| path.starts_with(&volume.path))
}
