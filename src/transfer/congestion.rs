//! Repeats the transfers that time out because too many share a slow link.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use meshdrive_client::is_outage;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A failed transfer keeps its job while it waits, so the whole batch slows down to this many.
const MAX_CONCURRENT_RETRIES: usize = 16;
/// Transfers are repeated for this many timeouts after the last success of any.
const RETRY_PERIOD_IN_TIMEOUTS: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct CongestionRetries {
    retry_period: Duration,
    last_success_time: Cell<Option<Instant>>,
    retry_slots: Semaphore,
}

impl CongestionRetries {
    pub fn new(timeout: Duration) -> Self {
        Self {
            retry_period: timeout.saturating_mul(RETRY_PERIOD_IN_TIMEOUTS),
            last_success_time: Cell::new(None),
            retry_slots: Semaphore::new(MAX_CONCURRENT_RETRIES),
        }
    }

    /// Calls `transfer` again after an outage, for as long as the batch makes progress.
    pub async fn run_transfer<T>(&self, transfer: impl AsyncFn() -> Result<T>) -> Result<T> {
        let mut result = transfer().await;
        while result.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(is_outage)) {
            let _slot = self.retry_slots.acquire().await?;
            if self.last_success_time.get().is_none_or(|time| time.elapsed() >= self.retry_period) {
                break;
            }
            tokio::time::sleep(RETRY_DELAY).await;
            result = transfer().await;
        }
        result.inspect(|_| self.last_success_time.set(Some(Instant::now())))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use meshdrive_core::interface::DriveError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overloaded_batch_completes_and_a_lost_file_fails() {
        let (retries, running_count) = (CongestionRetries::new(Duration::from_secs(10)), Cell::new(0));
        let transfer_file = async |is_lost: bool| {
            let is_congested = running_count.replace(running_count.get() + 1) >= MAX_CONCURRENT_RETRIES;
            tokio::time::sleep(Duration::from_secs(if is_congested || is_lost { 10 } else { 1 })).await;
            running_count.update(|count| count - 1);
            if is_congested || is_lost { Err(DriveError::Unavailable("timeout".into()).into()) } else { Ok(()) }
        };
        let transfers = (0..200).map(|index| retries.run_transfer(async move || transfer_file(index == 99).await));
        let results = join_all(transfers).await;
        assert_eq!(Vec::from_iter((0..200).filter(|index| results[*index].is_err())), [99]);
    }
}
