//! The longest recent delay, from which timeouts are derived.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) const HALF_LIFE: Duration = Duration::from_secs(5);

/// The peak after the last sample, and the time of that sample.
pub(crate) struct DecayingPeak(Mutex<(Duration, Instant)>);

impl Default for DecayingPeak {
    fn default() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }
}

impl DecayingPeak {
    pub(crate) fn get_peak(&self) -> Duration {
        let (peak, peak_time) = *self.0.lock();
        peak.mul_f64((-peak_time.elapsed().div_duration_f64(HALF_LIFE)).exp2())
    }

    pub(crate) fn record_sample(&self, sample: Duration) {
        let peak = self.get_peak().max(sample);
        *self.0.lock() = (peak, Instant::now());
    }
}
