//! Moves a peer whose uplink is much slower than its downlink to the end of its chains.
//!
//! The tracker orders downloaders by arrival, and such a peer arrives in time however far behind its successors are.
//! So it delays its own requests, and they overtake it.

use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime};
use parking_lot::Mutex;

/// An overload is counted when refusals outnumber replies by this many. A burst of one window stays below it.
const OVERLOAD_THRESHOLD: u32 = 32;
/// The delay after the first overload is above the time for which the tracker waits for a predecessor.
const BASE_DELAY: Duration = Duration::from_secs(1);
/// The delay grows with each overload, until this peer has no successor.
const DELAY_STEP: Duration = Duration::from_millis(500);
/// The largest window still covers this delay at the full rate.
const MAX_DELAY: Duration = Duration::from_secs(3);
/// After an overload no request starts for this long. Unlike the delay, such pauses add up, so successors overtake
/// this peer however far they have fallen behind.
const PAUSE: Duration = Duration::from_secs(2);

/// How well this peer's uplink keeps up with its neighbours' requests.
#[derive(Default)]
pub struct UplinkMonitor(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    excess_refusal_count: u32,
    overload_count: u32,
    paused_until: MonotonicTime,
}

impl UplinkMonitor {
    /// Records that a neighbour's request was answered, or refused because of a backlog.
    pub fn record_request(&self, is_refused: bool, now: MonotonicTime) {
        let mut counts = self.0.lock();
        counts.excess_refusal_count =
            counts.excess_refusal_count.saturating_add_signed(if is_refused { 1 } else { -1 });
        if counts.excess_refusal_count == OVERLOAD_THRESHOLD {
            *counts = Counts {
                excess_refusal_count: 0,
                overload_count: counts.overload_count.wrapping_add(1),
                paused_until: now + PAUSE,
            };
        }
    }

    /// Returns the number of overloads so far.
    pub fn get_overload_count(&self) -> u32 {
        self.0.lock().overload_count
    }

    /// Waits before a request of a download that began at `initial_overload_count`, if the count has risen since.
    pub async fn wait_for_successors(&self, environment: &Environment, initial_overload_count: u32) {
        let mut delay = self.compute_request_delay(initial_overload_count).unwrap_or_default();
        while !delay.is_zero() {
            environment.sleep(delay).await;
            delay = environment.get_remaining_time(self.0.lock().paused_until);
        }
    }

    fn compute_request_delay(&self, initial_overload_count: u32) -> Option<Duration> {
        let overload_count = self.get_overload_count().wrapping_sub(initial_overload_count);
        (overload_count > 0).then(|| (BASE_DELAY + DELAY_STEP * overload_count).min(MAX_DELAY))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_download_during_which_most_requests_were_refused_is_delayed() {
        let (monitor, now) = (UplinkMonitor::default(), MonotonicTime::default());
        (0..1000).for_each(|index| monitor.record_request(index % 2 == 0, now));
        assert_eq!(monitor.compute_request_delay(0), None);
        (0..100).for_each(|index| monitor.record_request(index % 4 != 0, now));
        assert_eq!(monitor.compute_request_delay(0), Some(Duration::from_millis(1500)));
        (0..1000).for_each(|_| monitor.record_request(true, now));
        assert_eq!(monitor.compute_request_delay(0), Some(MAX_DELAY));
        assert_eq!(monitor.compute_request_delay(monitor.get_overload_count()), None);
    }
}
