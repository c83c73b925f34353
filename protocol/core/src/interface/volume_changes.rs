//! The admin's view of volumes, and the requests that change them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A volume to create.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    /// The name of its directory in the drive's root. No file or directory may have had it.
    pub name: String,
    /// The site that has its quorum and its first replicas. It needs servers on 3 hosts.
    pub home: Option<String>,
}

/// A change of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeSettings {
    /// The next site of its home.
    pub home: String,
}

/// One volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
}

impl Default for VolumeInfo {
    fn default() -> Self {
        Self { name: String::new(), home: None, servers: Vec::new(), tolerated_failure_count: None, settled: true }
    }
}
