//! The server's side of a save: receiving objects, syncing them, signing receipts and recording replica references.

mod acquire;
mod batches;
mod chain;
mod copy_window;
mod deltas;
mod fragments;
mod incoming_uploads;
mod owners;
mod receipts;
mod references;
mod retention;
mod sweep;
mod votes;

pub use incoming_uploads::RENEWAL_INTERVAL;
use meshdrive_core::disk_mutex::DiskMutex;
use parking_lot::Mutex;
pub use references::ReplicaReference;
pub use sweep::Sweep;
pub use votes::VoteHolder;

/// The in-memory state of a holder.
#[derive(Default)]
pub struct HolderState {
    reference_tracker: DiskMutex<references::ReferenceTracker>,
    /// Held by a sweep, and by the release of a replica reference.
    sweep_lock: tokio::sync::Mutex<()>,
    uploads: Mutex<incoming_uploads::IncomingUploads>,
    pending_receipts: Mutex<receipts::PendingReceipts>,
    arrivals: votes::Arrivals,
    batches: batches::ReplicaBatches,
    imports: fragments::Imports,
    recent_deltas: deltas::RecentDeltas,
    copy_window: copy_window::CopyWindow,
}
