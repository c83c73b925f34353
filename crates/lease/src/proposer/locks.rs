//! Lets one commit at a time run for each log of this peer, in order of arrival.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime, TimeoutError};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, MutexGuard};

/// A commit leaves a queue that makes progress after this long, or after its timeout if that is longer.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(15);
/// It stays until this many commits before it have ended, so that a few long uploads do not make it fail.
const MIN_AWAITED_OUTCOMES: u64 = 4;

#[derive(Default)]
struct LogQueue {
    mutex: AsyncMutex<()>,
    /// When a commit in this queue last got a draft or a definite outcome.
    progress_time: Mutex<MonotonicTime>,
    outcome_count: AtomicU64,
    /// Has a second reference while a builder runs.
    build_marker: Arc<()>,
}

/// The queue of each log that has commits in progress, with their number.
#[derive(Default)]
pub struct LogLocks(Mutex<BTreeMap<LogId, (Arc<LogQueue>, usize)>>);

/// Keeps the lock of one log in its [`LogLocks`].
pub struct LogLock<'a> {
    locks: &'a LogLocks,
    log: LogId,
    queue: Arc<LogQueue>,
}

impl LogLocks {
    pub fn count_busy_logs(&self) -> usize {
        self.0.lock().len()
    }

    pub fn get_lock(&self, log: LogId) -> LogLock<'_> {
        let mut locks = self.0.lock();
        let (queue, user_count) = locks.entry(log).or_default();
        *user_count += 1;
        LogLock { locks: self, log, queue: queue.clone() }
    }
}

impl LogLock<'_> {
    /// Waits for the earlier commits, until none has made progress for `timeout` or the queue proves too long.
    /// Returns the rest of `timeout` too.
    pub async fn acquire_guard(
        &self,
        environment: &Environment,
        timeout: Duration,
    ) -> Result<(MutexGuard<'_, ()>, Duration), TimeoutError> {
        let start_time = environment.get_time();
        let get_remaining_time = || match Arc::strong_count(&self.queue.build_marker) {
            1 => {
                environment.get_remaining_time(start_time.max(*self.queue.progress_time.lock()).saturating_add(timeout))
            }
            _ => timeout,
        };
        let (max_duration, initial_count) =
            (MAX_QUEUE_DURATION.max(timeout), self.queue.outcome_count.load(Ordering::Relaxed));
        let get_queue_time = || environment.get_remaining_time(start_time.saturating_add(max_duration));
        let is_queue_long = || self.queue.outcome_count.load(Ordering::Relaxed) - initial_count >= MIN_AWAITED_OUTCOMES;
        let mut acquisition = pin!(self.queue.mutex.lock());
        loop {
            let queue_time = Some(get_queue_time()).filter(|time| !time.is_zero()).unwrap_or(timeout);
            match environment.run_with_timeout(get_remaining_time().min(queue_time), &mut acquisition).await {
                // A whole new timeout at the end of a long queue would nearly double the bound.
                Ok(guard) if is_queue_long() => {
                    return Ok((guard, get_remaining_time().min(get_queue_time() + timeout / 4)));
                }
                Ok(guard) => return Ok((guard, get_remaining_time())),
                Err(_) if get_remaining_time().is_zero() => return Err(TimeoutError(timeout)),
                Err(_) if get_queue_time().is_zero() && is_queue_long() => return Err(TimeoutError(max_duration)),
                Err(_) => {}
            }
        }
    }

    /// Suspends the timeouts of the waiting commits during `build`, which may upload slowly and fails by itself if it stalls.
    pub async fn run_builder<T>(&self, environment: &Environment, build: impl Future<Output = T>) -> T {
        let _marker = self.queue.build_marker.clone();
        let draft = build.await;
        *self.queue.progress_time.lock() = environment.get_time();
        draft
    }

    /// Restarts the timeouts of the waiting commits after a definite outcome.
    pub fn record_progress(&self, now: MonotonicTime) {
        self.queue.outcome_count.fetch_add(1, Ordering::Relaxed);
        *self.queue.progress_time.lock() = now;
    }
}

impl Drop for LogLock<'_> {
    fn drop(&mut self) {
        let mut locks = self.locks.0.lock();
        match locks.get_mut(&self.log) {
            Some((_, user_count)) if *user_count > 1 => *user_count -= 1,
            _ => drop(locks.remove(&self.log)),
        }
    }
}
