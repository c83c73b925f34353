//! Lets one commit at a time run for each log of this peer, in order of arrival.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::environment::{Environment, MonotonicTime, TimeoutError, wait_until};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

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
    /// The same. The commit also ends with [`crate::paxos::ConsensusError::Contended`] if the acceptors say so.
    UnlessContended,
}

#[derive(Default)]
struct LogQueue {
    mutex: Arc<AsyncMutex<()>>,
    /// When a commit in this queue last got a draft or a definite outcome.
    progress_time: Mutex<MonotonicTime>,
    /// The time that all finished builders took.
    build_duration: Mutex<Duration>,
    /// Whether a builder is running.
    is_building: AtomicBool,
    head_changes: Event,
}

/// The queue of each log that has commits in progress, with their number.
#[derive(Default)]
pub struct LogLocks(Mutex<BTreeMap<LogId, (Arc<LogQueue>, usize)>>);

/// One commit's position in the queue of its log.
pub struct LogLock<'a> {
    environment: &'a Environment,
    guard: Option<OwnedMutexGuard<()>>,
    locks: &'a LogLocks,
    log: LogId,
    queue: Arc<LogQueue>,
}

impl LogLocks {
    pub fn count_busy_logs(&self) -> usize {
        self.0.lock().len()
    }

    /// Tells the running commit to `log`, if there is one, that this peer has a new head.
    pub fn notify_head_change(&self, log: LogId) {
        self.0.lock().get(&log).map(|(queue, _)| queue.head_changes.notify(usize::MAX));
    }

    /// Waits until `is_reached` holds for the head of `log`. It returns at once if `log` has no commit in progress.
    pub async fn wait_for_head(&self, log: LogId, is_reached: impl Fn() -> bool) {
        let Some(queue) = self.0.lock().get(&log).map(|(queue, _)| queue.clone()) else { return };
        wait_until(&queue.head_changes, || is_reached().then_some(())).await;
    }

    /// Waits for the earlier commits to `log` as `queue_wait` says. Returns the rest of `timeout` too.
    pub async fn acquire_lock<'a>(
        &'a self,
        environment: &'a Environment,
        log: LogId,
        timeout: Duration,
        queue_wait: QueueWait,
    ) -> Result<(LogLock<'a>, Duration), TimeoutError> {
        let mut lock = {
            let mut locks = self.0.lock();
            let (queue, user_count) = locks.entry(log).or_default();
            *user_count += 1;
            LogLock { environment, guard: None, locks: self, log, queue: queue.clone() }
        };
        let (guard, timeout) = lock.acquire_guard(timeout, queue_wait).await?;
        lock.guard = Some(guard);
        Ok((lock, timeout))
    }
}

impl<'a> LogLock<'a> {
    async fn acquire_guard(
        &self,
        timeout: Duration,
        queue_wait: QueueWait,
    ) -> Result<(OwnedMutexGuard<()>, Duration), TimeoutError> {
        let environment = self.environment;
        let (start_time, initial_build_duration) = (environment.get_time(), *self.queue.build_duration.lock());
        // It leaves the last commit of a long queue time to finish.
        let commit_margin = timeout / 4;
        let get_remaining_time = |margin: Duration| {
            if queue_wait != QueueWait::WhileProgressing {
                return environment.get_remaining_time(start_time + timeout - commit_margin + margin);
            }
            if self.queue.is_building.load(Ordering::Relaxed) {
                return timeout;
            }
            let build_duration = *self.queue.build_duration.lock() - initial_build_duration;
            let queue_deadline = start_time + MAX_QUEUE_DURATION.max(timeout) + build_duration + margin;
            let progress_deadline = start_time.max(*self.queue.progress_time.lock()) + timeout;
            environment.get_remaining_time(progress_deadline.min(queue_deadline))
        };
        let mut acquisition = pin!(self.queue.mutex.clone().lock_owned());
        loop {
            match environment.run_with_timeout(get_remaining_time(Duration::ZERO), &mut acquisition).await {
                // A fast attempt would begin even without any time, and suspend the timeouts behind it.
                Ok(_) if get_remaining_time(commit_margin).is_zero() && !timeout.is_zero() => {
                    return Err(TimeoutError(timeout));
                }
                Ok(guard) => return Ok((guard, get_remaining_time(commit_margin))),
                Err(_) if get_remaining_time(Duration::ZERO).is_zero() => return Err(TimeoutError(timeout)),
                Err(_) => {}
            }
        }
    }

    /// Suspends the timeouts of the waiting commits during a build, which may upload slowly and fails by itself if it stalls.
    pub fn begin_build(&self) -> BuildGuard<'a> {
        self.queue.is_building.store(true, Ordering::Relaxed);
        BuildGuard {
            environment: self.environment,
            queue: self.queue.clone(),
            start_time: Some(self.environment.get_time()),
        }
    }

    pub fn get_head_changes(&self) -> &Event {
        &self.queue.head_changes
    }

    /// Restarts the timeouts of the waiting commits.
    pub fn record_progress(&self) {
        *self.queue.progress_time.lock() = self.environment.get_time();
    }
}

/// Ends a build when it is dropped.
pub struct BuildGuard<'a> {
    environment: &'a Environment,
    queue: Arc<LogQueue>,
    /// `None` if the build has failed.
    start_time: Option<MonotonicTime>,
}

impl BuildGuard<'_> {
    /// Lets this build's time count toward the waiting commits' timeouts. Otherwise each would fail only after the one before it.
    pub fn record_failure(&mut self) {
        self.start_time = None;
    }
}

impl Drop for BuildGuard<'_> {
    fn drop(&mut self) {
        let now = self.environment.get_time();
        *self.queue.build_duration.lock() += now.saturating_sub(self.start_time.unwrap_or(now));
        *self.queue.progress_time.lock() = now;
        self.queue.is_building.store(false, Ordering::Relaxed);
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
