//! Adapts stall detection to the scheduling delays of an overloaded machine.
//!
//! A stall that ends by itself was a false alarm. It duplicated requests, which adds to the overload that caused it. So
//! each false alarm doubles the margin of this peer's acknowledgement timeouts, and the margin decays while there is none.

use std::time::Duration;

use crate::shared_peak::SharedPeak;

/// Allows for timer granularity and scheduling at both ends.
const MIN_MARGIN: Duration = Duration::from_millis(5);
const MAX_MARGIN: Duration = Duration::from_secs(2);
/// Reaching this margin takes 7 false alarms in quick succession, which no single pause or partition causes.
const OVERLOAD_MARGIN: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct AckMargin(SharedPeak);

impl AckMargin {
    pub(crate) fn get_margin(&self) -> Duration {
        self.0.get_peak().max(MIN_MARGIN)
    }

    /// Returns the time that messages are assumed to spend in the queues of overloaded peers. It is normally zero.
    pub(crate) fn get_overload_delay(&self) -> Duration {
        self.get_margin().saturating_sub(OVERLOAD_MARGIN)
    }

    /// Returns how much longer than normal to wait before a request or a connection is duplicated.
    pub(crate) fn get_duplication_delay(&self) -> Duration {
        8 * self.get_overload_delay()
    }

    /// Records that `exceeded_margin` was too short. Simultaneous false alarms on many links count once.
    pub(crate) fn record_false_alarm(&self, exceeded_margin: Duration) {
        self.0.record_sample((2 * exceeded_margin).min(MAX_MARGIN));
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::decaying_peak::DecayingPeak;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn margin_doubles_with_successive_false_alarms_and_decays() {
        let margin = AckMargin::default();
        (0..100).for_each(|_| margin.record_false_alarm(MIN_MARGIN));
        assert_eq!(margin.get_margin(), 2 * MIN_MARGIN);
        (0..100).for_each(|_| margin.record_false_alarm(margin.get_margin()));
        assert_eq!(margin.get_margin(), MAX_MARGIN);
        tokio::time::advance(DecayingPeak::HALF_LIFE).await;
        assert_eq!(margin.get_margin(), MAX_MARGIN / 2);
        tokio::time::advance(10 * DecayingPeak::HALF_LIFE).await;
        assert_eq!(margin.get_margin(), MIN_MARGIN);
    }
}
