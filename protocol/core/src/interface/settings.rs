//! What an admin can inspect and change besides members and peers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::interface::{FileId, LinkClass, PeerKind, Role, VersionInfo};
use crate::path::DrivePath;

/// The outcome of a purge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgeReport {
    /// The file.
    pub file_id: FileId,
    /// The requested version, earlier ones with the same bytes, and the one that `saved` has replaced.
    pub purged_versions: BTreeSet<u64>,
    /// A new version with the content of the newest, if that referred to overwritten bytes.
    pub saved: Option<VersionInfo>,
    /// The files whose retained versions still show or refer to purged bytes. This file can be one of them.
    pub references: Vec<TreeReference>,
    /// Whether servers or versions that did not answer may have those bytes too. A repetition searches again.
    pub incomplete: bool,
}

/// The versions of one file that refer to certain stored bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TreeReference {
    /// The file's path, or only its name if no path leads to its directory.
    pub path: DrivePath,
    /// The file.
    pub file_id: FileId,
    /// In ascending order.
    pub versions: BTreeSet<u64>,
    /// Whether the last of `versions` is the file's newest version.
    pub has_newest: bool,
}

/// The settings of the whole drive that can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DriveSettings {
    /// How long a superseded version stays readable.
    pub retention_seconds: u64,
    /// How long a server may be unreachable before others take over from it.
    pub repair_delay_seconds: u64,
}

/// Formats a setting's period in the largest unit that divides it, as the command line accepts it.
pub fn format_period(seconds: u64) -> String {
    let units = [(86_400, "d"), (3600, "h"), (60, "min")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

/// One change of settings. A null field keeps its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum SettingsChange {
    /// Changes the whole drive.
    Drive {
        /// A shorter period also applies to the existing versions.
        retention_seconds: Option<u64>,
        /// How long a server may be unreachable before others take over from it.
        #[schema(minimum = 1)]
        repair_delay_seconds: Option<u64>,
    },
    /// Changes a site.
    Site {
        /// The site.
        name: String,
        /// Its link to the backbone.
        link: Option<LinkClass>,
        /// Whether other sites can dial its servers.
        inbound: Option<bool>,
    },
    /// Changes a peer.
    Peer {
        /// The peer.
        name: String,
        /// Its home site, which must exist. The peer restarts.
        site: Option<String>,
        /// The `HOST:PORT` that other peers dial.
        address: Option<String>,
    },
}

/// A ticket with which peers can still join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TicketInfo {
    /// Identifies the ticket. It is no secret.
    pub id: String,
    /// The member who owns the new peers.
    pub member: String,
    /// The highest role of that member.
    pub role: Role,
    /// The kind of the new peers.
    pub kind: PeerKind,
    /// How many more peers may join.
    pub remaining_uses: u32,
    /// The end of its validity, in nanoseconds since 1970.
    pub expires_ns: i64,
    /// The peer that issued it.
    pub issuer: String,
}

/// One change of the membership or of the settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEvent {
    /// The roster version that made the change.
    pub roster_version: u64,
    /// Nanoseconds since 1970, by the most advanced clock among the peers that took part.
    pub time_ns: i64,
    /// The member who recorded it.
    pub member: String,
    /// The peer that recorded it.
    pub peer: String,
    /// Stable identifier, such as `join` or `remove`.
    pub action: String,
    /// What changed.
    pub detail: String,
}

/// One page of the audit trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    /// Oldest first. A page may be empty although more follow.
    pub events: Vec<AuditEvent>,
    /// Selects the next page; null on the last one.
    pub next_cursor: Option<String>,
}
