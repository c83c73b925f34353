//! A moving average of the bytes that are sent in a second.

use std::time::{Duration, Instant};

/// The weight of a byte falls to 1/e in this time.
const TIME_CONSTANT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Load {
    bytes_per_second: f64,
    update_time: Option<Instant>,
}

impl Load {
    pub(super) fn get_rate(&self, now: Instant) -> f64 {
        let age = self.update_time.map_or(Duration::ZERO, |time| now - time);
        self.bytes_per_second * (-age.div_duration_f64(TIME_CONSTANT)).exp()
    }

    pub(super) fn add_bytes(&mut self, byte_count: usize, now: Instant) {
        self.bytes_per_second = self.get_rate(now) + byte_count as f64 / TIME_CONSTANT.as_secs_f64();
        self.update_time = Some(now);
    }
}
