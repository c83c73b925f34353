//! Types shared by every meshdrive crate: identifiers, paths, log records, the roster and encryption.
//!
//! Protocol crates perform no I/O themselves. They reach the clock, the network and the disk through
//! [`environment::Environment`], so the simulator runs the same code as a real peer.

pub mod certificate;
pub mod codec;
pub mod content;
pub mod decaying_peak;
pub mod encryption;
pub mod entry;
pub mod environment;
pub mod ids;
pub mod liveness;
pub mod path;
pub mod record;
pub mod roster;
pub mod signing;
