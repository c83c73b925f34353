//! A rate limit on virtual time.

use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;

/// The burst that a full bucket admits, as time at the sustained rate.
const BURST: Duration = Duration::from_secs(1);

/// A token bucket whose tokens are time: it admits one second of cost each second.
#[derive(Default)]
pub struct TokenBucket {
    full_at: MonotonicTime,
}

impl TokenBucket {
    /// Takes `cost` from the bucket and returns true, or returns false if the bucket holds less.
    pub fn try_acquire(&mut self, cost: Duration, now: MonotonicTime) -> bool {
        let full_at = self.full_at.max(now) + cost;
        let is_admitted = full_at <= now + BURST;
        if is_admitted {
            self.full_at = full_at;
        }
        is_admitted
    }

    /// Takes `cost` even if the bucket holds less, up to a debt of `max_debt`.
    pub fn charge_cost(&mut self, cost: Duration, max_debt: Duration, now: MonotonicTime) {
        self.full_at = (self.full_at.max(now) + cost).min(now + BURST + max_debt);
    }

    /// Returns the cost that was charged beyond the bucket's tokens and is not repaid yet.
    pub fn get_debt(&self, now: MonotonicTime) -> Duration {
        self.full_at.saturating_sub(now + BURST)
    }
}
