//! Clock, tasks and randomness.

use std::pin::pin;
use std::time::Duration;

use event_listener::Event;
use futures::future::{BoxFuture, Either, select};

use super::Environment;

/// Time since an arbitrary origin on this peer. It includes a suspend, and means nothing to other peers.
pub type MonotonicTime = Duration;

/// The operation did not finish within its timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no result within {0:?}")]
pub struct TimeoutError(pub Duration);

/// Clock, tasks and randomness.
pub trait Runtime: Send + Sync {
    /// Reads the monotonic clock.
    fn get_time(&self) -> MonotonicTime;
    /// Reads the wall clock, in nanoseconds since 1970. It may be wrong by any amount.
    fn get_wall_time_ns(&self) -> i64;
    /// Completes `duration` after this call, plus the time that the machine is suspended meanwhile.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Runs `task` until it completes or the peer stops.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs the CPU-bound `job` where it delays no task. A runtime without threads runs it at once.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
    /// Fills `buffer` from a cryptographically secure generator.
    fn fill_random(&self, buffer: &mut [u8]);
}

impl Environment {
    /// Reads the monotonic clock.
    pub fn get_time(&self) -> MonotonicTime {
        self.runtime.get_time()
    }

    /// Returns the time left until `deadline`, or zero after it.
    pub fn get_remaining_time(&self, deadline: MonotonicTime) -> Duration {
        deadline.saturating_sub(self.get_time())
    }

    /// Completes `duration` after this call, plus the time that the machine is suspended meanwhile.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep(duration)
    }

    /// Runs `task` until it completes or the peer stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(Box::pin(task));
    }

    /// Runs `operation`, and drops it if it has not finished after `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        operation: impl Future<Output = T>,
    ) -> Result<T, TimeoutError> {
        match select(pin!(operation), self.sleep(timeout)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(TimeoutError(timeout)),
        }
    }

    /// Generates `N` random bytes.
    pub fn generate_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.runtime.fill_random(&mut bytes);
        bytes
    }

    /// Generates a random integer.
    pub fn generate_u64(&self) -> u64 {
        u64::from_le_bytes(self.generate_bytes())
    }

    /// Generates a duration between 0.5 and 1.5 times `mean`, so that peers do not act in lockstep.
    pub fn generate_jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + self.generate_u64() as f64 / u64::MAX as f64)
    }
}

/// Evaluates `condition` now and after each notification of `changes`, until it returns a value.
pub async fn wait_until<T>(changes: &Event, mut condition: impl FnMut() -> Option<T>) -> T {
    loop {
        let listener = changes.listen();
        if let Some(value) = condition() {
            return value;
        }
        listener.await;
    }
}
