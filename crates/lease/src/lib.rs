//! The commit protocol. Each file has its own Paxos log, and there is no leader: the peer that saves is the proposer.
//!
//! Every peer runs one [`Consensus`]. [`Consensus::commit`] appends a record to a log in two round trips. On servers the
//! same service is also the acceptor, catches up after each start, hands shards over and drives key cutovers.
//! docs/protocol.md gives the rules and the reason for each.
//!
//! The crate performs no I/O itself, so the simulator runs the same code as a real peer.

mod acceptor;
mod admission;
mod ballots;
mod batcher;
mod consensus;
mod cutover;
mod history;
mod interface;
// Public only for the simulator, which checks the invariants on the messages that it observes.
#[doc(hidden)]
pub mod messages;
mod metrics;
mod proposer;
mod queueing;
mod quorum;
mod recovery;
#[cfg(test)]
mod tests;
mod validation;

pub use admission::SavePermit;
pub use consensus::Consensus;
pub use interface::{
    BuildContext, CommitError, CommitRequest, Committed, ConsensusError, Draft, LatestState, LeaseClaim, LiveLease,
    MAX_BATCHED_REQUESTS, MAX_VERSIONS_PER_READ, ProposalObserver, RecordBuilder,
};
pub use proposer::QueueWait;
pub use recovery::ReadinessSuspension;
