//! The promised ballot of each log of one shard, and the queue of ballots that wait for their exclusive period.
//!
//! Safety needs one thing from this table: a log's promise never falls. A default promise stands in for the logs
//! without an entry, and [`crate::paxos::ballots::PromiseBound`] restores it after a restart.
//!
//! Exclusive periods serve only progress. Proposers that preempt each other at once would rarely finish on a busy file,
//! so a Prepare waits until the promised ballot has ended or its exclusive period has timed out. The lowest ballot,
//! which is the oldest, goes next at every acceptor.

use std::collections::BTreeMap;
use std::time::Duration;

use event_listener::{Event, EventListener};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{Ballot, Slot};
use meshdrive_core::record::LogId;

use crate::paxos::interface::MAX_EXCLUSIVE_DURATION;
use crate::paxos::messages::Rejection;

/// How long an entry outlives its ballot. A proposer whose clock is behind by less never meets the default promise.
const ENDED_RETENTION: Duration = Duration::from_secs(20);
/// How long an entry is kept for a ballot that has not ended. Its proposer may be encrypting a large file again.
const OPEN_RETENTION: Duration = Duration::from_secs(3600);
/// With this many entries in a shard, those without waiting ballots are replaced by the default promise.
const MAX_ENTRIES: usize = 1 << 17;
const MAX_WAITING_BALLOTS: usize = 1024;
const MAX_ABANDONED_BALLOTS: usize = 4096;

#[derive(Default)]
struct LogPromise {
    promised: Ballot,
    /// The end of the exclusive period of `promised`.
    exclusive_deadline: MonotonicTime,
    /// The slot whose decision ends that exclusive period early.
    target_slot: Option<Slot>,
    eviction_time: MonotonicTime,
    waiting: BTreeMap<Ballot, Waiter>,
}

/// The pending requests of one waiting ballot. They are woken when it leaves the queue.
#[derive(Default)]
struct Waiter {
    request_count: usize,
    changes: Event,
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.changes.notify(usize::MAX);
    }
}

impl LogPromise {
    fn end_exclusive_period(&mut self, now: MonotonicTime) {
        (self.exclusive_deadline, self.eviction_time) = (now, now + ENDED_RETENTION);
    }

    fn remove_ballot(&mut self, ballot: Ballot) {
        self.waiting.remove(&ballot);
        self.wake_waiters();
    }

    /// Wakes the ballots that the promise has overtaken, and the next in line.
    fn wake_waiters(&self) {
        for (ballot, waiter) in &self.waiting {
            waiter.changes.notify(usize::MAX);
            if *ballot > self.promised {
                break;
            }
        }
    }
}

pub struct Promises {
    entries: BTreeMap<LogId, LogPromise>,
    /// Each recently abandoned ballot with its eviction time. A late Prepare must not begin an exclusive period that
    /// nobody ends.
    abandoned: BTreeMap<Ballot, MonotonicTime>,
    /// Counters up to this one are rejected in every log.
    default_promise: u64,
    /// Counters up to this one are rejected in logs without an entry.
    evicted_counter: u64,
    highest_counter: u64,
}

impl Promises {
    pub fn new(default_promise: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            abandoned: BTreeMap::new(),
            default_promise,
            evicted_counter: 0,
            highest_counter: default_promise,
        }
    }

    /// Returns an upper bound of all promised counters.
    pub fn get_highest_counter(&self) -> u64 {
        self.highest_counter
    }

    pub fn get_promise(&self, log: LogId) -> Option<Ballot> {
        self.entries.get(&log).map(|entry| entry.promised)
    }

    /// Promises `counter` in every log.
    pub fn raise_default_promise(&mut self, counter: u64) {
        self.default_promise = self.default_promise.max(counter);
        self.highest_counter = self.highest_counter.max(counter);
    }

    /// Checks that `ballot` is at least the promise of `log`.
    pub fn check_ballot(&self, log: LogId, ballot: Ballot) -> Result<(), Rejection> {
        let is_allowed = match self.entries.get(&log) {
            Some(entry) => ballot >= entry.promised,
            None => ballot.counter > self.evicted_counter,
        };
        if is_allowed && ballot.counter > self.default_promise { Ok(()) } else { Err(self.build_rejection()) }
    }

    pub fn build_rejection(&self) -> Rejection {
        Rejection::Preempted { highest_counter: self.highest_counter }
    }

    /// Returns the entry of `log` if `ballot` is allowed there.
    fn admit_ballot(&mut self, log: LogId, ballot: Ballot) -> Result<&mut LogPromise, Rejection> {
        if self.entries.len() >= MAX_ENTRIES {
            self.evict_entries(MonotonicTime::MAX);
        }
        self.check_ballot(log, ballot)?;
        self.highest_counter = self.highest_counter.max(ballot.counter);
        let promised = Ballot { counter: self.evicted_counter, nonce: u64::MAX, ..ballot };
        Ok(self.entries.entry(log).or_insert_with(|| LogPromise { promised, ..LogPromise::default() }))
    }

    /// Raises the promise of `log` to `ballot`, whose exclusive period then lasts `exclusive_duration`.
    pub fn promise_ballot(
        &mut self,
        log: LogId,
        ballot: Ballot,
        exclusive_duration: Duration,
        now: MonotonicTime,
    ) -> Result<(), Rejection> {
        let entry = self.admit_ballot(log, ballot)?;
        if ballot > entry.promised {
            (entry.promised, entry.target_slot) = (ballot, None);
            entry.exclusive_deadline = now + exclusive_duration.min(MAX_EXCLUSIVE_DURATION);
            entry.eviction_time = now + OPEN_RETENTION;
            entry.wake_waiters();
        }
        Ok(())
    }

    /// Records that the promised ballot of `log` proposes nothing after `target_slot`.
    pub fn set_target_slot(&mut self, log: LogId, target_slot: Option<Slot>) {
        self.entries.entry(log).and_modify(|entry| entry.target_slot = target_slot);
    }

    /// Returns whether `head_slot` has reached the target slot of the promised ballot of `log`.
    pub fn is_target_reached(&self, log: LogId, head_slot: Slot) -> bool {
        self.entries.get(&log).and_then(|entry| entry.target_slot).is_some_and(|slot| slot <= head_slot)
    }

    /// Returns whether a proposer has the exclusive period in `log` or waits for it.
    pub fn has_proposer(&self, log: LogId, now: MonotonicTime) -> bool {
        self.entries.get(&log).is_some_and(|entry| now < entry.exclusive_deadline || !entry.waiting.is_empty())
    }

    /// Returns whether `ballot` must wait for another ballot.
    pub fn is_blocked(&self, log: LogId, ballot: Ballot, now: MonotonicTime) -> bool {
        self.entries.get(&log).is_some_and(|entry| {
            let has_predecessor = entry.waiting.keys().next().is_some_and(|first| *first < ballot);
            ballot > entry.promised && (now < entry.exclusive_deadline || has_predecessor)
        })
    }

    pub fn add_waiter(&mut self, log: LogId, ballot: Ballot) -> Result<(), Rejection> {
        let entry = self.admit_ballot(log, ballot)?;
        if entry.waiting.len() >= MAX_WAITING_BALLOTS {
            return Err(Rejection::Unavailable(format!("{MAX_WAITING_BALLOTS} proposers are waiting for the log")));
        }
        entry.waiting.entry(ballot).or_default().request_count += 1;
        Ok(())
    }

    /// Returns a listener for the next change that concerns the waiting `ballot`, and the end of the current exclusive
    /// period.
    pub fn watch_queue(&self, log: LogId, ballot: Ballot) -> Option<(EventListener, MonotonicTime)> {
        let entry = self.entries.get(&log)?;
        Some((entry.waiting.get(&ballot)?.changes.listen(), entry.exclusive_deadline))
    }

    /// Undoes one [`Self::add_waiter`]. The ballot leaves the queue with its last pending request.
    pub fn remove_waiter(&mut self, log: LogId, ballot: Ballot) {
        let Some(entry) = self.entries.get_mut(&log) else { return };
        match entry.waiting.get_mut(&ballot) {
            Some(waiter) if waiter.request_count > 1 => waiter.request_count -= 1,
            Some(_) => entry.remove_ballot(ballot),
            None => {}
        }
    }

    /// Ends the exclusive period or the wait of `ballot` for good. Its promise stays.
    pub fn abandon_ballot(&mut self, log: LogId, ballot: Ballot, now: MonotonicTime) {
        if self.abandoned.len() >= MAX_ABANDONED_BALLOTS {
            self.abandoned.pop_first();
        }
        self.abandoned.insert(ballot, now + ENDED_RETENTION);
        let Some(entry) = self.entries.get_mut(&log) else { return };
        if entry.promised == ballot {
            entry.end_exclusive_period(now);
        }
        entry.remove_ballot(ballot);
    }

    pub fn is_abandoned(&self, ballot: Ballot) -> bool {
        self.abandoned.contains_key(&ballot)
    }

    /// Ends the exclusive periods and waits of `ballot`, which needs nothing more here, and of all lower ballots.
    pub fn end_exclusive_periods_through(&mut self, log: LogId, ballot: Ballot, now: MonotonicTime) {
        let Some(entry) = self.entries.get_mut(&log) else { return };
        if entry.promised <= ballot {
            entry.end_exclusive_period(now);
        }
        entry.waiting.retain(|waiting, waiter| {
            // A waiter that only needs this slot decided can leave now.
            waiter.changes.notify(usize::MAX);
            *waiting > ballot
        });
    }

    /// Replaces the entries that are due at `now` by the default promise.
    pub fn evict_entries(&mut self, now: MonotonicTime) {
        self.abandoned.retain(|_, eviction_time| *eviction_time > now);
        let is_due = |_: &LogId, entry: &mut LogPromise| entry.eviction_time <= now && entry.waiting.is_empty();
        for (_, entry) in self.entries.extract_if(.., is_due) {
            self.evicted_counter = self.evicted_counter.max(entry.promised.counter);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG: LogId = LogId::Roster;
    const EXCLUSIVE_PERIOD: Duration = Duration::from_secs(1);
    const START: MonotonicTime = Duration::ZERO;

    fn create_ballot(counter: u64) -> Ballot {
        Ballot { generation: 0, counter, nonce: 7 }
    }

    #[test]
    fn promise_survives_eviction_and_a_new_entry() {
        let mut promises = Promises::new(0);
        promises.promise_ballot(LOG, create_ballot(10), EXCLUSIVE_PERIOD, START).unwrap();
        promises.evict_entries(OPEN_RETENTION);
        assert!(promises.entries.is_empty());
        assert!(promises.promise_ballot(LOG, create_ballot(9), EXCLUSIVE_PERIOD, START).is_err());
        promises.add_waiter(LOG, create_ballot(11)).unwrap();
        assert!(promises.promise_ballot(LOG, create_ballot(9), EXCLUSIVE_PERIOD, START).is_err());
    }

    #[test]
    fn default_promise_overrides_an_existing_entry() {
        let mut promises = Promises::new(0);
        promises.promise_ballot(LOG, create_ballot(10), EXCLUSIVE_PERIOD, START).unwrap();
        promises.raise_default_promise(20);
        let expected = Err(Rejection::Preempted { highest_counter: 20 });
        assert_eq!(promises.promise_ballot(LOG, create_ballot(10), EXCLUSIVE_PERIOD, START), expected);
    }

    #[test]
    fn lowest_waiting_ballot_follows_an_ended_or_expired_exclusive_period() {
        let mut promises = Promises::new(0);
        let [first, second, third] = [1, 2, 3].map(create_ballot);
        promises.promise_ballot(LOG, first, EXCLUSIVE_PERIOD, START).unwrap();
        promises.add_waiter(LOG, third).unwrap();
        promises.add_waiter(LOG, second).unwrap();
        assert!(promises.is_blocked(LOG, second, START));
        assert!(!promises.is_blocked(LOG, second, EXCLUSIVE_PERIOD));
        promises.abandon_ballot(LOG, first, START);
        assert!(!promises.is_blocked(LOG, second, START));
        assert!(promises.is_blocked(LOG, third, START));
    }
}
