//! Query strings, and the JSON bodies that have no counterpart in the Drive interface.

use meshdrive_core::interface::{
    Attributes, Consistency, Etag, FileId, LeaseHolder, MemberInfo, MoveTracing, PartChange, PeerInfo, PinStatus, Role,
    ServerPins, SyncStatus, TreeMark, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The type of the server-sent event that ends a stream with a problem.
pub const ERROR_EVENT: &str = "error";

/// Identifies the drive of a peer.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct DriveIdentity {
    /// The drive's random identifier, in hexadecimal.
    pub drive_id: String,
    /// Changes with each recovery, which may undo versions. A client must then distrust its recorded base versions.
    pub history_id: String,
}

/// The query parameter of every call.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimeoutQuery {
    /// The longest wait without progress. Default: 10000.
    #[param(maximum = 86_400_000, default = 10_000)]
    pub timeout_ms: Option<u64>,
}

/// Selects the version that a read returns.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// How recent the version must be. Default: `local`.
    #[param(inline)]
    pub consistency: Option<Consistency>,
    /// Reads exactly this version. A listing and a history refuse it.
    pub version: Option<u64>,
    /// Waits for this version or a later one. A listing refuses it.
    pub min_version: Option<u64>,
    /// On a pinned path, selects the newest version that is completely on this peer.
    pub prefer_pinned: Option<bool>,
    /// Reads the tree as it was at this RFC 3339 time. With `version`, it selects only the directories.
    #[param(format = DateTime)]
    pub at: Option<String>,
    /// Lists and describes deleted entries too.
    pub deleted: Option<bool>,
    /// With `version`, and for a history, reads this file, whichever one the path leads to. A listing refuses it.
    pub file_id: Option<FileId>,
    /// What a history says about moves. Default: `ignore`.
    #[param(inline)]
    pub moves: Option<MoveTracing>,
    /// Whether a history begins with the newest version.
    pub newest_first: Option<bool>,
    /// From `/v1/marks`. A listing of the current entries sets `after_mark` in those whose writes have followed it.
    pub mark: Option<TreeMark>,
}

/// Selects when a read begins to deliver.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// Sends the status line once the first bytes are verified. A later failure cuts the body short.
    pub stream: Option<bool>,
}

/// Where a file is now.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct FileLocation {
    /// The path of the directory that holds the file.
    pub directory: DrivePath,
}

/// The mark of a directory.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct MarkReply {
    /// The parameter `mark` of a listing at or below the directory.
    pub mark: TreeMark,
}

/// Selects one page of a listing.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most items to return. A value above 1000 counts as 1000.
    #[param(minimum = 1, default = 1000)]
    pub limit: Option<usize>,
}

/// Selects names.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// Text that a name contains, or a shell pattern for the whole name, in any letter case.
    pub pattern: String,
    /// Selects only conflict copies.
    pub conflicts: Option<bool>,
}

/// Selects changes.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChangeQuery {
    /// Lists only the changes of this member.
    pub member: Option<String>,
    /// Lists only the changes from this RFC 3339 time on.
    pub since: Option<String>,
}

/// Selects what a query of a tree does without a catalog.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WalkQuery {
    /// Whether this peer lists and stores every directory of the tree if no server's catalog answers. Default: true.
    pub walk: Option<bool>,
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
#[derive(Serialize, Deserialize)]
pub struct VersionQuery {
    /// A version from the file's history.
    pub version: u64,
    /// The file that has this version. Default: the one at the path.
    pub file_id: Option<FileId>,
}

/// Names the version that a restore saves again.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RestoreQuery {
    /// A version from the file's history.
    pub version: u64,
    /// The file that has this version. Default: the one at the path.
    pub file_id: Option<FileId>,
    /// With `file_id`, the etag that this version must have. Otherwise it is `not_found`.
    pub source_etag: Option<Etag>,
}

/// The terms of a new lease.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LeaseQuery {
    /// The lifetime after the acquisition and after each renewal. Default: 10000.
    #[param(minimum = 1, maximum = 3_600_000, default = 10_000)]
    pub ttl_ms: Option<u64>,
}

/// The synchronized directories of a peer.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SyncList {
    /// The last report of each.
    pub syncs: Vec<SyncStatus>,
}

/// Filters events.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// The text that paths start with, in any letter case. Default: every path.
    pub prefix: Option<String>,
    /// Whether the events are only hints for invalidating a cache, after which a read may return an older version.
    pub hints: Option<bool>,
    /// Whether the events instead name the files whose lease may have been acquired or released.
    pub leases: Option<bool>,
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
    pub base_etag: Option<Etag>,
    /// The epoch of the lease that the client holds on `path`.
    pub lease_epoch: Option<u64>,
    /// Metadata of the new version.
    #[serde(default)]
    pub attributes: Attributes,
    /// How the content combines with the base version. Default: it replaces the file.
    #[serde(default)]
    pub change: PartChange,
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

/// The reply to `GET /v1/member-tokens/{name}`.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct MemberToken {
    /// A WebDAV password or bearer token.
    pub token: String,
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

/// The reply of `GET /v1/netcheck`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ConnectivityList {
    /// The sites that have a server.
    pub sites: Vec<meshdrive_core::interface::SiteConnectivity>,
}

/// The tickets with which peers can still join.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TicketList {
    /// In the order of their expiry.
    pub tickets: Vec<meshdrive_core::interface::TicketInfo>,
}

/// The volumes that are not deleted.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeList {
    /// In the order of their creation.
    pub volumes: Vec<meshdrive_core::interface::VolumeInfo>,
}

/// What a member or a group may do in a volume.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessGrant {
    /// It replaces the level that the entry had.
    pub level: meshdrive_core::access::AccessLevel,
}

/// The groups.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupList {
    /// In the order of their creation.
    pub groups: Vec<meshdrive_core::interface::GroupInfo>,
}

/// A change of the end of a membership.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpiryChange {
    /// In nanoseconds since 1970, or null for a membership that does not end.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub expires_ns: Option<i64>,
}

/// The version to purge.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PurgeRequest {
    /// The file.
    pub path: meshdrive_core::path::DrivePath,
    /// Any version but the newest. Null selects all overwritten bytes in the newest version's chunks.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub version: Option<u64>,
}

/// Selects the servers of one site.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SiteQuery {
    /// The site's name.
    pub site: String,
}

/// The pins of a site.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SitePinList {
    /// One item for each server of the site.
    pub servers: Vec<ServerPins>,
}
