//! Notices that another program keeps the uplink's queue full, as a TCP upload does.
//!
//! A sender that backs off for delay leaves such a program the whole link, and does not shorten the queue either. So the
//! connections then back off only for loss, as TCP does.

use std::time::{Duration, Instant};

use super::load::Load;

/// This site's own queue drains within this time, plus two round trips.
const MIN_QUEUE_AGE: Duration = Duration::from_secs(1);
/// A queue may be this site's own if it uses more than this share of the link.
const MAX_OWN_SHARE: f64 = 0.6;
/// Backing off only for loss keeps the queue full, so only the end of that shows whether the other program has stopped.
const CONTENTION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Contention {
    /// The acknowledged bytes of the site's servers.
    pub(super) delivered: Load,
    end: Option<Instant>,
    last_contended_time: Option<Instant>,
    last_ack_time: Option<Instant>,
    /// Since when acknowledgements have arrived without a pause, and there has been no contention.
    observation_start: Option<Instant>,
}

impl Contention {
    /// Records an acknowledgement at `now`. None has shown an empty queue since `empty_queue_time`.
    pub(super) fn record_ack(&mut self, now: Instant, empty_queue_time: Instant, round_trip: Duration, link_rate: f64) {
        let has_ended = self.end.take_if(|end| now >= *end || empty_queue_time >= now).is_some();
        if has_ended || self.last_ack_time.replace(now).is_none_or(|time| now - time > MIN_QUEUE_AGE / 2 + round_trip) {
            self.observation_start = Some(now);
        }
        let queue_start = self.observation_start.map_or(now, |start| start.max(empty_queue_time));
        if now - queue_start > MIN_QUEUE_AGE + 2 * round_trip
            && self.delivered.get_rate(now) < MAX_OWN_SHARE * link_rate
        {
            self.end.get_or_insert(now + CONTENTION_DURATION);
        }
        self.last_contended_time = self.end.map(|_| now).or(self.last_contended_time);
    }

    /// Records that the queue is this site's own, and that the pacer will have drained it by `end`.
    pub(super) fn record_drain(&mut self, end: Instant) {
        self.observation_start = Some(end);
    }

    pub(super) fn is_recent(&self, now: Instant) -> bool {
        self.last_contended_time.is_some_and(|time| now - time < CONTENTION_DURATION / 2)
    }

    pub(super) fn is_contended(&self, now: Instant) -> bool {
        self.end.is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_RATE: f64 = 1e6;
    const STEP: Duration = Duration::from_millis(100);

    /// Returns the steps at which the state changes while the site delivers `share` of the link behind a standing queue.
    fn list_changes(share: f64, empty_queue_step: u32) -> Vec<u32> {
        let (mut contention, start) = (Contention::default(), Instant::now());
        let is_change = |&step: &u32| {
            let (now, was_contended) = (start + step * STEP, contention.end.is_some());
            contention.delivered.add_bytes((share * LINK_RATE * STEP.as_secs_f64()) as usize, now);
            let empty_queue_time = if step >= empty_queue_step { start + empty_queue_step * STEP } else { start };
            contention.record_ack(now, empty_queue_time, STEP, LINK_RATE);
            contention.is_contended(now) != was_contended
        };
        (0..130).filter(is_change).collect()
    }

    #[test]
    fn standing_queue_is_contention_only_beside_a_small_own_share_and_is_tested_again() {
        assert_eq!(list_changes(0.2, 999), [13, 113, 126]);
        assert_eq!(list_changes(0.2, 50), [13, 50, 63]);
        assert_eq!(list_changes(0.95, 999), [0; 0]);
    }
}
