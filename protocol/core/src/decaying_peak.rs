//! The longest recent delay, from which timeouts are derived.

use std::time::Duration;

use crate::environment::MonotonicTime;

/// The maximum of samples that each halve every [`Self::HALF_LIFE`].
#[derive(Default)]
pub struct DecayingPeak {
    sample: Duration,
    sample_time: MonotonicTime,
}

impl DecayingPeak {
    /// The time in which the peak halves.
    pub const HALF_LIFE: Duration = Duration::from_secs(5);

    /// Returns the peak at `now`, or zero before the first sample.
    pub fn get_peak(&self, now: MonotonicTime) -> Duration {
        let half_lives = now.saturating_sub(self.sample_time).div_duration_f64(Self::HALF_LIFE);
        self.sample.mul_f64((-half_lives).exp2())
    }

    /// Raises the peak at `now` to at least `sample`.
    pub fn record_sample(&mut self, sample: Duration, now: MonotonicTime) {
        if sample > self.get_peak(now) {
            *self = Self { sample, sample_time: now };
        }
    }
}
