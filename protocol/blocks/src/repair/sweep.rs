//! Turns the replicas that no replica reference covers into evictable cache entries.

use std::time::Duration;

use meshdrive_core::environment::Table;
use meshdrive_store::Retention;

use crate::repair::Repair;

/// Has one row from the release of a replica reference until the end of the next sweep, so that a crash does not skip
/// that sweep.
const SWEEP_REQUEST: Table = Table(92);
/// Has one row: the uptime at the end of the last sweep, or else at the first pass.
const LAST_SWEEP: Table = Table(98);
/// A sweep marks every archived replica reference. This pause for each makes the average cost independent of their
/// number.
const PAUSE_PER_ARCHIVED_REFERENCE: Duration = Duration::from_millis(100);
/// The pause is at most this fraction of the retention period, in which about that fraction of the replica references
/// expires.
const MAX_PAUSE_DIVISOR: u32 = 30;

impl Repair {
    pub(crate) fn request_sweep(&self) {
        self.environment.database.put_value(SWEEP_REQUEST, [], &());
    }

    fn is_sweep_due(&self) -> bool {
        let last_end: Duration = self.environment.database.get_value(LAST_SWEEP, &[]).unwrap_or_default();
        let pause = PAUSE_PER_ARCHIVED_REFERENCE * u32::try_from(self.count_archived_references()).unwrap_or(u32::MAX);
        self.retention_states.get_uptime().saturating_sub(last_end)
            >= pause.min(self.get_retention() / MAX_PAUSE_DIVISOR)
            || self.store.get_health().is_nearly_full()
    }

    /// Marks and sweeps if a replica reference was released since the last sweep, and its pause is over or space is
    /// short.
    pub(crate) async fn sweep_objects(&self) {
        if self.environment.database.get(LAST_SWEEP, &[]).is_none() {
            self.environment.database.put_value(LAST_SWEEP, [], &self.retention_states.get_uptime());
        }
        if self.environment.database.get(SWEEP_REQUEST, &[]).is_none()
            || self.store.has_imported_replicas()
            || !self.is_sweep_due()
        {
            return;
        }
        let mut sweep = self.block_service.begin_sweep().await;
        for page in self.iterate_archived_pages().chain(self.iterate_reference_pages()) {
            for reference in &page {
                if let Err(error) = sweep.mark_reference(reference).await {
                    tracing::warn!(file_key = %reference.file_key, %error, "garbage collection waits for a repair");
                    return;
                }
            }
            self.yield_to_clients().await;
        }
        for page in self.store.iterate_retained_pages(Retention::Replica, None) {
            sweep.release_objects(&page);
            self.yield_to_clients().await;
        }
        self.environment.database.delete_value(SWEEP_REQUEST, []);
        self.environment.database.put_value(LAST_SWEEP, [], &self.retention_states.get_uptime());
    }
}
