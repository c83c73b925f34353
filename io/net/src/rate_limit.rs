//! The order in which messages use a busy link, and the upload and download limits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::environment::Priority;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// All priorities, in ascending order.
pub(crate) const PRIORITIES: [Priority; 4] =
    [Priority::Bulk, Priority::LongInteractive, Priority::Interactive, Priority::Control];
pub(crate) const PRIORITY_COUNT: usize = PRIORITIES.len();
/// A longer interactive message counts as [`Priority::LongInteractive`].
const MAX_SHORT_BYTES: usize = 128 << 10;
/// A message may be overtaken by one later message of its priority for each such number of bytes in its payload.
const BYTES_PER_OVERTAKING_MESSAGE: usize = 32;
/// The stream priorities of one [`Priority`]. A wrap-around only reorders the messages in flight at that moment.
const STREAM_PRIORITY_RANGE: u64 = 1 << 28;
/// Unused capacity accumulates for this long, which compensates for late timers.
const MAX_BURST_TIME: Duration = Duration::from_millis(20);
/// A slice takes 2 ms at the limit.
const SLICES_PER_SECOND: u64 = 500;
/// Each slice costs a timer, a system call and an acknowledgement. This one holds a 16 KiB chunk with its headers.
const MIN_SLICE_BYTES: u64 = 17 << 10;
/// The same for the pacer of a slow link, where a slice delays the control messages behind it.
pub(crate) const MIN_PACED_SLICE_BYTES: u64 = 4 << 10;
/// Each priority may run this many slices ahead of the limit, which absorbs its bursts.
const SLICES_AHEAD: [usize; PRIORITY_COUNT] = [0, 1, 2, 4];
/// For this long after a wait, unused capacity is attributed to a late timer.
const BACKLOG_LIFETIME: Duration = Duration::from_millis(2);

/// The position of a message in the sending order; the highest goes first.
///
/// Within a priority, messages go one after another, because a chunk is useful only when it is complete. A short
/// message overtakes a long one, but only a bounded number do, so none starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub(crate) stream_priority: i32,
    sequence_number: u64,
    pub(crate) priority: Priority,
}

impl Rank {
    pub(crate) fn new(priority: Priority, length: usize) -> Self {
        static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(0);
        let is_long = priority == Priority::Interactive && length > MAX_SHORT_BYTES;
        let priority = if is_long { Priority::LongInteractive } else { priority };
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
    /// 0 if there is no limit.
    bytes_per_second: AtomicU64,
    min_slice_bytes: u64,
    /// How much unused capacity accumulates while no message waits.
    idle_burst_time: Duration,
    state: Mutex<BucketState>,
}

struct BucketState {
    /// For each [`Priority`], when the bytes granted so far to it and to higher ones have passed at the limit. So a
    /// message never waits for the bytes of a lower priority.
    busy_until: [Instant; PRIORITY_COUNT],
    /// For each [`Priority`], when a message last got bytes for which it had waited.
    last_wait_ends: [Option<Instant>; PRIORITY_COUNT],
    waiters: BTreeMap<Rank, Arc<Notify>>,
}

impl RateLimiter {
    /// Creates a limiter, which is unlimited if `bytes_per_second` is `None` or zero.
    pub(crate) fn new(bytes_per_second: Option<u64>) -> Self {
        let busy_until = [Instant::now(); PRIORITY_COUNT];
        Self {
            bytes_per_second: bytes_per_second.unwrap_or(0).into(),
            min_slice_bytes: MIN_SLICE_BYTES,
            idle_burst_time: MAX_BURST_TIME,
            state: Mutex::new(BucketState { busy_until, last_wait_ends: Default::default(), waiters: BTreeMap::new() }),
        }
    }

    /// Creates an unlimited limiter with short bursts, since a burst above a link's rate waits in the router.
    pub(crate) fn create_pacer() -> Self {
        Self { min_slice_bytes: MIN_PACED_SLICE_BYTES, idle_burst_time: Duration::ZERO, ..Self::new(None) }
    }

    /// Sets the limit. 0 removes it.
    pub(crate) fn set_rate(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    pub(crate) fn get_rate(&self) -> Option<u64> {
        Some(self.bytes_per_second.load(Ordering::Relaxed)).filter(|&limit| limit > 0)
    }

    /// Returns the most bytes to acquire at once.
    pub(crate) fn get_slice_length(&self) -> usize {
        self.get_rate().map_or(usize::MAX, |limit| (limit / SLICES_PER_SECOND).max(self.min_slice_bytes) as usize)
    }

    /// Returns how long `byte_count` bytes take at the limit, if there is one.
    pub(crate) fn compute_transfer_time(&self, byte_count: usize) -> Option<Duration> {
        Some(Duration::from_secs_f64(byte_count as f64 / self.get_rate()? as f64))
    }

    /// Delays the messages of `priority` and below, as bytes that take `transfer_time` would.
    pub(crate) fn charge_time(&self, priority: Priority, transfer_time: Duration) {
        self.add_debt(&mut self.state.lock(), priority, transfer_time, Instant::now());
    }

    /// Sets the limit, and forgives the debt from the previous one, which may have been far lower.
    pub(crate) fn reset_rate(&self, bytes_per_second: Option<u64>) {
        self.set_rate(bytes_per_second.unwrap_or(0));
        let mut state = self.state.lock();
        state.busy_until.fill(Instant::now());
        state.waiters.values().for_each(|waiter| waiter.notify_one());
    }

    fn add_debt(&self, state: &mut BucketState, priority: Priority, transfer_time: Duration, now: Instant) {
        let is_backlogged = state.last_wait_ends[priority as usize].is_some_and(|time| now - time < BACKLOG_LIFETIME);
        let burst_time = if is_backlogged { MAX_BURST_TIME } else { self.idle_burst_time };
        for busy_until in &mut state.busy_until[..=priority as usize] {
            let expired_time = (now - *busy_until).saturating_sub(burst_time);
            *busy_until += expired_time + transfer_time;
        }
    }

    /// Waits until `byte_count` bytes of the message with `rank` may pass.
    pub(crate) async fn acquire_bytes(&self, rank: Rank, byte_count: usize) {
        if self.get_rate().is_none() {
            return;
        }
        let max_debt_bytes = SLICES_AHEAD[rank.priority as usize].saturating_mul(self.get_slice_length());
        let max_debt = self.compute_transfer_time(max_debt_bytes).unwrap_or_default();
        let became_first = Arc::new(Notify::new());
        self.state.lock().waiters.insert(rank, became_first.clone());
        scopeguard::defer! {
            let mut state = self.state.lock();
            state.waiters.remove(&rank);
            if let Some((_, next_waiter)) = state.waiters.last_key_value() {
                next_waiter.notify_one();
            }
        }
        let mut has_waited = false;
        while let Some(transfer_time) = self.compute_transfer_time(byte_count) {
            let wake_time = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                let is_first = state.waiters.last_key_value().is_some_and(|(first, _)| *first == rank);
                let delay = (state.busy_until[rank.priority as usize] - now).saturating_sub(max_debt);
                if is_first && delay.is_zero() {
                    if has_waited {
                        state.last_wait_ends[rank.priority as usize] = Some(now);
                    }
                    self.add_debt(&mut state, rank.priority, transfer_time, now);
                    return;
                }
                has_waited |= !delay.is_zero();
                is_first.then_some(now + delay)
            };
            match wake_time {
                Some(wake_time) => _ = timeout_at(wake_time, became_first.notified()).await,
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
        assert_eq!(finish_times, (2000, 3000, 998, 0));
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
