//! A [`DecayingPeak`] on Tokio's clock that tasks share.

use std::time::Duration;

use meshdrive_core::decaying_peak::DecayingPeak;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct SharedPeak {
    peak: Mutex<DecayingPeak>,
    clock_origin: Instant,
}

impl Default for SharedPeak {
    fn default() -> Self {
        Self { peak: Mutex::default(), clock_origin: Instant::now() }
    }
}

impl SharedPeak {
    pub(crate) fn get_peak(&self) -> Duration {
        self.peak.lock().get_peak(self.clock_origin.elapsed())
    }

    pub(crate) fn record_sample(&self, sample: Duration) {
        self.peak.lock().record_sample(sample, self.clock_origin.elapsed());
    }
}
