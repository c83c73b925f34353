//! A mutex whose holder may be in a call to a slow disk, or waiting for another such mutex.
//!
//! A task that waits for an ordinary mutex occupies its worker, and a few of them would stop the peer's network.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

/// Longer than a holder takes unless it has to wait.
const MAX_INLINE_WAIT: Duration = Duration::from_millis(1);

/// Runs its argument once, in a way that leaves the workers to other tasks.
pub type BlockingRunner = fn(&mut dyn FnMut());

static BLOCKING_RUNNER: OnceLock<BlockingRunner> = OnceLock::new();

/// Sets how this process runs long waits for a [`DiskMutex`]. Later calls have no effect.
pub fn set_blocking_runner(runner: BlockingRunner) {
    BLOCKING_RUNNER.get_or_init(|| runner);
}

/// See the [module](self).
#[derive(Default)]
pub struct DiskMutex<T>(Mutex<T>);

impl<T> DiskMutex<T> {
    /// Returns an unlocked mutex.
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    /// Blocks until this thread has the lock.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let mut guard = self.0.try_lock_for(MAX_INLINE_WAIT);
        if let (None, Some(run_blocking)) = (&guard, BLOCKING_RUNNER.get()) {
            run_blocking(&mut || guard = Some(self.0.lock()));
        }
        guard.unwrap_or_else(|| self.0.lock())
    }
}
