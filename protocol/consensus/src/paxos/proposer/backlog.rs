//! Tells an overload from a burst, by how the queue of saves that wait for admission changes.
//!
//! A burst, or a client with a fixed number of saves in progress, fills the queue once, and every save succeeds in turn.
//! The queue also grows while the window shrinks, but the number of saves in progress then does not.
//! Under overload both keep growing, so the excess can only be refused, and waiting makes the other saves slow.

use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;

const PERIOD: Duration = Duration::from_millis(250);
/// An overload begins after this many consecutive periods in which saves succeeded and the queue still grew.
const GROWTH_PERIOD_COUNT: u32 = 5;
/// A shorter queue may have grown by chance.
const MIN_OVERLOAD_LENGTH: usize = 32;
/// A queue of this length counts as growing, because the limit of saves in progress soon stops its growth.
const FULL_LENGTH: usize = 768;
/// An overload ends when no save has been refused for this long.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(1);
/// For how long after a refusal the status reports it.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Backlog {
    /// The saves that wait.
    pub length: usize,
    /// The admitted saves that have succeeded.
    pub success_count: u64,
    /// How often an admitted save has gone on, or succeeded, without its permit.
    pub release_count: u64,
    /// The time, `length` and `success_count` at the start of the current period.
    period_start: (MonotonicTime, usize, u64),
    /// The most saves in progress at the start of a period, since the last refusal or pause.
    peak_save_count: usize,
    growth_period_count: u32,
    overload_end: MonotonicTime,
    report_end: MonotonicTime,
    /// The refusals since the last pause of `REPORT_LIFETIME` between two.
    refusal_count: u64,
}

impl Backlog {
    /// Returns a number that grows while the queue advances for another cause than failures.
    pub fn count_progress(&self) -> u64 {
        self.success_count + self.release_count
    }

    /// Adds a save to the queue. This peer has `save_count` in progress, admitted or not.
    pub fn record_arrival(&mut self, now: MonotonicTime, save_count: usize) {
        let (start_time, start_length, start_success_count) = self.period_start;
        if now >= start_time + PERIOD {
            let peak_count = if now < start_time + OVERLOAD_LIFETIME { self.peak_save_count } else { 0 };
            let is_growing = self.length > start_length.min(FULL_LENGTH)
                && save_count > peak_count.min(FULL_LENGTH)
                && self.success_count > start_success_count;
            self.peak_save_count = peak_count.max(save_count);
            self.growth_period_count = if is_growing { self.growth_period_count + 1 } else { 0 };
            self.period_start = (now, self.length, self.success_count);
            if self.growth_period_count >= GROWTH_PERIOD_COUNT && self.length >= MIN_OVERLOAD_LENGTH {
                self.overload_end = now + OVERLOAD_LIFETIME;
            }
        }
        self.length += 1;
    }

    /// Returns whether a save that has waited briefly is refused, and records that.
    pub fn decide_refusal(&mut self, now: MonotonicTime) -> bool {
        let is_overloaded = now < self.overload_end;
        if is_overloaded {
            self.peak_save_count = 0;
            self.refusal_count = self.count_recent_refusals(now) + 1;
            (self.overload_end, self.report_end) = (now + OVERLOAD_LIFETIME, now + REPORT_LIFETIME);
            if self.refusal_count.is_power_of_two() {
                let refusal_count = self.refusal_count;
                tracing::warn!(refusal_count, "this peer is overloaded: saves arrive faster than they complete");
            }
        }
        is_overloaded
    }

    pub fn count_recent_refusals(&self, now: MonotonicTime) -> u64 {
        if now < self.report_end { self.refusal_count } else { 0 }
    }
}
