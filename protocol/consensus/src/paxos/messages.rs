//! The wire format of the protocol.

pub mod epochs;
pub mod fences;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::{CertifiedRecord, Incarnation, IncarnationVector, SignedVote};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Priority, Request, StorageError};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{
    Ballot, FileKey, Generation, KeyVersion, LeaseEpoch, PeerId, RequestId, ShardId, Signature, Slot, TransactionId,
    Version,
};
use meshdrive_core::link::LinkClaim;
use meshdrive_core::record::{LogId, SignedRecord};
use meshdrive_core::roster::RosterPosition;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::heads::Fingerprint;
use crate::paxos::{ConsensusError, LeaseClaim};

/// A request to the acceptors of one generation of one shard.
pub trait AcceptorRequest: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: Method;
    /// The method of an [`EnvelopeBatch`]. It must differ if the request is served both singly and in batches.
    const BATCH_METHOD: Method = Self::METHOD;
    type Value: Serialize + DeserializeOwned + Send + Sync + 'static;
}

/// Addresses an [`AcceptorRequest`]. The receiver first fetches `roster` from the sender, and refuses another branch.
#[derive(Serialize, Deserialize)]
pub struct Envelope<R> {
    pub shard: ShardId,
    pub generation: Generation,
    /// The epoch in which the sender addresses `generation`. Only a home can have several in one.
    pub epoch: EpochId,
    pub roster: RosterPosition,
    pub body: R,
}

/// The reply to an [`Envelope`]. The vector is the one that the acceptor had when it acted on the request.
#[derive(Serialize, Deserialize)]
pub struct Response<T> {
    pub roster: RosterPosition,
    pub result: Outcome<T>,
}

pub type Outcome<T> = Result<(IncarnationVector, T), Rejection>;

impl<R: AcceptorRequest> Request for Envelope<R> {
    const METHOD: Method = R::METHOD;
    type Reply = Response<R::Value>;
}

/// The concurrent requests of one peer to another about different shards.
#[derive(Serialize, Deserialize)]
pub struct EnvelopeBatch<R>(pub Vec<Envelope<R>>);

impl<R: AcceptorRequest> Request for EnvelopeBatch<R> {
    const METHOD: Method = R::BATCH_METHOD;
    type Reply = Vec<Response<R::Value>>;
}

/// Why one acceptor, or a whole round, gave no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("other proposers keep using higher ballots")]
    Preempted { highest_counter: u64 },
    #[error("the head, the acceptors or the key version changed during the request")]
    Outdated,
    #[error("it is catching up")]
    CatchingUp,
    #[error("no quorum is caught up, so the shard waits for a new epoch")]
    NeedsEpoch,
    #[error("the record is past the retention period")]
    Collected,
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Forbidden(String),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("too many writers compete for the log")]
    Contended,
}

impl Rejection {
    /// Describes a failure that a later attempt may not have.
    pub fn from_transient(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// Describes a request that no attempt can make valid.
    pub fn from_invalid(cause: impl ToString) -> Self {
        Self::Forbidden(cause.to_string())
    }

    /// Returns whether only a new round can succeed at this acceptor.
    pub fn requires_new_round(&self) -> bool {
        matches!(self, Self::Preempted { .. } | Self::Outdated | Self::Contended)
    }

    /// Returns whether retries within one call are useless.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Forbidden(_) | Self::Storage(_))
    }
}

impl From<Rejection> for ConsensusError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Forbidden(cause) => Self::Forbidden(cause),
            Rejection::Storage(StorageError::NoSpace) => Self::NoSpace,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// A record with the receipts of its new content. Whoever completes the slot needs both.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub record: SignedRecord,
    pub receipts: Vec<Signature>,
}

/// An acceptor's highest-ballot proposal for one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    pub proposal: Arc<Proposal>,
}

impl Vote {
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.ballot == other.ballot && self.proposal.record == other.proposal.record
    }

    pub fn get_position(&self) -> (LogId, Slot) {
        (self.proposal.record.log, self.proposal.record.slot)
    }
}

/// Returns those of `votes`, which come from different acceptors, that may be part of a decision.
///
/// A fast certificate has 2 votes in every quorum, so a single fast vote does not count.
pub fn select_counting_votes<'a>(votes: &[&'a Vote]) -> Vec<&'a Vote> {
    let has_second_vote = |vote: &Vote| votes.iter().filter(|other| other.is_same_as(vote)).count() >= 2;
    votes.iter().copied().filter(|vote| !vote.ballot.is_fast() || has_second_vote(vote)).collect()
}

/// The votes of an acceptor that has had the state with which `generation` of a file shard begins.
pub struct Witness<'a> {
    pub generation: Generation,
    pub votes: &'a [Vote],
}

impl Witness<'_> {
    /// Returns whether `vote`, whose slot is after this acceptor's head, can be part of no decision.
    ///
    /// A handover gives each acceptor every record that an earlier generation may decide. Other votes of that generation
    /// are from acceptors that had not yet stopped, and that no fence of a later generation has reached.
    pub fn refutes_vote(&self, vote: &Vote) -> bool {
        vote.ballot.generation < self.generation
            && !self.votes.iter().any(|own| own.proposal.record == vote.proposal.record)
    }
}

/// Reads one log without a ballot.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadLog {
    pub log: LogId,
    /// The slot of the sender's head.
    pub known_slot: Slot,
    /// The IDs to look up in the decided records.
    pub request_ids: Vec<RequestId>,
}

/// Reads one log after the acceptor's votes up to `slot` are decided.
#[derive(Clone, Serialize, Deserialize)]
pub struct AwaitSlot {
    pub read: ReadLog,
    pub slot: Slot,
}

/// One acceptor's state of one log.
#[derive(Serialize, Deserialize)]
pub struct LogView {
    pub head_slot: Slot,
    /// The head, if it is after [`ReadLog::known_slot`].
    pub head: Option<Arc<CertifiedRecord>>,
    /// The votes after the head.
    pub votes: Vec<Vote>,
    /// The signature of the first of `votes`, if this acceptor has given that vote since its start. A fast vote is
    /// signed only in the answer to its [`FastAccept`].
    pub signed_vote: Option<SignedVote>,
    /// The decided records that have one of [`ReadLog::request_ids`].
    pub request_records: Vec<SignedRecord>,
    pub lease_epoch: LeaseEpoch,
    /// Zero if the head has no lease or it has expired.
    pub lease_remaining: Duration,
    /// Whether this is the promise for a [`Prepare`].
    pub is_promised: bool,
    /// With a promise: no new fast vote is cast here in any slot up to this one.
    pub closed_slot: Slot,
    /// The highest ballot counter seen in the shard.
    pub highest_counter: u64,
    /// Whether this acceptor's last attempt to store the content for a vote failed, as on a full disk.
    pub has_failed_hold: bool,
    /// Whether this acceptor has attested [`Prepare::links`], after it had the head of this view.
    pub has_attested: bool,
    /// Whether this acceptor still casts fast votes in the generation. Otherwise that may be sealed.
    pub has_fast_votes: bool,
    /// Whether `votes` lacks its first element, which is the vote that the sender's [`FastAccept`] has asked for.
    pub omits_requested_vote: bool,
}

impl LogView {
    /// Completes the answer of an acceptor of `generation` to a [`FastAccept`] of `proposal`.
    pub fn restore_vote(&mut self, generation: Generation, proposal: &Arc<Proposal>) {
        if std::mem::take(&mut self.omits_requested_vote) {
            self.votes.insert(0, Vote { ballot: Ballot::get_fast(generation), proposal: proposal.clone() });
        }
    }
}

/// Asks for a promise. An acceptor at which a lease excludes `claim` answers without one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub read: ReadLog,
    pub ballot: Ballot,
    pub claim: LeaseClaim,
    /// How long higher ballots should wait for this one to finish.
    pub exclusive_duration: Duration,
    /// The sender needs no promise once the head has reached this slot.
    pub target_slot: Option<Slot>,
    /// The sender proposes nothing after a later version than this, so its promise then closes no slot and has no
    /// exclusive period.
    pub base_version: Option<Version>,
    /// Whether the sender gets an exclusive period in spite of `base_version`, because it may have to complete its own
    /// record.
    pub needs_exclusive_period: bool,
    /// Whether the sender forwards its write to a batcher after [`Rejection::Contended`].
    pub is_forwardable: bool,
    /// The links of the file's path that the sender has not confirmed. A fast vote needs their attestation.
    pub links: Vec<LinkClaim>,
}

/// Asks for a vote.
#[derive(Serialize, Deserialize)]
pub struct Accept {
    pub vote: Vote,
    /// Heads that the acceptor may lack: the record's predecessor, the head that settles an intent in it, and the
    /// cutover that lists the record.
    pub heads: Vec<Arc<CertifiedRecord>>,
}

/// Asks for a fast vote and, in case that gives no certificate, for a promise.
#[derive(Clone, Serialize, Deserialize)]
pub struct FastAccept {
    /// Its target slot is the record's.
    pub prepare: Prepare,
    pub proposal: Arc<Proposal>,
    /// As in [`Accept`].
    pub heads: Vec<Arc<CertifiedRecord>>,
}

/// Restarts the timer of a lease. The answer is whether the acceptor did so.
#[derive(Clone, Serialize, Deserialize)]
pub struct Renew {
    pub file_key: FileKey,
    pub lease_epoch: LeaseEpoch,
    /// A record that the sender has just decided under the live lease. It renews where the timer has had a gap.
    pub proof: Option<Arc<CertifiedRecord>>,
}

/// Waits for a shard's cutover to `key_version`. The answer is the head of the control log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AwaitCutover {
    pub key_version: KeyVersion,
    /// Whether the listed slots must be decided too.
    pub needs_completion: bool,
}

/// The state in which an acceptor answers a request.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequiredState {
    /// Also while it catches up.
    Any,
    /// Caught up, and in the newest generation.
    Active,
    /// Caught up, and replaced by the next generation.
    Stopped,
}

/// A request about a whole shard. The acceptor syncs its disk before it answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ShardQuery {
    pub required_state: RequiredState,
    /// The sender's incarnation, which the acceptor stores before it reads its state.
    pub incarnation: Option<Incarnation>,
    pub action: ShardAction,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ShardAction {
    GetStatus,
    ListVotes {
        after: Option<(LogId, Slot)>,
    },
    /// The acceptor first advances the shard's heads to the sender's.
    PullHeads,
    /// The acceptor first stores that the sender may announce this incarnation. That supersedes no answer.
    ReserveIncarnation(Incarnation),
    /// The acceptor first ends its fast votes in the generation.
    StopFastVotes,
}

#[derive(Serialize, Deserialize)]
pub struct ShardReport {
    pub is_caught_up: bool,
    pub has_previous_state: bool,
    /// Whether this acceptor has entered the epoch of the generation. Otherwise it has never voted in that.
    pub is_current: bool,
    /// Whether this is the acceptor's first start in a new drive.
    pub is_first_run: bool,
    /// No promise of this acceptor in the shard has a higher counter.
    pub highest_counter: u64,
    /// One page of the undecided votes, for [`ShardAction::ListVotes`].
    pub votes: Vec<Vote>,
    pub has_more_votes: bool,
    /// The undecided slots with a vote or a promise, for [`ShardAction::StopFastVotes`].
    pub open_slots: Vec<(LogId, Slot)>,
    /// The fingerprint of the shard's heads, if the votes fit in one page.
    pub fingerprint: Option<Fingerprint>,
    /// The highest incarnation that each other acceptor has reserved.
    pub reservations: IncarnationVector,
}

macro_rules! define_acceptor_requests {
    ($($method:ident $(, $batch_method:ident)?: $request:ty => $value:ty;)*) => {$(
        impl AcceptorRequest for $request {
            const METHOD: Method = Method::$method;
            $(const BATCH_METHOD: Method = Method::$batch_method;)?
            type Value = $value;
        }
    )*};
}

define_acceptor_requests! {
    PREPARE: Prepare => LogView;
    ACCEPT: Accept => Signature;
    READ_LOG: ReadLog => LogView;
    RENEW: Renew => bool;
    AWAIT_SLOT: AwaitSlot => LogView;
    FAST_ACCEPT: FastAccept => LogView;
    QUERY_SHARD, QUERY_SHARDS: ShardQuery => ShardReport;
    AWAIT_CUTOVERS: AwaitCutover => Arc<CertifiedRecord>;
}

/// Announces a certified record to its acceptors.
#[derive(Serialize, Deserialize)]
pub struct Decided(pub Arc<CertifiedRecord>);

/// Asks a server to sync a certified record.
#[derive(Serialize, Deserialize)]
pub struct SyncHead(pub Arc<CertifiedRecord>);

/// Tells the acceptors that a ballot has ended without a certificate, so that others need not wait for it.
#[derive(Serialize, Deserialize)]
pub struct Abandon {
    pub log: LogId,
    pub ballot: Ballot,
}

/// The highest incarnations of the receiver that the sender knows.
#[derive(Serialize, Deserialize)]
pub struct KnownIncarnations(pub Vec<(ShardId, Generation, Incarnation)>);

/// Consecutive slots of one file log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRange {
    pub file_key: FileKey,
    pub slots: RangeInclusive<Slot>,
}

/// Asks for the decided records that the receiver has in ranges of one shard. It sends none unless its state has the epoch.
#[derive(Serialize, Deserialize)]
pub struct ReadRecords(pub Vec<SlotRange>, pub EpochId);

/// The records in one range, in slot order. A reply has one page for each range of a prefix of the request.
#[derive(Serialize, Deserialize)]
pub struct RecordPage {
    pub records: Vec<SignedRecord>,
    /// Whether the range may have more records after the last one.
    pub is_truncated: bool,
    pub collection: Option<CollectionReport>,
}

/// What remains of the collected records of one log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CollectedPrefix {
    /// The lowest slot and the lowest version that are not collected.
    pub first_slot: Slot,
    pub first_version: Version,
    /// The slot and the abridged signature of the last ancestor of the head that each epoch has built.
    pub epoch_ends: Vec<(EpochId, Slot, [u8; 16])>,
}

/// A server's [`CollectedPrefix`]. Its receiver first fetches `roster`, which has the horizon that allowed it.
#[derive(Serialize, Deserialize)]
pub struct CollectionReport {
    pub prefix: CollectedPrefix,
    pub server: PeerId,
    pub roster: RosterPosition,
}

/// Asks for the entries that the receiver has in a range of versions. The reply may be cut short.
#[derive(Serialize, Deserialize)]
pub struct ReadVersions {
    pub file_key: FileKey,
    pub versions: RangeInclusive<Version>,
    /// The receiver sends no entry unless its state has this epoch.
    pub epoch: EpochId,
}

/// The reply to [`ReadVersions`].
#[derive(Default, Serialize, Deserialize)]
pub struct VersionPage {
    /// In ascending order.
    pub entries: Vec<Entry>,
    /// The intents for those versions whose successor, which shows the outcome, is in a gap of the receiver's history.
    pub open_intents: Vec<SignedRecord>,
    pub collection: Option<CollectionReport>,
}

/// Asks a server whether a transaction has committed, if it knows that. The metadata service answers.
#[derive(Serialize, Deserialize)]
pub struct ReadOutcome(pub TransactionId);

macro_rules! define_requests {
    ($($method:ident, $priority:ident: $request:ty => $reply:ty;)*) => {$(
        impl Request for $request {
            const METHOD: Method = Method::$method;
            type Reply = $reply;

            fn get_priority(&self) -> Priority {
                Priority::$priority
            }
        }
    )*};
}

define_requests! {
    DECIDED, Control: Decided => ();
    SYNC_HEAD, Control: SyncHead => Result<(), Rejection>;
    ABANDON, Control: Abandon => ();
    KNOWN_INCARNATIONS, Control: KnownIncarnations => ();
    READ_RECORDS, Interactive: ReadRecords => Vec<RecordPage>;
    READ_VERSIONS, Interactive: ReadVersions => VersionPage;
    READ_OUTCOME, Interactive: ReadOutcome => Option<bool>;
}

/// Returns [`Rejection::Forbidden`] with a formatted message unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err($crate::paxos::messages::Rejection::Forbidden(format!($($message)+)));
        }
    };
}
pub(crate) use require;
