//! The commit protocol. Each file has its own Paxos log, and there is no leader: the peer that saves is the proposer.
//!
//! Every peer runs one [`Consensus`]. [`Proposer::begin_commit`] appends a record to a log in one round trip, or two. On servers the
//! same service is also the acceptor, catches up after each start, hands shards over and drives key cutovers.
//! docs/design/protocol.md gives the rules and the reason for each.
//!
//! The module performs no I/O itself, so the simulator runs the same code as a real peer.

mod acceptor;
mod ballots;
mod client;
mod collection_clock;
mod consensus;
mod cutover;
mod events;
mod history;
mod interface;
mod logs;
// Public only for the simulator, which checks the invariants on the messages that it observes.
#[doc(hidden)]
pub mod messages;
mod metrics;
mod proposer;
mod queueing;
mod quorum;
mod reader;
mod recovery;
mod retry;
mod roster_lease;
#[cfg(test)]
mod tests;
mod validation;

pub use self::collection_clock::{CollectionClock, Stamps};
pub use self::consensus::Consensus;
pub use self::events::{CommitEvent, ProposedWrite};
pub(crate) use self::interface::MAX_EXCLUSIVE_DURATION;
pub use self::interface::{
    BuildContext, CommitError, CommitRequest, Committed, ConsensusError, Draft, LatestState, LeaseClaim, LiveLease,
    MAX_BATCHED_REQUESTS, MAX_VERSIONS_PER_READ, Step,
};
pub use self::messages::ReadOutcome;
pub use self::proposer::{AdmissionError, Commit, Departure, Proposer, QueueWait, SaveAdmission};
pub use self::reader::{LogReader, PastEntries};
pub(crate) use self::recovery::ReadinessSuspension;
pub use self::recovery::{Recovery, SYNC_BACKOFF};
pub(crate) use self::roster_lease::ROTATION_DELAY;
pub use self::roster_lease::{ClockReading, LeaseOffer, RosterLease};
pub(crate) use self::validation::check_proposer_role;
