//! Notices a congested downlink, so that other sites stop sending it speculative copies.

use std::time::{Duration, Instant};

/// The downlink is congested if every timed message of such a period was delayed.
const PERIOD: Duration = Duration::from_millis(250);
const MIN_TIMED_MESSAGE_COUNT: u32 = 4;
const MIN_CONGESTED_DELAY: Duration = Duration::from_millis(50);
/// A period with a lower share of the highest rate says nothing about this peer's traffic.
const MIN_PEAK_SHARE: f64 = 0.4;
/// For how long the downlink counts as slow. Only more traffic can show that it no longer is.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(120);

/// The WAN traffic toward this peer.
pub(super) struct Downlink {
    period_start: Instant,
    received_bytes: usize,
    timed_message_count: u32,
    min_delay: Duration,
    highest_rate: f64,
    congestion_time: Option<Instant>,
    /// Whether the last probe has found the limit of the downlink.
    has_probed_limit: bool,
}

impl Downlink {
    pub(super) fn new(now: Instant) -> Self {
        let (highest_rate, congestion_time) = (0.0, None);
        Self {
            period_start: now,
            received_bytes: 0,
            timed_message_count: 0,
            min_delay: Duration::MAX,
            highest_rate,
            congestion_time,
            has_probed_limit: false,
        }
    }

    /// Returns the most bytes a second that have arrived, if a probe or recent congestion shows that to be the limit.
    pub(super) fn get_rate(&self, now: Instant) -> Option<u64> {
        let is_congested = self.congestion_time.is_some_and(|time| now - time < CONGESTION_LIFETIME);
        (self.has_probed_limit || is_congested).then_some(self.highest_rate as u64)
    }

    /// Starts over from a probe that arrived at `rate`. Without `is_limit`, the downlink was too fast to measure.
    pub(super) fn record_probe(&mut self, rate: f64, is_limit: bool) {
        (self.highest_rate, self.has_probed_limit, self.congestion_time) = (rate, is_limit, None);
    }

    pub(super) fn record_delay(&mut self, delay: Duration) {
        (self.timed_message_count, self.min_delay) = (self.timed_message_count + 1, self.min_delay.min(delay));
    }

    /// Counts `byte_count` bytes. Returns whether they end a period of congestion.
    pub(super) fn record_bytes(&mut self, byte_count: usize, now: Instant) -> bool {
        self.received_bytes += byte_count;
        if now - self.period_start < PERIOD {
            return false;
        }
        let rate = self.received_bytes as f64 / (now - self.period_start).as_secs_f64();
        let highest_rate = self.highest_rate.max(rate);
        let is_congested = self.timed_message_count >= MIN_TIMED_MESSAGE_COUNT
            && self.min_delay >= MIN_CONGESTED_DELAY
            && rate >= MIN_PEAK_SHARE * highest_rate;
        *self = Self {
            highest_rate,
            has_probed_limit: self.has_probed_limit,
            congestion_time: is_congested.then_some(now).or(self.congestion_time),
            ..Self::new(now)
        };
        is_congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_reported_for_a_while_after_all_messages_were_delayed_under_load() {
        let start = Instant::now();
        let mut downlink = Downlink::new(start);
        let periods = [(1, 500_000, [0, 90, 90, 90]), (2, 1000, [90; 4]), (3, 400_000, [90; 4])];
        let rates = periods.map(|(index, byte_count, delays)| {
            delays.into_iter().for_each(|delay| downlink.record_delay(Duration::from_millis(delay)));
            downlink.record_bytes(byte_count, start + index * PERIOD);
            downlink.get_rate(start + index * PERIOD)
        });
        assert_eq!(rates, [None, None, Some(2_000_000)]);
        assert_eq!(downlink.get_rate(start + 2 * CONGESTION_LIFETIME), None);
    }
}
