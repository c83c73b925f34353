//! Whether any upload of this peer is progressing. A save that waits behind others fails only if none is.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime, TimeoutError};
use parking_lot::Mutex;

/// How often a wait whose timeout has passed checks that content is still in transit.
const TRANSIT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The progress of all uploads of one peer.
#[derive(Default)]
pub struct UploadProgress {
    time: Mutex<MonotonicTime>,
    /// It has a further reference for each request with content whose receiver answers pings.
    transit_tracker: Arc<()>,
}

impl UploadProgress {
    /// Records that an upload has advanced at `now`.
    pub fn record_progress(&self, now: MonotonicTime) {
        *self.time.lock() = now;
    }

    pub(crate) fn get_time(&self) -> MonotonicTime {
        *self.time.lock()
    }

    /// Counts a request with content as in transit until the result is dropped.
    pub(crate) fn track_transit(&self) -> Arc<()> {
        self.transit_tracker.clone()
    }

    /// Waits for `operation`, and fails if for `timeout` no upload has advanced and none is in transit.
    pub async fn wait_behind_uploads<T>(
        &self,
        environment: &Environment,
        timeout: Duration,
        operation: impl Future<Output = T>,
    ) -> Result<T, TimeoutError> {
        let (mut operation, mut remaining_time) = (pin!(operation), timeout);
        loop {
            if let Ok(output) = environment.run_with_timeout(remaining_time, &mut operation).await {
                return Ok(output);
            }
            remaining_time = environment.get_remaining_time(self.get_time().saturating_add(timeout));
            if Arc::strong_count(&self.transit_tracker) > 1 {
                remaining_time = remaining_time.max(TRANSIT_CHECK_INTERVAL);
            } else if remaining_time.is_zero() {
                return Err(TimeoutError(timeout));
            }
        }
    }
}
