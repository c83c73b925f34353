//! Refuses the writes that would take a volume above its quota.
//!
//! A write that fits an upper estimate of the usage sends no message. Only a server's current total can refuse one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::entry::QUOTA_BLOCK_BYTES;
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::VolumeId;
use parking_lot::Mutex;

use crate::namespace::versions::{LogState, NewVersion};

/// The servers' reports include a write after this time. It is longer than a server holds a poll.
const REPORT_DELAY: Duration = Duration::from_secs(5);

/// The bytes that this peer's writes add to one volume.
#[derive(Default)]
pub(super) struct Growth {
    /// Those of the writes in progress.
    pub reserved_bytes: u64,
    /// Those of all writes that have ended, whether they were saved or not.
    pub ended_bytes: u64,
    /// The part of `ended_bytes` that the known usage includes.
    pub reported_bytes: u64,
    /// An earlier value of `ended_bytes`, and its time. No write has ended later than [`REPORT_DELAY`] after that.
    sample: (u64, MonotonicTime),
}

impl Growth {
    pub fn advance_time(&mut self, now: MonotonicTime) -> &mut Self {
        let (sampled_bytes, sample_time) = self.sample;
        if now >= sample_time + REPORT_DELAY {
            let old_bytes = if now >= sample_time + REPORT_DELAY * 2 { self.ended_bytes } else { sampled_bytes };
            (self.reported_bytes, self.sample) = (self.reported_bytes.max(old_bytes), (self.ended_bytes, now));
        }
        self
    }
}

/// The growth that the known usage of each volume may lack.
#[derive(Default)]
pub(crate) struct OwnGrowth(pub(super) Mutex<BTreeMap<VolumeId, Growth>>);

/// The part of a quota that one write in progress has taken.
pub(crate) struct QuotaReservation {
    pub own_growth: Arc<OwnGrowth>,
    pub environment: Environment,
    pub volume: VolumeId,
    pub byte_count: u64,
}

impl Drop for QuotaReservation {
    fn drop(&mut self) {
        let mut volumes = self.own_growth.0.lock();
        let growth = volumes.entry(self.volume).or_default().advance_time(self.environment.get_time());
        growth.reserved_bytes -= self.byte_count;
        growth.ended_bytes = growth.ended_bytes.saturating_add(self.byte_count);
    }
}

pub(super) fn round_size(size: u64) -> u64 {
    size.div_ceil(QUOTA_BLOCK_BYTES).saturating_mul(QUOTA_BLOCK_BYTES)
}

/// Returns the bytes that a volume gains if each of `versions` follows the state at its index.
pub(crate) fn compute_growth(states: &[LogState], versions: &[NewVersion]) -> u64 {
    let old_sizes = states.iter().filter_map(|state| Some(state.current.as_ref()?.manifest.size));
    let old_bytes = old_sizes.map(round_size).fold(0, u64::saturating_add);
    let new_bytes = versions.iter().map(|version| round_size(version.content.size)).fold(0, u64::saturating_add);
    new_bytes.saturating_sub(old_bytes)
}
