//! Bounds the threads that wait for a slow disk.
//!
//! A task that calls a slow disk keeps its thread, and the runtime starts another. Once it may start no more, nothing runs,
//! not even the network. So each poll of a task that may use the disk needs a permit, and the other tasks wait without a thread.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::ready;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// While a task has waited this long for a permit, new requests are refused. That bounds the waiting tasks too.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(2);

static PROCESS_GATE: OnceLock<TaskGate> = OnceLock::new();

thread_local! {
    /// Whether this thread is in a poll that has a permit.
    static HAS_PERMIT: Cell<bool> = const { Cell::new(false) };
}

/// The peer takes no further request until its disk has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this peer's tasks have waited over {MAX_WAIT_DURATION:?} for its disk")]
pub struct DiskBacklogError;

struct TaskGate {
    permits: Semaphore,
    /// The start time and the number of each wait for a permit.
    waits: Mutex<BTreeSet<(Instant, u64)>>,
    wait_count: AtomicU64,
}

impl TaskGate {
    fn new(max_thread_count: usize) -> Self {
        Self { permits: Semaphore::new(max_thread_count), waits: Mutex::default(), wait_count: AtomicU64::new(0) }
    }

    async fn wait_for_permit(&self) -> SemaphorePermit<'_> {
        let key = (Instant::now(), self.wait_count.fetch_add(1, Ordering::Relaxed));
        self.waits.lock().insert(key);
        scopeguard::defer! { self.waits.lock().remove(&key); }
        self.permits.acquire().await.expect("the semaphore is never closed")
    }

    fn check_backlog(&self, now: Instant) -> Result<(), DiskBacklogError> {
        let is_overdue = |(start_time, _): &(Instant, u64)| now.duration_since(*start_time) > MAX_WAIT_DURATION;
        let has_backlog = self.permits.available_permits() == 0 && self.waits.lock().first().is_some_and(is_overdue);
        if has_backlog { Err(DiskBacklogError) } else { Ok(()) }
    }

    async fn run_task<F: Future>(&self, task: F) -> F::Output {
        let (mut task, mut wait) = (pin!(task), None::<BoxFuture<'_, SemaphorePermit<'_>>>);
        poll_fn(|context| {
            if HAS_PERMIT.get() {
                return task.as_mut().poll(context);
            }
            let _permit = match wait.is_none().then(|| self.permits.try_acquire()) {
                Some(Ok(permit)) => permit,
                _ => ready!(wait.get_or_insert_with(|| self.wait_for_permit().boxed()).poll_unpin(context)),
            };
            wait = None;
            HAS_PERMIT.set(true);
            scopeguard::defer! { HAS_PERMIT.set(false); }
            task.as_mut().poll(context)
        })
        .await
    }
}

/// Sets how many threads of this process may be in [`run_gated_task`] at once. Later calls have no effect.
pub fn set_max_task_threads(max_thread_count: usize) {
    PROCESS_GATE.get_or_init(|| TaskGate::new(max_thread_count));
}

/// Fails if a new request must be refused.
pub fn check_disk_backlog() -> Result<(), DiskBacklogError> {
    PROCESS_GATE.get().map_or(Ok(()), |gate| gate.check_backlog(Instant::now()))
}

/// Runs `task`, which may use the disk. The result must be polled whenever it is woken, or it keeps a permit.
pub async fn run_gated_task<F: Future>(task: F) -> F::Output {
    match PROCESS_GATE.get() {
        Some(gate) => gate.run_task(task).await,
        None => task.await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn other_tasks_run_while_more_tasks_than_threads_wait_for_the_disk() {
        const TASK_COUNT: usize = 40;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).max_blocking_threads(8).build().unwrap();
        let (gate, disk): (&TaskGate, &Mutex<()>) = (Box::leak(TaskGate::new(4).into()), Box::leak(Box::default()));
        let (disk_guard, (sender, receiver)) = (disk.lock(), mpsc::channel());
        // The inner gate needs no second permit.
        let call_disk = || gate.run_task(async { tokio::task::block_in_place(|| drop(disk.lock())) });
        let tasks = [(); TASK_COUNT].map(|()| runtime.spawn(gate.run_task(call_disk())));
        runtime.spawn(async move {
            while gate.waits.lock().len() < TASK_COUNT - 4 {
                tokio::task::yield_now().await;
            }
            sender.send(())
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(()));
        let start_time = gate.waits.lock().first().unwrap().0;
        assert_eq!(gate.check_backlog(start_time + MAX_WAIT_DURATION), Ok(()));
        assert_eq!(gate.check_backlog(start_time + 2 * MAX_WAIT_DURATION), Err(DiskBacklogError));

        drop(disk_guard);
        runtime.block_on(futures::future::try_join_all(tasks)).unwrap();
        assert_eq!(gate.check_backlog(start_time + 2 * MAX_WAIT_DURATION), Ok(()));
    }
}
