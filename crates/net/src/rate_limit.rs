//! The order in which messages use a busy link, and the upload and download limits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::environment::Priority;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// A message may be overtaken by one later message of its priority for each such number of bytes in its payload.
const BYTES_PER_OVERTAKING_MESSAGE: usize = 32;
/// The stream priorities of one [`Priority`]. A wrap-around only reorders the messages in flight at that moment.
const STREAM_PRIORITY_RANGE: u64 = 1 << 29;
/// Unused capacity accumulates for this long, which compensates for late timers.
const MAX_BURST_TIME: Duration = Duration::from_millis(20);
/// A slice takes 2 ms at the limit.
const SLICES_PER_SECOND: u64 = 500;
/// Each slice costs a timer, a system call and an acknowledgement. This one holds a 16 KiB chunk with its headers.
const MIN_SLICE_BYTES: u64 = 17 << 10;
/// Each priority may run this many slices further ahead of the limit than the one below it, which absorbs its bursts.
const SLICES_AHEAD_PER_PRIORITY: usize = 2;

/// The position of a message in the sending order; the highest goes first.
///
/// Within a priority, messages go one after another, because a chunk is useful only when it is complete. A short
/// message overtakes a long one, but only a bounded number do, so none starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub(crate) stream_priority: i32,
    sequence_number: u64,
    priority: Priority,
}

impl Rank {
    pub(crate) fn new(priority: Priority, length: usize) -> Self {
        static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(0);
        let sequence_number = NEXT_SEQUENCE_NUMBER.fetch_add(1, Ordering::Relaxed);
        let position = (sequence_number + (length / BYTES_PER_OVERTAKING_MESSAGE) as u64) % STREAM_PRIORITY_RANGE;
        Self {
            stream_priority: ((priority as u64 + 1) * STREAM_PRIORITY_RANGE - position) as i32,
            sequence_number,
            priority,
        }
    }
}

/// A token bucket that serves its waiters by [`Rank`].
pub(crate) struct RateLimiter {
    bytes_per_second: Option<u64>,
    state: Mutex<BucketState>,
}

struct BucketState {
    /// For each [`Priority`], when the bytes granted so far to it and to higher ones have passed at the limit. So a
    /// message never waits for the bytes of a lower priority.
    busy_until: [Instant; 3],
    waiters: BTreeMap<Rank, Arc<Notify>>,
}

impl RateLimiter {
    /// Creates a limiter, which is unlimited if `bytes_per_second` is `None` or zero.
    pub(crate) fn new(bytes_per_second: Option<u64>) -> Self {
        let state = Mutex::new(BucketState { busy_until: [Instant::now(); 3], waiters: BTreeMap::new() });
        Self { bytes_per_second: bytes_per_second.filter(|limit| *limit > 0), state }
    }

    /// Returns the most bytes to acquire at once.
    pub(crate) fn get_slice_length(&self) -> usize {
        self.bytes_per_second.map_or(usize::MAX, |limit| (limit / SLICES_PER_SECOND).max(MIN_SLICE_BYTES) as usize)
    }

    pub(crate) async fn acquire_bytes(&self, rank: Rank, byte_count: usize) {
        let Some(bytes_per_second) = self.bytes_per_second else { return };
        let get_transfer_time = |byte_count| Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        let max_debt = get_transfer_time(rank.priority as usize * SLICES_AHEAD_PER_PRIORITY * self.get_slice_length());
        let became_first = Arc::new(Notify::new());
        self.state.lock().waiters.insert(rank, became_first.clone());
        scopeguard::defer! {
            let mut state = self.state.lock();
            state.waiters.remove(&rank);
            if let Some((_, next_waiter)) = state.waiters.last_key_value() {
                next_waiter.notify_one();
            }
        }
        loop {
            let wake_time = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                let is_first = state.waiters.last_key_value().is_some_and(|(first, _)| *first == rank);
                let delay = (state.busy_until[rank.priority as usize] - now).saturating_sub(max_debt);
                if is_first && delay.is_zero() {
                    for busy_until in &mut state.busy_until[..=rank.priority as usize] {
                        let expired_time = (now - *busy_until).saturating_sub(MAX_BURST_TIME);
                        *busy_until += expired_time + get_transfer_time(byte_count);
                    }
                    return;
                }
                is_first.then_some(now + delay)
            };
            match wake_time {
                Some(wake_time) => sleep_until(wake_time).await,
                None => became_first.notified().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 10_000_000;

    /// Returns the virtual milliseconds until `length` bytes have passed.
    async fn time_message(limiter: &RateLimiter, priority: Priority, length: usize) -> u128 {
        let (start, rank) = (Instant::now(), Rank::new(priority, length));
        for _ in 0..length / limiter.get_slice_length() {
            limiter.acquire_bytes(rank, limiter.get_slice_length()).await;
        }
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn messages_pass_at_the_limit_by_priority_then_arrival() {
        let limiter = RateLimiter::new(Some(LIMIT as u64));
        let finish_times = tokio::join!(
            time_message(&limiter, Priority::Bulk, LIMIT),
            time_message(&limiter, Priority::Bulk, LIMIT),
            time_message(&limiter, Priority::Interactive, LIMIT),
            time_message(&limiter, Priority::Control, limiter.get_slice_length()),
        );
        assert_eq!(finish_times, (2000, 3000, 996, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_transfer_does_not_delay_a_higher_priority() {
        for priority in [Priority::Interactive, Priority::Control] {
            let quiet_time = time_message(&RateLimiter::new(Some(LIMIT as u64)), priority, LIMIT / 10).await;
            let limiter = RateLimiter::new(Some(LIMIT as u64));
            let (bulk_time, busy_time) = tokio::join!(
                time_message(&limiter, Priority::Bulk, LIMIT),
                time_message(&limiter, priority, LIMIT / 10)
            );
            assert_eq!((bulk_time, busy_time), (1098, quiet_time));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiter_unblocks_the_next() {
        let limiter = RateLimiter::new(Some(LIMIT as u64));
        let control = time_message(&limiter, Priority::Control, LIMIT);
        let (control_result, bulk_time) = tokio::join!(
            tokio::time::timeout(Duration::from_millis(99), control),
            time_message(&limiter, Priority::Bulk, limiter.get_slice_length()),
        );
        assert!(control_result.is_err());
        // The control message had run four slices of 2 ms ahead.
        assert_eq!(bulk_time, 108);
    }

    #[test]
    fn short_message_overtakes_only_within_its_priority() {
        let long_message = Rank::new(Priority::Interactive, 16 << 20);
        assert!(Rank::new(Priority::Interactive, 100) > long_message);
        assert!(Rank::new(Priority::Bulk, 0) < long_message);
    }
}
