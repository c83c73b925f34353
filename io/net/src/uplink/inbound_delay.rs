//! The queueing delay toward this peer.
//!
//! Acknowledgements also wait in the queue of the site's downlink and for this peer's CPU, which must not be taken for a
//! queue at the uplink. Each header carries its sender's clock, whose offset from this peer's is constant without a queue.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::wire::Timestamp;

/// The smallest offset is the minimum over two such periods, so it follows a route change and the drift of the clocks.
const OFFSET_PERIOD: Duration = Duration::from_secs(10);
/// The delay is the minimum of this many messages, since one may have waited at its sender.
const SAMPLE_COUNT: usize = 3;
const SAMPLE_LIFETIME: Duration = Duration::from_millis(500);

pub(crate) fn read_timestamp() -> Timestamp {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as Timestamp
}

/// The smallest recent offsets between the arrival and the sending of one connection's messages.
#[derive(Default)]
pub(crate) struct ClockOffset(Option<([Timestamp; 2], Instant)>);

impl ClockOffset {
    /// Records a message with `offset`, and returns by how much that exceeds the smallest.
    pub(crate) fn measure_delay(&mut self, offset: Timestamp, now: Instant) -> Duration {
        let (minima, period_start) = self.0.get_or_insert(([offset; 2], now));
        let age = now - *period_start;
        if age > OFFSET_PERIOD {
            (*minima, *period_start) = ([offset, if age > 2 * OFFSET_PERIOD { offset } else { minima[0] }], now);
        }
        let compute_excess = |minimum: Timestamp| offset.wrapping_sub(minimum).cast_signed();
        if compute_excess(minima[0]) < 0 {
            minima[0] = offset;
        }
        Duration::from_micros(compute_excess(minima[0]).max(compute_excess(minima[1])) as u64)
    }
}

/// The delays of the last messages on all WAN connections.
#[derive(Default)]
pub(super) struct InboundDelay(VecDeque<(Duration, Instant)>);

impl InboundDelay {
    pub(super) fn record_delay(&mut self, delay: Duration, now: Instant) {
        self.0.push_front((delay, now));
        self.0.truncate(SAMPLE_COUNT);
    }

    pub(super) fn get_delay(&self, now: Instant) -> Duration {
        let recent = self.0.iter().filter(|(_, time)| now - *time < SAMPLE_LIFETIME);
        recent.map(|(delay, _)| *delay).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_excess_over_the_smallest_recent_offset_across_a_wrap_around() {
        let (mut offset, start) = (ClockOffset::default(), Instant::now());
        let messages = [(0, u32::MAX - 999), (1, 4000), (2, u32::MAX - 1999), (11, 8000), (22, 9000)];
        let delays = messages.map(|(second, value)| offset.measure_delay(value, start + Duration::from_secs(second)));
        assert_eq!(delays.map(|delay| delay.as_millis()), [0, 5, 0, 10, 1]);
    }
}
