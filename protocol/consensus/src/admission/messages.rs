//! Every message of `admission`.

use std::time::Duration;

use meshdrive_core::environment::{Method, Request};
use serde::{Deserialize, Serialize};

/// The most queueing delays in one message.
pub(super) const MAX_SAMPLE_COUNT: usize = 64;

/// Identifies a permit at the server that has granted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PermitId(pub u64);

/// What a writer tells the admission server in each message.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct WriterLoad {
    /// The writes that wait for a permit.
    pub waiting_count: usize,
    /// The writes in progress, admitted or not.
    pub write_count: usize,
    /// The samples since the last message.
    pub queueing_delays: Vec<Duration>,
    /// The usual queueing delay without congestion, which is that of idle servers' disks and processors.
    pub base_delay: Duration,
}

/// Asks for up to `waiting_count` permits. The server replies when it has granted any, or after `MAX_HOLD_TIME`.
#[derive(Serialize, Deserialize)]
pub(super) struct RequestPermits {
    pub load: WriterLoad,
    pub longest_wait: Duration,
    /// `Some` if another server has just limited the sender, with whether that one was overloaded.
    pub inherited_overload: Option<bool>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum PermitReply {
    /// The server knows of no congestion, so the waiting writes need no permit.
    Unlimited,
    Limited {
        permits: Vec<PermitId>,
        /// Whether the other writes are refused once they have waited for `MAX_HOLD_TIME`.
        is_overloaded: bool,
        /// How long the server has held the request. The rest of the call's duration is a round trip and its queues.
        hold_time: Duration,
    },
}

impl Request for RequestPermits {
    const METHOD: Method = Method::REQUEST_PERMITS;
    type Reply = PermitReply;
}

/// Tells the admission server that a write has ended. As a call without a permit, it tests whether a server answers.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportWrites {
    pub permit: Option<PermitId>,
    pub load: WriterLoad,
}

impl Request for ReportWrites {
    const METHOD: Method = Method::REPORT_WRITES;
    type Reply = ();
}

/// Tells a peer of the sender's site to ask for permits. A peer that seldom writes has no measurement of its own.
#[derive(Serialize, Deserialize)]
pub(super) struct AnnounceCongestion;

impl Request for AnnounceCongestion {
    const METHOD: Method = Method::ANNOUNCE_CONGESTION;
    type Reply = ();
}
