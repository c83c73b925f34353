//! Measures how much longer than its round trip a quorum takes to answer.
//!
//! Resends, hedges, exclusive period timeouts and slot completions all add work. With fixed timeouts an overload would
//! trigger them for every commit and so sustain itself. They wait longer by a multiple of this delay instead.

use std::time::Duration;

use parking_lot::Mutex;

/// Longer samples come from partitions and pauses.
const MAX_SAMPLE: Duration = Duration::from_millis(1500);
/// The inverse of a new sample's weight, as in TCP's smoothed round-trip time.
const SMOOTHING_DIVISOR: u32 = 8;

/// A moving average of the time that this peer's Accepts spend in queues and disk syncs.
#[derive(Default)]
pub struct QueueingDelay(Mutex<Duration>);

impl QueueingDelay {
    pub fn add_sample(&self, sample: Duration) {
        let mut average = self.0.lock();
        *average = (*average * (SMOOTHING_DIVISOR - 1) + sample.min(MAX_SAMPLE)) / SMOOTHING_DIVISOR;
    }

    pub fn get_average(&self) -> Duration {
        *self.0.lock()
    }
}
