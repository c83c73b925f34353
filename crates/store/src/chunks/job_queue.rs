//! Runs disk operations on a bounded number of threads, which end when idle.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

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
            blocking::unblock(move || std::iter::from_fn(take_job).for_each(|job| job())).detach();
        }
    }
}
