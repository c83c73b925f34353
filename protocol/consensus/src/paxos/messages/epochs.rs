//! The wire format of epoch changes.

use meshdrive_core::environment::{Method, Request};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{BootId, FileKey, Generation, ShardId, Signature, Slot};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::heads::Fingerprint;
use crate::paxos::messages::{AcceptorRequest, Vote};

/// The most heads in one [`LookUpHeads`].
pub const MAX_LOOKUP_LENGTH: usize = 72;

/// Tells the roster's acceptors that the sender is not ready in these shards, which may therefore need a new epoch.
#[derive(Serialize, Deserialize)]
pub struct RequestEpoch(pub Vec<ShardId>);

impl Request for RequestEpoch {
    const METHOD: Method = Method::REQUEST_EPOCH;
    type Reply = ();
}

/// Asks any server for its state of a shard. It syncs its disk before it answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ReadState {
    GetStatus,
    ListVotes { after: Option<(LogId, Slot)> },
}

impl AcceptorRequest for ReadState {
    const METHOD: Method = Method::READ_STATES;
    type Value = StateReport;
}

#[derive(Serialize, Deserialize)]
pub struct StateReport {
    pub boot_id: BootId,
    /// The last epoch that the server has entered, unless it has left a roster branch since.
    pub state_epoch: Option<EpochId>,
    /// The last epoch that has rebuilt the history.
    pub rebuild_epoch: EpochId,
    /// Whether the disk has had the whole state of the shard at some time, unlike one that was wiped.
    pub has_state: bool,
    /// Whether the disk is older than the shard, which is a home's. Its lack of state is then no sign that it was wiped.
    pub predates_shard: bool,
    /// Whether a record that may have been decided before the newest epoch is not a head here yet.
    pub has_inherited_votes: bool,
    /// The active generations of which the server is an acceptor.
    pub generations: Vec<GenerationReport>,
    pub fingerprint: Fingerprint,
    /// One page of the undecided votes, for [`ReadState::ListVotes`].
    pub votes: Vec<Vote>,
    pub has_more_votes: bool,
}

impl StateReport {
    pub fn get_generation(&self, generation: Generation) -> Option<&GenerationReport> {
        self.generations.iter().find(|report| report.generation == generation)
    }
}

#[derive(Serialize, Deserialize)]
pub struct GenerationReport {
    pub generation: Generation,
    pub is_caught_up: bool,
    pub has_previous_state: bool,
    /// Whether this is the acceptor's first start in a new drive.
    pub is_first_run: bool,
    /// For each acceptor, whether this one knows an incarnation of it.
    pub knows_incarnations: Vec<bool>,
}

/// Asks a ready acceptor whether records are in the history of its epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct LookUpHeads(pub Vec<HeadQuery>);

impl AcceptorRequest for LookUpHeads {
    const METHOD: Method = Method::LOOK_UP_HEADS;
    type Value = Vec<HeadVerdict>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HeadQuery {
    pub file_key: FileKey,
    pub slot: Slot,
    /// The writer's signature, which identifies the record.
    pub signature: Signature,
    /// The epoch of the record's certificate.
    pub epoch: EpochId,
}

/// What one acceptor knows of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeadVerdict {
    /// It has the record, or a descendant.
    Kept,
    /// It has a vote in the record's slot.
    Undecided,
    /// It has another record in that slot, or none.
    Missing,
}
