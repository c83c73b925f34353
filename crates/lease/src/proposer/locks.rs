//! Lets one commit at a time run for each log of this peer, in order of arrival.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime, TimeoutError};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, MutexGuard};

/// A commit leaves a queue that makes progress after this long, or after its timeout if that is longer.
/// The time that builders take does not count, so a long upload fails no commit behind it.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(15);

/// How long a commit waits for this peer's earlier commits to its log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueueWait {
    /// Until none has made progress for the timeout, or the queue proves too long.
    WhileProgressing,
    /// For three quarters of the timeout, of which the commit then has only the rest.
    WithinTimeout,
}

#[derive(Default)]
struct LogQueue {
    mutex: AsyncMutex<()>,
    /// When a commit in this queue last got a draft or a definite outcome.
    progress_time: Mutex<MonotonicTime>,
    /// The time that all finished builders took.
    build_duration: Mutex<Duration>,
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
    /// Waits for the earlier commits as `queue_wait` says. Returns the rest of `timeout` too.
    pub async fn acquire_guard(
        &self,
        environment: &Environment,
        timeout: Duration,
        queue_wait: QueueWait,
    ) -> Result<(MutexGuard<'_, ()>, Duration), TimeoutError> {
        let (start_time, initial_build_duration) = (environment.get_time(), *self.queue.build_duration.lock());
        // It leaves the last commit of a long queue time to finish.
        let commit_margin = timeout / 4;
        let get_remaining_time = |margin: Duration| {
            if queue_wait == QueueWait::WithinTimeout {
                return environment.get_remaining_time(start_time + timeout - commit_margin + margin);
            }
            if Arc::strong_count(&self.queue.build_marker) > 1 {
                return timeout;
            }
            let build_duration = *self.queue.build_duration.lock() - initial_build_duration;
            let queue_deadline = start_time + MAX_QUEUE_DURATION.max(timeout) + build_duration + margin;
            let progress_deadline = start_time.max(*self.queue.progress_time.lock()) + timeout;
            environment.get_remaining_time(progress_deadline.min(queue_deadline))
        };
        let mut acquisition = pin!(self.queue.mutex.lock());
        loop {
            match environment.run_with_timeout(get_remaining_time(Duration::ZERO), &mut acquisition).await {
                Ok(guard) => return Ok((guard, get_remaining_time(commit_margin))),
                Err(_) if get_remaining_time(Duration::ZERO).is_zero() => return Err(TimeoutError(timeout)),
                Err(_) => {}
            }
        }
    }

    /// Suspends the timeouts of the waiting commits during `build`, which may upload slowly and fails by itself if it stalls.
    pub async fn run_builder<T>(&self, environment: &Environment, build: impl Future<Output = T>) -> T {
        let _marker = self.queue.build_marker.clone();
        let start_time = environment.get_time();
        let draft = build.await;
        *self.queue.build_duration.lock() += environment.get_time() - start_time;
        self.record_progress(environment.get_time());
        draft
    }

    /// Restarts the timeouts of the waiting commits.
    pub fn record_progress(&self, now: MonotonicTime) {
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
