//! A rate limit on virtual time.

use std::time::Duration;

use crate::environment::MonotonicTime;

/// A token bucket whose tokens are time: it admits one second of cost each second.
///
/// A full bucket admits a burst of `BURST_SECONDS` at the sustained rate.
#[derive(Default)]
pub struct TokenBucket<const BURST_SECONDS: u64 = 1> {
    full_at: MonotonicTime,
}

impl<const BURST_SECONDS: u64> TokenBucket<BURST_SECONDS> {
    const BURST: Duration = Duration::from_secs(BURST_SECONDS);

    /// Takes `cost` from the bucket and returns true, or returns false if the bucket holds less.
    pub fn try_acquire(&mut self, cost: Duration, now: MonotonicTime) -> bool {
        let full_at = self.full_at.max(now) + cost;
        let is_admitted = full_at <= now + Self::BURST;
        if is_admitted {
            self.full_at = full_at;
        }
        is_admitted
    }

    /// Takes `cost` even if the bucket holds less, up to a debt of `max_debt`.
    pub fn charge_cost(&mut self, cost: Duration, max_debt: Duration, now: MonotonicTime) {
        self.full_at = (self.full_at.max(now) + cost).min(now + Self::BURST + max_debt);
    }

    /// Returns the cost that was charged beyond the bucket's tokens and is not repaid yet.
    pub fn get_debt(&self, now: MonotonicTime) -> Duration {
        self.full_at.saturating_sub(now + Self::BURST)
    }
}
