//! Every message of `gossip`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::heads::{Fingerprint, MAX_BATCH_BYTES, Voucher};
use meshdrive_consensus::paxos::LeaseOffer;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{
    BootId, DirectoryId, FileKey, KeyVersion, NameHash, PeerId, RosterVersion, ShardId, Slot, Version, VolumeId,
};
use meshdrive_core::roster::RosterPosition;
use meshdrive_core::volumes::Scope;
use serde::{Deserialize, Serialize};

use crate::gossip::policy::Read;

/// Most files in one [`LookUpFiles`].
pub(crate) const MAX_LOOKUP_LENGTH: usize = 64;
/// Most heads in one page of a directory.
pub(crate) const MAX_PAGE_LENGTH: usize = 1024;
/// Most ranges in one [`QueryClosures`].
pub(crate) const MAX_CLOSURE_RANGES: usize = 256;
/// Most trees that one peer watches.
pub(crate) const MAX_WATCHED_TREES: usize = 4096;
/// How long a server holds a [`Poll`] that has nothing to report. With the laptop's timeout, it bounds the delay that
/// a lost push causes.
pub(crate) const POLL_HOLD_TIME: Duration = Duration::from_secs(3);
/// How long a laptop relies on a subscription. Its servers keep it twice as long.
pub(crate) const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(60);

/// What a local head, or its absence, proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Coverage {
    /// Nothing: a file without a head may exist.
    Unknown,
    /// It was right at some time. The disk may be old, so this peer may have returned something newer.
    Stale,
    /// It includes every record certified before this peer started, so it is not backward.
    Current,
}

impl Coverage {
    pub fn satisfies(self, read: Read) -> bool {
        self >= if read.is_offline() { Self::Stale } else { Self::Current }
    }
}

/// The parts of one file from the one at `last_version` down to, but excluding, `after`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartRange {
    pub file_key: FileKey,
    pub after: Version,
    pub last_version: Version,
}

impl PartRange {
    pub fn is_empty(self) -> bool {
        self.last_version <= self.after
    }

    /// Returns the range below `part`. It shrinks even if the link of `part` is invalid.
    pub fn remove_part(self, part: &Entry) -> Self {
        Self { last_version: part.previous_part_version.min(part.version.saturating_sub(1)), ..self }
    }
}

/// The room for records in one message. The record that uses it up is still included, so a message is never empty.
pub(crate) struct ByteBudget(usize);

impl ByteBudget {
    pub fn new() -> Self {
        Self(MAX_BATCH_BYTES)
    }

    /// Returns whether the message may include `record`, and counts it.
    pub fn admit_record(&mut self, record: &impl Serialize) -> bool {
        let has_room = self.0 > 0;
        self.0 = self.0.saturating_sub(encode(record).len());
        has_room
    }
}

/// The boot ID of each live server.
pub(crate) type LiveServers = BTreeMap<PeerId, BootId>;

/// Tells a server that the sender is live.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub boot_id: BootId,
    /// Digest of the contacts in the receiver's last reply.
    pub contacts_digest: [u8; 8],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    pub boot_id: BootId,
    /// The servers that the receiver has recently heard from directly, unless they match the digest.
    pub contacts: Option<LiveServers>,
}

impl Request for Heartbeat {
    const METHOD: Method = Method::HEARTBEAT;
    type Reply = HeartbeatReply;
}

/// Tells a server that this server of the sender's site has stopped replying.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportSuspect(pub PeerId);

impl Request for ReportSuspect {
    const METHOD: Method = Method::REPORT_SUSPECT;
    type Reply = ();
}

/// The servers to which the receiver of an [`Announce`] passes it on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Forwarding {
    None,
    OwnSite,
    AllSites,
}

/// Pushes newly certified records to a server. A reply means that they were passed on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Announce {
    pub records: Vec<Arc<CertifiedRecord>>,
    pub forwarding: Forwarding,
}

impl Request for Announce {
    const METHOD: Method = Method::ANNOUNCE_RECORDS;
    type Reply = ();
}

/// Starts an anti-entropy round with the fingerprint of the sender's heads, and its roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompareShards(pub Fingerprint, pub RosterPosition);

impl Request for CompareShards {
    const METHOD: Method = Method::COMPARE_SHARDS;
    /// The receiver's roster, and the digest of each shard that is current there. There are none if all heads are equal.
    type Reply = (RosterPosition, Vec<Option<[u8; 8]>>);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// Identifies a server's subscriptions and queue for one laptop. It changes whenever the server loses or drops them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionId(pub u64);

/// Asks for the heads that are newer than the given slots, and subscribes to the next change of each file.
#[derive(Serialize, Deserialize)]
pub(crate) struct LookUpFiles {
    pub boot_id: BootId,
    pub known_slots: Vec<(FileKey, Slot)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FilesReply {
    /// For each file, what the server's knowledge is worth to this laptop.
    pub coverages: Vec<Coverage>,
    pub newer_heads: Vec<Arc<CertifiedRecord>>,
    /// The session that holds the subscriptions, if the server took them.
    pub subscribed_in: Option<SessionId>,
}

impl Request for LookUpFiles {
    const METHOD: Method = Method::LOOK_UP_FILES;
    /// It ends with the checkpoint after which the server has last synced.
    type Reply = (FilesReply, Voucher, RosterVersion);
}

/// A set of heads whose file keys the laptop does not know.
#[derive(Serialize, Deserialize)]
pub(crate) enum HeadQuery {
    /// The first `limit` heads of `directory` after `after`, except those at `known_slots`.
    Page { directory: DirectoryId, after: Option<NameHash>, limit: usize, known_slots: BTreeMap<NameHash, Slot> },
    /// The heads whose entries have this directory ID.
    DirectoryLogs(DirectoryId),
}

impl HeadQuery {
    pub fn get_directory(&self) -> DirectoryId {
        let (Self::Page { directory, .. } | Self::DirectoryLogs(directory)) = *self;
        directory
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryHeads {
    pub boot_id: BootId,
    pub query: HeadQuery,
    /// Whether the server must run a quorum sync first.
    pub is_latest: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryReply {
    pub coverage: Coverage,
    pub heads: Vec<Arc<CertifiedRecord>>,
    /// The last name hash that the reply covers, unless it reaches the end of the directory.
    pub end: Option<NameHash>,
}

impl Request for QueryHeads {
    const METHOD: Method = Method::QUERY_HEADS;
    /// It ends like that of [`LookUpFiles`].
    type Reply = (QueryReply, Voucher, RosterVersion);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// A version that a range of parts depends on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dependency {
    pub file_key: FileKey,
    pub version: Version,
    pub is_tombstone: bool,
    /// `false` if only the directories above the parts lead to it.
    pub is_part: bool,
}

/// Asks what the parts in each range depend on, besides all that the earlier versions of its log do.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryClosures(pub Vec<PartRange>);

#[derive(Serialize, Deserialize)]
pub(crate) enum ClosureReply {
    /// The server lacks a part, or the closure is too large for one reply.
    Unknown,
    /// All parts of a small closure.
    Parts(Vec<(FileKey, Entry)>),
    /// The highest version of each log in the closure, including the range's own log.
    Summary(Vec<Dependency>),
}

impl Request for QueryClosures {
    const METHOD: Method = Method::QUERY_CLOSURES;
    /// The answers for the first ranges, as many as fit.
    /// It ends with the server's roster. A summary omits the parts from before its horizon.
    type Reply = (Vec<ClosureReply>, RosterPosition);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// A new head of a file.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Change {
    pub head: Arc<CertifiedRecord>,
    /// The version of the server's previous head, without that head's intent.
    pub previous_version: Version,
    /// The intents among the server's heads that `head` has just proved to be versions.
    pub committed_intents: Vec<(FileKey, Version)>,
    /// Whether a directory may have left this name. Every watching laptop gets such a change.
    pub displaces_directory: bool,
}

impl Change {
    pub fn new(
        head: &Arc<CertifiedRecord>,
        previous_head: Option<&CertifiedRecord>,
        committed_intents: Vec<(FileKey, Version)>,
    ) -> Self {
        let previous_entry = previous_head.and_then(|previous_head| previous_head.entry.as_ref());
        let previous_version = previous_entry.map_or(0, |entry| entry.version);
        let previous_directory = previous_entry.and_then(|entry| entry.directory_id);
        let newest_entry = head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref());
        let displaces_directory = newest_entry.is_some_and(|entry| {
            let may_skip_move = entry.previous_part_version > previous_version;
            may_skip_move || previous_directory.is_some_and(|directory| entry.directory_id != Some(directory))
        });
        Self { head: head.clone(), previous_version, committed_intents, displaces_directory }
    }
}

/// What a laptop has received in a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionCursor {
    pub session_id: SessionId,
    pub change_count: u64,
    pub liveness_revision: u64,
    pub suspicion_revision: u64,
    /// The file shards in the server's roster. It has synced no later one.
    pub shard_count: usize,
    pub unsynced_shard_count: usize,
    /// Changes when one of the session's [`Poll::sync_requests`] completes.
    pub completed_request_sum: u64,
    /// The key version of the server's roster lease.
    pub leased_key_version: Option<KeyVersion>,
}

/// A laptop's long poll. The server replies when it has something beyond `cursor`, or after [`POLL_HOLD_TIME`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Poll {
    pub boot_id: BootId,
    /// Rises with each poll, so that a delayed one does not replace `watched_trees`.
    pub sequence: u64,
    pub cursor: Option<SessionCursor>,
    pub watched_trees: BTreeSet<DirectoryId>,
    pub may_hold: bool,
    /// A higher value than before asks for a new quorum sync of that scope.
    pub sync_requests: BTreeMap<Scope, u64>,
    /// The other server that has been first to deliver changes, if any. This one is then a *standby*, and may delay the
    /// watched changes that the primary has too.
    pub primary_server: Option<PeerId>,
    pub usage_cursor: Option<UsageCursor>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PollReply {
    pub cursor: SessionCursor,
    /// Each change, and whether it is in a watched tree. If not, it ends a file's subscription.
    pub changes: Vec<(Change, bool)>,
    /// The server's view, unless the laptop has it.
    pub live_servers: Option<LiveServers>,
    /// Each suspect server, with the remaining time of its suspicion.
    pub suspects: Vec<(PeerId, Duration)>,
    /// The shards without a quorum sync that began after the laptop started.
    pub unsynced_shards: Vec<ShardId>,
    /// The requests whose quorum syncs have ended and whose changes are all counted, if the poll has any.
    pub completed_sync_requests: BTreeMap<Scope, u64>,
    pub lease_offer: Option<LeaseOffer>,
    /// It causes no reply by itself.
    pub usage: Option<UsageReport>,
}

impl Request for Poll {
    const METHOD: Method = Method::POLL;
    type Reply = PollReply;
}

/// Asks a server that the laptop does not poll for its roster lease.
#[derive(Serialize, Deserialize)]
pub(crate) struct RequestLeaseOffer;

impl Request for RequestLeaseOffer {
    const METHOD: Method = Method::REQUEST_LEASE_OFFER;
    type Reply = Option<LeaseOffer>;
}

/// The bytes of each volume.
pub(crate) type Totals = BTreeMap<VolumeId, u64>;

/// Names the totals that a laptop has from one server.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UsageCursor {
    /// The session, the roster and the number of unsynced shards, which select the reported volumes.
    pub selection: (SessionId, RosterVersion, usize),
    pub revision: u64,
}

/// The totals of volumes with a quota that have changed since the laptop's cursor.
#[derive(Serialize, Deserialize)]
pub(crate) struct UsageReport {
    pub cursor: UsageCursor,
    pub totals: Totals,
}
