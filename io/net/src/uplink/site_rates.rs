//! The rates that other sites have measured for their links, in the slower direction.
//!
//! A server announces its site's rate to the servers of other sites. It passes those that it knows to its laptops, one
//! with each reply.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::{Duration, Instant};

use meshdrive_core::ids::SiteId;
use parking_lot::Mutex;

/// The first and the longest interval between announcements of one rate. The first ones often meet a full queue.
const ANNOUNCEMENT_INTERVALS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(20));

/// Above the bytes a second of any link.
const UNLIMITED_RATE: u64 = 1 << 40;

/// Announces a rate at doubling intervals, and starts over when it has changed by a factor of 2.
#[derive(Default)]
pub(crate) struct AnnouncementSchedule {
    rate: u64,
    interval: Duration,
    due_time: Option<Instant>,
}

impl AnnouncementSchedule {
    /// Returns the rate to announce now, if any. One that is no longer known is withdrawn.
    pub(crate) fn claim_announcement(&mut self, rate: Option<u64>) -> Option<u64> {
        let rate = rate.or(self.due_time.map(|_| UNLIMITED_RATE))?;
        let (now, has_changed) = (Instant::now(), rate.max(self.rate) >= 2 * rate.min(self.rate));
        if !has_changed && self.due_time > Some(now) {
            return None;
        }
        let (first_interval, max_interval) = ANNOUNCEMENT_INTERVALS;
        let interval = if has_changed { first_interval } else { (2 * self.interval).min(max_interval) };
        *self = Self { rate, interval, due_time: Some(now + interval) };
        Some(rate)
    }
}

#[derive(Default)]
pub(crate) struct SiteRates(Mutex<BTreeMap<SiteId, u64>>);

impl SiteRates {
    /// Returns the bytes a second of `site`, or `None` if its link is not known to have been congested.
    pub(crate) fn get_rate(&self, site: SiteId) -> Option<u64> {
        self.0.lock().get(&site).copied()
    }

    pub(crate) fn set_rate(&self, site: SiteId, bytes_per_second: u64) {
        self.0.lock().insert(site, bytes_per_second);
    }

    /// Returns the entry after that of `cursor`, in cyclic order, and advances `cursor` to it.
    pub(crate) fn get_next_entry(&self, cursor: &mut Option<SiteId>) -> Option<(SiteId, u64)> {
        let rates = self.0.lock();
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let (&site, &rate) = rates.range((start, Bound::Unbounded)).chain(rates.iter()).next()?;
        *cursor = Some(site);
        Some((site, rate))
    }
}
