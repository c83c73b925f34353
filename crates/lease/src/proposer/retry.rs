//! The deadline of an operation, and the delay between its attempts.

use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;

use crate::Consensus;
use crate::messages::Rejection;

/// The mean delay after the first failure. It is short because acceptors queue competing ballots.
const FIRST_DELAY: Duration = Duration::from_millis(2);
/// The delay doubles this many times, to about a quarter of a second.
const MAX_DOUBLINGS: u32 = 7;
/// Longer timeouts are cut to this one, so that no deadline overflows.
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

pub struct Retry<'a> {
    consensus: &'a Consensus,
    deadline: MonotonicTime,
    pub failure_count: u32,
}

impl<'a> Retry<'a> {
    pub fn new(consensus: &'a Consensus, timeout: Duration) -> Self {
        Self { consensus, deadline: consensus.environment.get_time() + timeout.min(MAX_TIMEOUT), failure_count: 0 }
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.consensus.environment.get_remaining_time(self.deadline)
    }

    pub fn extend_deadline(&mut self, duration: Duration) {
        self.deadline += duration;
    }

    /// Waits before the next attempt, or returns `rejection` if there should be none.
    pub async fn wait_after(&mut self, rejection: Rejection) -> Result<(), Rejection> {
        let environment = &self.consensus.environment;
        let delay = environment.draw_jitter(FIRST_DELAY * (1 << self.failure_count.min(MAX_DOUBLINGS)));
        if rejection.is_permanent() || delay >= self.get_remaining_time() {
            return Err(rejection);
        }
        tracing::trace!(%rejection, self.failure_count, "retrying a round");
        self.consensus.metrics.retries.inc();
        self.failure_count += 1;
        environment.sleep(delay).await;
        Ok(())
    }
}
