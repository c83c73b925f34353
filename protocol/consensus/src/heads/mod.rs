//! The newest certified record that this peer knows of each file log and control log.
//!
//! The acceptor and gossip share one [`HeadStore`], because adopting a higher head of the same epoch is always safe.
//! [`HeadStore::pull_shards`] copies another peer's newer heads at a cost that follows the difference.

mod index;
mod provenance;
mod reconciliation;
mod shard_table;
mod store;

use meshdrive_core::certificate::VerificationError;
use meshdrive_core::environment::TransportError;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_roster::RosterError;

pub use self::index::Fingerprint;
pub(crate) use self::provenance::list_active_acceptors;
pub(crate) use self::reconciliation::{Pull, PullMode};
pub(crate) use self::shard_table::ShardTable;
pub use self::store::change_queue::{QUEUED_CHANGES, QueuedChange, QueuedLog, QueuedLogs};
pub use self::store::epochs::Voucher;
pub(crate) use self::store::undone::UnverifiedHead;
pub use self::store::undone::{UndoHook, UndoObserver, UndoneHead};
pub use self::store::volume_totals::VolumeTotal;
pub use self::store::{ChangeObserver, HeadChange, HeadObserver, HeadStore, HeadWriter, MAX_BATCH_BYTES, WriteHook};

/// Why a head was not stored, or a pull did not finish.
#[derive(Debug, thiserror::Error)]
pub enum HeadError {
    /// A signature or the certificate is invalid.
    #[error(transparent)]
    Verification(#[from] VerificationError),
    /// The roster version that verifies the record could not be fetched.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// The source did not reply.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// Only retired acceptors have signed the record, and no current one has passed it on.
    #[error("no current acceptor confirms the head of log {0:?}, which is from retired acceptors")]
    UnconfirmedRecord(LogId),
    /// This peer, the source or the record belongs to another epoch of the shard than the newest.
    #[error("shard {0} has begun a new epoch, and the heads of earlier ones are not checked against it yet")]
    OtherEpoch(ShardId),
    /// The log is in none of the file shards.
    #[error("log {0:?} is not in a file shard")]
    UnsupportedLog(LogId),
    /// The source's reply does not answer the request.
    #[error("the reconciliation reply of peer {0} does not match the request")]
    InvalidReply(PeerId),
}
