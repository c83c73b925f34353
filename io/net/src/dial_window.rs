//! Paces dials by the completion of handshakes.
//!
//! If a whole fleet dials at once on slow machines, each handshake queues behind all others and times out after its
//! cost has been paid. So only a few are in progress at a time, and their timeouts follow the measured round trips.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::shared_peak::SharedPeak;

const WINDOW_SIZE: usize = 16;
/// An unanswered dial leaves the window after this time, so that dead servers do not block dials to live ones.
const MIN_SLOT_TIMEOUT: Duration = Duration::from_millis(500);
/// Allows for two lost packets on a path with a round trip of 1.4 s. A longer dial would retransmit too rarely.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Also the timeout of an inbound handshake.
pub(crate) const MAX_DIAL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct DialWindow {
    slots: Semaphore,
    /// The round trips of handshakes, which include the queueing at both ends.
    pub(crate) round_trips: SharedPeak,
}

impl Default for DialWindow {
    fn default() -> Self {
        Self { slots: Semaphore::new(WINDOW_SIZE), round_trips: SharedPeak::default() }
    }
}

impl DialWindow {
    /// Waits for a free slot, in the order of the calls.
    pub(crate) async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.slots.acquire().await.expect("the window is never closed")
    }

    pub(crate) async fn wait_for_slot_timeout(&self) {
        self.wait_for_round_trips(2, MIN_SLOT_TIMEOUT).await;
    }

    pub(crate) async fn wait_for_dial_timeout(&self) {
        self.wait_for_round_trips(4, MIN_DIAL_TIMEOUT).await;
    }

    /// Handshakes that complete during the wait may extend it.
    async fn wait_for_round_trips(&self, round_trip_count: u32, min_duration: Duration) {
        let start = Instant::now();
        sleep(min_duration).await;
        while start.elapsed() < (self.round_trips.get_peak() * round_trip_count).min(MAX_DIAL_TIMEOUT) {
            sleep(MIN_SLOT_TIMEOUT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_handshake_extends_the_dials_in_progress_but_not_much_later_ones() {
        let window = DialWindow::default();
        let measure_timeout = async || {
            let start = Instant::now();
            window.wait_for_dial_timeout().await;
            start.elapsed()
        };
        let complete_handshake = async |round_trip| {
            sleep(round_trip).await;
            window.round_trips.record_sample(round_trip);
        };
        let (timeout, ()) = tokio::join!(measure_timeout(), complete_handshake(Duration::from_secs(2)));
        assert!(timeout > Duration::from_secs(5), "{timeout:?}");
        assert_eq!(measure_timeout().await.as_secs(), MIN_DIAL_TIMEOUT.as_secs());
    }
}
