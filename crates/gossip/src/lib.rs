//! Spreads certified records to every peer, and decides which version of a file a peer may show.
//!
//! A server holds every head: pushes deliver them, and anti-entropy repairs what pushes miss. A laptop holds the heads
//! that it has used, and asks its servers for others. On both, [`Catalog`] passes each read, listing and event through
//! the readiness gate. docs/gossip.md describes the protocols.

mod catalog;
mod context;
mod dissemination;
mod events;
mod gate;
mod hedging;
mod laptop;
mod listing;
mod liveness;
mod messages;
mod metrics;
mod past_parts;
mod policy;
mod proposals;
mod server;
mod source;
mod suspicion;
mod topology;

pub use catalog::Catalog;
pub use listing::{EntryPage, ListedEntry};
pub use liveness::ServerLiveness;
pub use policy::{Exposure, ReadError, ReadPolicy};
