//! Detects the logs for which more writers compete than can take turns quickly.
//!
//! Only an acceptor sees all of them. The result selects the route of a write, and never its outcome.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{PeerId, Slot};
use meshdrive_core::record::LogId;

use crate::paxos::interface::MAX_EXCLUSIVE_DURATION;
use crate::paxos::messages::Prepare;

/// This many writers commit one round trip apart, which is faster for the last of them than a batch.
const MAX_COMPETING_WRITERS: usize = 3;
/// The most logs of one shard that are tracked.
const MAX_LOG_COUNT: usize = 256;
/// The Prepare of a batch of 2 appends looks up this many request IDs.
const MIN_BATCH_REQUEST_COUNT: usize = 3;

#[derive(Default)]
struct LogContention {
    head_slot: Slot,
    /// The peers that have asked for the slot after `head_slot`, up to one more than [`MAX_COMPETING_WRITERS`].
    writers: BTreeSet<PeerId>,
    /// The log is contended before this time.
    end_time: MonotonicTime,
    /// When `writers` is forgotten, unless another request arrives.
    expiry_time: MonotonicTime,
}

/// The recent writers of the logs of one shard.
#[derive(Default)]
pub struct Contention(BTreeMap<LogId, LogContention>);

impl Contention {
    /// Records that `writer` has sent `request`, alone or with a fast proposal, while the head was at `head_slot`.
    ///
    /// Too many writers for one slot, or a batch, make the log contended for the exclusive duration of `request`.
    pub fn record_request(&mut self, writer: PeerId, request: &Prepare, head_slot: Slot, now: MonotonicTime) {
        let log = request.read.log;
        if self.0.len() >= MAX_LOG_COUNT && !self.0.contains_key(&log) {
            self.0.retain(|_, entry| now < entry.end_time);
            if self.0.len() >= MAX_LOG_COUNT / 2 {
                self.0.clear();
            }
        }
        let entry = self.0.entry(log).or_default();
        if entry.head_slot != head_slot || now >= entry.expiry_time {
            entry.writers.clear();
        }
        if entry.writers.len() <= MAX_COMPETING_WRITERS {
            entry.writers.insert(writer);
        }
        entry.head_slot = head_slot;
        entry.expiry_time = entry.expiry_time.max(now + request.exclusive_duration.min(MAX_EXCLUSIVE_DURATION));
        if entry.writers.len() > MAX_COMPETING_WRITERS || request.read.request_ids.len() >= MIN_BATCH_REQUEST_COUNT {
            entry.end_time = entry.expiry_time;
        }
    }

    pub fn is_contended(&self, log: LogId, now: MonotonicTime) -> bool {
        self.0.get(&log).is_some_and(|entry| now < entry.end_time)
    }
}
