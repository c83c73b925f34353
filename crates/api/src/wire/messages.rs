//! Query strings, and the JSON bodies that have no counterpart in the Drive interface.

use meshdrive_drive::{
    Attributes, Consistency, DrivePath, LeaseHolder, MemberInfo, PeerInfo, PinStatus, Role, VersionInfo,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The type of the server-sent event that ends a stream with a problem.
pub const ERROR_EVENT: &str = "error";

/// The query parameter of every call.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimeoutQuery {
    /// The longest wait without progress. Default: 10000.
    pub timeout_ms: Option<u64>,
}

/// Selects the version that a read returns.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// How recent the version must be. Default: `local`.
    #[param(inline)]
    pub consistency: Option<Consistency>,
    /// Reads exactly this version.
    pub version: Option<u64>,
    /// Waits for this version or a later one.
    pub min_version: Option<u64>,
    /// On a pinned path, selects the newest version that is completely on this peer.
    pub prefer_pinned: Option<bool>,
}

/// Selects one page of a listing.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most items to return; at most and by default 1000.
    pub limit: Option<usize>,
}

/// The position of a patch.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PatchQuery {
    /// The first byte to overwrite; at most the file's size.
    #[param(required = true)]
    pub offset: Option<u64>,
}

/// Names one version.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VersionQuery {
    /// A version from the file's history.
    pub version: u64,
}

/// The terms of a new lease.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LeaseQuery {
    /// The lifetime after the acquisition and after each renewal. Default: 10000.
    pub ttl_ms: Option<u64>,
}

/// Filters events.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// The text that paths start with, in any letter case. Default: every path.
    pub prefix: Option<String>,
}

/// The JSON line that precedes the content of each file in a file set.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartHeader {
    /// Where to save the file.
    pub path: DrivePath,
    /// How many bytes of content follow the line.
    pub size: u64,
    /// The version that the file replaces; needed if it exists.
    pub base_etag: Option<String>,
    /// The epoch of the lease that the client holds on `path`.
    pub lease_epoch: Option<u64>,
    /// Metadata of the new version.
    #[serde(default)]
    pub attributes: Attributes,
}

/// The JSON line that precedes the new bytes of an edit.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EditLayout {
    /// The `[start, end)` offsets of the new bytes: ascending, disjoint, and covering every byte past the base's end.
    pub ranges: Vec<[u64; 2]>,
    /// The size of the new version.
    pub size: u64,
}

/// The result of saving a file set.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct VersionList {
    /// In the order of the request's parts.
    pub versions: Vec<VersionInfo>,
}

/// The state of a path's lease.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct LeaseState {
    /// Null if no lease is live.
    pub holder: Option<LeaseHolder>,
}

/// The pins of a peer.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PinList {
    /// Each pin with its progress.
    pub pins: Vec<PinStatus>,
}

/// The members of a drive.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    /// The members that are not removed.
    pub members: Vec<MemberInfo>,
}

/// The peers of a drive.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PeerList {
    /// The peers that are not removed.
    pub peers: Vec<PeerInfo>,
}

/// A change of a member's role.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RoleChange {
    /// The new role.
    pub role: Role,
}

/// The reply of a call that has no result.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct EmptyReply {}
