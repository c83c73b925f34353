//! The wire format of fences.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::paxos::messages::{AcceptorRequest, Envelope, Response};

/// The most closing records in one fence.
pub const MAX_CLOSING_HEADS: usize = 8;

/// Asks an acceptor in any state to acknowledge the heads of its [`FenceBatch`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Fence {
    /// Whether 2 attesters stay silent, and the roster has suspended neither.
    pub needs_seal: bool,
}

/// The state of an acceptor that has acknowledged a fence.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FencedState {
    /// It may not vote in the generation.
    Inactive,
    /// It may vote.
    Active,
    /// It may vote, and has the seal of the generation.
    Sealed,
}

impl AcceptorRequest for Fence {
    const METHOD: Method = Method::FENCE_SHARDS;
    type Value = FencedState;
}

/// The requests of one fence to one server. It stores `closing_heads` before it answers any of them.
#[derive(Serialize, Deserialize)]
pub struct FenceBatch {
    pub closing_heads: Vec<Arc<CertifiedRecord>>,
    pub requests: Vec<Envelope<Fence>>,
}

impl Request for FenceBatch {
    const METHOD: Method = Method::FENCE_SHARDS;
    type Reply = Vec<Response<FencedState>>;
}

/// Tells the roster's acceptors that a fence waits for these servers.
#[derive(Serialize, Deserialize)]
pub struct ReportSilentAttesters(pub BTreeSet<PeerId>);

impl Request for ReportSilentAttesters {
    const METHOD: Method = Method::REPORT_SILENT_ATTESTERS;
    type Reply = ();
}
