//! The record of a run: one JSON line for each call, with its request and reply, and for each injected fault.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::client::{DirectoryEntry, Lease, Version};
use crate::content::{Content, WriteId};

/// Microseconds since the Unix epoch. Within a record they come from one monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Reads the monotonic clock, which is aligned with the wall clock at the first call.
    pub fn now() -> Self {
        static ORIGIN: LazyLock<(Duration, Instant)> =
            LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
        Self(0) + (ORIGIN.0 + ORIGIN.1.elapsed())
    }

    /// Returns the milliseconds from `earlier` to this time, or 0 if `earlier` is later.
    pub fn count_ms_since(self, earlier: Self) -> f64 {
        (self - earlier).as_secs_f64() * 1e3
    }
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl std::ops::Sub for Timestamp {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for Timestamp {
    /// Uses the format of the peers' logs.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(self.0)).fmt(formatter)
    }
}

/// One line of a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// A request and its reply.
    Call(Call),
    /// An injected fault.
    Fault(Fault),
    /// A subscription that has ended. Its events are the `ReceiveEvent` calls of its peer during that time.
    EventStream(EventStream),
    /// The load has stopped and all faults are healed. Later calls belong to the final audit.
    AuditStart(Timestamp),
    /// The drive's retention period, if versions can expire during the run.
    Retention(Duration),
    /// The record's load moves directories, so a path does not identify a file.
    DirectoryWorkload,
    /// The record's load gives the names of directories to other ones.
    SwapWorkload,
    /// The servers' disks right after a clean status.
    DiskCheck(DiskCheck),
    /// A conflict copy, from an event or the audit's read. The record's other events and its listings leave such files out.
    ConflictCopy(ConflictCopy),
    /// By peer name, the location of each server.
    Servers(BTreeMap<String, Location>),
    /// How long a superseded record lasts at least, if servers collect records during the run.
    RecordLifetime(Duration),
    /// The drive's `repair_delay`, if it has homes.
    RepairDelay(Duration),
    /// A time for which the site of a home was cut off, and no other fault was injected.
    HomeOutage(HomeOutage),
    /// The record's load is in one volume whose access changes. By peer name, the initial levels.
    AccessWorkload(BTreeMap<String, AccessLevel>),
    /// The run is meant to test this mechanism.
    RequiredMechanism(Mechanism),
    /// By peer name, the saves that `GET /v1/undone` lists at the end of the audit, if there are any.
    UndoneSaves(BTreeMap<String, serde_json::Value>),
}

/// Work that peers do without a request for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mechanism {
    /// Concurrent saves share a signature.
    Batches,
    /// Replicas move to another server.
    Rebalancing,
    /// Superseded records are deleted.
    RecordCollection,
}

/// What a peer may do in a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessLevel {
    /// Nothing.
    None,
    /// Read and list.
    Read,
    /// Also write and lease.
    Write,
}

/// The admin's call that gives peers an [`AccessLevel`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the fields have the names of the API's parameters")]
pub enum AccessChange {
    /// Sets or deletes an entry of the volume's list.
    Entry { principal: String },
    /// Adds a member to a group that may write, or removes it.
    GroupMember { group: String, member: String, is_member: bool },
    /// Sets or clears the volume's read-only flag.
    ReadOnly,
}

/// One phase of an outage of a home's uplink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HomeOutage {
    /// Taken after the site was cut off.
    pub start: Timestamp,
    /// Taken before it was restarted or reconnected.
    pub end: Timestamp,
    /// The volume's name.
    pub home: String,
    /// The names of the site's peers.
    pub site_peers: Vec<String>,
    /// The names of all other peers.
    pub other_peers: Vec<String>,
    /// Files of the home that were saved before the outage.
    pub earlier_paths: Vec<String>,
}

/// Where a server runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    /// The name of its host.
    pub host: String,
    /// The name of its site.
    pub site: String,
}

/// A file that the drive created to keep a replaced version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictCopy {
    /// The original's path, without an extension.
    pub path: String,
    /// The version of the original that the copy's name refers to.
    pub version: u64,
    /// The copy's size in bytes.
    pub size: u64,
    /// The copy's bytes, if the audit has read them.
    pub content: Option<Content>,
}

impl ConflictCopy {
    /// Returns `None` unless `path` has the form `plan (version 7 by ana).dwg`.
    pub fn from_name(path: &str, size: u64) -> Option<Self> {
        let (original, suffix) = path.split_once(" (version ")?;
        Some(Self {
            path: original.to_owned(),
            version: suffix.split_once(" by ")?.0.parse().ok()?,
            size,
            content: None,
        })
    }
}

/// What the servers' disks held right after a peer reported no problems.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskCheck {
    /// Taken before the status was requested.
    pub start: Timestamp,
    /// Taken after the disks were copied.
    pub end: Timestamp,
    /// The name of the peer whose status was clean.
    pub peer: String,
    /// By etag, each result that differs from the previous check's: `None` if 3 hosts retain every object of the
    /// version, or else the description of an object that fewer do.
    pub changes: BTreeMap<String, Option<String>>,
    /// By etag, the peer ID that the stored record of each version in `changes` names as its writer.
    pub writers: BTreeMap<String, u32>,
    /// Like `changes`, for objects that fewer than 2 sites retain.
    pub site_changes: BTreeMap<String, Option<String>>,
    /// The number of versions whose record shares its signature.
    pub batched_record_count: usize,
    /// The number of objects that have gained a holder and lost a running one since the first check that saw them.
    pub moved_object_count: usize,
}

/// One response to `GET /v1/events`. A peer has at most one at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventStream {
    /// Taken after the response's headers were received.
    pub start: Timestamp,
    /// Taken after its last event.
    pub end: Timestamp,
    /// The name of the peer that was called.
    pub peer: String,
    /// The `prefix` parameter.
    pub prefix: String,
    /// Why it ended. `None` if the test closed it after waiting for the last write's event.
    pub error: Option<String>,
}

/// A fault, from its injection until the affected peers were ready again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// When it was injected.
    pub start: Timestamp,
    /// When the peers had recovered.
    pub end: Timestamp,
    /// What was done.
    pub kind: String,
    /// The names of the affected peers.
    pub peers: Vec<String>,
}

impl Fault {
    /// Returns whether `peer` can have lost state or its membership through this fault between `start` and `end`.
    pub(crate) fn resets_peer(&self, peer: &str, start: Timestamp, end: Timestamp) -> bool {
        let is_in_range = match self.kind.as_str() {
            "Wipe" | "OldDisk" | "BitFlip" => self.start <= end && start <= self.end,
            "Removal" => self.start <= end,
            _ => false,
        };
        is_in_range && self.peers.iter().any(|name| name == peer)
    }
}

/// One HTTP call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Taken before the request was sent.
    pub start: Timestamp,
    /// Taken after the reply was received and verified.
    pub end: Timestamp,
    /// The name of the peer that was called.
    pub peer: String,
    /// What was asked.
    pub request: Request,
    /// What came back.
    pub reply: Reply,
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let request = serde_json::to_string(&self.request).map_err(|_| fmt::Error)?;
        let reply = serde_json::to_string(&self.reply).map_err(|_| fmt::Error)?;
        write!(formatter, "{} +{:?} {} {request:.600} -> {reply:.900}", self.start, self.end - self.start, self.peer)
    }
}

/// A request of the HTTP API.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants and fields have the names of the API's calls and parameters")]
pub enum Request {
    Write(Write),
    Read { path: String, mode: ReadMode, part: ReadPart },
    List { directory: String },
    History { path: String, is_latest: bool },
    AcquireLease { path: String, ttl_ms: u64 },
    RenewLease { path: String, lease_epoch: u64 },
    ReleaseLease { path: String, lease_epoch: u64 },
    Remove { member: Option<String>, peers: Vec<String> },
    ReceiveEvent,
    RemoveDirectory { directory: String },
    AddPin { directory: String },
    Lock { path: String, client_id: u32 },
    Unlock { path: String, lock_token: String },
    SetAccess { id: WriteId, volume: String, change: AccessChange, peers: Vec<String>, level: AccessLevel },
}

/// Which version a read asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadMode {
    /// `consistency=local`.
    Local,
    /// `consistency=latest`.
    Latest,
    /// `min_version=N`.
    MinVersion(u64),
    /// `version=N`.
    Version(u64),
    /// `consistency=offline&prefer_pinned=true`.
    Pinned,
    /// A WebDAV `GET` by the client with this number.
    WebDav(u32),
}

/// Which bytes a read asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadPart {
    /// None: a `HEAD` request.
    Metadata,
    /// All.
    Whole,
    /// A `Range`, in cells.
    Cells(Range<u32>),
}

/// An atomic write. Each retry repeats it with the same idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// Unique within the record.
    pub id: WriteId,
    /// One for each file that it changes.
    pub parts: Vec<WritePart>,
    /// The lease that it is sent under.
    pub lease_epoch: Option<u64>,
}

/// A write's effect on one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WritePart {
    /// The file.
    pub path: String,
    /// The version named in `If-Match`.
    pub base: Option<Base>,
    /// The change.
    pub change: Change,
}

/// The version that a conditional write replaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    /// Its number.
    pub version: u64,
    /// Its entity tag.
    pub etag: String,
}

/// A change to a file's content.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Create or overwrite.
    Put(Content),
    /// Append, creating the file if needed.
    Append(Content),
    /// Overwrite from a cell offset.
    Patch(u32, Content),
    /// Delete; also the source of a move.
    Delete,
    /// The target of a move, with the content that the source had.
    Move(Content),
    /// Save this version again, which has this content.
    Restore(u64, Content),
    /// Overwrite through WebDAV. No etag is sent: the base is the version that the client has read.
    WebDavSave(WebDavSave, Content),
}

/// How a WebDAV client saves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WebDavSave {
    /// Determines the `User-Agent`.
    pub client_id: u32,
    /// The file that is written first and then moved over the target, if there is one.
    pub temporary_path: Option<String>,
    /// The target's `Lock-Token`, if the client has locked it.
    pub lock_token: Option<String>,
}

/// The outcome of a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the fields have the names of the API's fields and headers")]
pub enum Reply {
    /// The version objects of a write, a history or an event.
    Versions(Vec<Version>),
    /// A successful read. `content` is empty for `HEAD`.
    File { version: u64, etag: String, key_version: u64, content: Content },
    /// All pages of a listing.
    Listing(Vec<DirectoryEntry>),
    /// A granted lease.
    Lease(Lease),
    /// A completed removal.
    Rotation { key_version: u64 },
    /// The `Lock-Token` of a granted WebDAV lock.
    Lock(String),
    /// The state of a pin.
    Pin { complete: bool },
    /// A success without a result.
    Done,
    /// An error status.
    Problem { status: u16, code: String, version: Option<u64>, detail: String },
    /// The request never reached the peer.
    NotSent(String),
    /// The connection failed, or the client stopped waiting.
    Interrupted(String),
    /// The reply has the wrong format, or bytes that no write produced.
    Malformed(String),
}

impl Reply {
    /// Returns the error code, a similar label for a failure without one, or `ok`.
    pub fn get_code(&self) -> &str {
        match self {
            // The reply to a HEAD request has no body to carry the code.
            Self::Problem { status: 404, .. } => "not_found",
            Self::Problem { code, .. } if code.is_empty() => "error_without_code",
            Self::Problem { code, .. } => code,
            Self::NotSent(_) => "not_sent",
            Self::Interrupted(_) => "interrupted",
            Self::Malformed(_) => "malformed",
            _ => "ok",
        }
    }

    /// Returns whether the status was 2xx.
    pub fn is_success(&self) -> bool {
        self.get_code() == "ok"
    }

    /// Returns whether a read with this reply learned the file's state, which may be that it does not exist.
    pub fn is_answer(&self) -> bool {
        matches!(self.get_code(), "ok" | "not_found")
    }

    /// Returns whether a write with this reply may or may not have been applied.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self.get_code(), "outcome_unknown" | "interrupted" | "malformed")
    }

    /// Returns whether a write was refused for a state that no retry changes.
    pub fn is_final_refusal(&self) -> bool {
        matches!(self, Self::Problem { status: 404 | 409 | 412 | 428, .. })
    }

    /// Returns whether a write was refused because of another client's write or lease.
    pub fn is_conflict(&self) -> bool {
        matches!(self.get_code(), "stale_version" | "stale_lease" | "lease_held" | "precondition_required")
    }
}

/// Reads the record at `path`.
pub fn read_record(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open the record {}", path.display()))?;
    let entries = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    entries.collect::<Result<_, _>>().with_context(|| format!("cannot parse the record {}", path.display()))
}

/// Returns the parent directory and the name of `path`.
pub(crate) fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
