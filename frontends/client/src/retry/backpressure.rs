//! One budget for all of a process's retries after `overloaded`.
//!
//! A refused write waits here with its job, so a batch slows down to the rate at which the drive takes its writes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Notify, Semaphore};

/// The `Retry-After` of every `overloaded` reply.
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// This many retries begin in each `OVERLOAD_RETRY_DELAY`, and one more with each success.
const TIMED_RETRY_COUNT: usize = 8;

pub(super) struct Backpressure {
    timer_permits: Semaphore,
    successes: Notify,
    success_count: AtomicU64,
}

impl Backpressure {
    pub const fn new() -> Self {
        Self {
            timer_permits: Semaphore::const_new(TIMED_RETRY_COUNT),
            successes: Notify::const_new(),
            success_count: AtomicU64::new(0),
        }
    }

    pub fn record_success(&self) {
        self.success_count.fetch_add(1, Ordering::Relaxed);
        self.successes.notify_one();
    }

    pub fn count_successes(&self) -> u64 {
        self.success_count.load(Ordering::Relaxed)
    }

    /// Waits until a refused write may be repeated, but at most for `timeout`.
    pub async fn wait_for_retry(&self, timeout: Duration) {
        let timer = async {
            let _permit = self.timer_permits.acquire().await;
            tokio::time::sleep(OVERLOAD_RETRY_DELAY.mul_f64(rand::random_range(1.0..1.5))).await;
        };
        tokio::select! {
            biased;
            () = self.successes.notified() => {}
            _ = tokio::time::timeout(timeout, timer) => {}
        }
    }
}
