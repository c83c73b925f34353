//! The permits of one admission server: a congestion window for the writes of its site.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;

use super::messages::PermitId;
use super::{CONGESTION_DELAY, CONGESTION_LIFETIME};

/// The size at the start of a congestion, and the least size without an overload.
const INITIAL_SIZE: f64 = 8.0;
const MIN_OVERLOAD_SIZE: f64 = 2.0;
const MAX_SIZE: f64 = 4096.0;
/// During an overload, the pool aims at this delay above that of idle servers, so that admitted writes stay fast.
const OVERLOAD_DELAY: Duration = Duration::from_millis(40);
/// The most that one sample changes the size, without and with an overload. A higher gain oscillates.
const GAINS: [f64; 2] = [0.5, 0.25];
/// Added to the size once for each size's worth of samples, so that the pools of all sites converge to equal sizes.
const ADDITIVE_INCREASE: f64 = 0.1;
/// A congestion lasts this many times a sample longer. Collapsed servers give no sample for many seconds.
const LIFETIME_FACTOR: u32 = 4;
/// A longer write waits for its client, its link, another writer or a failed server, and its permit is granted again.
const PERMIT_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct PermitPool {
    size: f64,
    /// The time at which each held permit expires. It rises with the ID.
    expiry_times: BTreeMap<PermitId, MonotonicTime>,
    next_id: u64,
    congestion_end: MonotonicTime,
    /// A moving average of the writers' base delays.
    base_delay: Duration,
    /// When a write last found no free permit.
    exhaustion_time: Option<MonotonicTime>,
}

impl PermitPool {
    /// IDs start at `first_id`, which differs from those of an earlier process.
    pub fn new(first_id: u64) -> Self {
        Self {
            size: INITIAL_SIZE,
            expiry_times: BTreeMap::new(),
            next_id: first_id,
            congestion_end: MonotonicTime::ZERO,
            base_delay: Duration::ZERO,
            exhaustion_time: None,
        }
    }

    pub fn is_congested(&self, now: MonotonicTime) -> bool {
        now < self.congestion_end
    }

    /// Makes [`Self::is_congested`] hold for at least `duration`. A new congestion starts with `INITIAL_SIZE`.
    pub fn extend_congestion(&mut self, duration: Duration, now: MonotonicTime) {
        if !self.is_congested(now) {
            *self = Self { base_delay: self.base_delay, ..Self::new(self.next_id) };
        }
        self.congestion_end = self.congestion_end.max(now + duration);
    }

    pub fn add_base_delay(&mut self, delay: Duration) {
        self.base_delay = (self.base_delay * 15 + delay.min(CONGESTION_DELAY)) / 16;
    }

    pub fn add_sample(&mut self, delay: Duration, is_overloaded: bool, now: MonotonicTime) {
        if delay > CONGESTION_DELAY {
            self.extend_congestion(CONGESTION_LIFETIME + delay * LIFETIME_FACTOR, now);
        } else if !self.is_congested(now) {
            return;
        }
        let (target, min_size) = match is_overloaded {
            true => ((self.base_delay + OVERLOAD_DELAY).min(CONGESTION_DELAY), MIN_OVERLOAD_SIZE),
            false => (CONGESTION_DELAY, INITIAL_SIZE),
        };
        let is_exhausted = self.exhaustion_time.is_some_and(|time| now < time + CONGESTION_DELAY);
        if is_exhausted || delay > target {
            let error = (target.as_secs_f64() - delay.as_secs_f64()) / target.max(delay).as_secs_f64();
            let size = self.size + GAINS[usize::from(is_overloaded)] * error + ADDITIVE_INCREASE / self.size;
            let max_size = (2.0 * self.expiry_times.len() as f64).clamp(INITIAL_SIZE, MAX_SIZE);
            self.size = size.clamp(min_size, if delay > target { max_size } else { max_size.max(self.size) });
            self.extend_congestion(CONGESTION_LIFETIME, now);
        }
    }

    /// Grants a permit unless all are held, and `reserve_count` more.
    pub fn try_acquire(&mut self, reserve_count: usize, now: MonotonicTime) -> Option<PermitId> {
        while let Some(entry) = self.expiry_times.first_entry().filter(|entry| *entry.get() <= now) {
            entry.remove();
        }
        if self.expiry_times.len() >= self.size.round() as usize + reserve_count {
            self.exhaustion_time = Some(now);
            return None;
        }
        self.next_id += 1;
        self.expiry_times.insert(PermitId(self.next_id), now + PERMIT_LIFETIME);
        Some(PermitId(self.next_id))
    }

    pub fn release_permit(&mut self, permit: PermitId) {
        self.expiry_times.remove(&permit);
    }
}
