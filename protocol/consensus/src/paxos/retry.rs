//! The deadline of an operation, and the delay between its attempts.

use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::{Environment, MonotonicTime};

use crate::paxos::messages::Rejection;
use crate::paxos::metrics::Metrics;

/// The mean delays between attempts. The first is short because acceptors queue competing ballots.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(256));
/// Longer timeouts are cut to this one, so that no deadline overflows.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

pub struct Retry<'a> {
    environment: &'a Environment,
    metrics: &'a Metrics,
    deadline: MonotonicTime,
    pub failure_count: u32,
}

impl<'a> Retry<'a> {
    pub fn new(environment: &'a Environment, metrics: &'a Metrics, timeout: Duration) -> Self {
        Self { environment, metrics, deadline: environment.get_time() + timeout.min(MAX_TIMEOUT), failure_count: 0 }
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.environment.get_remaining_time(self.deadline)
    }

    pub fn extend_deadline(&mut self, duration: Duration) {
        self.deadline += duration;
    }

    /// Waits before the next attempt, or returns `rejection` if there should be none.
    pub async fn wait_after(&mut self, rejection: Rejection) -> Result<(), Rejection> {
        let environment = self.environment;
        let delay = environment.generate_jitter(RETRY_BACKOFF.compute_delay(self.failure_count));
        if rejection.is_permanent() || delay >= self.get_remaining_time() {
            return Err(rejection);
        }
        tracing::trace!(%rejection, self.failure_count, "retrying a round");
        self.metrics.retries.inc();
        self.failure_count += 1;
        environment.sleep(delay).await;
        Ok(())
    }
}
