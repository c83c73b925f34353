//! A congestion window for this peer's saves.
//!
//! When more saves arrive than the servers can handle, admitting all of them makes each one miss its deadline after most
//! of its work is done. The window keeps the excess waiting here, where it costs the servers nothing.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Consensus;

/// The window grows by 1 with each Accept that queues for less than this, and shrinks by 1 with each other.
const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// A few saves that wait for one busy file must not block all others.
const MIN_WINDOW_SIZE: usize = 4;
const INITIAL_WINDOW_SIZE: usize = 64;
const MAX_WINDOW_SIZE: usize = 1024;

pub struct SaveWindow {
    permits: Semaphore,
    state: Mutex<WindowState>,
}

struct WindowState {
    size: usize,
    /// The free and the held permits. After a decrease it exceeds `size` until enough saves have ended.
    permit_count: usize,
}

/// Counts one save toward the window until it is dropped.
pub struct SavePermit<'a>(&'a SaveWindow);

impl Default for SaveWindow {
    fn default() -> Self {
        let state = WindowState { size: INITIAL_WINDOW_SIZE, permit_count: INITIAL_WINDOW_SIZE };
        Self { permits: Semaphore::new(INITIAL_WINDOW_SIZE), state: Mutex::new(state) }
    }
}

impl SaveWindow {
    async fn acquire_permit(&self) -> SavePermit<'_> {
        self.permits.acquire().await.expect("the semaphore is never closed").forget();
        SavePermit(self)
    }

    pub fn add_sample(&self, queueing_delay: Duration) {
        let mut state = self.state.lock();
        let held_count = state.permit_count - self.permits.available_permits();
        if queueing_delay > TARGET_QUEUEING_DELAY {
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

impl Consensus {
    /// Waits, in order of arrival, until the servers have capacity for another small save of this peer.
    ///
    /// The caller holds the permit from before its upload until after its commit.
    pub async fn admit_save(&self) -> SavePermit<'_> {
        self.save_window.acquire_permit().await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_free_permits(window: &SaveWindow) -> Vec<SavePermit<'_>> {
        std::iter::from_fn(|| window.acquire_permit().now_or_never()).collect()
    }

    #[test]
    fn window_grows_when_used_shrinks_under_queueing_and_recovers() {
        let window = SaveWindow::default();
        let add_samples = |delay| (0..200).for_each(|_| window.add_sample(delay));
        let permits = acquire_free_permits(&window);
        add_samples(Duration::ZERO);
        assert_eq!(permits.len() + acquire_free_permits(&window).len(), INITIAL_WINDOW_SIZE * 2);
        add_samples(TARGET_QUEUEING_DELAY * 2);
        assert!(acquire_free_permits(&window).is_empty());
        drop(permits);
        assert_eq!(acquire_free_permits(&window).len(), MIN_WINDOW_SIZE);
        add_samples(Duration::ZERO);
        assert_eq!(acquire_free_permits(&window).len(), INITIAL_WINDOW_SIZE);
    }
}
