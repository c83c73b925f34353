//! The server's side of a save: receiving objects, syncing them, signing receipts and recording holds.

mod acquire;
mod chain;
mod holds;
mod receipts;

use parking_lot::Mutex;

pub use holds::{Hold, Sweep};

/// The in-memory state of a holder.
#[derive(Default)]
pub struct HolderState {
    ledger: Mutex<holds::Ledger>,
    /// Held by a sweep, and by the release of a hold.
    sweep_lock: tokio::sync::Mutex<()>,
    last_sent_chunk: Mutex<chain::SentChunk>,
    uploads: Mutex<chain::IncomingUploads>,
    pending_receipts: Mutex<receipts::PendingReceipts>,
}
