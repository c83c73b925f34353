//! The outcomes of the moves and file sets that this peer has seen.

use std::sync::Arc;

use meshdrive_consensus::paxos::ReadOutcome;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::TransactionId;

use crate::gossip::context::Context;

/// Maps a transaction ID to whether it committed. A head proves that only until the next record replaces it.
const OUTCOMES: Table = Table(44);

impl Context {
    pub fn read_outcome(&self, id: TransactionId) -> Option<bool> {
        self.environment.database.get_value(OUTCOMES, &id.0)
    }

    pub fn store_outcome(&self, id: TransactionId, is_committed: bool) {
        self.environment.database.put_value(OUTCOMES, id.0, &is_committed);
    }

    pub fn forget_outcome(&self, id: TransactionId, batch: &mut WriteBatch) {
        batch.delete(OUTCOMES, id.0);
    }

    /// After the acceptors were restored from backups, another server's row may be all that remains of a deciding record.
    pub fn serve_outcomes(self: &Arc<Self>) {
        self.environment.serve(self, |context, _, ReadOutcome(id)| async move { context.read_outcome(id) });
    }
}
