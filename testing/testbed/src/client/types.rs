//! Replies and errors of the HTTP API, declared from its documentation and not shared with the server.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The `consistency` query parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consistency {
    /// The newest version exposed on the peer.
    Local,
    /// Linearizable: asks a quorum.
    Latest,
    /// Answers even if the peer has not caught up.
    Offline,
}

/// The version object of a write's reply, a history page or an event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The file's path.
    pub path: String,
    /// `file` or `directory`.
    #[serde(default, skip_serializing)]
    pub kind: String,
    /// Versions compare within one file ID.
    pub file_id: String,
    /// Starts at 1 and rises by 1 with each write or delete.
    pub version: u64,
    /// The quoted entity tag.
    pub etag: String,
    /// The file's size in bytes.
    pub size: u64,
    /// Whether the version is a tombstone.
    pub deleted: bool,
    /// The fencing token that the version was written under.
    pub lease_epoch: u64,
    /// The drive key that seals the version.
    pub key_version: u64,
    /// The author.
    pub member: String,
    /// In a write's reply, the peers that gave receipts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<String>,
}

/// The reply to `GET` or `HEAD` of a file.
#[derive(Clone, Debug)]
pub struct FileContent {
    /// The `Meshdrive-Version` header.
    pub version: u64,
    /// The `Meshdrive-Key-Version` header.
    pub key_version: u64,
    /// The `ETag` header.
    pub etag: String,
    /// The body; empty for `HEAD`.
    pub bytes: Bytes,
}

/// One entry of a directory listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// The last path component.
    pub name: String,
    /// `file` or `directory`.
    pub kind: String,
    /// The size in bytes.
    pub size: Option<u64>,
    /// Absent if no version can be fetched now.
    pub version: Option<u64>,
    /// The quoted entity tag.
    pub etag: Option<String>,
    /// `Some(false)` if no version can be fetched now.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub available: Option<bool>,
}

/// One page of a directory listing or of a file's history.
#[derive(Clone, Debug, Deserialize)]
pub struct Page<T> {
    /// The page's `entries` or `versions`.
    #[serde(alias = "entries", alias = "versions")]
    pub items: Vec<T>,
    /// The `cursor` of the next page, if there is one.
    pub next_cursor: Option<Value>,
}

/// A granted lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The fencing token.
    pub lease_epoch: u64,
    /// The granted duration.
    pub ttl_ms: u64,
    /// The file's version at the grant, if it has one.
    pub version: Option<u64>,
    /// That version's entity tag.
    pub etag: Option<String>,
}

/// The reply to `GET /v1/status`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The peer's name.
    pub peer: String,
    /// The peer's site.
    pub site: String,
    /// Caught up, and able to read and save.
    pub ready: bool,
    /// The newest drive key that the peer knows.
    pub key_version: u64,
    /// Every other field.
    #[serde(flatten)]
    pub extra: Value,
}

/// The reply to a member's removal.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Rotation {
    /// The first key version that the member cannot unwrap.
    pub key_version: u64,
}

/// An error reply.
#[derive(Clone, Debug)]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// The `code` field; empty if the reply has no JSON body, as for `HEAD`.
    pub code: String,
    /// The `Meshdrive-Version` header, which a 404 for a deleted file carries.
    pub version: Option<u64>,
    /// The whole body.
    pub body: Value,
}

/// Why a call did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The peer replied with an error status.
    #[error("HTTP {} {}", .0.status, .0.body)]
    Problem(Box<Problem>),
    /// The request never reached the peer.
    #[error("request not sent: {0}")]
    NotSent(String),
    /// The connection failed or timed out, so a write may have been applied.
    #[error("no complete reply: {0}")]
    Interrupted(String),
    /// The reply does not have the documented format.
    #[error("malformed reply: {0}")]
    Malformed(String),
}

impl ClientError {
    /// Returns the error reply, if the peer sent one.
    pub fn as_problem(&self) -> Option<&Problem> {
        match self {
            Self::Problem(problem) => Some(problem),
            _ => None,
        }
    }

    /// Returns the error reply's `code`, such as `stale_version`.
    pub fn get_code(&self) -> Option<&str> {
        self.as_problem().map(|problem| problem.code.as_str())
    }
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        let variant = if error.is_connect() || error.is_builder() { Self::NotSent } else { Self::Interrupted };
        variant(format!("{:#}", anyhow::Error::new(error.without_url())))
    }
}
