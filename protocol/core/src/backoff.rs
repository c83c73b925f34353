//! The delays between the attempts of a retry loop.

use std::time::Duration;

/// An exponential backoff: each failure doubles the delay, up to a maximum.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Creates a backoff from `first_delay` to `max_delay`. A longer `first_delay` stays constant.
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { first_delay, max_delay }
    }

    /// Returns the delay after `doubling_count` earlier failures.
    pub fn compute_delay(self, doubling_count: u32) -> Duration {
        let delay = self.first_delay.saturating_mul(2u32.saturating_pow(doubling_count));
        delay.min(self.max_delay).max(self.first_delay)
    }

    /// Returns the next delay of a loop that owns this backoff, and doubles the one after it.
    pub fn take_delay(&mut self) -> Duration {
        let next_delay = self.compute_delay(1);
        std::mem::replace(&mut self.first_delay, next_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_and_never_falls() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([0, 1, 2, 3, u32::MAX].map(|count| backoff.compute_delay(count).as_secs()), [1, 2, 4, 5, 5]);
        assert_eq!([(); 5].map(|()| backoff.take_delay().as_secs()), [1, 2, 4, 5, 5]);
        assert_eq!(Backoff::new(Duration::MAX, Duration::ZERO).compute_delay(3), Duration::MAX);
    }
}
