//! Keeps a slow disk from occupying Tokio's workers, which also run QUIC.
//!
//! Most reads and small writes take microseconds in the page cache, which is less than handing a worker's tasks to
//! another thread. So they run on the worker until one of them is slow, and hand its tasks over from then on.
//! The first slow call holds its worker, so calls never occupy all workers, and a watchdog wakes a free one.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use meshdrive_core::disk_mutex::set_blocking_runner;
use tokio::runtime::{Handle, RuntimeFlavor};

/// Far longer than a call takes in the page cache.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(50);
/// After a slow call, calls hand over for this many times its duration.
const HANDOVER_PERIOD_FACTOR: u32 = 100;
const MAX_HANDOVER_PERIOD: Duration = Duration::from_secs(600);
/// A call that lasts this long may be on the worker that polled the sockets, while the others sleep.
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(20);

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
/// In milliseconds since [`START_TIME`].
static HANDOVER_END: AtomicU64 = AtomicU64::new(0);

/// The calls in progress that hold a worker, and the number of those that have begun.
static INLINE_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
static STARTED_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_WATCHDOG_ACTIVE: AtomicBool = AtomicBool::new(false);
/// Activates the watchdog for a runtime. An idle peer's watchdog does not wake.
static WATCHDOG: LazyLock<Sender<Handle>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel();
    let thread = std::thread::Builder::new().name("disk-watchdog".into());
    if let Err(error) = thread.spawn(|| receiver.into_iter().for_each(watch_calls)) {
        tracing::warn!(%error, "cannot start the watchdog of disk calls");
    }
    sender
});

/// Returns after an interval in which no call has begun or is in progress.
fn watch_calls(runtime: Handle) {
    loop {
        let started_count = STARTED_CALL_COUNT.load(Ordering::SeqCst);
        std::thread::sleep(WATCHDOG_INTERVAL);
        if STARTED_CALL_COUNT.load(Ordering::SeqCst) == started_count {
            IS_WATCHDOG_ACTIVE.store(false, Ordering::SeqCst);
            if INLINE_CALL_COUNT.load(Ordering::SeqCst) == 0 || IS_WATCHDOG_ACTIVE.swap(true, Ordering::SeqCst) {
                return;
            }
            // A new task wakes a sleeping worker, which then takes over the sockets and timers.
            runtime.spawn(async {});
        }
    }
}

fn find_runtime() -> Option<Handle> {
    Handle::try_current().ok().filter(|handle| handle.runtime_flavor() == RuntimeFlavor::MultiThread)
}

/// Runs `wait`. If this thread is a worker, another runs its tasks meanwhile.
pub(crate) fn run_long_wait<T>(wait: impl FnOnce() -> T) -> T {
    if find_runtime().is_some() { tokio::task::block_in_place(wait) } else { wait() }
}

fn is_disk_slow(time: Duration) -> bool {
    (time.as_millis() as u64) < HANDOVER_END.load(Ordering::Relaxed)
}

/// Returns how long this thread has waited for a CPU since its last call of this function, or zero except on Linux.
fn measure_cpu_wait() -> Duration {
    thread_local!(static LAST_TOTAL_NS: Cell<u64> = const { Cell::new(0) });
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let total_ns = text.split(' ').nth(1).and_then(|field| field.parse().ok());
    Duration::from_nanos(total_ns.map_or(0, |total_ns: u64| total_ns.saturating_sub(LAST_TOTAL_NS.replace(total_ns))))
}

/// Returns whether a call of `duration` shows a slow disk. If the host is short of CPUs instead, more threads only add to that.
fn is_slow_call(duration: Duration, measure_cpu_wait: impl FnOnce() -> Duration) -> bool {
    duration >= SLOW_CALL_DURATION && measure_cpu_wait() < duration / 2
}

/// Runs `call`, which usually reaches only the page cache.
pub(crate) fn run_disk_call<T>(call: impl FnOnce() -> T) -> T {
    let run_timed_call = |start_time: Duration| {
        let (result, duration) = (call(), START_TIME.elapsed() - start_time);
        if is_slow_call(duration, measure_cpu_wait) {
            let end_time = start_time + duration + (duration * HANDOVER_PERIOD_FACTOR).min(MAX_HANDOVER_PERIOD);
            HANDOVER_END.fetch_max(end_time.as_millis() as u64, Ordering::Relaxed);
        }
        result
    };
    let time = START_TIME.elapsed();
    let Some(runtime) = find_runtime() else { return run_timed_call(time) };
    // A runtime with one worker would otherwise hand over for every call.
    let max_count = (runtime.metrics().num_workers() - 1).max(1);
    let add_call = |count| (count < max_count).then_some(count + 1);
    if is_disk_slow(time) || INLINE_CALL_COUNT.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_call).is_err() {
        return tokio::task::block_in_place(|| run_timed_call(START_TIME.elapsed()));
    }
    scopeguard::defer! { INLINE_CALL_COUNT.fetch_sub(1, Ordering::SeqCst); }
    STARTED_CALL_COUNT.fetch_add(1, Ordering::SeqCst);
    if !IS_WATCHDOG_ACTIVE.load(Ordering::SeqCst) && !IS_WATCHDOG_ACTIVE.swap(true, Ordering::SeqCst) {
        _ = WATCHDOG.send(runtime);
    }
    run_timed_call(time)
}

/// Makes the tasks that wait for a [`meshdrive_core::disk_mutex::DiskMutex`] count as disk calls.
pub(crate) fn register_lock_waits() {
    set_blocking_runner(|wait| run_disk_call(wait));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meshdrive_core::disk_mutex::DiskMutex;
    use parking_lot::Mutex;

    use super::*;

    /// The tests share the statics above.
    static TEST_LOCK: Mutex<()> = Mutex::new(());

    #[test]
    fn preempted_call_is_not_slow() {
        let duration = SLOW_CALL_DURATION * 2;
        assert_eq!([duration / 4, duration].map(|wait| is_slow_call(duration, || wait)), [true, false]);
    }

    #[test]
    fn timers_fire_while_the_first_slow_calls_are_in_progress() {
        let _guard = TEST_LOCK.lock();
        for call_count in [1, 2, 6] {
            HANDOVER_END.store(0, Ordering::Relaxed);
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build().unwrap();
            let (senders, receivers): (Vec<_>, Vec<_>) = (0..call_count).map(|_| mpsc::channel()).unzip();
            let run_call = async |receiver: mpsc::Receiver<()>| {
                // The worker that polls the timers runs the task.
                tokio::time::sleep(SLOW_CALL_DURATION).await;
                run_disk_call(|| receiver.recv_timeout(Duration::from_secs(10)))
            };
            let calls: Vec<_> = receivers.into_iter().map(|receiver| runtime.spawn(run_call(receiver))).collect();
            runtime.spawn(async move {
                tokio::time::sleep(SLOW_CALL_DURATION * 4).await;
                senders.iter().try_for_each(|sender| sender.send(()))
            });
            calls.into_iter().for_each(|call| assert_eq!(runtime.block_on(call).unwrap(), Ok(())));
        }
    }

    #[test]
    fn other_tasks_run_while_more_tasks_than_workers_wait_for_a_disk_mutex() {
        let _guard = TEST_LOCK.lock();
        register_lock_waits();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let (mutex, (sender, receiver)) = (Arc::new(DiskMutex::new(())), mpsc::channel());
        let _holder = mutex.lock();
        for (mutex, sender) in std::iter::repeat_n((mutex.clone(), sender), 6) {
            runtime.spawn(async move { sender.send(()).map(|()| drop(mutex.lock())) });
            assert_eq!(receiver.recv_timeout(Duration::from_secs(10)), Ok(()));
        }
    }

    #[test]
    fn other_tasks_run_during_the_calls_that_follow_a_slow_one() {
        let _guard = TEST_LOCK.lock();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let task = runtime.spawn(async {
            HANDOVER_END.store(0, Ordering::Relaxed);
            // On a busy host, a call may count as preempted.
            while !is_disk_slow(START_TIME.elapsed()) {
                run_disk_call(|| std::thread::sleep(SLOW_CALL_DURATION * 4));
            }
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            run_disk_call(|| receiver.recv_timeout(Duration::from_secs(10)))
        });
        assert_eq!(runtime.block_on(task).unwrap(), Ok(()));
    }
}
