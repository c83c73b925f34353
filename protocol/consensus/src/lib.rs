//! Agreement on the records of each log. Each module uses only those above it:
//!
//! - [`heads`] stores the newest certified record of each log.
//! - [`admission`] decides which writes of clients congested servers take on.
//! - [`paxos`] decides the next record of a log, with leases and without a leader.
//! - [`membership`] commits changes of the roster, and so replaces acceptors and keys.

pub mod admission;
pub mod heads;
pub mod membership;
pub mod paxos;
