//! The real clock, tasks and randomness.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use meshdrive_core::environment::{MonotonicTime, Runtime};
use meshdrive_platform::read_boot_clock;
use meshdrive_platform::task_gate::run_gated_task;
use tokio::runtime::Handle;

pub(crate) struct TokioRuntime {
    handle: Handle,
    start_time: Duration,
}

impl TokioRuntime {
    pub fn new() -> Self {
        Self { handle: Handle::current(), start_time: read_boot_clock() }
    }
}

impl Runtime for TokioRuntime {
    fn get_time(&self) -> MonotonicTime {
        read_boot_clock() - self.start_time
    }

    fn get_wall_time_ns(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(run_gated_task(task));
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.handle.spawn_blocking(job);
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        rand::fill(buffer);
    }
}
