//! Tells an overload from a burst, by how the number of a site's writes in progress changes.
//!
//! A burst, or a client with a fixed number of writes in progress, raises it once, and every write succeeds in turn.
//! Under overload it keeps rising, so the excess can only be refused.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::PeerId;

use super::MAX_HOLD_TIME;
use super::messages::WriterLoad;

const PERIOD: Duration = Duration::from_millis(200);
/// An overload begins when this many periods have ended with a new peak of writes, while many were waiting.
const GROWTH_PERIOD_COUNT: u32 = 6;
/// A new peak exceeds the last one by this fraction of it, which a constant number of writes does not do by chance.
const MIN_GROWTH_DIVISOR: usize = 32;
/// A shorter queue may have grown by chance.
const MIN_OVERLOAD_LENGTH: usize = 12;
/// An overload ends when no write has had a long wait for this time.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Demand {
    /// The waiting writes and all writes of each peer's last message, and the time of that message.
    reports: BTreeMap<PeerId, (usize, usize, MonotonicTime)>,
    period_end: MonotonicTime,
    peak_write_count: usize,
    growth_period_count: u32,
    overload_end: MonotonicTime,
}

impl Demand {
    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overload_end
    }

    pub fn record_load(&mut self, peer: PeerId, load: &WriterLoad, now: MonotonicTime) {
        if now >= self.period_end {
            self.end_period(now);
        }
        self.reports.insert(peer, (load.waiting_count, load.write_count, now));
    }

    /// Records that a write has waited for `duration`.
    pub fn record_wait(&mut self, duration: Duration, now: MonotonicTime) {
        if self.is_overloaded(now) && duration >= MAX_HOLD_TIME / 2 {
            self.extend_overload(now);
        }
    }

    pub fn extend_overload(&mut self, now: MonotonicTime) {
        self.overload_end = now + OVERLOAD_LIFETIME;
    }

    fn end_period(&mut self, now: MonotonicTime) {
        self.period_end = now + PERIOD;
        self.reports.retain(|_, (_, _, time)| now < *time + REPORT_LIFETIME);
        let (waiting_count, write_count) = self
            .reports
            .values()
            .fold((0usize, 0usize), |sums, report| (sums.0.saturating_add(report.0), sums.1.saturating_add(report.1)));
        if waiting_count < MIN_OVERLOAD_LENGTH / 2 || self.is_overloaded(now) {
            (self.peak_write_count, self.growth_period_count) = (0, 0);
        } else if write_count.saturating_sub(self.peak_write_count) > self.peak_write_count / MIN_GROWTH_DIVISOR {
            self.peak_write_count = write_count;
            self.growth_period_count += 1;
            if self.growth_period_count >= GROWTH_PERIOD_COUNT && waiting_count >= MIN_OVERLOAD_LENGTH {
                self.extend_overload(now);
            }
        }
    }
}
