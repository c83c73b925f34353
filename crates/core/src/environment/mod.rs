//! Everything that protocol code needs from outside: clock, tasks, randomness, network, disk and signatures.
//!
//! Code that uses only an [`Environment`] is deterministic under the simulator, provided that it iterates over no
//! `HashMap` and polls futures in a fixed order.

mod database;
mod runtime;
mod transport;

use std::sync::Arc;

pub use database::{Database, Row, StorageError, Table, WriteBatch, get_prefix_end};
pub use runtime::{MonotonicTime, Runtime, TimeoutError, wait_until};
pub use transport::{Handler, MAX_CHAIN_LENGTH, Method, Priority, Request, Transport, TransportError, wait_for_reply};

use crate::ids::{BootId, PeerId};
use crate::signing::Signer;

/// The services of one running peer.
#[derive(Clone)]
pub struct Environment {
    /// This peer.
    pub peer_id: PeerId,
    /// Drawn at this start.
    pub boot_id: BootId,
    /// Clock, tasks and randomness.
    pub runtime: Arc<dyn Runtime>,
    /// Messages to other peers.
    pub transport: Arc<dyn Transport>,
    /// Metadata storage.
    pub database: Arc<dyn Database>,
    /// Signatures.
    pub signer: Arc<dyn Signer>,
}
