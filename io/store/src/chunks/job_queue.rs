//! Runs disk operations on a bounded number of threads, which end when idle.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

/// The allocator cannot release the buffers that a sleeping thread has allocated, even after others have freed them.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Only the runtime's pool of blocking threads is used, so callers may run on any executor.
static THREAD_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().thread_name("disk").thread_keep_alive(THREAD_IDLE_TIMEOUT).build();
    runtime.expect("a runtime without drivers needs no system resources")
});

/// Where disk operations run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IoMode {
    ThreadPool,
    CallingThread,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    thread_count: usize,
}

/// The threads take the jobs themselves. With a semaphore, a future that nobody polls, such as the read-ahead of a
/// stalled download, would keep its permit and block every other caller.
pub(super) struct JobQueue {
    io_mode: IoMode,
    max_thread_count: usize,
    state: Arc<Mutex<State>>,
}

impl JobQueue {
    pub fn new(io_mode: IoMode, max_thread_count: usize) -> Self {
        Self { io_mode, max_thread_count, state: Arc::default() }
    }

    /// Queues `job` at the first poll. Dropping the future cancels a job that has not begun.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        if self.io_mode == IoMode::CallingThread {
            return job();
        }
        let (sender, receiver) = oneshot::channel();
        self.push_job(Box::new(move || {
            if !sender.is_canceled() {
                let _ = sender.send(job());
            }
        }));
        receiver.await.expect("every queued job runs, and none panics")
    }

    fn push_job(&self, job: Box<dyn FnOnce() + Send>) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            let state = self.state.clone();
            let take_job = move || {
                let mut state = state.lock();
                state.thread_count -= usize::from(state.jobs.is_empty());
                state.jobs.pop_front()
            };
            THREAD_POOL.spawn_blocking(move || std::iter::from_fn(take_job).for_each(|job| job()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc::{self, RecvTimeoutError};

    use super::*;

    #[test]
    fn idle_thread_ends() {
        thread_local!(static EXIT_GUARD: Cell<Option<mpsc::Sender<()>>> = const { Cell::new(None) });
        let (sender, receiver) = mpsc::channel();
        futures::executor::block_on(JobQueue::new(IoMode::ThreadPool, 1).run_job(|| EXIT_GUARD.set(Some(sender))));
        assert_eq!(receiver.recv_timeout(THREAD_IDLE_TIMEOUT * 30), Err(RecvTimeoutError::Disconnected));
    }
}
