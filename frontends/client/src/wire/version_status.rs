//! The reply to `GET /v1/version-status`.

use meshdrive_core::interface::VersionStatus;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether the drive has a version.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct VersionStatusReply {
    /// The status.
    pub status: VersionStatus,
}
