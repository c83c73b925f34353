//! The arguments, results and errors of [`crate::paxos::Consensus`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, KeyVersion, LeaseEpoch, PeerId, RequestId, Signature, Slot};
use meshdrive_core::link::LinkChange;
use meshdrive_core::record::{Expiry, Intent, LogId, SignedRecord};
use meshdrive_core::roster::Roster;

/// The longest time for which a paused proposer blocks a log.
pub const MAX_EXCLUSIVE_DURATION: Duration = Duration::from_secs(5);

/// The most IDs in [`CommitRequest::batched_request_ids`].
pub const MAX_BATCHED_REQUESTS: usize = 1024;
/// The most versions that [`crate::paxos::LogReader::read_versions`] returns.
pub const MAX_VERSIONS_PER_READ: u64 = 1000;

/// The lease under which a commit runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum LeaseClaim {
    /// The commit is refused while a lease is live. A write, intent or acquisition takes the next epoch.
    Unleased,
    /// The lease of this epoch must be live, and belong to this peer's member.
    Held(LeaseEpoch),
    /// Leases do not apply. It is valid for [`Draft::Noop`], [`Draft::Link`], [`Draft::Expire`] and [`Draft::Control`].
    Ignored,
    /// An admin ends any lease. It is valid for [`Draft::Release`], which then takes the next epoch.
    Overriding,
}

/// The arguments of a commit.
#[derive(Clone, Debug)]
pub struct CommitRequest {
    /// The log to extend.
    pub log: LogId,
    /// If the log has decided this ID already, the commit returns that record.
    pub request_id: RequestId,
    /// The IDs of other writes that the same record may add. See [`BuildContext::decided_batched`].
    pub batched_request_ids: Vec<RequestId>,
    /// The lease under which the commit runs.
    pub claim: LeaseClaim,
    /// The longest duration of the commit, without the time that the builder takes. It restarts whenever an earlier
    /// commit of this peer to the same log is saved or refused.
    pub timeout: Duration,
}

impl CommitRequest {
    pub(crate) fn list_request_ids(&self) -> Vec<RequestId> {
        [&[self.request_id], &self.batched_request_ids[..]].concat()
    }
}

/// The state of a log on which a [`Draft`] is built.
#[derive(Clone, Debug)]
pub struct BuildContext {
    /// The newest decided record.
    pub head: Option<Arc<CertifiedRecord>>,
    /// The current version. An intent at the head is settled.
    pub entry: Option<Entry>,
    /// The newest roster of the quorum. The record names its version and key version.
    pub roster: Arc<Roster>,
    /// The epoch of the first new entry. Without a held lease, each further entry takes the next one.
    pub lease_epoch: LeaseEpoch,
    /// The entries of [`CommitRequest::batched_request_ids`] that are decided. The draft must not add them again.
    pub decided_batched: Vec<Entry>,
    /// The acceptors, if this is this peer's own head and the draft goes to them without a Prepare. New content may then
    /// name them as its holders, without receipts.
    pub fast_voters: Option<Vec<PeerId>>,
    /// The number of earlier calls of the builder in this commit.
    pub attempt: u32,
    /// The key version of the last draft of this commit that has left the peer.
    pub sent_key_version: Option<KeyVersion>,
}

/// What a record does. `receipts` has one signature for each holder of each new entry's content, in order.
#[derive(Clone, Debug)]
pub enum Draft {
    /// Adds versions.
    Write {
        /// One or more consecutive versions.
        entries: Vec<Entry>,
        /// The holders' signatures.
        receipts: Vec<Signature>,
    },
    /// Adds a version under the held lease, and ends that lease.
    WriteAndRelease {
        /// The version.
        entry: Box<Entry>,
        /// The holders' signatures.
        receipts: Vec<Signature>,
    },
    /// Prepares a part of a move or file set, or a version in a directory that is being created.
    Intent {
        /// The part.
        intent: Box<Intent>,
        /// The holders' signatures.
        receipts: Vec<Signature>,
    },
    /// Like [`Self::Intent`], for a part that is a call of its own. Its commit needs `with_parent_intent`.
    RequestIntent {
        /// The part.
        intent: Box<Intent>,
        /// The holders' signatures.
        receipts: Vec<Signature>,
    },
    /// Keeps the version and the lease until this slot of another log is decided.
    Guard(FileKey, Slot),
    /// Starts an explicit lease.
    Acquire {
        /// Lifetime after the acquisition and after each renewal.
        ttl_ms: u32,
        /// The lease takes this epoch if the next one is lower.
        min_epoch: LeaseEpoch,
    },
    /// Ends the held lease.
    Release,
    /// Fills a slot and changes nothing.
    Noop,
    /// A no-op that changes the link of a directory.
    Link(LinkChange),
    /// A no-op that raises the log's expired version, with the signature of the witness. Only a server may propose it.
    Expire(Expiry, Signature),
    /// An encoded roster change or cutover.
    Control(Bytes),
}

impl Draft {
    /// The highest `min_epoch` of an acquisition. Later epochs stay far below 2^53, which any JSON parser reads exactly.
    pub const MAX_INITIAL_EPOCH: LeaseEpoch = 1 << 52;
}

/// What the caller of a commit does next.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a step is matched at once, and never stored")]
pub enum Step {
    /// It builds a draft on this state, and proposes that.
    Build(BuildContext),
    /// It reports this result.
    Committed(Committed),
}

/// An explicit lease that has not expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiveLease {
    /// The peer that acquired it.
    pub holder: PeerId,
    /// The time until it expires without a renewal.
    pub remaining: Duration,
}

/// Why an operation failed. Except after [`Self::OutcomeUnknown`] and [`Self::Contended`], the call's record is never decided.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    /// The claimed lease has expired, was released or was superseded.
    #[error("the lease of epoch {0} has expired or was superseded")]
    StaleLease(LeaseEpoch),
    /// A lease is live, and the commit does not claim it.
    #[error("peer {} holds the lease for another {:?}", .0.holder, .0.remaining)]
    LeaseHeld(LiveLease),
    /// The role does not allow the record, or the record is invalid.
    #[error("{0}")]
    Forbidden(String),
    /// Too few servers answered within the timeout.
    #[error("{0}")]
    Unavailable(String),
    /// The acceptors' disks are full.
    #[error("no space left on the acceptors' disks")]
    NoSpace,
    /// The record has left this peer and may be decided. A retry with the same request ID is safe.
    #[error("the outcome of the write is unknown: retry with the same request ID")]
    OutcomeUnknown,
    /// A commit that began with [`crate::paxos::QueueWait::UnlessContended`] has ended. Its drafts may still be decided.
    #[error("too many writers compete for the log")]
    Contended,
}

/// Why a commit failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError<E> {
    /// The builder refused. No draft of this call is ever decided.
    #[error("{0}")]
    Refused(E),
    /// The protocol failed.
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
}

/// The result of a commit.
#[derive(Clone, Debug)]
pub struct Committed {
    /// The record that has the request ID, as its own or as a new entry's. An earlier call may have proposed it.
    pub record: SignedRecord,
    /// A head at or after `record`. This peer has stored it.
    pub head: Arc<CertifiedRecord>,
    /// Other peers that have synced `head`: at least 3 for a file log.
    pub replicas: Vec<PeerId>,
}

/// The state of a log at one instant during [`crate::paxos::LogReader::read_latest`].
#[derive(Clone, Debug)]
pub struct LatestState {
    /// The newest decided record.
    pub head: Option<Arc<CertifiedRecord>>,
    /// The lease of `head`, unless it has expired.
    pub lease: Option<LiveLease>,
}
