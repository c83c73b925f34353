//! A congestion window for this peer's saves.
//!
//! When more saves arrive than the servers can handle, admitting all of them makes each one miss its deadline after most
//! of its work is done. The window keeps the excess waiting here, where it costs the servers nothing, and refuses it early if
//! it keeps growing.

use std::pin::pin;
use std::time::Duration;

use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{DirectoryId, ShardId};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Semaphore};

use super::Proposer;
use super::backlog::Backlog;

/// The window grows by 1 with each Accept that queues for less than this, and shrinks by 1 with each other.
const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// The target for this many Accepts after a refusal. A save waits in several such queues, and should end within a second.
const OVERLOAD_QUEUEING_DELAY: Duration = Duration::from_millis(125);
const OVERLOAD_SAMPLE_COUNT: usize = 64;
/// Meanwhile only one in this many samples changes the window. Otherwise it oscillates, and leaves the servers idle.
const OVERLOAD_SAMPLE_INTERVAL: usize = 4;
/// A few saves that wait for one busy file must not block all others.
const MIN_WINDOW_SIZE: usize = 4;
const INITIAL_WINDOW_SIZE: usize = 64;
const MAX_WINDOW_SIZE: usize = 1024;
/// During an overload, a save is refused after it has waited this long.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(100);

/// Why a save was not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// The queue of waiting saves keeps growing.
    #[error("saves arrive on this peer faster than its link or the servers complete them")]
    Overload,
    /// No admitted save has succeeded for the timeout.
    #[error("the servers had no capacity for this save within {0:?}")]
    Timeout(Duration),
    /// Many saves already wait for the shard, and none has had an answer for the timeout.
    #[error("no quorum of shard {0} has answered within {1:?}")]
    SilentShard(ShardId, Duration),
}

pub struct SaveWindow {
    backlog: Mutex<Backlog>,
    permits: Semaphore,
    /// Indexed by a hash of the directory. Only the holder of each waits for `permits`, so directories are served round-robin.
    directory_queues: Vec<AsyncMutex<()>>,
    state: Mutex<WindowState>,
}

struct WindowState {
    size: usize,
    /// The free and the held permits. After a decrease it exceeds `size` until enough saves have ended.
    permit_count: usize,
    /// The remaining samples for which `OVERLOAD_QUEUEING_DELAY` is the target.
    overload_sample_count: usize,
    sample_count: usize,
}

/// Counts one save toward the window until it is dropped.
pub struct SavePermit<'a>(&'a SaveWindow);

impl Default for SaveWindow {
    fn default() -> Self {
        let state = WindowState {
            size: INITIAL_WINDOW_SIZE,
            permit_count: INITIAL_WINDOW_SIZE,
            overload_sample_count: 0,
            sample_count: 0,
        };
        let (permits, directory_queues) =
            (Semaphore::new(INITIAL_WINDOW_SIZE), (0..=u8::MAX).map(|_| AsyncMutex::new(())).collect());
        Self { permits, directory_queues, state: Mutex::new(state), backlog: Mutex::default() }
    }
}

impl SaveWindow {
    async fn acquire_permit(&self, directory: DirectoryId) -> SavePermit<'_> {
        let queue_index = directory.0.iter().fold(0, |hash, byte| hash ^ byte);
        let _guard = self.directory_queues[usize::from(queue_index)].lock().await;
        self.permits.acquire().await.expect("the semaphore is never closed").forget();
        SavePermit(self)
    }

    pub(super) async fn admit_save(
        &self,
        environment: &Environment,
        directory: DirectoryId,
        save_count: usize,
        timeout: Duration,
    ) -> Result<SavePermit<'_>, AdmissionError> {
        if let Ok(permit) = self.permits.try_acquire() {
            permit.forget();
            return Ok(SavePermit(self));
        }
        self.backlog.lock().record_arrival(environment.get_time(), save_count);
        scopeguard::defer!(self.backlog.lock().length -= 1);
        let (mut progress_count, mut deadline) =
            (self.backlog.lock().count_progress(), environment.get_time() + timeout);
        let mut permit = pin!(self.acquire_permit(directory));
        loop {
            let wait_time = environment.get_remaining_time(deadline).min(MAX_OVERLOAD_WAIT);
            if let Ok(permit) = environment.run_with_timeout(wait_time, &mut permit).await {
                return Ok(permit);
            }
            let (mut backlog, now) = (self.backlog.lock(), environment.get_time());
            if backlog.decide_refusal(now) {
                self.state.lock().overload_sample_count = OVERLOAD_SAMPLE_COUNT;
                return Err(AdmissionError::Overload);
            } else if backlog.count_progress() > progress_count {
                (progress_count, deadline) = (backlog.count_progress(), now + timeout);
            } else if now >= deadline {
                return Err(AdmissionError::Timeout(timeout));
            }
        }
    }

    /// Records that an admitted save has succeeded, which restarts the timeouts of the waiting ones.
    pub(super) fn record_success(&self) {
        self.backlog.lock().success_count += 1;
    }

    /// Records that a save goes on, or has succeeded, without its permit, which restarts those timeouts too.
    pub(super) fn record_release(&self) {
        self.backlog.lock().release_count += 1;
    }

    pub fn add_sample(&self, queueing_delay: Duration) {
        let mut state = self.state.lock();
        let held_count = state.permit_count - self.permits.available_permits();
        let is_overloaded = state.overload_sample_count > 0;
        state.overload_sample_count -= usize::from(is_overloaded);
        state.sample_count += 1;
        if is_overloaded && !state.sample_count.is_multiple_of(OVERLOAD_SAMPLE_INTERVAL) {
            return;
        }
        let target_delay = if is_overloaded { OVERLOAD_QUEUEING_DELAY } else { TARGET_QUEUEING_DELAY };
        if queueing_delay > target_delay {
            state.size = (state.size - 1).min(held_count * 2).max(MIN_WINDOW_SIZE);
        } else if state.size < (held_count * 2).clamp(INITIAL_WINDOW_SIZE, MAX_WINDOW_SIZE) {
            state.size += 1;
        }
        self.resize_permits(&mut state);
    }

    fn resize_permits(&self, state: &mut WindowState) {
        if state.size > state.permit_count {
            self.permits.add_permits(state.size - state.permit_count);
            state.permit_count = state.size;
        } else {
            state.permit_count -= self.permits.forget_permits(state.permit_count - state.size);
        }
    }
}

impl Drop for SavePermit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        if state.permit_count > state.size {
            state.permit_count -= 1;
        } else {
            self.0.permits.add_permits(1);
        }
    }
}

impl Proposer {
    /// Returns how many saves the current overload has refused, or 0 if there has been none for some seconds.
    pub fn count_recent_refusals(&self) -> u64 {
        let own_count = self.save_window.backlog.lock().count_recent_refusals(self.environment.get_time());
        own_count + self.write_admission.count_recent_refusals()
    }
}

#[cfg(test)]
mod tests;
