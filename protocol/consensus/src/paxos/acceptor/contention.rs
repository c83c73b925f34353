//! Detects the logs for which more appends compete than can take turns quickly.
//!
//! Only an acceptor sees all of them. The result selects the route of an append, and never its outcome.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{PeerId, Slot};
use meshdrive_core::record::LogId;

use super::Acceptor;
use crate::paxos::interface::MAX_EXCLUSIVE_DURATION;
use crate::paxos::messages::{Envelope, Prepare, Rejection};

/// This many appends commit one round trip apart, which is faster for the last of them than a batch.
const MAX_COMPETING_APPENDS: usize = 3;
/// The most logs of one shard that are tracked.
const MAX_LOG_COUNT: usize = 256;

#[derive(Default)]
struct LogContention {
    head_slot: Slot,
    /// The peers whose appends have asked for the slot after `head_slot`, up to one more than [`MAX_COMPETING_APPENDS`].
    writers: BTreeSet<PeerId>,
    /// The log is contended before this time.
    end_time: MonotonicTime,
    /// When `writers` is forgotten, unless another request arrives.
    expiry_time: MonotonicTime,
}

/// The recent appenders of the logs of one shard.
#[derive(Default)]
pub struct Contention(BTreeMap<LogId, LogContention>);

impl Acceptor {
    /// Counts the appends of `request`, and refuses it if its log is contended and `sender` can forward it.
    pub(super) fn check_contention(&self, sender: PeerId, request: &Envelope<Prepare>) -> Result<(), Rejection> {
        let prepare = &request.body;
        if !prepare.is_forwardable && !is_batch(prepare) {
            return Ok(());
        }
        let (head_slot, now) = (self.logs.get_head_slot(prepare.read.log), self.environment.get_time());
        let (mut state, _) = self.lock_shard(request.shard);
        state.contention.record_request(sender, prepare, head_slot, now);
        state.contention.check_request(prepare, now)
    }
}

/// Returns whether `request` is for several appends. A batch looks up its own request ID, and that of each append.
fn is_batch(request: &Prepare) -> bool {
    request.read.request_ids.len() > 2
}

impl Contention {
    /// Too many appends for one slot, or a batch, make the log contended for the exclusive duration of `request`.
    fn record_request(&mut self, writer: PeerId, request: &Prepare, head_slot: Slot, now: MonotonicTime) {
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
        if entry.writers.len() <= MAX_COMPETING_APPENDS {
            entry.writers.insert(writer);
        }
        entry.head_slot = head_slot;
        entry.expiry_time = entry.expiry_time.max(now + request.exclusive_duration.min(MAX_EXCLUSIVE_DURATION));
        if entry.writers.len() > MAX_COMPETING_APPENDS || is_batch(request) {
            entry.end_time = entry.expiry_time;
        }
    }

    /// Refuses `request` if it is forwardable and its log is contended.
    pub fn check_request(&self, request: &Prepare, now: MonotonicTime) -> Result<(), Rejection> {
        let is_contended = self.0.get(&request.read.log).is_some_and(|entry| now < entry.end_time);
        if request.is_forwardable && is_contended { Err(Rejection::Contended) } else { Ok(()) }
    }
}
