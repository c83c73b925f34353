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
}

/// Returns the one of `volumes` whose directory is `path`, or is above it.
pub fn find_volume<'a>(volumes: &'a [VolumeStatus], path: &DrivePath) -> Option<&'a VolumeStatus> {
    volumes.iter().find(|volume| path.starts_with(&volume.path))
}
