//! One budget for all retries and hedges of a peer. Duplicates of slow requests would otherwise sustain an overload.

use std::time::Duration;

use parking_lot::Mutex;

use super::MonotonicTime;

/// Each admitted write earns this many retries.
const RETRIES_PER_WRITE: f64 = 0.1;
/// Lets a peer without writes recover from lost messages.
const RETRIES_PER_SECOND: f64 = 1.0;
const MAX_BALANCE: f64 = 10.0;

/// A token bucket that limits duplicate requests while the servers are congested.
#[derive(Default)]
pub struct RetryBudget(Mutex<BudgetState>);

#[derive(Default)]
struct BudgetState {
    congestion_end: MonotonicTime,
    /// The retries that were left at `update_time`.
    balance: f64,
    update_time: MonotonicTime,
}

impl RetryBudget {
    /// Returns whether requests have recently waited in the servers' queues. A late reply then suggests no failure.
    pub fn is_congested(&self, now: MonotonicTime) -> bool {
        now < self.0.lock().congestion_end
    }

    /// Makes [`Self::is_congested`] hold for at least `duration` after `now`.
    pub fn extend_congestion(&self, now: MonotonicTime, duration: Duration) {
        let mut state = self.0.lock();
        if now >= state.congestion_end {
            // With full buckets, thousands of peers would all retry at the worst moment.
            (state.balance, state.update_time) = (1.0, now);
        }
        state.congestion_end = state.congestion_end.max(now + duration);
    }

    /// Adds the retries that one write earns.
    pub fn record_write(&self) {
        let mut state = self.0.lock();
        state.balance = (state.balance + RETRIES_PER_WRITE).min(MAX_BALANCE);
    }

    /// Returns whether a request that is still pending may be duplicated now, and counts that duplicate.
    pub fn try_acquire(&self, now: MonotonicTime) -> bool {
        let mut state = self.0.lock();
        if now >= state.congestion_end {
            return true;
        }
        let refill = now.saturating_sub(state.update_time).as_secs_f64() * RETRIES_PER_SECOND;
        (state.balance, state.update_time) = ((state.balance + refill).min(MAX_BALANCE), now);
        let has_token = state.balance >= 1.0;
        state.balance -= f64::from(has_token);
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_are_limited_only_during_congestion() {
        let budget = RetryBudget::default();
        let count_retries = |seconds| (0..100).filter(|_| budget.try_acquire(Duration::from_secs(seconds))).count();
        assert_eq!(count_retries(0), 100);
        budget.extend_congestion(Duration::ZERO, Duration::from_secs(2));
        assert_eq!([count_retries(0), count_retries(1)], [1, 1]);
        (0..35).for_each(|_| budget.record_write());
        assert_eq!([count_retries(1), count_retries(2)], [3, 100]);
    }
}
