//! Everything that protocol code needs from outside: clock, tasks, randomness, network, disk and signatures.
//!
//! Code that uses only an [`Environment`] is deterministic under the simulator, provided that it iterates over no
//! `HashMap` and polls futures in a fixed order.

mod database;
mod methods;
mod retry_budget;
mod runtime;
mod scope_scans;
mod senders;
mod transport;

use std::sync::Arc;

pub use database::{Database, Row, StorageError, Table, WriteBatch, get_prefix_end};
pub use methods::{METHODS, Method, MethodDeclaration};
pub use retry_budget::RetryBudget;
pub use runtime::{MonotonicTime, Runtime, TimeoutError, wait_until};
pub use senders::Authorizer;
pub use transport::{
    Handler, MAX_CHAIN_LENGTH, Priority, Request, Transport, TransportError, UplinkState, wait_for_reply,
};

pub use self::methods::Senders;
use crate::codec::DecodeError;
use crate::ids::{BootId, PeerId};
use crate::signing::Signer;

/// Why a handler refuses a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandlerError {
    /// The request is malformed.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The sender is not one of the method's allowed senders.
    #[error("peer {sender} may not call {method_name}, which is open to {senders:?}")]
    Forbidden {
        /// The origin of the request.
        sender: PeerId,
        /// The name in `METHODS`.
        method_name: &'static str,
        /// The allowed senders.
        senders: Senders,
    },
}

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
    /// Checks the senders of requests.
    pub authorizer: Arc<Authorizer>,
    /// Limits retries and hedges while the servers are congested.
    pub retry_budget: Arc<RetryBudget>,
}
