//! One direction of a link: a drop-tail queue in front of a lossy transmitter.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::wan::variation::Schedule;

/// A queue holds at least this many bytes (32 full packets), so that a very slow link still accepts a short burst.
const MIN_QUEUE_BYTES: f64 = 48_000.0;

/// What a bottleneck does with a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// The last bit of the packet leaves the transmitter at this time.
    Transmit(Instant),
    /// The queue is full.
    Overflow,
    /// The packet is lost, at random or in an outage.
    Lose,
}

pub(crate) struct Bottleneck {
    seconds_per_byte: f64,
    max_queue_delay: Duration,
    loss_probability: f64,
    rng: SmallRng,
    busy_until: Option<Instant>,
    schedule: Schedule,
    start: Instant,
}

impl Bottleneck {
    pub(crate) fn new(bits_per_second: f64, max_queue_delay: Duration, loss_probability: f64, seed: u64) -> Self {
        Self {
            seconds_per_byte: 8.0 / bits_per_second,
            max_queue_delay,
            loss_probability,
            rng: SmallRng::seed_from_u64(seed),
            busy_until: None,
            schedule: Schedule::default(),
            start: Instant::now(),
        }
    }

    pub(crate) fn with_schedule(self, schedule: Schedule) -> Self {
        Self { schedule, ..self }
    }

    pub(crate) fn set_rate(&mut self, bits_per_second: f64) {
        self.seconds_per_byte = 8.0 / bits_per_second;
    }

    pub(crate) fn enqueue_packet(&mut self, arrival: Instant, byte_count: usize) -> Verdict {
        let start = self.busy_until.map_or(arrival, |busy_until| busy_until.max(arrival));
        if start - arrival > self.max_queue_delay.max(Duration::from_secs_f64(MIN_QUEUE_BYTES * self.seconds_per_byte))
        {
            return Verdict::Overflow;
        }
        let Some(rate_share) = self.schedule.compute_rate_share(start - self.start) else { return Verdict::Lose };
        let departure = start + Duration::from_secs_f64(byte_count as f64 * self.seconds_per_byte / rate_share);
        self.busy_until = Some(departure);
        if self.rng.random_bool(self.loss_probability) { Verdict::Lose } else { Verdict::Transmit(departure) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_serialized_until_the_queue_overflows() {
        let now = Instant::now();
        let mut bottleneck = Bottleneck::new(8e6, Duration::from_millis(100), 0.0, 1);
        for packet_count in 1..=101 {
            let expected = Verdict::Transmit(now + Duration::from_millis(packet_count));
            assert_eq!(bottleneck.enqueue_packet(now, 1000), expected);
        }
        assert_eq!(bottleneck.enqueue_packet(now, 1000), Verdict::Overflow);
        let later = now + Duration::from_secs(1);
        assert_eq!(bottleneck.enqueue_packet(later, 1000), Verdict::Transmit(later + Duration::from_millis(1)));
    }

    #[test]
    fn loss_follows_the_seed_and_the_probability() {
        let list_lost_packets = |seed| {
            let now = Instant::now();
            let mut bottleneck = Bottleneck::new(1e12, Duration::from_secs(1), 0.01, seed);
            (0..100_000).filter(|_| bottleneck.enqueue_packet(now, 1) == Verdict::Lose).collect::<Vec<_>>()
        };
        assert_eq!(list_lost_packets(1), list_lost_packets(1));
        assert_ne!(list_lost_packets(1), list_lost_packets(2));
        assert!((900..1100).contains(&list_lost_packets(1).len()));
    }
}
