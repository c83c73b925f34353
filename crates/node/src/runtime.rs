//! The real clock, tasks and randomness.

use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use meshdrive_core::environment::{MonotonicTime, Runtime};
use tokio::runtime::Handle;

pub(crate) struct TokioRuntime {
    handle: Handle,
    start_time: Instant,
}

impl TokioRuntime {
    pub fn new() -> Self {
        Self { handle: Handle::current(), start_time: Instant::now() }
    }
}

impl Runtime for TokioRuntime {
    fn get_time(&self) -> MonotonicTime {
        self.start_time.elapsed()
    }

    fn get_wall_time_ns(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        rand::fill(buffer);
    }
}
